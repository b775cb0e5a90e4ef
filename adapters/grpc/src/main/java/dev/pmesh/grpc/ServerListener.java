package dev.pmesh.grpc;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiving side of a server's call. Nothing reaches the application before it is checked
 * against this service and joined to the call's zone, and every callback runs in that zone.
 *
 * <p>gRPC's stubs run the handler of a single request when the caller half-closes, which can be
 * long after the message came. So such a call is held until then, and checked at that moment.
 */
final class ServerListener<Q, R> extends ServerCall.Listener<Incoming> {
  private static final Logger log = LoggerFactory.getLogger(ServerListener.class);

  private final ServerCall<Incoming, Outgoing> wire;
  private final Metadata headers;
  private final MethodDescriptor<Q, R> method;
  private final ServerCallHandler<Q, R> handler;
  private final Link caller;
  private final Zone zone;
  private final boolean single;
  private final GuardedServerCall<Q, R> replies;
  private final AtomicReference<Demand> demand = new AtomicReference<>(Demand.NONE);
  private volatile ServerCall.@Nullable Listener<Q> application;
  private final AtomicReference<@Nullable Incoming> held = new AtomicReference<>();
  private boolean ready;
  private boolean failed;

  /** Whether the application has asked for a single request, or that is waiting until it does. */
  private enum Demand {
    NONE,
    ASKED,
    WAITING
  }

  ServerListener(
      ServerCall<Incoming, Outgoing> wire,
      Metadata headers,
      MethodDescriptor<Q, R> method,
      ServerCallHandler<Q, R> handler,
      Link caller) {
    this.wire = wire;
    this.headers = headers;
    this.method = method;
    this.handler = handler;
    this.caller = caller.sending(name -> values(headers, name));
    this.single =
        method.getType().clientSendsOneMessage()
            || LabelHeader.opensSingle(method, caller, headers);
    this.zone = caller.boundary().open(Label.PUBLIC, caller.name());
    this.replies = new GuardedServerCall<>(wire, method, caller, zone, this);
  }

  private static List<String> values(Metadata headers, String name) {
    Iterable<String> all = headers.getAll(Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER));
    return all == null ? List.of() : ImmutableList.copyOf(all);
  }

  void start() {
    if (caller.plain() && headers.containsKey(LabelHeader.CLIENT)) {
      // A proxy has ended TLS, and the reply would be checked against it and not its caller.
      replies.stop(caller.boundary().refuse(RefusedException.Reason.UNTRACEABLE));
    } else if (single) {
      // One more than is allowed, to notice a second.
      wire.request(2);
    } else if (accept(() -> LabelHeader.REQUEST.take(headers, caller, name()))) {
      run(this::startHandler);
    }
  }

  @Override
  public void onMessage(Incoming envelope) {
    if (single && held.compareAndSet(null, envelope)) {
      return;
    }
    try (envelope) {
      if (single) {
        afterSingle(envelope);
      } else if (accept(envelope)) {
        run(() -> deliver(envelope));
      }
    }
  }

  /** A proxy takes every call for a stream, and so may label its end. */
  private void afterSingle(Incoming envelope) {
    if (accept(envelope) && envelope.hasMessage()) {
      fail(Status.INTERNAL.withDescription("Too many requests"));
    } else {
      wire.request(1);
    }
  }

  @Override
  public void onHalfClose() {
    Incoming request = held.get();
    if (!single) {
      if (live()) {
        run(() -> application().onHalfClose());
      }
    } else if (request == null) {
      fail(Status.INTERNAL.withDescription("Half-closed without a request"));
    } else if (acceptLateMetadata() && accept(request)) {
      run(this::startSingle);
    }
  }

  /** A single request's metadata has a label of its own only if that is more than its message's. */
  private boolean acceptLateMetadata() {
    return !headers.containsKey(LabelHeader.KEY)
        || accept(() -> LabelHeader.REQUEST.take(headers, caller, name()));
  }

  private void startSingle() {
    startHandler();
    if (!demand.compareAndSet(Demand.NONE, Demand.WAITING)) {
      deliverSingle(false);
    }
  }

  void request(int count) {
    if (!single) {
      wire.request(count);
    } else if (count > 0 && demand.getAndSet(Demand.ASKED) == Demand.WAITING) {
      run(() -> deliverSingle(true));
    }
  }

  /** Whoever takes the held request closes it, as a late delivery can race with the call's end. */
  private void deliverSingle(boolean late) {
    try (Incoming request = held.getAndSet(null)) {
      if (request == null || (late && !accept(request))) {
        return;
      }
      if (ready) {
        application().onReady();
      }
      deliver(request);
    }
    application().onHalfClose();
  }

  private void startHandler() {
    application = handler.startCall(replies, headers);
  }

  private void deliver(Incoming envelope) {
    if (envelope.hasMessage()) {
      application().onMessage(method.parseRequest(envelope.message(caller)));
    } else if (!single) {
      wire.request(1);
    }
  }

  @Override
  public void onReady() {
    ready = true;
    if (application != null && demand.get() != Demand.WAITING && live()) {
      run(() -> application().onReady());
    }
  }

  @Override
  public void onCancel() {
    end(false);
  }

  @Override
  public void onComplete() {
    end(true);
  }

  /** To a handler, a call that the mesh stopped is a cancelled one. */
  private void end(boolean written) {
    replies.ended(written);
    Incoming undelivered = held.getAndSet(null);
    if (undelivered != null) {
      undelivered.close();
    }
    ServerCall.Listener<Q> listener = application;
    if (listener != null) {
      run(written && live() ? listener::onComplete : listener::onCancel);
    }
    zone.end();
  }

  private boolean accept(Supplier<@Nullable Label> sealed) {
    if (!live()) {
      return false;
    }
    Denial denial = caller.receive(zone, name(), sealed).denial();
    Agent.serveArrivalIn(denial == null ? zone : null);
    if (denial != null) {
      replies.stop(denial);
    }
    return denial == null;
  }

  private void run(Runnable callback) {
    try (Scope scope = zone.bind()) {
      try {
        callback.run();
      } catch (RuntimeException e) {
        handlerFailed(e);
      }
    }
  }

  /** Left to gRPC, the caller would learn of it unchecked, and the log would get it in no zone. */
  private void handlerFailed(RuntimeException failure) {
    FlowException outcome = MeshGrpc.outcome(failure).orElse(null);
    if (outcome == null && !replies.isCancelled()) {
      log.error("The handler of {} failed", name(), failure);
    }
    fail(
        outcome != null
            ? Outcomes.status(outcome)
            : Status.UNKNOWN.withDescription("Application error processing RPC"));
  }

  private void fail(Status status) {
    failed = true;
    try (Scope scope = zone.bind()) {
      replies.close(status, new Metadata());
    }
  }

  private boolean live() {
    return !failed && !replies.denied();
  }

  private String name() {
    return method.getFullMethodName();
  }

  private ServerCall.Listener<Q> application() {
    return requireNonNull(application);
  }
}
