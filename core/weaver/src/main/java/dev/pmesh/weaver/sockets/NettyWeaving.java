package dev.pmesh.weaver.sockets;

import static java.util.Objects.requireNonNull;
import static net.bytebuddy.matcher.ElementMatchers.named;

import com.google.auto.service.AutoService;
import dev.pmesh.enforcer.exits.Accepted;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.exits.Sockets;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.weaver.runtime.PerClass;
import dev.pmesh.weaver.runtime.Weaver;
import dev.pmesh.weaver.runtime.Weaving;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.net.SocketAddress;
import net.bytebuddy.asm.Advice;
import org.jspecify.annotations.Nullable;

/** Guards Netty's native transports, which make their system calls without the JDK. */
@AutoService(Weaving.class)
public final class NettyWeaving implements Weaving {
  /** Under any prefix, since many clients bring a copy of their own. */
  private static final String CHANNELS = "netty.channel.";

  @Override
  public void declare(Weaver weaver) {
    advise(
        weaver,
        "doConnect",
        Connect.class,
        "epoll.AbstractEpollChannel",
        "kqueue.AbstractKQueueChannel",
        "socket.nio.NioSocketChannel");
    advise(
        weaver,
        "doWrite",
        Write.class,
        "epoll.AbstractEpollStreamChannel",
        "kqueue.AbstractKQueueStreamChannel",
        "socket.nio.NioSocketChannel",
        "uring.AbstractIoUringChannel");
    advise(
        weaver,
        "filterOutboundMessage",
        Datagram.class,
        "epoll.EpollDatagramChannel",
        "epoll.EpollDomainDatagramChannel",
        "kqueue.KQueueDatagramChannel",
        "kqueue.KQueueDomainDatagramChannel",
        "uring.IoUringDatagramChannel");
    advise(weaver, "fireChannelActive", Open.class, "DefaultChannelPipeline");
    advise(weaver, "fireChannelRead", Read.class, "DefaultChannelPipeline");
  }

  private static void advise(Weaver weaver, String method, Class<?> advice, String... channels) {
    for (String channel : channels) {
      weaver.adviseRelocated(CHANNELS + channel, named(method), advice);
    }
  }

  private static boolean isOwn(Object channel) {
    return channel instanceof Channel grpc && GrpcTls.isOwn(grpc);
  }

  private static boolean isOnJdk(Object channel) {
    for (Class<?> type = channel.getClass(); type != null; type = type.getSuperclass()) {
      if (type.getName().endsWith(".NioSocketChannel")) {
        return true;
      }
    }
    return false;
  }

  /** Each copy of Netty has types of its own. Its abstract classes are not all public. */
  private static @Nullable Object get(Object netty, String getter) {
    try {
      Method method = netty.getClass().getMethod(getter);
      method.setAccessible(true);
      return method.invoke(netty);
    } catch (NoSuchMethodException absent) {
      return null;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot guard " + netty.getClass(), e);
    }
  }

  static final class Connect {
    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object channel, @Advice.Argument(0) SocketAddress to)
        throws IOException {
      if (isOwn(channel)) {
        return Sockets.ownUntilRun();
      }
      if (!isOnJdk(channel)) {
        Sockets.beforeConnect(channel, to, false);
      }
      return null;
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object after) {
      Sockets.finish(after);
    }
  }

  static final class Write {
    /** Netty closes a channel whose write throws, and a write here never blocks. */
    private static final Closeable BY_NETTY = () -> {};

    @Advice.OnMethodEnter(inline = false)
    static @Nullable Object enter(@Advice.This Object channel) throws IOException {
      return wireOf(channel).beforeWrite(BY_NETTY, false);
    }

    static Wire wireOf(Object channel) {
      Wire wire = Sockets.known(channel);
      return wire != null ? wire : Sockets.knowIfNew(channel, workOut(channel));
    }

    private static Wire workOut(Object channel) {
      if (isOnJdk(channel)) {
        // The JDK's channel under it is the one that is checked.
        if (isOwn(channel)) {
          Sockets.own(requireNonNull(get(requireNonNull(get(channel, "unsafe")), "ch")));
        }
        return Wire.OWN;
      }
      if (isOwn(channel)) {
        return Wire.OWN;
      }
      return get(channel, "parent") != null
          ? Accepted.at((SocketAddress) get(channel, "localAddress"))
          : Sockets.early(channel, (SocketAddress) get(channel, "remoteAddress"));
    }

    @Advice.OnMethodExit(inline = false, onThrowable = Throwable.class)
    static void exit(@Advice.Enter @Nullable Object after) {
      Sockets.finish(after);
    }
  }

  /** A server reads before it writes, so its own sockets must be known as such by then. */
  static final class Open {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.FieldValue("channel") Object channel) {
      if (isOnJdk(channel)) {
        Wire unused = Write.wireOf(channel);
      }
    }
  }

  static final class Read {
    private enum Transport {
      NATIVE_STREAM,
      NATIVE_DATAGRAMS,
      OTHER
    }

    private static final PerClass<Transport> TRANSPORTS =
        new PerClass<>() {
          @Override
          protected Transport workOut(Class<?> type) {
            String name = type.getName();
            if (name.matches(".*channel\\.(epoll|kqueue|uring)\\.(?!.*Server).*")) {
              return name.contains("Datagram")
                  ? Transport.NATIVE_DATAGRAMS
                  : Transport.NATIVE_STREAM;
            }
            return name.contains(CHANNELS) || type.getSuperclass() == null
                ? Transport.OTHER
                : get(type.getSuperclass());
          }
        };

    @Advice.OnMethodEnter(inline = false)
    static void enter(
        @Advice.FieldValue("channel") Object channel, @Advice.Argument(0) Object message)
        throws IOException {
      Transport transport =
          Exits.everGuarded() ? TRANSPORTS.get(channel.getClass()) : Transport.OTHER;
      if (transport == Transport.NATIVE_STREAM) {
        Write.wireOf(channel).afterRead(Write.BY_NETTY, false);
      } else if (transport == Transport.NATIVE_DATAGRAMS) {
        SocketReadWeaving.datagramFrom(get(message, "sender"), false);
      }
    }
  }

  static final class Datagram {
    @Advice.OnMethodEnter(inline = false)
    static void enter(@Advice.This Object channel, @Advice.Argument(0) Object message) {
      Object recipient = get(message, "recipient");
      Object to = recipient != null ? recipient : get(channel, "remoteAddress");
      try {
        if (to instanceof SocketAddress address) {
          new Outbound(address, true).beforeConnect(false);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
