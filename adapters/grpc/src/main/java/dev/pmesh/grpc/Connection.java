package dev.pmesh.grpc;

import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.tls.Transports;
import io.grpc.Attributes;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.ServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.GrpcHttp2ConnectionHandler;
import io.grpc.netty.shaded.io.grpc.netty.InternalNettyChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.InternalNettyServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.InternalProtocolNegotiationEvent;
import io.grpc.netty.shaded.io.grpc.netty.InternalProtocolNegotiator.ClientFactory;
import io.grpc.netty.shaded.io.grpc.netty.InternalProtocolNegotiator.ProtocolNegotiator;
import io.grpc.netty.shaded.io.grpc.netty.InternalProtocolNegotiator.ServerFactory;
import io.grpc.netty.shaded.io.grpc.netty.ProtocolNegotiationEvent;
import io.grpc.netty.shaded.io.netty.buffer.Unpooled;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFuture;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandler;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.util.AsciiString;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The socket under a call. Bytes for a peer without an enforcer are delivered when the kernel has
 * them, and gRPC's public API can neither tell when that is nor take back what Netty has queued.
 * This is the only class that reaches below that API.
 */
final class Connection {
  private static final Attributes.Key<Connection> KEY = Attributes.Key.create("pmesh-connection");

  private final Channel channel;
  private final @Nullable TimedWrites timed;

  private @Nullable Outlet outlet;

  // Written without a lock: any reader may look it up again.
  private @Nullable Role role;

  private Connection(Channel channel) {
    this.channel = channel;
    Transports.closeIfRevoked(channel);
    this.timed = Agent.isAbsent() ? new TimedWrites() : null;
    if (timed != null) {
      channel.pipeline().addFirst(timed);
      outlet = timed.outlet;
    }
  }

  static Connection of(Attributes transport) {
    return Objects.requireNonNull(transport.get(KEY), "the transport was not built by MeshGrpc");
  }

  /** The role in the peer's certificate, which the TLS session is slow to give for each call. */
  Role role(Attributes transport) {
    Role known = role;
    if (known == null) {
      // Only the connections of ProgramGrpc have no TLS.
      known =
          transport.get(Grpc.TRANSPORT_ATTR_SSL_SESSION) == null
              ? Role.PLAIN
              : GrpcTls.peer(transport).role();
      role = known;
    }
    return known;
  }

  /** Only a connection to a plain peer needs one. */
  synchronized Outlet outlet() {
    if (outlet == null) {
      outlet = new Outlet();
      outlet.addSocket(channel);
    }
    return outlet;
  }

  /** Closes the socket without a goodbye, which drops all that is queued, then runs the action. */
  void cut(Runnable then) {
    atSocket(ChannelHandlerContext::close, then);
  }

  /** Runs the action once everything queued so far is with the kernel, or dropped. */
  void flush(Runnable then) {
    atSocket(
        socket -> {
          ChannelFuture taken = socket.write(Unpooled.EMPTY_BUFFER);
          if (timed == null) {
            socket.flush();
          } else {
            timed.flush(socket);
          }
          return taken;
        },
        then);
  }

  /** Acts from the first handler, so that TLS and HTTP/2 have no say. */
  private void atSocket(Function<ChannelHandlerContext, ChannelFuture> action, Runnable then) {
    ChannelHandlerContext socket = channel.pipeline().firstContext();
    if (socket == null || !channel.isOpen()) {
      then.run();
    } else {
      channel
          .eventLoop()
          .execute(
              () -> {
                ChannelFuture unused = action.apply(socket).addListener(done -> then.run());
              });
    }
  }

  /** The same credentials, whose transports have a connection among their attributes. */
  static ServerCredentials expose(ServerCredentials credentials) {
    ServerFactory factory = InternalNettyServerCredentials.toNegotiator(credentials);
    ServerFactory exposing = pool -> new Exposing(factory.newNegotiator(pool));
    return InternalNettyServerCredentials.create(exposing);
  }

  static ChannelCredentials expose(ChannelCredentials credentials) {
    ClientFactory factory = InternalNettyChannelCredentials.toNegotiator(credentials);
    return InternalNettyChannelCredentials.create(
        new ClientFactory() {
          @Override
          public ProtocolNegotiator newNegotiator() {
            return new Exposing(factory.newNegotiator());
          }

          @Override
          public int getDefaultPort() {
            return factory.getDefaultPort();
          }
        });
  }

  private record Exposing(ProtocolNegotiator tls) implements ProtocolNegotiator {
    @Override
    public ChannelHandler newHandler(GrpcHttp2ConnectionHandler grpc) {
      ChannelHandler next = tls.newHandler(grpc);
      return new ChannelInboundHandlerAdapter() {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
          if (event instanceof ProtocolNegotiationEvent start) {
            Attributes attributes =
                InternalProtocolNegotiationEvent.getAttributes(start).toBuilder()
                    .set(KEY, new Connection(context.channel()))
                    .build();
            context.pipeline().replace(context.name(), null, next);
            context.fireUserEventTriggered(
                InternalProtocolNegotiationEvent.withAttributes(start, attributes));
          } else {
            context.fireUserEventTriggered(event);
          }
        }
      };
    }

    @Override
    public AsciiString scheme() {
      return tls.scheme();
    }

    @Override
    public void close() {
      tls.close();
    }
  }
}
