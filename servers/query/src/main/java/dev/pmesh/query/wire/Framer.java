package dev.pmesh.query.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a connection through TLS to its startup message, and then cuts what follows into messages.
 */
public final class Framer extends ByteToMessageDecoder {
  private static final Logger log = LoggerFactory.getLogger(Framer.class);

  private static final int MAX_MESSAGE_BYTES = 8 << 20;
  private static final int MAX_STARTUP_BYTES = 10_000;
  private static final int STARTUP_SECONDS = 30;
  private static final int CANCEL_REQUEST = 80877102;
  private static final int SSL_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;

  /** Called on the network thread, so neither method may block. */
  public interface Listener {
    /** A client is authenticated, and its startup message is waiting. */
    void connected(Link link);

    /** The client waits for {@code done}, so that its next statement is not the one cancelled. */
    void cancel(int processId, int secret, Runnable done);
  }

  /** Null on loopback, for a sidecar's program. */
  private final @Nullable SSLContext tls;

  private final Listener listener;
  private final Budget budget;
  private @Nullable Link link;
  private @Nullable Future<?> timeout;
  private @Nullable SQLException noRoom;
  private int toSkip;
  private boolean encrypted;
  private boolean expected;
  private boolean declinedGss;
  private volatile boolean over;

  public Framer(@Nullable SSLContext tls, Listener listener, Budget budget) {
    this.budget = budget;
    this.tls = tls;
    this.listener = listener;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout = context.executor().schedule(() -> close(context), STARTUP_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    stopTimeout();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    int header = link == null ? 0 : 1;
    if (over) {
      in.skipBytes(in.readableBytes());
    } else if (noRoom != null) {
      // Closing while the client sends would reset the connection, and it would miss the error.
      int skipped = Math.min(toSkip, in.readableBytes());
      in.skipBytes(skipped);
      toSkip -= skipped;
      if (toSkip == 0) {
        fail(context, noRoom.getSQLState(), String.valueOf(noRoom.getMessage()));
      }
    } else if (in.readableBytes() >= header + 4) {
      int length = in.getInt(in.readerIndex() + header);
      int limit = link == null ? MAX_STARTUP_BYTES : MAX_MESSAGE_BYTES;
      if (length < (link == null ? 8 : 4) || length > limit) {
        fail(context, "08P01", "a message's length is invalid, or over " + limit + " bytes");
      } else if (!hasRoom(length - 4)) {
        in.skipBytes(header + 4);
        toSkip = length - 4;
      } else if (in.readableBytes() >= header + length) {
        expected = false;
        ByteBuf frame = in.readSlice(header + length);
        if (link == null) {
          opening(context, frame.skipBytes(4), in.isReadable());
        } else {
          link.receive(
              new Message((char) frame.readByte(), ByteBufUtil.getBytes(frame.skipBytes(4))));
        }
      }
    }
  }

  private boolean hasRoom(int size) {
    try {
      if (link != null && !expected) {
        link.expect(size);
        expected = true;
      }
      return true;
    } catch (SQLException full) {
      noRoom = full;
      return false;
    }
  }

  private void opening(ChannelHandlerContext context, ByteBuf body, boolean moreFollows) {
    int code = body.getInt(body.readerIndex());
    if (code == CANCEL_REQUEST && body.readableBytes() == 12) {
      // The secret is the proof, as libpq sends this without TLS.
      listener.cancel(body.skipBytes(4).readInt(), body.readInt(), () -> close(context));
      over = true;
    } else if (tls == null && (code == SSL_REQUEST || code == GSS_REQUEST)) {
      answer(context, 'N');
    } else if (encrypted || tls == null) {
      stopTimeout();
      link = new Link(context.channel(), budget.newShare());
      link.receive(new Message(Message.STARTUP, ByteBufUtil.getBytes(body)));
      listener.connected(link);
    } else if (code == GSS_REQUEST && !declinedGss) {
      declinedGss = true;
      answer(context, 'N');
    } else if (code == SSL_REQUEST && !moreFollows) {
      // Bytes that came before the handshake would have passed for the client's own.
      answer(context, 'S');
      SSLEngine engine = tls.createSSLEngine();
      engine.setUseClientMode(false);
      engine.setNeedClientAuth(true);
      SslHandler secure = new SslHandler(engine);
      // The engine closes by itself if the client's certificate is revoked.
      var unused = secure.sslCloseFuture().addListener(ended -> close(context));
      context.pipeline().addFirst(secure);
      encrypted = true;
    } else {
      fail(context, "28000", "TLS with a client certificate is required");
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    log.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    close(context);
  }

  private static void answer(ChannelHandlerContext context, char yesOrNo) {
    ChannelFuture unused =
        context.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {(byte) yesOrNo}));
  }

  private void fail(ChannelHandlerContext context, String sqlState, String message) {
    over = true;
    Link.reject(context.channel(), sqlState, message);
  }

  private void close(ChannelHandlerContext context) {
    over = true;
    ChannelFuture unused = context.close();
  }

  private void stopTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }
}
