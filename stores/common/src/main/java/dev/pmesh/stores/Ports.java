package dev.pmesh.stores;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds ports on loopback. */
public final class Ports {
  // Below the kernel's ephemeral range, so that no outgoing connection takes the port of a node
  // that is down for a while.
  private static final int FIRST = 10_000;
  private static final int BLOCK = 20;
  private static final int COUNT = countBelowEphemeral();

  /**
   * A port is unused from when it is chosen until its node starts, and whenever that is down. So
   * that no other JVM chooses it then, each keeps the first UDP port of its blocks bound.
   */
  private static final List<DatagramSocket> claims = new ArrayList<>();

  private static int next;

  static {
    searchFrom(FIRST + new SecureRandom().nextInt(COUNT));
  }

  private Ports() {}

  /** Where that range leaves too few ports or is not known, it is taken to be Linux's default. */
  private static int countBelowEphemeral() {
    int usual = 22_000;
    try {
      String range = Files.readAllLines(Path.of("/proc/sys/net/ipv4/ip_local_port_range")).get(0);
      int below = Integer.parseInt(range.split("\\s+", 2)[0]) - FIRST;
      return below < 2_000 ? usual : Math.min(usual, below / BLOCK * BLOCK);
    } catch (IOException notLinux) {
      return usual;
    }
  }

  /** A port that nobody listens on, and that no running JVM has been given before. */
  public static synchronized int free() {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    for (int tries = 0; tries < COUNT; tries++) {
      int port = FIRST + next++ % COUNT;
      if (port % BLOCK == 0 && !claim(port, loopback)) {
        next += BLOCK - 1;
      } else if (unused(port, loopback)) {
        return port;
      }
    }
    throw new IllegalStateException("no free port on loopback");
  }

  static synchronized void searchFrom(int port) {
    next = (port - FIRST) / BLOCK * BLOCK;
  }

  private static boolean claim(int block, InetAddress host) {
    try {
      return claims.add(new DatagramSocket(block, host));
    } catch (IOException taken) {
      return false;
    }
  }

  private static boolean unused(int port, InetAddress host) {
    try (ServerSocket probe = new ServerSocket(port, 1, host)) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  /** Waits until something accepts connections at an address. */
  public static void await(String host, int port, Duration limit) {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!listening(host, port)) {
      if (System.nanoTime() - deadline > 0) {
        throw new IllegalStateException(
            "nothing listens at " + host + ":" + port + " after " + limit.toSeconds() + " s");
      }
      ProcessTrees.sleepBriefly();
    }
  }

  /** Whether something accepts connections at an address. */
  public static boolean listening(String host, int port) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(host, port), 1000);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
