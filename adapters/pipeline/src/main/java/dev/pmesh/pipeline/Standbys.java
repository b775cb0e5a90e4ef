package dev.pmesh.pipeline;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One pipe to each standby of three copies, for as long as the client is in use. So the search for
 * a new primary, and {@link Hedging}, open no connection just when the shard can least afford one.
 */
final class Standbys implements Pipe.Owner {
  /** A lost pipe is opened again after one or two of these, so not by all clients at once. */
  private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final Duration NEVER_IDLE = Duration.ofDays(365);

  /** Handshakes are dear in a process that has just started, and no statement waits for these. */
  private static final long APART_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static long anyOpensFrom = System.nanoTime();

  private final Dialer dialer;
  private final BiMap<InetSocketAddress, Pipe> pipes = HashBiMap.create();
  private List<Pipe> both = List.of();
  private final Map<InetSocketAddress, Long> opensFrom = new HashMap<>();

  Standbys(Dialer dialer) {
    this.dialer = dialer;
  }

  /** Empty unless both are open. */
  List<Pipe> both() {
    return both;
  }

  /** Gives up the open pipe to a server that is now the primary, if there is one. */
  @Nullable Pipe release(InetSocketAddress promoted) {
    Pipe pipe = pipes.get(promoted);
    if (pipe == null || !pipe.wasReady()) {
      return null;
    }
    ended(pipe, null);
    return pipe;
  }

  void tick(Primary.Route route, long now) {
    for (Map.Entry<InetSocketAddress, Pipe> open : Map.copyOf(pipes).entrySet()) {
      if (route.standbys().contains(open.getKey())) {
        open.getValue().tick(now, NEVER_IDLE);
      } else {
        open.getValue().end(null);
      }
    }
    for (InetSocketAddress server : route.standbys()) {
      if (!pipes.containsKey(server)
          && now - opensFrom.getOrDefault(server, now) >= 0
          && now - anyOpensFrom >= 0) {
        anyOpensFrom = now + APART_NANOS;
        Pipe pipe = new Pipe(this);
        pipes.put(server, pipe);
        pipe.open(dialer, server, route.settings(), true);
      }
    }
  }

  @Override
  public void hasRoom(Pipe pipe) {
    if (both.isEmpty()) {
      List<Pipe> ready = pipes.values().stream().filter(Pipe::wasReady).toList();
      // Two addresses may lead to one server.
      if (ready.size() == 2 && !ready.get(0).serverName().equals(ready.get(1).serverName())) {
        both = ready;
      }
    }
  }

  @Override
  public void ended(Pipe pipe, @Nullable Throwable cause) {
    long rest = REST_NANOS + ThreadLocalRandom.current().nextLong(REST_NANOS);
    InetSocketAddress server = pipes.inverse().remove(pipe);
    if (server != null) {
      opensFrom.put(server, System.nanoTime() + rest);
    }
    both = List.of();
  }

  void close() {
    List.copyOf(pipes.values()).forEach(pipe -> pipe.end(null));
  }
}
