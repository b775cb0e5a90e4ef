package dev.pmesh.sidecar.program;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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

  private final BooleanSupplier hasLeft;
  private final Reaction reaction;
  private boolean slow;
  private boolean closed;
  private int roundsGone;

  private Departure(BooleanSupplier hasLeft, Reaction reaction) {
    this.hasLeft = hasLeft;
    this.reaction = reaction;
  }

  /** From afar, a caller that has closed only its sending side looks the same. */
  public static Departure watch(
      InetSocketAddress own, InetSocketAddress caller, Reaction reaction) {
    return watch(() -> SocketFacts.hasEnded(own, caller), reaction);
  }

  /** For a caller on loopback, which is there while any process has its socket. */
  public static Departure watchLocal(
      InetSocketAddress own, InetSocketAddress caller, Reaction reaction) {
    return watch(
        () -> SocketFacts.hasEnded(own, caller) && SocketFacts.of(caller, own).isEmpty(), reaction);
  }

  private static Departure watch(BooleanSupplier hasLeft, Reaction reaction) {
    Departure watch = new Departure(hasLeft, reaction);
    WATCHED.add(watch);
    return watch;
  }

  private synchronized void look() {
    try {
      if (slow && !closed && hasLeft.getAsBoolean()) {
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
