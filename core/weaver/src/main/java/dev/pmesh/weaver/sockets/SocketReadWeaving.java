package dev.pmesh.weaver.sockets;

import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.weaver.runtime.Internals;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.SocketAddress;
import java.net.SocketImpl;
import java.nio.channels.AsynchronousSocketChannel;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SocketChannel;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.implementation.bytecode.assign.Assigner.Typing;
import org.jspecify.annotations.Nullable;

/** Gives what is read from the JDK's sockets and channels the label of its {@link Replies}. */
@AutoService(Weaving.class)
public final class SocketReadWeaving implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    weaver.advise("sun.nio.ch.NioSocketImpl", named("implRead"), SocketRead.class);
    weaver.advise(
        "sun.nio.ch.SocketChannelImpl", namedOneOf("read", "blockingRead"), ChannelRead.class);
    weaver.advise(
        "sun.nio.ch.AsynchronousSocketChannelImpl",
        named("enableReading").and(takesArguments(1)),
        AsyncRead.class);
    weaver.advise(
        "sun.nio.ch.DatagramChannelImpl",
        namedOneOf("receive", "read").and(isPublic()),
        DatagramRead.class);
    weaver.advise("sun.nio.ch.DatagramSocketAdaptor", named("receive"), PacketRead.class);
  }

  private static boolean isAny(@Nullable Object count) {
    return count instanceof Number bytes && bytes.longValue() > 0;
  }

  static final class SocketRead {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This SocketImpl socket, @Advice.Return int count) throws IOException {
      Wire wire = count > 0 && Exits.everGuarded() ? Sockets.wireOf(socket) : Wire.OWN;
      if (wire != Wire.OWN) {
        wire.afterRead(() -> Internals.close(socket), true);
      }
    }
  }

  static final class ChannelRead {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.This SocketChannel channel, @Advice.Return long count)
        throws IOException {
      if (count > 0 && Exits.everGuarded()) {
        Sockets.wireOf(channel).afterRead(channel, channel.isBlocking());
      }
    }
  }

  /** The JDK calls this between each read and its handler, at once or on another thread. */
  static final class AsyncRead {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This AsynchronousSocketChannel channel,
        @Advice.FieldValue("remoteAddress") @Nullable SocketAddress from) {
      try {
        Wire wire = Sockets.known(channel);
        (wire != null ? wire : Sockets.early(channel, from)).afterRead(channel, false);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  static void datagramFrom(@Nullable Object sender, boolean blocking) throws IOException {
    if (sender instanceof SocketAddress address && Exits.everGuarded()) {
      new Outbound(address, false).afterRead(() -> {}, blocking);
    }
  }

  static final class DatagramRead {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This DatagramChannel channel,
        @Advice.Return(typing = Typing.DYNAMIC) @Nullable Object senderOrCount)
        throws IOException {
      datagramFrom(
          isAny(senderOrCount) ? channel.getRemoteAddress() : senderOrCount, channel.isBlocking());
    }
  }

  static final class PacketRead {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) DatagramPacket packet) throws IOException {
      datagramFrom(packet.getSocketAddress(), true);
    }
  }
}
