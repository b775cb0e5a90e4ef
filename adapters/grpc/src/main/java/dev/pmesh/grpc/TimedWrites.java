package dev.pmesh.grpc;

import dev.pmesh.enforcer.exits.Outlet;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelOutboundHandlerAdapter;
import java.io.IOException;

/**
 * The handler next to the socket in a process with no agent, such as a sidecar. It has the timers
 * of a connection's hand-overs set from each flush until the kernel has those bytes, so that a
 * pause at any other moment of a call does not end the process.
 */
final class TimedWrites extends ChannelOutboundHandlerAdapter {
  final Outlet outlet = Outlet.toldOfWrites();

  @Override
  public void flush(ChannelHandlerContext socket) {
    Runnable rest = null;
    try {
      rest = outlet.wakeAll();
      if (rest == null) {
        socket.flush();
        return;
      }
      ChannelFuture taken = socket.writeAndFlush(Unpooled.EMPTY_BUFFER);
      if (!taken.isDone()) {
        // Netty writes the remainder past all handlers, whenever there is room.
        Runnable later = outlet.wakeEach();
        ChannelFuture unused = taken.addListener(done -> later.run());
      }
    } catch (IOException noLease) {
      ChannelFuture unused = socket.close();
    } finally {
      if (rest != null) {
        rest.run();
      }
    }
  }
}
