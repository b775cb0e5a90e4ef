package dev.pmesh.protocol.link;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The control nodes that this process could not connect to just now. It knocks at each with a bare
 * TCP connection until one opens, which costs a small part of an attempt with TLS and HTTP/2.
 */
final class ClosedPorts {
  /** After this a real attempt is due, as a knock can fail where that would not: behind a proxy. */
  private static final Duration BELIEVED = Duration.ofSeconds(5);

  private static final Duration BETWEEN_KNOCKS = Duration.ofMillis(60);
  private static final int FEWEST_TURNS = 3;
  private static final Set<String> CLOSED = ConcurrentHashMap.newKeySet();
  private static final Executor KNOCKERS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("pmesh-knock-%d").setDaemon(true).build());

  private ClosedPorts() {}

  static boolean contains(String address) {
    return CLOSED.contains(address);
  }

  static void add(String address) {
    if (CLOSED.add(address)) {
      KNOCKERS.execute(() -> watch(address));
    }
  }

  private static void watch(String address) {
    long end = System.nanoTime() + BELIEVED.toNanos();
    try {
      do {
        // The closed ports take turns, so that a process knocks no more often when all are down.
        Duration round = BETWEEN_KNOCKS.multipliedBy(Math.max(FEWEST_TURNS, CLOSED.size()));
        Uninterruptibles.sleepUninterruptibly(LeaseThread.jitter(round));
      } while (end - System.nanoTime() > 0 && !opens(HostAndPort.fromString(address)));
    } finally {
      CLOSED.remove(address);
    }
  }

  private static boolean opens(HostAndPort node) {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(node.getHost(), node.getPort()), Channels.CONNECT_MILLIS);
      return true;
    } catch (IOException closed) {
      return false;
    }
  }
}
