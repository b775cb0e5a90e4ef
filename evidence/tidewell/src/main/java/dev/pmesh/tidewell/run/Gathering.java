package dev.pmesh.tidewell.run;

import com.google.common.io.Closer;
import dev.pmesh.checker.Findings;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.tidewell.plan.Json;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the findings of all machines into the first one's share. One machine's offsets are
 * scattered and take a megabyte, while those of all together are a few long runs. Judges read other
 * machines' nodes, so no machine leaves the gathering before all have come or the time is up.
 */
record Gathering(InetSocketAddress first, Credentials operator) {
  private static final Logger LOG = LoggerFactory.getLogger(Gathering.class);
  private static final int PATIENCE_MILLIS = 60_000;
  private static final int PAUSE_MILLIS = 200;

  /** On the first machine: its own findings, with those that so many others bring in time. */
  Findings collect(Findings own, int others, BooleanSupplier inTime) throws IOException {
    List<Findings> all = new ArrayList<>(List.of(own));
    try (Closer waiting = Closer.create();
        var server = (SSLServerSocket) tls().getServerSocketFactory().createServerSocket()) {
      server.setNeedClientAuth(true);
      server.setSoTimeout(PAUSE_MILLIS);
      server.bind(first, others);
      while (all.size() <= others && inTime.getAsBoolean()) {
        try {
          Socket other = waiting.register(server.accept());
          other.setSoTimeout(PATIENCE_MILLIS);
          var in = new DataInputStream(other.getInputStream());
          all.add(Json.MAPPER.readValue(in.readNBytes(in.readInt()), Findings.class));
          other.getOutputStream().write(0);
        } catch (IOException e) {
          LOG.debug("No findings came", e);
        }
      }
    }
    return Findings.merge(all);
  }

  /** On any other: what is left for its own share, which is all if the first is not there. */
  Findings bring(Findings own, BooleanSupplier inTime) throws IOException, InterruptedException {
    byte[] json = Json.MAPPER.writeValueAsBytes(own);
    for (; inTime.getAsBoolean(); Thread.sleep(PAUSE_MILLIS)) {
      try (Socket socket = tls().getSocketFactory().createSocket()) {
        socket.setSoTimeout(PATIENCE_MILLIS);
        socket.connect(first, PATIENCE_MILLIS);
        var out = new DataOutputStream(socket.getOutputStream());
        out.writeInt(json.length);
        out.write(json);
        if (socket.getInputStream().read() == 0) {
          awaitClosing(socket, inTime);
          return Findings.merge(List.of());
        }
      } catch (IOException e) {
        LOG.debug("The first machine took no findings", e);
      }
    }
    return own;
  }

  private static void awaitClosing(Socket socket, BooleanSupplier inTime) {
    while (inTime.getAsBoolean()) {
      try {
        socket.setSoTimeout(PAUSE_MILLIS);
        if (socket.getInputStream().read() < 0) {
          return;
        }
      } catch (SocketTimeoutException e) {
        LOG.trace("Others are still judging", e);
      } catch (IOException e) {
        LOG.debug("The first machine has left", e);
        return;
      }
    }
  }

  private SSLContext tls() {
    return operator.sslContext(peer -> peer.role() == Role.OPERATOR);
  }
}
