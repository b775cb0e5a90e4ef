package dev.pmesh.grpc;

import com.google.common.base.Preconditions;
import com.google.common.net.HostAndPort;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.traffic.AddressList;
import dev.pmesh.traffic.Shares;
import dev.pmesh.traffic.SubsetBalancing;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Channels to the instances of one service, with mutual TLS and load balancing but no labels or
 * checks. They are for callers without an enforcer. {@link MeshGrpc} adds the guard to them.
 */
public final class Fleet {
  /** The most instances that one channel connects to, unless it has {@link Shares}. */
  public static final int MAX_CONNECTIONS = SubsetBalancing.MAX_CONNECTIONS;

  /**
   * How long a machine may leave packets unacknowledged before its connection is given up. An
   * instance that is cut off refuses nothing, so it would otherwise keep its turn for many minutes.
   */
  private static final int SILENCE_MILLIS = 3000;

  /** gRPC's servers hang up on a client that pings more often than every five minutes. */
  private static final int PING_MINUTES = 10;

  private static final Set<Role> INSTANCES = Set.of(Role.SERVICE, Role.TRIAL, Role.PLAIN);

  private Fleet() {}

  public static ManagedChannel channel(
      Credentials credentials, String service, List<String> addresses) {
    return channelBuilder(credentials, service, addresses).build();
  }

  /**
   * A builder for instances given as {@code host:port}. Each must show the service's certificate.
   *
   * @throws IllegalArgumentException if there is no address, or one has no port
   */
  public static NettyChannelBuilder channelBuilder(
      Credentials credentials, String service, List<String> addresses) {
    Preconditions.checkArgument(!addresses.isEmpty(), "no address is given for %s", service);
    List<HostAndPort> instances = addresses.stream().map(HostAndPort::fromString).toList();
    for (HostAndPort instance : instances) {
      Preconditions.checkArgument(instance.hasPort(), "the address %s has no port", instance);
    }
    return targetBuilder(credentials, service, AddressList.TARGET)
        .setNameResolverArg(AddressList.INSTANCES, instances);
  }

  /** A builder for the instances that a gRPC target such as {@code dns:///ranker:8443} names. */
  public static NettyChannelBuilder targetBuilder(
      Credentials credentials, String service, String target) {
    return NettyChannelBuilder.forTarget(
            target,
            Connection.expose(
                GrpcTls.channelCredentials(
                    credentials,
                    peer -> peer.name().equals(service) && INSTANCES.contains(peer.role()))))
        // With pings on, gRPC also makes their timeout the socket's TCP_USER_TIMEOUT.
        .keepAliveTime(PING_MINUTES, TimeUnit.MINUTES)
        .keepAliveTimeout(SILENCE_MILLIS, TimeUnit.MILLISECONDS)
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, SILENCE_MILLIS)
        .defaultLoadBalancingPolicy(SubsetBalancing.NAME);
  }
}
