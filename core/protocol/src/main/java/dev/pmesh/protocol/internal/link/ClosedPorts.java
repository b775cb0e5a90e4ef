package dev.pmesh.protocol.internal.link;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The control nodes that this process has lost, or could not connect to. It knocks at each with a
 * bare TCP connection until one opens. An attempt through gRPC costs many times as much, and once
 * it has failed it goes on for five seconds, with a handshake that nobody uses if the node returns.
 */
final class ClosedPorts {
  /** After this a real attempt is due, in case it would succeed where a knock does not. */
  private static final Duration BELIEVED = Duration.ofSeconds(60);

  private static final Duration FORGOTTEN = Duration.ofSeconds(5);
  private static final Duration BETWEEN_KNOCKS = Duration.ofMillis(60);
  private static final int FEWEST_TURNS = 3;

  /** When somebody last asked about each. */
  private static final Map<String, Long> CLOSED = new ConcurrentHashMap<>();

  private static final Executor KNOCKERS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("pmesh-knock-%d").setDaemon(true).build());

  private ClosedPorts() {}

  static boolean contains(String address) {
    return CLOSED.replace(address, System.nanoTime()) != null;
  }

  static void add(String address) {
    if (CLOSED.putIfAbsent(address, System.nanoTime()) == null) {
      KNOCKERS.execute(() -> watch(address));
    }
  }

  private static void watch(String address) {
    long start = System.nanoTime();
    try {
      do {
        // The closed ports take turns, so that a process knocks no more often when all are down.
        Duration round = BETWEEN_KNOCKS.multipliedBy(Math.max(FEWEST_TURNS, CLOSED.size()));
        Uninterruptibles.sleepUninterruptibly(LeaseThread.jitter(round));
      } while (isWithin(BELIEVED, start)
          && isWithin(FORGOTTEN, CLOSED.getOrDefault(address, start))
          && !opens(HostAndPort.fromString(address)));
    } finally {
      CLOSED.remove(address);
    }
  }

  private static boolean isWithin(Duration time, long sinceNanos) {
    return System.nanoTime() - sinceNanos < time.toNanos();
  }

  /** Behind a proxy a knock would tell nothing, so gRPC is left to try. */
  private static boolean opens(HostAndPort node) {
    if (Channels.isBehindProxy()) {
      return true;
    }
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(
          new InetSocketAddress(node.getHost(), node.getPort()), Channels.CONNECT_MILLIS);
      return true;
    } catch (IOException closed) {
      return false;
    }
  }
}
