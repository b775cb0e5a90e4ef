package dev.pmesh.stores.keeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.keeper.Request.Reply;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A connection to a keeper that opens again after a failure. For one thread at a time. */
final class Link implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();
  static final int PATIENCE_MILLIS = 3000;
  private static final int CONNECT_MILLIS = 1000;

  private final Copy to;
  private final SSLContext tls;
  private @Nullable Lines open;

  /** Values as lines of JSON on a socket. */
  record Lines(Socket socket, BufferedReader in) {
    static Lines on(Socket socket) throws IOException {
      socket.setTcpNoDelay(true);
      return new Lines(
          socket, new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)));
    }

    void write(Object value) throws IOException {
      socket.getOutputStream().write((JSON.writeValueAsString(value) + "\n").getBytes(UTF_8));
    }

    <T> T read(Class<T> type) throws IOException {
      String line = in.readLine();
      if (line == null) {
        throw new EOFException();
      }
      return JSON.readValue(line, type);
    }
  }

  Link(Shard shard, int copy, Credentials store) {
    this.to = shard.copies().get(copy);
    this.tls = tls(store);
  }

  static SSLContext tls(Credentials store) {
    return store.sslContext(peer -> peer.role() == Role.STORE);
  }

  /** The first line of a connection, by which a keeper turns away those of another shard. */
  static String greeting(Copy copy) {
    return "keeper 1 " + copy;
  }

  Reply call(Request request) throws IOException {
    try {
      Lines lines = open != null ? open : connect();
      open = lines;
      lines.write(request);
      return lines.read(Reply.class);
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private Lines connect() throws IOException {
    Socket plain = new Socket();
    try {
      plain.connect(new InetSocketAddress(to.host(), to.keeperPort()), CONNECT_MILLIS);
      plain.setSoTimeout(PATIENCE_MILLIS);
      Lines lines =
          Lines.on(tls.getSocketFactory().createSocket(plain, to.host(), to.keeperPort(), true));
      lines.write(greeting(to));
      return lines;
    } catch (IOException e) {
      plain.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    Lines last = open;
    open = null;
    if (last != null) {
      // Or TLS would wait for a frozen peer's goodbye.
      last.socket.setSoTimeout(1);
      last.socket.close();
    }
  }
}
