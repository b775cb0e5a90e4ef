package dev.pmesh.grpc;

import com.google.common.util.concurrent.FutureCallback;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.protocol.tls.GrpcTls;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.AbstractFutureStub;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * gRPC channels and servers on which everything that a call carries is labelled and checked. Stubs
 * and services are used as they are.
 *
 * <p>A blocked call ends with {@code PERMISSION_DENIED}, and a refused one with {@code
 * UNAVAILABLE}. {@link #outcome} tells them from the same codes set by an application.
 */
public final class MeshGrpc {
  private MeshGrpc() {}

  /** A load-balanced channel to a service, whose instances are given as {@code host:port}. */
  public static ManagedChannel channel(Enforcer enforcer, String service, List<String> addresses) {
    return channelBuilder(enforcer, service, addresses).build();
  }

  /** As {@link #channel}, to be tuned. Interceptors added to it see only what has been checked. */
  public static NettyChannelBuilder channelBuilder(
      Enforcer enforcer, String service, List<String> addresses) {
    return GrpcTls.own(Fleet.channelBuilder(enforcer.credentials(), service, addresses))
        .intercept(new ClientGuard(enforcer.boundary(), service));
  }

  /** As {@link #channelBuilder}, for a gRPC target such as {@code dns:///ranker:8443}. */
  public static NettyChannelBuilder targetBuilder(
      Enforcer enforcer, String service, String target) {
    return GrpcTls.own(Fleet.targetBuilder(enforcer.credentials(), service, target))
        .intercept(new ClientGuard(enforcer.boundary(), service));
  }

  /** A server whose handlers each run in the zone of their call. */
  public static MeshServerBuilder server(Enforcer enforcer, InetSocketAddress address) {
    return new MeshServerBuilder(enforcer, address);
  }

  /** Makes a future stub's call, and gives its outcome as a {@link CompletableFuture}. */
  public static <S extends AbstractFutureStub<S>, R> CompletableFuture<R> future(
      S stub, Function<S, ListenableFuture<R>> call) {
    Zone zone = Zone.current();
    ListenableFuture<R> sent = call.apply(stub);
    CompletableFuture<R> relay = new CompletableFuture<>();
    Futures.addCallback(
        sent,
        new FutureCallback<R>() {
          @Override
          public void onSuccess(@Nullable R reply) {
            relay.complete(reply);
          }

          @Override
          public void onFailure(Throwable failure) {
            relay.completeExceptionally(failure);
          }
        },
        Runnable::run);
    CompletableFuture<R> shared = zone.adopt(relay);
    Future<?> unused = shared.whenComplete((reply, failure) -> sent.cancel(true));
    return shared;
  }

  /** The block or refusal that ended a call, if one did. It works for plain callers too. */
  public static Optional<FlowException> outcome(Throwable failure) {
    FlowException outcome = FlowException.behind(failure);
    if (outcome != null) {
      return Optional.of(outcome);
    }
    return Optional.ofNullable(Status.trailersFromThrowable(failure)).map(Outcomes::read);
  }
}
