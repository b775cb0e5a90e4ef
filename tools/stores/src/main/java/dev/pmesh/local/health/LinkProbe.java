package dev.pmesh.local.health;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells a sick link from a busy node, once a peer's answers have been slow. It opens some
 * connections, sleeps, and counts those that are still not made. The two kernels make them with no
 * help, and a thread that wakes late finds only more of them made. So load raises no alarm.
 */
public record LinkProbe(Health health, int peer, String host, int port) {
  /** For the ports that are probed. A kernel drops what its process has no room for. */
  public static final int BACKLOG = 4096;

  /** If 5% of the packets are lost, nine rounds in ten show it. */
  private static final int HANDSHAKES = 24;

  /** A machine that stood still is back for several looks before its network counts as late. */
  private static final int LOOKS = 5;

  /** Goes on for as long as the process lives. */
  public void start() {
    Thread thread = new Thread(this::keepProbing, "link-probe-" + peer);
    thread.setDaemon(true);
    thread.start();
  }

  private void keepProbing() {
    while (true) {
      health.probeMillis(peer).ifPresent(limit -> health.probed(peer, isLate(limit)));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(Health.ASK_MILLIS));
    }
  }

  /** Whether any handshake takes longer than that. */
  boolean isLate(long limitMillis) {
    InetSocketAddress address = new InetSocketAddress(host, port);
    try (Closer open = Closer.create()) {
      List<SocketChannel> sockets = new ArrayList<>();
      while (sockets.size() < HANDSHAKES && !address.isUnresolved()) {
        SocketChannel socket = open.register(SocketChannel.open());
        // So that it leaves nothing in TIME_WAIT.
        socket.setOption(StandardSocketOptions.SO_LINGER, 0).configureBlocking(false);
        socket.connect(address);
        sockets.add(socket);
      }
      for (int look = 0; look < LOOKS; look++) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(limitMillis).dividedBy(LOOKS));
      }
      for (SocketChannel socket : sockets) {
        if (!socket.finishConnect()) {
          return true;
        }
      }
      return false;
    } catch (IOException refused) {
      return false;
    }
  }
}
