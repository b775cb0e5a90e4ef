package dev.pmesh.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.pmesh.protocol.audit.AppendFrames;
import dev.pmesh.protocol.internal.link.Revoked;
import dev.pmesh.protocol.tls.Credentials;
import io.grpc.netty.shaded.io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.shaded.io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.grpc.netty.shaded.io.grpc.netty.InternalProtocolNegotiators;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.ChannelDuplexHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.ChannelPipeline;
import io.grpc.netty.shaded.io.netty.channel.ChannelPromise;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.grpc.netty.shaded.io.netty.util.AsciiString;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets a gRPC server's port take {@link AppendFrames} too, so that a node still has only one. */
public final class SharedPort implements ProtocolNegotiator {
  private final ProtocolNegotiator tls;
  private final Supplier<@Nullable AuditNode> audit;

  private SharedPort(Credentials credentials, Supplier<@Nullable AuditNode> audit) {
    this.tls = InternalProtocolNegotiators.serverTls(AppendFrames.serverTls(credentials));
    this.audit = audit;
  }

  /** A server with mutual TLS. It hangs up on writers of frames while the supplier gives null. */
  public static NettyServerBuilder server(
      InetSocketAddress address, Credentials credentials, Supplier<@Nullable AuditNode> audit) {
    return NettyServerBuilder.forAddress(
            address, InternalNettyServerCredentials.create(new SharedPort(credentials, audit)))
        // To gRPC a connection of frames never finishes its handshake. TLS has a limit of its own.
        .handshakeTimeout(Long.MAX_VALUE, MILLISECONDS);
  }

  @Override
  public AsciiString scheme() {
    return tls.scheme();
  }

  @Override
  public void close() {
    tls.close();
  }

  @Override
  public ChannelHandler newHandler(GrpcHttp2ConnectionHandler grpc) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void handlerAdded(ChannelHandlerContext context) {
        Revoked.closeWithItsEngine(context.channel());
        context.pipeline().addAfter(context.name(), null, tls.newHandler(grpc));
      }

      /** By the first bytes gRPC has added its TLS handler. */
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        ChannelPipeline pipeline = context.pipeline();
        pipeline.addAfter(pipeline.context(SslHandler.class).name(), null, new Fork()).remove(this);
        context.fireChannelRead(bytes);
      }
    };
  }

  /** Leaves the connection to gRPC, or takes it away, by what the handshake agreed on. */
  private final class Fork extends ChannelDuplexHandler {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      ChannelPipeline pipeline = context.pipeline();
      if (event instanceof SslHandshakeCompletionEvent handshake) {
        if (handshake.isSuccess()
            && AppendFrames.PROTOCOL.equals(pipeline.get(SslHandler.class).applicationProtocol())) {
          takeAway(context);
          return;
        }
        pipeline.remove(this);
      }
      context.fireUserEventTriggered(event);
    }

    private void takeAway(ChannelHandlerContext context) {
      while (context.pipeline().last() != this) {
        context.pipeline().removeLast();
      }
      AuditNode node = audit.get();
      if (node == null) {
        var unused = context.close();
      } else {
        node.serveFrames(context.channel());
      }
    }

    /** All that gRPC writes to a connection that it does not serve is its order to close. */
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      var unused =
          message instanceof ByteBuf ? context.write(message, promise) : context.close(promise);
    }
  }
}
