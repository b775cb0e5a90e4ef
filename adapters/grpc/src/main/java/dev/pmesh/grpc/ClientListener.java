package dev.pmesh.grpc;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.exits.Readers;
import dev.pmesh.policy.Label;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of a client's call. Metadata, messages and the status are each checked against
 * this service and joined to the caller's zone before the application sees them, in that zone.
 */
final class ClientListener<R> extends ClientCall.Listener<Incoming> {
  /** Codes that gRPC itself ends a call with, on either side, and so without a label. */
  private static final Set<Status.Code> RUNTIME_CODES =
      EnumSet.of(
          Status.Code.CANCELLED,
          Status.Code.UNKNOWN,
          Status.Code.DEADLINE_EXCEEDED,
          Status.Code.RESOURCE_EXHAUSTED,
          Status.Code.UNIMPLEMENTED,
          Status.Code.INTERNAL,
          Status.Code.UNAVAILABLE,
          Status.Code.UNAUTHENTICATED);

  private final GuardedClientCall<?, R> call;
  private final Attempts attempts;
  private final MethodDescriptor<?, R> method;
  private final ClientCall.Listener<R> application;
  private final @Nullable Zone zone;

  /** Null for a single response, which is asked for when the call starts. */
  private final @Nullable Readers readers;

  /** A single response's metadata, which shares the label of whatever comes next. */
  private @Nullable Metadata heldHeaders;

  private final boolean blocking;
  private volatile @Nullable FetchedMessage fetched;

  /**
   * Messages asked for and not yet here. While some are left, the reader is inside its {@code
   * next}.
   */
  private final AtomicInteger wanted = new AtomicInteger();

  /** Lasts until the application has heard of the call's end, since its callbacks may send. */
  private final @Nullable Runnable ended;

  private boolean accepted;
  private boolean single;

  ClientListener(
      GuardedClientCall<?, R> call,
      Attempts attempts,
      MethodDescriptor<?, R> method,
      ClientCall.Listener<R> application,
      @Nullable Zone zone,
      CallOptions options) {
    this.call = call;
    this.attempts = attempts;
    this.method = method;
    this.application = application;
    this.zone = zone;
    this.readers =
        zone == null || method.getType().serverSendsOneMessage() ? null : new Readers(zone);
    this.blocking = readers != null && FetchedMessage.isKeptBy(options);
    // A blocking stub has no callbacks, and never hears of the end of a stream that is left unread.
    this.ended = FetchedMessage.isKeptBy(options) ? null : Agent.workGoesOn(zone, this);
  }

  /** A blocking stub asks for one more each time it gives out a message, on the reader's thread. */
  void asked() {
    if (readers != null) {
      readers.follow();
    }
  }

  /** Keeps a blocking stub from giving out a message that has been forbidden while it waited. */
  void checkFetched(int more) {
    FetchedMessage message = fetched;
    if (message != null && message.needsAnotherCheck() && !accept(message)) {
      FlowException outcome = requireNonNull(attempts.denial()).await();
      throw Outcomes.status(outcome).asRuntimeException(Outcomes.trailers(outcome));
    }
    fetched = null;
    wanted.addAndGet(more);
  }

  @Nullable Zone zoneOrNull() {
    return zone;
  }

  Zone zone() {
    return requireNonNull(zone);
  }

  @Override
  public void onHeaders(Metadata headers) {
    Denial proxy = attempts.peer().refuseIfProxy(headers.containsKey(LabelHeader.SERVER)).denial();
    if (proxy != null) {
      call.stop(proxy);
    } else if (method.getType().serverSendsOneMessage()
        || LabelHeader.opensSingle(method, attempts.peer(), headers)) {
      single = true;
      heldHeaders = headers;
    } else if (accept(() -> LabelHeader.RESPONSE.take(headers, attempts.peer(), name()))) {
      try (Scope scope = enter()) {
        application.onHeaders(headers);
      }
    }
  }

  @Override
  public void onMessage(Incoming envelope) {
    try (envelope) {
      boolean waits = blocking && wanted.decrementAndGet() == 0;
      FetchedMessage kept = waits ? new FetchedMessage(attempts.peer().boundary(), envelope) : null;
      if (!accept(kept != null ? kept : envelope)) {
        return;
      }
      if (!envelope.hasMessage()) {
        call.request(1);
        return;
      }
      try (Scope scope = enter()) {
        releaseHeaders();
        fetched = kept;
        application.onMessage(method.parseResponse(envelope.message(attempts.peer())));
      }
    }
  }

  @Override
  public void onReady() {
    try (Scope scope = enter()) {
      application.onReady();
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    Denial denial = attempts.finish(status);
    if (denial != null) {
      closeWhenSettled(denial);
      return;
    }
    Link peer = attempts.peer();
    FlowException reported = status.isOk() || peer.plain() ? null : Outcomes.read(trailers);
    boolean noTrailers = trailers.keys().isEmpty();
    if (reported != null) {
      closeWith(reported);
    } else if (noTrailers && heldHeaders == null && needsNoLabel(status)) {
      close(status, trailers);
    } else if (!peer.plain()
        && !trailers.containsKey(LabelHeader.KEY)
        && RUNTIME_CODES.contains(status.getCode())) {
      Status bare = status.getCode().toStatus().withCause(status.getCause());
      close(bare, new Metadata());
    } else {
      closeLabelled(peer, status, trailers);
    }
  }

  /** True for a failure on this side, and for the bare OK that follows a single response. */
  private boolean needsNoLabel(Status status) {
    if (status.isOk()) {
      return accepted && single && status.getDescription() == null;
    }
    // A plain server may have failed after its first message, with a text and no trailers.
    return !accepted || !attempts.peer().plain();
  }

  private void closeLabelled(Link peer, Status status, Metadata trailers) {
    Denial proxy = peer.refuseIfProxy(trailers.containsKey(LabelHeader.SERVER)).denial();
    Denial denial =
        proxy != null
            ? proxy
            : peer.receive(zone(), name(), () -> LabelHeader.TRAILERS.take(trailers, peer, name()))
                .denial();
    if (denial != null) {
      closeWhenSettled(denial);
      return;
    }
    Outcomes.strip(trailers);
    try (Scope scope = enter()) {
      releaseHeaders();
    } finally {
      close(status, trailers);
    }
  }

  /** Closes a call that never reached the network. */
  void closeUnopened(Status status) {
    Denial denial = attempts.denial();
    if (denial != null) {
      closeWhenSettled(denial);
    } else {
      call.onCallExecutor(() -> close(status, new Metadata()));
    }
  }

  private void closeWhenSettled(Denial denial) {
    Future<?> unused =
        denial.settled().thenAccept(outcome -> call.onCallExecutor(() -> closeWith(outcome)));
  }

  private void closeWith(FlowException outcome) {
    close(Outcomes.status(outcome), Outcomes.trailers(outcome));
  }

  private boolean accept(Supplier<@Nullable Label> sealed) {
    if (attempts.denial() != null) {
      return false;
    }
    Denial denial = attempts.peer().receive(zone(), name(), sealed).denial();
    if (denial != null) {
      call.stop(denial);
    }
    accepted = denial == null;
    return accepted;
  }

  private void releaseHeaders() {
    Metadata headers = heldHeaders;
    if (headers != null) {
      heldHeaders = null;
      application.onHeaders(headers);
    }
  }

  private void close(Status status, Metadata trailers) {
    Status shown = call.closed(status);
    try (Scope scope = enter()) {
      application.onClose(shown, trailers);
    } finally {
      if (ended != null) {
        ended.run();
      }
    }
  }

  /** Call before the application sees anything. Gives null for a call that had no zone. */
  private @Nullable Scope enter() {
    if (readers != null) {
      readers.arrived();
    }
    return zone == null ? null : zone.bind();
  }

  private String name() {
    return method.getFullMethodName();
  }
}
