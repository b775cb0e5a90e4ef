package dev.pmesh.sidecar.program;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Notices that a caller has closed its connection, while its thread waits on another one. */
public final class Departure implements AutoCloseable {
  private static final Duration ROUND = Duration.ofMillis(500);
  private static final Set<Departure> WATCHED = ConcurrentHashMap.newKeySet();

  static {
    var unused =
        Executors.newSingleThreadScheduledExecutor(
                new ThreadFactoryBuilder()
                    .setNameFormat("pmesh-sidecar-callers")
                    .setDaemon(true)
                    .build())
            .scheduleWithFixedDelay(
                () -> WATCHED.forEach(Departure::look), 0, ROUND.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * Runs on another thread, again and again from the caller's leaving until the watch is closed.
   */
  public interface Reaction {
    void goneFor(Duration time) throws IOException;
  }

  private final InetSocketAddress own;
  private final InetSocketAddress caller;
  private final Reaction reaction;
  private boolean slow;
  private boolean closed;
  private int roundsGone;

  private Departure(InetSocketAddress own, InetSocketAddress caller, Reaction reaction) {
    this.own = own;
    this.caller = caller;
    this.reaction = reaction;
  }

  public static Departure watch(
      InetSocketAddress own, InetSocketAddress caller, Reaction reaction) {
    Departure watch = new Departure(own, caller, reaction);
    WATCHED.add(watch);
    return watch;
  }

  private synchronized void look() {
    try {
      if (slow && !closed && SocketFacts.hasEnded(own, caller)) {
        reaction.goneFor(ROUND.multipliedBy(roundsGone++));
      }
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(Departure.class)
          .debug("Ending a request gave {}", e.getClass().getName());
    }
    slow = true;
  }

  @Override
  public synchronized void close() {
    closed = true;
    WATCHED.remove(this);
  }
}
