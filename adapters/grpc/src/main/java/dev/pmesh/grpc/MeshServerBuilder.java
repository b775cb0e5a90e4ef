package dev.pmesh.grpc;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.protocol.tls.GrpcTls;
import dev.pmesh.traffic.Admission;
import io.grpc.Attributes;
import io.grpc.BindableService;
import io.grpc.ForwardingServerBuilder;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerBuilder;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.ServerTransportFilter;
import io.grpc.ServiceDescriptor;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a server with mutual TLS whose services are all guarded. The guard sits between the wire
 * and every interceptor but {@link Admission}, whatever the order of the calls on this builder.
 */
public final class MeshServerBuilder extends ForwardingServerBuilder<MeshServerBuilder> {
  private static final Attributes.Key<Link> CALLER = Attributes.Key.create("pmesh-caller");

  private final NettyServerBuilder netty;
  private final List<ServerServiceDefinition> services = new ArrayList<>();
  private final List<ServerInterceptor> interceptors = new ArrayList<>();
  private @Nullable HandlerRegistry fallback;

  MeshServerBuilder(Enforcer enforcer, InetSocketAddress address) {
    netty =
        NettyServerBuilder.forAddress(
            address, Connection.expose(GrpcTls.serverCredentials(enforcer.credentials())));
    GrpcTls.own(netty);
    netty.addTransportFilter(
        new ServerTransportFilter() {
          @Override
          public Attributes transportReady(Attributes transport) {
            Link caller = enforcer.boundary().link(GrpcTls.peer(transport));
            return caller == null ? transport : transport.toBuilder().set(CALLER, caller).build();
          }
        });
  }

  /** Tunes the transport. Services and interceptors added to that builder would not be guarded. */
  public MeshServerBuilder transport(Consumer<NettyServerBuilder> settings) {
    settings.accept(netty);
    return this;
  }

  @Override
  protected ServerBuilder<?> delegate() {
    return netty;
  }

  @Override
  public MeshServerBuilder addService(ServerServiceDefinition service) {
    services.add(service);
    return this;
  }

  @Override
  public MeshServerBuilder addService(BindableService service) {
    return addService(service.bindService());
  }

  @Override
  public MeshServerBuilder intercept(ServerInterceptor interceptor) {
    if (interceptor instanceof Admission) {
      // It reads nothing of a call, so it can refuse one before that costs a zone and a check.
      netty.intercept(interceptor);
    } else {
      interceptors.add(interceptor);
    }
    return this;
  }

  @Override
  public MeshServerBuilder addStreamTracerFactory(ServerStreamTracer.Factory factory) {
    return super.addStreamTracerFactory(Tracers.guard(factory));
  }

  /** The choice comes before the check, so it is shown what a tracer is. */
  @Override
  public MeshServerBuilder callExecutor(ServerCallExecutorSupplier choice) {
    return super.callExecutor(
        new ServerCallExecutorSupplier() {
          @Override
          public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
            return choice.getExecutor(call, Tracers.withoutData(headers));
          }
        });
  }

  @Override
  public MeshServerBuilder fallbackHandlerRegistry(@Nullable HandlerRegistry registry) {
    fallback = registry;
    return this;
  }

  @Override
  public Server build() {
    List<ServerInterceptor> chain = List.copyOf(interceptors);
    services.forEach(service -> netty.addService(guard(service, chain)));
    HandlerRegistry registry = fallback;
    if (registry != null) {
      netty.fallbackHandlerRegistry(
          new HandlerRegistry() {
            @Override
            public @Nullable ServerMethodDefinition<?, ?> lookupMethod(
                String name, @Nullable String authority) {
              ServerMethodDefinition<?, ?> method = registry.lookupMethod(name, authority);
              return method == null ? null : guard(method, chain);
            }
          });
    }
    return netty.build();
  }

  private static ServerServiceDefinition guard(
      ServerServiceDefinition service, List<ServerInterceptor> chain) {
    List<ServerMethodDefinition<Incoming, Outgoing>> methods =
        service.getMethods().stream()
            .map(
                method ->
                    HealthProbe.before(
                        method, guard(method, chain), transport -> transport.get(CALLER)))
            .toList();
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(service.getServiceDescriptor().getName())
            .setSchemaDescriptor(service.getServiceDescriptor().getSchemaDescriptor());
    methods.forEach(method -> descriptor.addMethod(method.getMethodDescriptor()));
    ServerServiceDefinition.Builder guarded = ServerServiceDefinition.builder(descriptor.build());
    methods.forEach(guarded::addMethod);
    return guarded.build();
  }

  private static <Q, R> ServerMethodDefinition<Incoming, Outgoing> guard(
      ServerMethodDefinition<Q, R> method, List<ServerInterceptor> chain) {
    return guard(
        method.getMethodDescriptor(),
        intercepted(method.getServerCallHandler(), chain),
        (transport, headers) -> transport.get(CALLER));
  }

  static <Q, R> ServerMethodDefinition<Incoming, Outgoing> guard(
      MethodDescriptor<Q, R> method,
      ServerCallHandler<Q, R> handler,
      BiFunction<Attributes, Metadata, @Nullable Link> callers) {
    return ServerMethodDefinition.create(
        method.toBuilder(Incoming.MARSHALLER, Outgoing.MARSHALLER).build(),
        (call, headers) -> {
          Link caller = callers.apply(call.getAttributes(), headers);
          if (caller == null) {
            call.close(
                Status.UNAUTHENTICATED.withDescription("only services and plain peers may call"),
                new Metadata());
            return new ServerCall.Listener<Incoming>() {};
          }
          ServerListener<Q, R> requests =
              new ServerListener<>(call, headers, method, handler, caller);
          requests.start();
          return requests;
        });
  }

  private static <Q, R> ServerCallHandler<Q, R> intercepted(
      ServerCallHandler<Q, R> handler, List<ServerInterceptor> chain) {
    ServerCallHandler<Q, R> outermost = handler;
    for (ServerInterceptor interceptor : chain) {
      ServerCallHandler<Q, R> next = outermost;
      outermost = (call, headers) -> interceptor.interceptCall(call, headers, next);
    }
    return outermost;
  }
}
