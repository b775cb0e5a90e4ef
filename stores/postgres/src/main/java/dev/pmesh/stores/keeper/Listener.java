package dev.pmesh.stores.keeper;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.stores.health.LinkProbe;
import dev.pmesh.stores.keeper.Link.Lines;
import dev.pmesh.stores.keeper.Request.Reply;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the other keepers, each on a thread.
 *
 * @param beatsEnded is told the term when a primary's connection ends
 */
record Listener(Copy self, Function<Request, Reply> handler, LongConsumer beatsEnded) {
  private static final Logger log = LoggerFactory.getLogger(Listener.class);
  private static final int IDLE_MILLIS = 10_000;

  void start(Credentials store) throws IOException {
    SSLSocketFactory tls = Link.tls(store).getSocketFactory();
    ServerSocket port = new ServerSocket();
    port.setReuseAddress(true);
    try {
      port.bind(new InetSocketAddress(self.host(), self.keeperPort()), LinkProbe.BACKLOG);
    } catch (IOException e) {
      throw new IOException("the keeper " + self + " cannot listen: " + e.getMessage(), e);
    }
    Keeper.spawn("listener", () -> accept(port, tls));
  }

  private void accept(ServerSocket port, SSLSocketFactory tls) {
    Executor threads =
        Executors.newCachedThreadPool(
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("keeper-answers").build());
    while (true) {
      try {
        Socket socket = port.accept();
        threads.execute(() -> admit(socket, tls));
      } catch (IOException e) {
        log.warn("Cannot accept a connection: {}", e.toString());
        LockSupport.parkNanos(100_000_000);
      }
    }
  }

  /** A link's probes come by the dozen when this keeper is slow, and must cost it little. */
  private void admit(Socket plain, SSLSocketFactory tls) {
    try (plain) {
      plain.setSoTimeout(IDLE_MILLIS);
      var first = new ByteArrayInputStream(plain.getInputStream().readNBytes(1));
      var socket = (SSLSocket) tls.createSocket(plain, first, true);
      socket.setNeedClientAuth(true);
      serve(socket);
    } catch (IOException probe) {
      // It has sent nothing.
    }
  }

  private void serve(Socket socket) {
    long beatTerm = -1;
    try (socket) {
      Lines lines = Lines.on(socket);
      String greeting = lines.read(String.class);
      if (!greeting.equals(Link.greeting(self))) {
        log.warn("This is {}, but a peer's list of copies has {}", Link.greeting(self), greeting);
        return;
      }
      while (true) {
        Request request = lines.read(Request.class);
        beatTerm = request.kind() == Request.Kind.BEAT ? request.term() : beatTerm;
        lines.write(handler.apply(request));
      }
    } catch (SocketTimeoutException abandoned) {
      log.debug("A peer has gone quiet", abandoned);
    } catch (IOException e) {
      beatsEnded.accept(beatTerm);
    }
  }
}
