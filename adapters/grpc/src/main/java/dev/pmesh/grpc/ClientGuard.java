package dev.pmesh.grpc;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Guards the calls of a channel to one service. It must be the interceptor nearest the wire. */
final class ClientGuard implements ClientInterceptor {
  /** A call in this context closes at once, on its executor, and never reaches the network. */
  private static final Context CANCELLED = cancelledContext();

  private static final int MAX_METHODS_KEPT = 1000;

  private final Link guarded;
  private final Link plain;
  private final Link enforcer;
  private final Link trial;

  // gRPC keeps a method's encoded name with its descriptor, so the descriptors are reused.
  private final Map<String, WireMethod> wireMethods = new ConcurrentHashMap<>();

  private record WireMethod(
      MethodDescriptor<?, ?> given, MethodDescriptor<Outgoing, Incoming> wire) {}

  ClientGuard(Boundary boundary, String service) {
    this(boundary.plainLink(service));
  }

  ClientGuard(Link plain) {
    this.guarded = plain.boundary().link(plain.name());
    this.plain = plain;
    this.enforcer = requireNonNull(plain.boundary().link(new Identity(Role.SERVICE, plain.name())));
    this.trial = requireNonNull(plain.boundary().link(new Identity(Role.TRIAL, plain.name())));
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    return new GuardedClientCall<>(this, method, options, next);
  }

  /** The service, until a certificate shows which kind of instance it is. */
  Link peer() {
    return guarded;
  }

  Link peer(Role role) {
    return role == Role.PLAIN ? plain : role == Role.TRIAL ? trial : enforcer;
  }

  MethodDescriptor<Outgoing, Incoming> wireMethod(MethodDescriptor<?, ?> method) {
    WireMethod known = wireMethods.get(method.getFullMethodName());
    if (known == null || known.given() != method) {
      if (wireMethods.size() >= MAX_METHODS_KEPT) {
        wireMethods.clear();
      }
      known =
          new WireMethod(
              method, method.toBuilder(Outgoing.MARSHALLER, Incoming.MARSHALLER).build());
      wireMethods.put(method.getFullMethodName(), known);
    }
    return known.wire();
  }

  /**
   * Runs a task where the callbacks of a call with these options run. gRPC does not show that
   * executor, and the audit's thread, where a block settles, must not run application code.
   */
  void onCallExecutor(
      MethodDescriptor<?, ?> method, CallOptions options, Channel next, Runnable task) {
    if (options.getExecutor() != null) {
      options.getExecutor().execute(task);
      return;
    }
    CANCELLED.run(
        () ->
            next.newCall(wireMethod(method), options)
                .start(
                    new ClientCall.Listener<Incoming>() {
                      @Override
                      public void onClose(Status status, Metadata trailers) {
                        task.run();
                      }
                    },
                    new Metadata()));
  }

  private static Context cancelledContext() {
    Context.CancellableContext context = Context.ROOT.withCancellation();
    context.cancel(null);
    return context;
  }
}
