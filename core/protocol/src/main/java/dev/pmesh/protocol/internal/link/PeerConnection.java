package dev.pmesh.protocol.internal.link;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.pmesh.protocol.audit.AppendFrames;
import dev.pmesh.protocol.tls.Identity;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInitializer;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollChannelOption;
import io.grpc.netty.shaded.io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets up either end of a connection between two enforcers: mutual TLS, and messages that each
 * follow their length. It is silent while leases flow, and only the kernels see that it is alive.
 */
final class PeerConnection<M> extends ChannelInitializer<Channel> {
  static final String PROTOCOL = "pmesh-panel/1";

  private static final Logger LOG = LoggerFactory.getLogger(PeerConnection.class);
  private static final int IDLE_SECONDS = 15;
  private static final int PROBE_SECONDS = 3;
  private static final int UNACKNOWLEDGED_MILLIS = 3_000;

  interface Reader<M> {
    /** False hangs up. */
    boolean read(Channel connection, Identity peer, M message);
  }

  private final SslContext tls;
  private final Parser<M> parser;
  private final int largestBytes;
  private final Reader<M> reader;

  PeerConnection(SslContext tls, Parser<M> parser, int largestBytes, Reader<M> reader) {
    this.tls = tls;
    this.parser = parser;
    this.largestBytes = largestBytes;
    this.reader = reader;
  }

  /** Drops the message if the peer has left much unread. Another will follow. */
  static void write(Channel connection, MessageLite message) {
    if (connection.isWritable()) {
      AppendFrames.write(connection, message);
    }
  }

  @Override
  protected void initChannel(Channel connection) {
    connection.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    // Other transports than epoll ignore these.
    connection.config().setOption(EpollChannelOption.TCP_KEEPIDLE, IDLE_SECONDS);
    connection.config().setOption(EpollChannelOption.TCP_KEEPINTVL, PROBE_SECONDS);
    connection.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_MILLIS);
    SslHandler secure = tls.newHandler(connection.alloc());
    var frames = new LengthFieldBasedFrameDecoder(largestBytes, 0, Integer.BYTES, 0, Integer.BYTES);
    connection.pipeline().addLast(secure, frames, new Inbox(secure));
    Revoked.closeWithItsEngine(connection);
  }

  private final class Inbox extends SimpleChannelInboundHandler<ByteBuf> {
    private final SslHandler secure;

    Inbox(SslHandler secure) {
      super(ByteBuf.class);
      this.secure = secure;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
        throws InvalidProtocolBufferException {
      Identity peer = Identity.of(secure.engine().getSession());
      if (!reader.read(context.channel(), peer, AppendFrames.parse(frame, parser))) {
        var unused = context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      LOG.debug("The connection with {} has failed", context.channel().remoteAddress(), failure);
      var unused = context.close();
    }
  }
}
