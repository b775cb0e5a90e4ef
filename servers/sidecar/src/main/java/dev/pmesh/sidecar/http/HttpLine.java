package dev.pmesh.sidecar.http;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.sidecar.program.Line;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpEntityContainer;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpMessage;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.SocketHolder;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.jspecify.annotations.Nullable;

/** A connection with the program, all of whose bytes belong to its present exchange. */
final class HttpLine extends SocketHolder {
  static final Http1Config LIMITS =
      Http1Config.custom().setMaxLineLength(64 << 10).setMaxHeaderCount(200).build();

  static final int PIECE_BYTES = 32 << 10;

  /** Those of one hop, and those that each side sets for itself. */
  private static final Pattern NOT_PASSED_ON =
      Pattern.compile(
          "connection|keep-alive|proxy-.*|te|trailer|transfer-encoding|upgrade|content-length|expect|host|pmesh-.*",
          Pattern.CASE_INSENSITIVE);

  private final Line line;
  private @Nullable Link program;
  private @Nullable Zone zone;
  private boolean written;
  private volatile boolean heard;
  private boolean cut;
  private boolean declined;
  private boolean readsAhead = true;
  private boolean waits = true;

  HttpLine(Line line) {
    super(line.socket());
    this.line = line;
  }

  static boolean isPassedOn(String header) {
    return !NOT_PASSED_ON.matcher(header).matches();
  }

  /** Waits for a request. What follows the head of a CONNECT may not be HTTP, and stays unread. */
  void awaitRequest() throws IOException {
    readsAhead = !line.peek(4).equals("CONN");
  }

  void beginExchange(Link with, Zone in) {
    program = with;
    zone = in;
    heard = false;
    cut = false;
  }

  void endExchange() {
    written = false;
  }

  /** Runs a look for input, to which only bytes that have arrived by now count. */
  boolean withoutWaiting(Look look) throws IOException {
    waits = false;
    try {
      return look.finds();
    } finally {
      waits = true;
    }
  }

  interface Look {
    boolean finds() throws IOException;
  }

  boolean hasEnded() {
    return line.hasEnded();
  }

  /** Whether any bytes have come from the program in this exchange. */
  boolean hasHeard() {
    return heard;
  }

  /** Whether the program has had any bytes of this exchange. */
  boolean hasWritten() {
    return written;
  }

  /** Whether a write has failed that the policy allowed. */
  boolean wasDeclined() {
    return declined;
  }

  /** Raises the zone by all that the program has got by now. */
  void receive(String method) {
    requireNonNull(program).receive(requireNonNull(zone), method, () -> null).orThrow();
  }

  /**
   * The program may get more while it writes a body, so each piece is labelled when it has come.
   */
  InputStream body(HttpEntity entity, String method) throws IOException {
    return new FilterInputStream(entity.getContent()) {
      @Override
      public int read() throws IOException {
        return labelled(in.read());
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        return labelled(in.read(into, offset, length));
      }

      private int labelled(int read) {
        receive(method);
        return read;
      }
    };
  }

  /** Copies a body. One of no known length may be a stream of events, so it is not held back. */
  static void copy(InputStream from, long length, OutputStream to) throws IOException {
    byte[] piece = new byte[length < 0 ? PIECE_BYTES : (int) Math.min(length + 1, PIECE_BYTES)];
    for (int count = from.read(piece); count >= 0; count = from.read(piece)) {
      to.write(piece, 0, count);
      if (length < 0) {
        to.flush();
      }
    }
  }

  /** Gives a message to the program its body, of a known length or of -1. */
  <M extends HttpMessage & HttpEntityContainer> void attach(
      M message, InputStream body, long length) {
    if (length < 0) {
      message.setHeader(HttpHeaders.TRANSFER_ENCODING, "chunked");
    } else {
      message.setHeader(HttpHeaders.CONTENT_LENGTH, length);
    }
    message.setEntity(
        new EntityTemplate(
            length,
            null,
            null,
            out -> {
              try {
                copy(body, length, out);
              } catch (IOException | RuntimeException e) {
                // Or the library would write the last chunk, and half a body would look whole.
                cut = true;
                throw e;
              }
            }));
  }

  @Override
  protected InputStream getInputStream(Socket unbuffered) {
    return new FilterInputStream(line.input()) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        if (!waits && in.available() == 0) {
          return 0;
        }
        int count = in.read(into, offset, readsAhead ? length : Math.min(length, 1));
        if (count > 0) {
          heard = true;
        }
        return count;
      }
    };
  }

  @Override
  protected OutputStream getOutputStream(Socket unchecked) {
    return new OutputStream() {
      @Override
      public void write(int one) throws IOException {
        write(new byte[] {(byte) one});
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (cut || program == null) {
          throw new IOException("the message was cut short");
        }
        // Nothing may follow a piece that has failed.
        cut = true;
        try {
          line.handOver(program, requireNonNull(zone), ByteBuffer.wrap(bytes, offset, length));
        } catch (IOException e) {
          declined = FlowException.behind(e) == null;
          throw e;
        }
        cut = false;
        written = true;
      }
    };
  }
}
