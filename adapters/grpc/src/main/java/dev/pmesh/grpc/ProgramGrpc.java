package dev.pmesh.grpc;

import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.protocol.tls.GrpcTls;
import io.grpc.Attributes;
import io.grpc.ClientInterceptor;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.Metadata;
import io.grpc.ServerMethodDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.net.InetSocketAddress;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * For a sidecar: calls to and from {@linkplain dev.pmesh.enforcer.adapter.Boundary#programLink its
 * program}, on loopback with no TLS. They are guarded like those of any plain peer.
 */
public final class ProgramGrpc {
  private ProgramGrpc() {}

  /** A channel whose calls must each go through a {@link #guard(Link)}. */
  public static NettyChannelBuilder channel(InetSocketAddress program) {
    return GrpcTls.own(
        NettyChannelBuilder.forAddress(
            program, Connection.expose(InsecureChannelCredentials.create())));
  }

  /**
   * A server whose methods must each be {@linkplain #guard(ServerMethodDefinition, BiFunction)
   * guarded}.
   */
  public static NettyServerBuilder server(InetSocketAddress address) {
    return GrpcTls.own(
        NettyServerBuilder.forAddress(
            address, Connection.expose(InsecureServerCredentials.create())));
  }

  public static ClientInterceptor guard(Link program) {
    return new ClientGuard(program);
  }

  /**
   * Guards a method that the program calls.
   *
   * @param callers gives the caller by its transport and metadata, or null to turn it away
   */
  public static <Q, R> ServerMethodDefinition<?, ?> guard(
      ServerMethodDefinition<Q, R> method,
      BiFunction<Attributes, Metadata, @Nullable Link> callers) {
    return MeshServerBuilder.guard(
        method.getMethodDescriptor(), method.getServerCallHandler(), callers);
  }
}
