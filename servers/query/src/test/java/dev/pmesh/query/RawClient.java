package dev.pmesh.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import dev.pmesh.jdbc.PowerCut;
import dev.pmesh.protocol.tls.Role;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLException;

/** A client that writes the protocol's messages by hand, to do what no driver would. */
final class RawClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;

  /** A message from the engine, with its body as text. */
  record Reply(char type, String body) {}

  RawClient(String plainClient) throws IOException {
    Socket tcp = new Socket(InetAddress.getLoopbackAddress(), OnEngine.engine.port());
    tcp.setTcpNoDelay(true);
    tcp.setSoTimeout((int) OnEngine.PATIENCE.toMillis());
    new DataOutputStream(tcp.getOutputStream()).writeLong(8L << 32 | 80877103);
    if (tcp.getInputStream().read() != 'S') {
      throw new IOException("TLS was declined");
    }
    socket =
        OnEngine.mesh
            .credentials(Role.PLAIN, plainClient)
            .sslContext(peer -> true)
            .getSocketFactory()
            .createSocket(tcp, "127.0.0.1", tcp.getPort(), true);
    in = new DataInputStream(socket.getInputStream());
    out = new DataOutputStream(socket.getOutputStream());
    frame(3 << 16, "user", "anyone", "");
    untilReady();
  }

  void losePower() throws IOException {
    // Closing waits this long for the engine's goodbye.
    socket.setSoTimeout(1);
    PowerCut.dropAllThatArrives(socket);
  }

  void query(String sql) throws IOException {
    send('Q', sql);
  }

  void send(char type, Object... fields) throws IOException {
    out.writeByte(type);
    frame(fields);
  }

  void sendBytes(byte[] bytes) throws IOException {
    out.write(bytes);
  }

  private void frame(Object... fields) throws IOException {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    for (Object field : fields) {
      if (field instanceof Integer number) {
        body.writeInt(number);
      } else if (field instanceof Short number) {
        body.writeShort(number);
      } else {
        body.write(field instanceof byte[] bytes ? bytes : (field + "\0").getBytes(UTF_8));
      }
    }
    out.writeInt(4 + body.toByteArray().length);
    out.write(body.toByteArray());
  }

  Reply read() throws IOException {
    return new Reply((char) in.readByte(), new String(in.readNBytes(in.readInt() - 4), UTF_8));
  }

  List<Reply> untilReady() throws IOException {
    List<Reply> replies = new ArrayList<>();
    do {
      replies.add(read());
    } while (replies.get(replies.size() - 1).type != 'Z');
    return replies;
  }

  /** The types of the replies up to the next ReadyForQuery. */
  String types() throws IOException {
    return String.join("", untilReady().stream().map(reply -> "" + reply.type).toList());
  }

  /** Reads rows until the connection ends or a block does, and says how many bytes they had. */
  long drainUntilCutOrBlocked() throws IOException {
    long bytes = 0;
    try {
      Reply reply = read();
      for (; reply.type == 'D'; reply = read()) {
        bytes += reply.body.length();
      }
      assertThat(reply.body).contains("blocked by policy");
      return bytes;
    } catch (EOFException | SSLException | SocketException cutInTheMiddle) {
      return bytes;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
