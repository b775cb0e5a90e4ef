package dev.pmesh.enforcer.exits;

import dev.pmesh.enforcer.RefusedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sockets that a library writes without blocking, with the bytes of any of some {@linkplain
 * HandOver#resting resting} hand-overs. For adapters. The agent sets the timers of all of them for
 * each write, and fails the write if one has no lease.
 */
public final class Outlet {
  private final Set<HandOver> handOvers = ConcurrentHashMap.newKeySet();

  /** Adds one of the JDK's socket channels or one of Netty's channels, before it has any data. */
  public void addSocket(Object channel) {
    Sockets.know(channel, (socket, blocking) -> wakeAll());
  }

  void add(HandOver handOver) {
    handOvers.add(handOver);
  }

  void remove(HandOver handOver) {
    handOvers.remove(handOver);
  }

  private @Nullable Runnable wakeAll() throws IOException {
    if (handOvers.isEmpty()) {
      return null;
    }
    List<HandOver> woken = new ArrayList<>();
    Runnable rest = () -> woken.forEach(HandOver::rest);
    for (HandOver handOver : handOvers) {
      if (handOver.wake()) {
        woken.add(handOver);
      } else if (!handOver.isClosed()) {
        rest.run();
        throw new IOException(new RefusedException(RefusedException.Reason.NO_LEASE));
      }
    }
    return rest;
  }
}
