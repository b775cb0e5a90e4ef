package dev.pmesh.grpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import io.grpc.Attributes;
import io.grpc.CallCredentials;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.CompositeCallCredentials;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of a call: checks its metadata, each message and each attempt. A denial ends the
 * call, and reaches the application when it has settled.
 *
 * <p>A call with a single request starts only when it has that request. One check and one label
 * then cover both the metadata and the message, and a blocked call sends nothing at all.
 */
final class GuardedClientCall<Q, R> extends ClientCall<Q, R> {
  private final ClientGuard guard;
  private final MethodDescriptor<Q, R> method;
  private final CallOptions options;
  private final Channel next;
  private final Context context = Context.current();
  private final Attempts attempts;
  private final ClientCall<Outgoing, Incoming> wire;
  private volatile @Nullable ClientListener<R> responses;
  private volatile @Nullable Cancellation cancellation;
  private @Nullable Metadata heldHeaders;
  private Label heldLabel = Label.PUBLIC;
  private int heldRequests;
  private @Nullable Boolean heldCompression;
  private boolean opened;
  private boolean over;

  GuardedClientCall(
      ClientGuard guard, MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
    this.guard = guard;
    this.method = method;
    this.options = options;
    this.next = next;
    CallCredentials own = options.getCredentials();
    boolean hasLateMetadata = own != null || !options.getStreamTracerFactories().isEmpty();
    this.attempts = new Attempts(guard, method.getFullMethodName(), hasLateMetadata);
    CallOptions watched =
        hasLateMetadata
            ? Tracers.guard(options, () -> responses == null ? null : responses.zoneOrNull())
                .withStreamTracerFactory(new LateMetadata(attempts, this::stopSoon))
            : options;
    this.wire =
        next.newCall(
            guard.wireMethod(method),
            watched.withCallCredentials(
                own == null ? attempts : new CompositeCallCredentials(own, attempts)));
  }

  @Override
  public synchronized void start(Listener<R> listener, Metadata headers) {
    Preconditions.checkState(responses == null, "already started");
    Zone zone = guard.peer().boundary().zoneOrNull();
    responses = new ClientListener<>(this, attempts, method, listener, zone, options);
    if (zone == null) {
      refuseForNoZone();
      return;
    }
    Cancellation watching = new Cancellation(context, zone);
    cancellation = watching;
    watching.watch();
    Outcomes.strip(headers);
    heldHeaders = headers;
    heldLabel = zone.label();
    if (!method.getType().clientSendsOneMessage()) {
      openWithoutMessage(zone);
    }
  }

  private void openWithoutMessage(Zone zone) {
    if (allowed(zone, heldLabel)) {
      attempts.announce(heldLabel);
      open();
    }
  }

  private void open() {
    opened = true;
    attempts.start(wire, responses(), requireNonNull(heldHeaders));
    if (heldCompression != null) {
      wire.setMessageCompression(heldCompression);
    }
    if (heldRequests > 0) {
      wire.request(heldRequests);
    }
  }

  @Override
  public void sendMessage(Q message) {
    InputStream payload = Outgoing.payload(method.getRequestMarshaller(), message);
    synchronized (this) {
      if (over) {
        return;
      }
      Zone zone = Link.sendingZone(responses().zone());
      if (zone == null) {
        refuseForNoZone();
        return;
      }
      Label label = opened ? zone.label() : zone.label().join(heldLabel);
      if (allowed(zone, label)) {
        if (!opened) {
          open();
        }
        if (!over) {
          wire.sendMessage(
              Outgoing.of(label, payload, method.getRequestMarshaller(), message, attempts));
        }
      }
    }
  }

  @Override
  public synchronized void halfClose() {
    if (!over && !opened) {
      openWithoutMessage(responses().zone());
    }
    if (!over && !method.getType().clientSendsOneMessage()) {
      labelTheEnd();
    }
    if (!over) {
      wire.halfClose();
    }
  }

  /** When a stream ends tells something about all that its sender has read. */
  private void labelTheEnd() {
    Zone zone = Link.sendingZone(responses().zone());
    if (zone == null) {
      refuseForNoZone();
      return;
    }
    Label label = zone.label();
    if (!attempts.sent().covers(label)
        && allowed(zone, label)
        && attempts.needsEnvelopeFor(label)) {
      wire.sendMessage(Outgoing.labelOnly(label));
    }
  }

  private void refuseForNoZone() {
    stop(guard.peer().boundary().refuse(RefusedException.Reason.NO_ZONE));
  }

  private boolean allowed(Zone zone, Label label) {
    Denial denial = attempts.send(zone, label);
    if (denial != null) {
      stop(denial);
    }
    return denial == null;
  }

  /** For a denial that is found while gRPC holds locks of its own. */
  private void stopSoon() {
    onCallExecutor(() -> stop(requireNonNull(attempts.denial())));
  }

  /** Ends the call with a denial. The application's later messages are dropped. */
  synchronized void stop(Denial denial) {
    attempts.deny(denial);
    end("stopped by the mesh", null);
    if (opened) {
      // A cancellation does not reach a stream whose connection has closed. That one ends only when
      // its buffered messages are taken, and the denial drops them.
      wire.request(Integer.MAX_VALUE);
    }
  }

  @Override
  public synchronized void cancel(@Nullable String message, @Nullable Throwable cause) {
    Cancellation started = cancellation;
    if (started != null && !over && (message != null || cause != null)) {
      started.labelReason();
    }
    end(message, cause);
  }

  /** Call once the call is over. Gives what its listener may see of the status. */
  Status closed(Status status) {
    Cancellation started = cancellation;
    return started == null ? status : started.end(status);
  }

  private synchronized void end(@Nullable String message, @Nullable Throwable cause) {
    if (over) {
      return;
    }
    over = true;
    if (opened) {
      wire.cancel(message, cause);
    } else if (responses != null) {
      responses.closeUnopened(Status.CANCELLED.withDescription(message).withCause(cause));
    }
  }

  @Override
  public void request(int count) {
    ClientListener<R> started = responses;
    if (started != null) {
      started.checkFetched(count);
    }
    synchronized (this) {
      if (responses != null) {
        responses.asked();
      }
      if (!opened) {
        Preconditions.checkArgument(count >= 0, "cannot request %s messages", count);
        heldRequests = (int) Math.min(Integer.MAX_VALUE, (long) heldRequests + count);
        return;
      }
    }
    wire.request(count);
  }

  @Override
  public synchronized void setMessageCompression(boolean enabled) {
    if (opened) {
      wire.setMessageCompression(enabled);
    } else {
      heldCompression = enabled;
    }
  }

  @Override
  public synchronized boolean isReady() {
    return !over && (!opened || wire.isReady());
  }

  @Override
  public Attributes getAttributes() {
    return wire.getAttributes();
  }

  /** Runs a callback as gRPC would: on the call's executor, and in the context that made it. */
  void onCallExecutor(Runnable task) {
    guard.onCallExecutor(method, options, next, context.wrap(task));
  }

  private ClientListener<R> responses() {
    Preconditions.checkState(responses != null, "not started");
    return requireNonNull(responses);
  }
}
