package dev.pmesh.http;

import com.google.common.net.HostAndPort;
import dev.pmesh.enforcer.exits.Outlet;
import io.grpc.netty.shaded.io.netty.buffer.ByteBufUtil;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.buffer.UnpooledByteBufAllocator;
import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpContent;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpMessage;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpObject;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpResponse;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpResponseDecoder;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpStatusClass;
import io.grpc.netty.shaded.io.netty.handler.codec.http.HttpUtil;
import io.grpc.netty.shaded.io.netty.handler.codec.http.LastHttpContent;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;

/**
 * HTTP/1.1 over TLS, which one thread at a time writes and reads. Any thread may close it, and an
 * interrupt does so too.
 */
final class BlockingConnection implements Closeable {
  /** As in the JDK's client. */
  private static final int MAX_HEAD_BYTES = 384 << 10;

  /** A read gives at most one record of TLS. */
  private static final int READ_BYTES = 16 << 10;

  private static final UnpooledByteBufAllocator HEAP = new UnpooledByteBufAllocator(false);

  private final SocketChannel channel;
  private final SSLSocket tls;
  private final SSLSession session;
  private final Decoder decoder = new Decoder();
  private final EmbeddedChannel decoded = new EmbeddedChannel(decoder);
  private final byte[] buffer = new byte[READ_BYTES];
  private boolean heard;
  private boolean keptAlive;

  private static final class Decoder extends HttpResponseDecoder {
    boolean answersHead;

    Decoder() {
      super(MAX_HEAD_BYTES, MAX_HEAD_BYTES, READ_BYTES);
    }

    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage message) {
      return answersHead || super.isContentAlwaysEmpty(message);
    }

    boolean holdsBytes() {
      return actualReadableBytes() > 0;
    }
  }

  private BlockingConnection(SocketChannel channel, SSLSocket tls) {
    this.channel = channel;
    this.tls = tls;
    this.session = tls.getSession();
    decoded.config().setAllocator(HEAP);
  }

  /** Connects with the TLS settings of that client. Zero milliseconds are no limit. */
  static BlockingConnection open(HostAndPort to, HttpClient like, Outlet outlet, int millis)
      throws IOException {
    SocketChannel channel = SocketChannel.open();
    try {
      outlet.addSocket(channel);
      channel.socket().setTcpNoDelay(true);
      channel.socket().connect(new InetSocketAddress(to.getHost(), to.getPort()), millis);
      var tls =
          (SSLSocket)
              like.sslContext()
                  .getSocketFactory()
                  .createSocket(channel.socket(), to.getHost(), to.getPort(), true);
      SSLParameters parameters = like.sslParameters();
      parameters.setApplicationProtocols(new String[] {"http/1.1"});
      tls.setSSLParameters(parameters);
      tls.setSoTimeout(millis);
      tls.startHandshake();
      return new BlockingConnection(channel, tls);
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  SSLSession session() {
    return session;
  }

  /** Sends a whole request, and gives the head of its final response. */
  HttpResponse ask(byte[] request, boolean isHead, IntSupplier waitMillis) throws IOException {
    heard = false;
    decoder.answersHead = isHead;
    tls.getOutputStream().write(request);
    while (true) {
      HttpObject part = next(waitMillis);
      if (part instanceof HttpContent ofAnInterimResponse) {
        ofAnInterimResponse.release();
      } else if (part instanceof HttpResponse head
          && head.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
        keptAlive = HttpUtil.isKeepAlive(head);
        return head;
      }
    }
  }

  /** Whether any byte has come since the last request. */
  boolean wasAnswered() {
    return heard;
  }

  /** Whether {@link #readInto} would not wait. */
  boolean hasContent() {
    return !decoded.inboundMessages().isEmpty();
  }

  /** Waits for more of the body, and adds all that has come. Gives true at its end. */
  boolean readInto(List<ByteBuffer> pieces, IntSupplier waitMillis) throws IOException {
    boolean last;
    do {
      var part = (HttpContent) next(waitMillis);
      last = part instanceof LastHttpContent;
      if (part.content().isReadable()) {
        pieces.add(ByteBuffer.wrap(ByteBufUtil.getBytes(part.content())));
      }
      part.release();
    } while (!last && (pieces.isEmpty() || hasContent()));
    return last;
  }

  private HttpObject next(IntSupplier waitMillis) throws IOException {
    HttpObject part;
    while ((part = decoded.readInbound()) == null) {
      if (!decoded.isOpen()) {
        throw new EOFException("the connection ended before its response did");
      }
      tls.setSoTimeout(waitMillis.getAsInt());
      int count = tls.getInputStream().read(buffer);
      if (count < 0) {
        decoded.finish();
      } else {
        heard = true;
        decoded.writeInbound(Unpooled.wrappedBuffer(Arrays.copyOf(buffer, count)));
      }
    }
    if (part.decoderResult().isFailure()) {
      // The decoder's own words may quote bytes that no check has seen.
      throw new ProtocolException("the response is not well-formed HTTP/1.1");
    }
    return part;
  }

  /** Whether it can take another request, once a response has ended. */
  boolean isReusable() {
    return keptAlive && decoded.isOpen() && !hasContent() && !decoder.holdsBytes();
  }

  /** Whether an idle connection is still open. A server that has sent anything is closing it. */
  boolean isQuiet() {
    try {
      channel.configureBlocking(false);
      int count = channel.read(ByteBuffer.allocate(1));
      channel.configureBlocking(true);
      return count == 0;
    } catch (IOException e) {
      return false;
    }
  }

  /** Closes the socket itself, since closing TLS would wait for a reader or a writer. */
  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException ignored) {
      // The descriptor is gone either way.
    }
  }
}
