package dev.pmesh.jdbc;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A port on the loopback that leads to another, whose every answer it holds back for a time. */
final class SlowLink implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile int delayMillis;
  private volatile CountDownLatch held = new CountDownLatch(0);

  SlowLink(int port) throws IOException {
    var unused =
        threads.submit(
            () -> {
              while (true) {
                Socket client = listener.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), port);
                var unusedUp = threads.submit(() -> copy(client, server, false));
                var unusedDown = threads.submit(() -> copy(server, client, true));
              }
            });
  }

  private boolean copy(Socket from, Socket to, boolean slowly)
      throws IOException, InterruptedException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        if (slowly) {
          Thread.sleep(delayMillis);
          held.await();
        }
        to.getOutputStream().write(buffer, 0, count);
      }
      return true;
    }
  }

  int port() {
    return listener.getLocalPort();
  }

  void delay(int millis) {
    delayMillis = millis;
  }

  /** Passes no answer on until the result is closed. */
  AutoCloseable hold() {
    held = new CountDownLatch(1);
    return held::countDown;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
