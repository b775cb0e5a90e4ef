package dev.pmesh.stores.health;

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
 * connections, sleeps, and counts those that are still not made. No process of the peer takes part,
 * and a thread that wakes late finds only more of them made. Load can still delay a packet, so one
 * round proves nothing.
 */
public record LinkProbe(Health health, int peer, String host, int port) {
  /** For the ports that are probed. A kernel drops what its process has no room for. */
  public static final int BACKLOG = 4096;

  /** If 5% of the packets are lost, nine rounds in ten show it. */
  private static final int HANDSHAKES = 24;

  /** A machine that stood still is back for several looks before its network counts as late. */
  private static final int LOOKS = 5;

  /** A handshake that is so far behind the others is lost. The kernel repeats it after 1 s. */
  private static final int LOST_MILLIS = 150;

  enum Outcome {
    SOUND,
    ALL_LATE,
    SOME_LOST
  }

  /** Goes on for as long as the process lives. */
  public void start() {
    Thread thread = new Thread(this::keepProbing, "link-probe-" + peer);
    thread.setDaemon(true);
    thread.start();
  }

  private void keepProbing() {
    while (true) {
      health.probeMillis(peer).ifPresent(limit -> health.probed(peer, probe(limit)));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(Health.ASK_MILLIS));
    }
  }

  /** One round, in which a handshake that takes longer than that is late. */
  Outcome probe(long limitMillis) {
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
      int late = unmadeAfter(limitMillis, sockets);
      if (late == HANDSHAKES) {
        return Outcome.ALL_LATE;
      }
      boolean lost = late > 0 && unmadeAfter(LOST_MILLIS, sockets) > 0;
      return lost ? Outcome.SOME_LOST : Outcome.SOUND;
    } catch (IOException refused) {
      return Outcome.SOUND;
    }
  }

  private static int unmadeAfter(long millis, List<SocketChannel> sockets) throws IOException {
    for (int look = 0; look < LOOKS; look++) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis).dividedBy(LOOKS));
    }
    int unmade = 0;
    for (SocketChannel socket : sockets) {
      unmade += socket.finishConnect() ? 0 : 1;
    }
    return unmade;
  }
}
