package dev.pmesh.enforcer.internal.audit;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.pmesh.protocol.audit.AppendFrames;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.internal.link.EventLoops;
import dev.pmesh.protocol.tls.GrpcTls;
import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A connection of its own that carries {@link AppendFrames}. Its state belongs to its loop. */
final class FramePipe extends SimpleChannelInboundHandler<ByteBuf> implements Pipe {

  /** Names are looked up, and the TLS context is made, on {@code aside}: both can take long. */
  record To(HostAndPort warden, Supplier<SslContext> tls, EventLoop loop, Executor aside)
      implements Dialer {
    @Override
    public Pipe dial(Listener listener) {
      FramePipe pipe = new FramePipe(this, listener);
      aside.execute(pipe::lookUp);
      return pipe;
    }
  }

  private final To to;
  private final Listener listener;
  private final List<AppendRequest> early = new ArrayList<>();
  private @Nullable Channel channel;
  private boolean agreed;
  private boolean closed;

  private FramePipe(To to, Listener listener) {
    super(ByteBuf.class);
    this.to = to;
    this.listener = listener;
  }

  private void lookUp() {
    try {
      List<InetAddress> addresses = List.of(InetAddress.getAllByName(to.warden.getHost()));
      SslContext tls = to.tls.get();
      to.loop.execute(() -> connect(addresses, tls));
    } catch (UnknownHostException | RuntimeException e) {
      fail(e);
    }
  }

  private void connect(List<InetAddress> addresses, SslContext tls) {
    if (closed) {
      return;
    }
    ChannelFuture attempt =
        GrpcTls.own(new Bootstrap())
            .group(to.loop)
            .channel(EventLoops.socketType())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Channels.CONNECT_MILLIS)
            .handler(AppendFrames.splitter())
            .connect(new InetSocketAddress(addresses.get(0), to.warden.getPort()));
    Channel socket = attempt.channel();
    channel = socket;
    var unused =
        attempt.addListener(
            done -> {
              if (done.isSuccess()) {
                socket
                    .pipeline()
                    .addLast(this)
                    .addFirst(
                        tls.newHandler(socket.alloc(), to.warden.getHost(), to.warden.getPort()));
              } else if (addresses.size() > 1) {
                connect(addresses.subList(1, addresses.size()), tls);
              } else {
                fail(done.cause());
              }
            });
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (!handshake.isSuccess()) {
        fail(handshake.cause());
      } else if (AppendFrames.PROTOCOL.equals(
          context.pipeline().get(SslHandler.class).applicationProtocol())) {
        agreed = true;
        early.forEach(this::send);
        early.clear();
        listener.onConnected();
      } else {
        fail(
            new AuditUnavailableException(
                "it does not speak "
                    + AppendFrames.PROTOCOL
                    + "; upgrade the control nodes before the services"));
      }
    }
  }

  @Override
  public void send(AppendRequest request) {
    if (!to.loop.inEventLoop()) {
      to.loop.execute(() -> send(request));
    } else if (agreed && channel != null) {
      AppendFrames.write(channel, request);
    } else {
      early.add(request);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws InvalidProtocolBufferException {
    listener.onReply(AppendFrames.parse(frame, AppendReply.parser()));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(new AuditUnavailableException("it closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    fail(failure);
  }

  private void fail(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    listener.onEnd(
        cause instanceof AuditUnavailableException
            ? cause
            : new AuditUnavailableException(cause.toString()));
  }

  @Override
  public void close() {
    to.loop.execute(
        () -> {
          closed = true;
          if (channel != null) {
            var unused = channel.close();
          }
        });
  }
}
