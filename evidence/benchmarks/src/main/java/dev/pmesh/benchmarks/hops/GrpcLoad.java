package dev.pmesh.benchmarks.hops;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableMap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.grpc.Fleet;
import dev.pmesh.grpc.MeshGrpc;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Unary protobuf echoes, 32 at a time on one connection. Both sides run on their event loops, which
 * is gRPC at its fastest and so shows the guard's share at its largest. All variants have the same
 * two loops, since where the kernel puts a pair of threads changes the cost of their copies.
 */
final class GrpcLoad implements Duel.Load {
  private static final int IN_FLIGHT = 32;
  private static final Marshaller<BytesValue> BYTES =
      ProtoUtils.marshaller(BytesValue.getDefaultInstance());
  private static final MethodDescriptor<BytesValue, BytesValue> ECHO =
      MethodDescriptor.newBuilder(BYTES, BYTES)
          .setType(MethodType.UNARY)
          .setFullMethodName("bench/Echo")
          .build();

  private final Channel channel;
  private final BytesValue message;
  private final @Nullable Enforcer enforcer;

  private GrpcLoad(Channel channel, byte[] message, @Nullable Enforcer enforcer) {
    this.channel = channel;
    this.message = BytesValue.of(ByteString.copyFrom(message));
    this.enforcer = enforcer;
  }

  static void compare(TestMesh mesh, byte[] message) throws Exception {
    Enforcer client = mesh.enforcer("client");
    Enforcer server = mesh.enforcer("server");
    InetSocketAddress loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    EventLoopGroup callers = eventLoop();
    EventLoopGroup handlers = eventLoop();
    Server plain = start(serveOn(handlers, GrpcTls.server(loopback, server.credentials())));
    Server guarded =
        start(MeshGrpc.server(server, loopback).transport(netty -> serveOn(handlers, netty)));
    Credentials legacy = mesh.credentials(Role.PLAIN, "legacy");
    List<ManagedChannel> channels =
        Stream.of(
                Fleet.channelBuilder(legacy, "server", address(plain)),
                Fleet.channelBuilder(legacy, "server", address(plain)),
                MeshGrpc.channelBuilder(client, "server", address(guarded)),
                Fleet.channelBuilder(legacy, "server", address(guarded)))
            .map(builder -> builder.eventLoopGroup(callers).channelType(EpollSocketChannel.class))
            .map(builder -> builder.directExecutor().build())
            .toList();
    try {
      Duel.run(
          "gRPC " + message.length + " B",
          new GrpcLoad(channels.get(0), message, null),
          ImmutableMap.of(
              "plain again",
              new GrpcLoad(channels.get(1), message, null),
              "guarded",
              new GrpcLoad(channels.get(2), message, client),
              "to a plain caller",
              new GrpcLoad(channels.get(3), message, null)));
    } finally {
      channels.forEach(ManagedChannel::shutdownNow);
      plain.shutdownNow();
      guarded.shutdownNow();
      Future<?> unused = callers.shutdownGracefully();
      unused = handlers.shutdownGracefully();
    }
  }

  private static EventLoopGroup eventLoop() {
    return new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  }

  @CanIgnoreReturnValue
  private static NettyServerBuilder serveOn(EventLoopGroup loop, NettyServerBuilder builder) {
    return builder
        .bossEventLoopGroup(loop)
        .workerEventLoopGroup(loop)
        .channelType(EpollServerSocketChannel.class);
  }

  private static Server start(ServerBuilder<?> builder) throws IOException {
    ServerCallHandler<BytesValue, BytesValue> echo =
        ServerCalls.asyncUnaryCall(
            (request, replies) -> {
              replies.onNext(request);
              replies.onCompleted();
            });
    return builder
        .directExecutor()
        .addService(ServerServiceDefinition.builder("bench").addMethod(ECHO, echo).build())
        .build()
        .start();
  }

  private static List<String> address(Server server) {
    return List.of("127.0.0.1:" + server.getPort());
  }

  @Override
  public long runUntil(long deadline) {
    List<Chain> chains = Stream.generate(() -> new Chain(deadline)).limit(IN_FLIGHT).toList();
    for (Chain chain : chains) {
      if (enforcer == null) {
        chain.call();
      } else {
        try (Scope scope = enforcer.enter("entry")) {
          chain.call();
        }
      }
    }
    return chains.stream().mapToLong(chain -> chain.done.join()).sum();
  }

  /** Calls again from each answer, as one request that makes many calls. */
  private final class Chain implements StreamObserver<BytesValue> {
    final CompletableFuture<Long> done = new CompletableFuture<>();
    private final long deadline;
    private long answers;

    Chain(long deadline) {
      this.deadline = deadline;
    }

    void call() {
      ClientCalls.asyncUnaryCall(channel.newCall(ECHO, CallOptions.DEFAULT), message, this);
    }

    @Override
    public void onNext(BytesValue answer) {
      Preconditions.checkState(answer.equals(message), "a wrong answer");
      answers++;
    }

    @Override
    public void onError(Throwable failure) {
      done.completeExceptionally(failure);
    }

    @Override
    public void onCompleted() {
      if (System.nanoTime() - deadline < 0) {
        call();
      } else {
        done.complete(answers);
      }
    }
  }
}
