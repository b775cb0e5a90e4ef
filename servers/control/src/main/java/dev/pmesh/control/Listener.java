package dev.pmesh.control;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import dev.pmesh.audit.AuditNode;
import dev.pmesh.audit.SharedPort;
import dev.pmesh.control.rpc.Access;
import dev.pmesh.control.rpc.Expiries;
import dev.pmesh.control.rpc.FormatCheck;
import dev.pmesh.protocol.audit.wire.AuditGrpc;
import dev.pmesh.protocol.internal.link.Channels;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.wire.LeasesGrpc;
import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.util.MutableHandlerRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's one port, with mutual TLS. */
final class Listener implements Closeable {
  private final ExecutorService handlers =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setNameFormat("pmesh-call-%d").setDaemon(true).build());
  private final MutableHandlerRegistry mounted = new MutableHandlerRegistry();
  private final Server server;

  Listener(
      NodeConfig config,
      Credentials credentials,
      List<BindableService> services,
      Expiries expiries,
      FormatCheck formats,
      Supplier<@Nullable AuditNode> audit)
      throws IOException {
    HostAndPort address = HostAndPort.fromString(config.address());
    String host = Objects.requireNonNullElse(config.listen(), address.getHost());
    NettyServerBuilder builder =
        SharedPort.server(new InetSocketAddress(host, address.getPort()), credentials, audit)
            .maxInboundMessageSize(Channels.MAX_MESSAGE_BYTES)
            .flowControlWindow(Channels.WINDOW_BYTES)
            // Frees the connections of machines that vanished.
            .keepAliveTime(1, TimeUnit.MINUTES)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .directExecutor()
            .callExecutor(new OffTheEventLoop())
            .fallbackHandlerRegistry(mounted);
    services.forEach(
        service ->
            builder.addService(
                ServerInterceptors.intercept(service, expiries, formats, new Access())));
    server = builder.build().start();
  }

  /** Adds a service that checks its callers' roles itself. */
  void mount(ServerServiceDefinition selfGuarding) {
    mounted.addService(selfGuarding);
  }

  @Override
  public void close() throws IOException {
    server.shutdownNow();
    handlers.shutdown();
    try {
      server.awaitTermination(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  /** Leases and the audit never block, and pass their work to threads of their own. */
  private final class OffTheEventLoop implements ServerCallExecutorSupplier {
    @Override
    public <Q, A> @Nullable Executor getExecutor(ServerCall<Q, A> call, Metadata headers) {
      String service = call.getMethodDescriptor().getServiceName();
      return LeasesGrpc.SERVICE_NAME.equals(service) || AuditGrpc.SERVICE_NAME.equals(service)
          ? null
          : handlers;
    }
  }
}
