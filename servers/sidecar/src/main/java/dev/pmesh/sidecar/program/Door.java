package dev.pmesh.sidecar.program;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A port on loopback that admits only the program, and gives each connection a thread. */
public final class Door implements Closeable {
  private static final Logger log = LoggerFactory.getLogger(Door.class);
  private static final int BACKLOG = 512;

  public static final String HOST = "127.0.0.1";

  /** Serves a connection to its end. */
  public interface Service {
    void serve(Line line) throws IOException;
  }

  private final ServerSocket listener = new ServerSocket();
  private final Set<Socket> open = ConcurrentHashMap.newKeySet();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("pmesh-sidecar-%d").setDaemon(true).build());
  private final CountDownLatch stoppedAccepting = new CountDownLatch(1);
  private final Owner owner;
  private final Service service;

  /** Listens on a port, or on a free one for 0. */
  public Door(int port, Owner owner, Service service) throws IOException {
    this(loopback(port), owner, service);
  }

  public Door(InetSocketAddress address, Owner owner, Service service) throws IOException {
    this.owner = owner;
    this.service = service;
    try {
      listener.bind(address, BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw new IOException("cannot listen on port " + address.getPort(), e);
    }
    threads.execute(
        () -> {
          try {
            accept();
          } finally {
            stoppedAccepting.countDown();
          }
        });
  }

  public static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddresses.forString(HOST), port);
  }

  public int port() {
    return listener.getLocalPort();
  }

  private void accept() {
    while (!listener.isClosed()) {
      try {
        begin(listener.accept());
      } catch (IOException e) {
        if (!listener.isClosed()) {
          log.warn("Port {} cannot take a connection: {}", port(), e.getMessage());
          Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
        }
      }
    }
  }

  private synchronized void begin(Socket socket) throws IOException {
    if (listener.isClosed()) {
      socket.close();
    } else {
      open.add(socket);
      threads.execute(() -> serve(socket));
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      if (owner.has(
          (InetSocketAddress) socket.getRemoteSocketAddress(),
          (InetSocketAddress) socket.getLocalSocketAddress())) {
        service.serve(new Line(socket));
      } else {
        log.warn(
            "A connection to port {} was closed: a sidecar serves only its own program", port());
      }
    } catch (IOException e) {
      log.debug("A connection to port {} ended with {}", port(), e.getClass().getName());
    } catch (RuntimeException e) {
      // Its message might quote the data.
      log.error("{} on port {} at {}", e.getClass().getName(), port(), e.getStackTrace());
    } finally {
      open.remove(socket);
    }
  }

  @Override
  public void close() throws IOException {
    shut();
    // The kernel keeps the port until the thread that waits on it has woken.
    Uninterruptibles.awaitUninterruptibly(stoppedAccepting);
  }

  private synchronized void shut() throws IOException {
    listener.close();
    threads.shutdownNow();
    for (Socket socket : open) {
      socket.close();
    }
  }
}
