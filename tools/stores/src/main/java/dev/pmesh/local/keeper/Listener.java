package dev.pmesh.local.keeper;

import dev.pmesh.local.health.LinkProbe;
import dev.pmesh.local.keeper.Link.Lines;
import dev.pmesh.local.keeper.Request.Reply;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLServerSocket;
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
    var port = (SSLServerSocket) Link.tls(store).getServerSocketFactory().createServerSocket();
    port.setNeedClientAuth(true);
    port.setReuseAddress(true);
    try {
      port.bind(new InetSocketAddress(self.host(), self.keeperPort()), LinkProbe.BACKLOG);
    } catch (IOException e) {
      throw new IOException("the keeper " + self + " cannot listen: " + e.getMessage(), e);
    }
    Keeper.spawn("listener", () -> accept(port));
  }

  private void accept(SSLServerSocket port) {
    while (true) {
      try {
        Socket socket = port.accept();
        Keeper.spawn("answers", () -> serve(socket));
      } catch (IOException e) {
        log.warn("Cannot accept a connection: {}", e.toString());
        LockSupport.parkNanos(100_000_000);
      }
    }
  }

  private void serve(Socket socket) {
    long beatTerm = -1;
    try (socket) {
      socket.setSoTimeout(IDLE_MILLIS);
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
