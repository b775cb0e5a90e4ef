package dev.pmesh.protocol.tls;

import io.grpc.Attributes;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.grpc.ServerCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextChannelCredentials;
import io.grpc.netty.shaded.io.grpc.netty.NettySslContextServerCredentials;
import io.grpc.netty.shaded.io.netty.bootstrap.Bootstrap;
import io.grpc.netty.shaded.io.netty.bootstrap.ServerBootstrap;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.DefaultMessageSizeEstimator;
import io.grpc.netty.shaded.io.netty.channel.MessageSizeEstimator;
import io.grpc.netty.shaded.io.netty.handler.ssl.ApplicationProtocolNames;
import java.net.InetSocketAddress;
import java.util.function.Predicate;
import javax.net.ssl.SSLSession;

/** gRPC channels and servers with mutual TLS. */
public final class GrpcTls {
  /**
   * Netty's default in all but identity. An option is the one thing that gRPC hands from a builder
   * to its sockets before they connect.
   */
  private static final MessageSizeEstimator OWN = new DefaultMessageSizeEstimator(8);

  private GrpcTls() {}

  /** Tells the enforcer's guard of sockets that an adapter checks this channel's calls. */
  public static NettyChannelBuilder own(NettyChannelBuilder builder) {
    return builder.withOption(ChannelOption.MESSAGE_SIZE_ESTIMATOR, OWN);
  }

  /** As above, for the connections that a server accepts. */
  public static NettyServerBuilder own(NettyServerBuilder builder) {
    return builder.withChildOption(ChannelOption.MESSAGE_SIZE_ESTIMATOR, OWN);
  }

  /** As above, for the mesh's own connections that are not gRPC's. */
  public static Bootstrap own(Bootstrap bootstrap) {
    return bootstrap.option(ChannelOption.MESSAGE_SIZE_ESTIMATOR, OWN);
  }

  /** As above, for those that it accepts. */
  public static ServerBootstrap own(ServerBootstrap bootstrap) {
    return bootstrap.childOption(ChannelOption.MESSAGE_SIZE_ESTIMATOR, OWN);
  }

  public static boolean isOwn(Channel socket) {
    return socket.config().getMessageSizeEstimator() == OWN;
  }

  /** A channel to {@code host:port} that connects only to an accepted identity. */
  public static NettyChannelBuilder channel(
      String address, Credentials credentials, Predicate<Identity> accepted) {
    return NettyChannelBuilder.forTarget(
        "dns:///" + address, channelCredentials(credentials, accepted));
  }

  public static ChannelCredentials channelCredentials(
      Credentials credentials, Predicate<Identity> accepted) {
    return NettySslContextChannelCredentials.create(
        FullHandshakes.client(credentials, accepted, ApplicationProtocolNames.HTTP_2));
  }

  /** A server for callers that have any identity. Handlers judge them with {@link #peer}. */
  public static NettyServerBuilder server(InetSocketAddress address, Credentials credentials) {
    return NettyServerBuilder.forAddress(address, serverCredentials(credentials));
  }

  public static ServerCredentials serverCredentials(Credentials credentials) {
    return NettySslContextServerCredentials.create(
        FullHandshakes.server(credentials, ApplicationProtocolNames.HTTP_2));
  }

  public static Identity peer(ServerCall<?, ?> call) {
    return peer(call.getAttributes());
  }

  /**
   * The verified peer of a transport.
   *
   * @throws IllegalArgumentException if the transport has no mutual TLS
   */
  public static Identity peer(Attributes transport) {
    SSLSession session = transport.get(Grpc.TRANSPORT_ATTR_SSL_SESSION);
    if (session == null) {
      throw new IllegalArgumentException("the connection has no TLS");
    }
    return Identity.of(session);
  }
}
