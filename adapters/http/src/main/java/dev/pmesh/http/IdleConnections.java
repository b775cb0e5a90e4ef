package dev.pmesh.http;

import com.google.common.net.HostAndPort;
import dev.pmesh.enforcer.Zones;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Connections between two requests. One that stays unused for half a minute or so is closed. */
final class IdleConnections {
  private static final int SWEEP_SECONDS = 30;

  private record Idle(BlockingConnection connection, long sweep) {}

  private final Map<HostAndPort, Deque<Idle>> idle = new HashMap<>();
  private long sweeps;
  private boolean sweeping;

  /** The one that was used last, of those that are still open. */
  @Nullable BlockingConnection take(HostAndPort address) {
    BlockingConnection connection;
    while ((connection = poll(address)) != null && !connection.isQuiet()) {
      connection.close();
    }
    return connection;
  }

  private synchronized @Nullable BlockingConnection poll(HostAndPort address) {
    Deque<Idle> all = idle.get(address);
    return all == null || all.isEmpty() ? null : all.pop().connection();
  }

  synchronized void add(HostAndPort address, BlockingConnection connection) {
    idle.computeIfAbsent(address, first -> new ArrayDeque<>()).push(new Idle(connection, sweeps));
    if (!sweeping) {
      sweepLater();
    }
  }

  private void sweepLater() {
    sweeping = true;
    Zones.detach(
        () ->
            CompletableFuture.delayedExecutor(SWEEP_SECONDS, TimeUnit.SECONDS)
                .execute(this::sweep));
  }

  private synchronized void sweep() {
    for (Deque<Idle> all : idle.values()) {
      while (!all.isEmpty() && all.getLast().sweep() < sweeps) {
        all.removeLast().connection().close();
      }
    }
    idle.values().removeIf(Deque::isEmpty);
    sweeps++;
    sweeping = false;
    if (!idle.isEmpty()) {
      sweepLater();
    }
  }
}
