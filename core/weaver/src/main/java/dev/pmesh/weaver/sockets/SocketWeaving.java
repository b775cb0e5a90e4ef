package dev.pmesh.weaver.sockets;

import static net.bytebuddy.matcher.ElementMatchers.isConstructor;
import static net.bytebuddy.matcher.ElementMatchers.isPublic;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;
import static net.bytebuddy.matcher.ElementMatchers.takesArgument;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.exits.Accepted;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.weaver.runtime.Internals;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.SocketAddress;
import java.net.SocketImpl;
import java.nio.channels.AsynchronousSocketChannel;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SocketChannel;
import java.util.List;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/**
 * Guards the JDK's sockets and channels, which all clients but Netty's native ones are built on.
 */
@AutoService(Weaving.class)
public final class SocketWeaving implements Weaving {
  @Override
  public void declare(Weaver weaver) {
    String socket = "sun.nio.ch.NioSocketImpl";
    weaver.advise(
        socket, named("connect").and(takesArgument(0, SocketAddress.class)), Connect.class);
    weaver.advise(socket, named("accept"), SocketAccept.class);
    weaver.advise(socket, named("implWrite"), SocketWrite.class);

    String channel = "sun.nio.ch.SocketChannelImpl";
    weaver.advise(channel, namedOneOf("connect", "blockingConnect"), Connect.class);
    weaver.advise(channel, isConstructor().and(takesArguments(4)), ChannelAccept.class);
    weaver.advise(channel, namedOneOf("write", "blockingWriteFully"), ChannelWrite.class);

    String async = "sun.nio.ch.UnixAsynchronousSocketChannelImpl";
    weaver.advise(async, named("implConnect"), AsyncConnect.class);
    weaver.advise(async, isConstructor().and(takesArguments(3)), ChannelAccept.class);
    weaver.advise(async, named("implWrite"), AsyncWrite.class);
    weaver.advise(async, named("finishWrite"), AsyncRest.class);
    weaver.advise("sun.nio.ch.Invoker", named("invokeUnchecked"), Completion.class);

    weaver.advise(
        "sun.nio.ch.DatagramChannelImpl",
        namedOneOf("send", "write").and(isPublic()).or(named("blockingSend")),
        DatagramSend.class);

    for (String endpoint : List.of("NioEndpoint", "Nio2Endpoint")) {
      weaver.advise(
          "org.apache.tomcat.util.net." + endpoint, named("setSocketOptions"), TomcatAccept.class);
    }
    weaver.advise("dev.pmesh.protocol.internal.link.ClosedPorts", named("opens"), Knock.class);
    weaver.advise("dev.pmesh.stores.Ports", named("listening"), Knock.class);

    weaver.advise("sun.net.httpserver.ServerImpl$Exchange", named("run"), Exchange.class);
    weaver.advise("sun.net.httpserver.ExchangeImpl", named("sendResponseHeaders"), Headers.class);
    weaver.advise("sun.net.httpserver.PlaceholderOutputStream", named("write"), Body.class);
  }

  static final class Connect {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object socket, @Advice.Argument(0) SocketAddress to)
        throws IOException {
      Sockets.beforeConnect(
          socket, to, !(socket instanceof SocketChannel channel) || channel.isBlocking());
    }
  }

  /** The mesh connects only to see whether a port is open, and sends nothing. */
  static final class Knock {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      return Sockets.ownUntilRun();
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter Object after) {
      Sockets.finish(after);
    }
  }

  static final class TomcatAccept {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.Argument(0) Object channel) {
      if (Sockets.known(channel) instanceof Accepted accepted) {
        accepted.belongsToContainer();
      }
    }
  }

  static final class SocketAccept {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.Argument(0) Object socket, @Advice.FieldValue("localport") int port) {
      Sockets.know(socket, new Accepted(port));
    }
  }

  static final class SocketWrite {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This SocketImpl socket) throws IOException {
      Wire wire = Sockets.wireOf(socket);
      return wire == Wire.OWN ? null : wire.beforeWrite(() -> Internals.close(socket), true);
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object after) {
      Sockets.finish(after);
    }
  }

  static final class ChannelAccept {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.This Object channel, @Advice.FieldValue("localAddress") SocketAddress local) {
      Sockets.know(channel, Accepted.at(local));
    }
  }

  static final class ChannelWrite {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This SocketChannel channel) throws IOException {
      return Sockets.wireOf(channel).beforeWrite(channel, channel.isBlocking());
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object after) {
      Sockets.finish(after);
    }
  }

  /** An asynchronous channel's methods declare no checked exception. */
  static final class AsyncConnect {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object channel, @Advice.Argument(0) SocketAddress to) {
      try {
        Sockets.beforeConnect(channel, to, false);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static @Nullable Runnable beforeWrite(AsynchronousSocketChannel channel)
      throws IOException {
    if (!channel.isOpen()) {
      return null;
    }
    Wire wire = Sockets.known(channel);
    return (wire != null ? wire : Sockets.early(channel, channel.getRemoteAddress()))
        .beforeWrite(channel, false);
  }

  /**
   * The JDK may call a completion handler from within the write. The bytes have gone by then, and
   * the handler may take any time.
   */
  static final class Completion {
    private static final ThreadLocal<@Nullable Runnable> END_OF_WRITE = new ThreadLocal<>();

    static @Nullable Runnable atTheLatest(@Nullable Runnable endOfWrite) {
      END_OF_WRITE.set(endOfWrite);
      return endOfWrite == null ? null : Completion::enter;
    }

    @Advice.OnMethodEnter(inline = false)
    static void enter() {
      Runnable endOfWrite = END_OF_WRITE.get();
      END_OF_WRITE.remove();
      Sockets.finish(endOfWrite);
    }
  }

  static final class AsyncWrite {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This AsynchronousSocketChannel channel) {
      try {
        return Completion.atTheLatest(beforeWrite(channel));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object after) {
      Sockets.finish(after);
    }
  }

  /** The write that had to wait for room, on a thread of the channel's group. */
  static final class AsyncRest {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This AsynchronousSocketChannel channel) {
      try {
        return Completion.atTheLatest(beforeWrite(channel));
      } catch (IOException denied) {
        return null; // The channel is closed by now, and the write fails with that.
      }
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object after) {
      Sockets.finish(after);
    }
  }

  /** Each exchange is a task of its own, so its reply answers only for the zones that it left. */
  static final class Exchange {
    @Advice.OnMethodEnter(inline = false)
    static Object enter() {
      return Custody.NONE.resume(Custody.Tenure.CALLBACK);
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter Object scope) {
      ((Scope) scope).close();
    }
  }

  /** The JDK's HTTP server buffers a reply until it is closed, which may be in no zone. */
  static final class Body {
    @Advice.OnMethodExit(inline = false)
    static void exit(@Advice.FieldValue("wrapped") OutputStream reply) throws IOException {
      writeThrough(reply);
    }
  }

  static final class Headers {
    @Advice.OnMethodExit(inline = false)
    static void exit(
        @Advice.FieldValue("ros") OutputStream reply, @Advice.FieldValue("closed") boolean closed)
        throws IOException {
      if (!closed) {
        writeThrough(reply);
      }
    }
  }

  private static void writeThrough(OutputStream reply) throws IOException {
    if (Exits.holder() != null) {
      reply.flush();
    }
  }

  static final class DatagramSend {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(
        @Advice.This DatagramChannel channel, @Advice.AllArguments Object[] arguments)
        throws IOException {
      Object last = arguments[arguments.length - 1];
      SocketAddress to = channel.getRemoteAddress();
      if (last instanceof SocketAddress given) {
        to = given;
      } else if (last instanceof DatagramPacket packet && packet.getAddress() != null) {
        to = packet.getSocketAddress();
      }
      // A datagram leaves nothing in a buffer, so a denial need not close the channel.
      return to == null ? null : new Outbound(to, true).beforeWrite(() -> {}, channel.isBlocking());
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object after) {
      Sockets.finish(after);
    }
  }
}
