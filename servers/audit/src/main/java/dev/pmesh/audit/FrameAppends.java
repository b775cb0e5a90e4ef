package dev.pmesh.audit;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.pmesh.protocol.audit.AppendFrames;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.tls.Identity;
import io.grpc.netty.shaded.io.netty.buffer.ByteBuf;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.SimpleChannelInboundHandler;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslHandler;
import io.grpc.netty.shaded.io.netty.handler.timeout.ReadTimeoutHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One writer's connection of {@link AppendFrames}. */
final class FrameAppends extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOG = LoggerFactory.getLogger(FrameAppends.class);

  /** Twice as long as a writer keeps an unused connection, so this one's machine has vanished. */
  private static final int SILENT_MINUTES = 10;

  private final Intake intake;
  private final Identity caller;

  private FrameAppends(Intake intake, Identity caller) {
    super(ByteBuf.class);
    this.intake = intake;
    this.caller = caller;
  }

  /**
   * Moves a connection that has just shaken hands to the thread that writes the log. That thread
   * then reads a batch, syncs it and answers, and wakes no other.
   */
  static void serve(Channel channel, Intake intake, EventLoop writing) {
    Identity caller = Identity.of(channel.pipeline().get(SslHandler.class).engine().getSession());
    channel.pipeline().addLast(AppendFrames.splitter(), new FrameAppends(intake, caller));
    var unused = channel.deregister().addListener(left -> register(channel, writing));
  }

  private static void register(Channel channel, EventLoop loop) {
    ChannelHandler limit = new ReadTimeoutHandler(SILENT_MINUTES, MINUTES);
    var unused = loop.register(channel).addListener(done -> channel.pipeline().addFirst(limit));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws InvalidProtocolBufferException {
    intake.take(
        caller,
        AppendFrames.parse(frame, AppendRequest.parser()),
        reply -> send(context.channel(), reply));
  }

  private static void send(Channel channel, AppendReply reply) {
    if (channel.isWritable()) {
      AppendFrames.write(channel, reply);
    } else {
      // It has gone, or leaves too much unread.
      var unused = channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOG.debug("Closing an audit connection of {}: {}", caller, failure.toString());
    var unused = context.close();
  }
}
