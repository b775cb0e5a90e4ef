package dev.pmesh.control;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Stands at a node's address, and passes connections on to the same port of {@link #BEHIND}. */
final class Doorway implements AutoCloseable {
  static final String BEHIND = "127.0.0.2";

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ServerSocket door;
  private volatile boolean deaf;

  Doorway(String address) throws IOException {
    HostAndPort at = HostAndPort.fromString(address);
    door = new ServerSocket(at.getPort(), 50, InetAddress.getByName(at.getHost()));
    threads.execute(this::accept);
  }

  /** From now on it drops what arrives. The node's own connections are not affected. */
  void turnDeaf() {
    deaf = true;
  }

  String behind() {
    return BEHIND + ":" + door.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    try (Closer all = Closer.create()) {
      sockets.forEach(all::register);
      all.register(door);
    } finally {
      threads.shutdown();
    }
  }

  private void accept() {
    while (!door.isClosed()) {
      try {
        pass(door.accept());
      } catch (IOException e) {
        // The node does not listen yet, or the test is over.
      }
    }
  }

  private void pass(Socket caller) throws IOException {
    Socket node;
    try {
      node = new Socket(BEHIND, door.getLocalPort());
    } catch (IOException e) {
      caller.close();
      throw e;
    }
    sockets.addAll(List.of(caller, node));
    threads.execute(() -> copy(caller, node));
    threads.execute(() -> copy(node, caller));
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[16_384];
    try (from;
        to) {
      to.setTcpNoDelay(true);
      for (int read; (read = from.getInputStream().read(buffer)) >= 0; ) {
        if (!deaf) {
          to.getOutputStream().write(buffer, 0, read);
        }
      }
    } catch (IOException e) {
      // Either side has hung up.
    }
  }
}
