package dev.pmesh.grpc;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.SecurityLevel;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.io.InputStream;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The call that a handler sees. Its metadata, messages and status are each checked against the
 * caller and labelled. A denial ends the call with a fixed error, and drops what follows.
 */
final class GuardedServerCall<Q, R> extends ServerCall<Q, R> {
  private final ServerCall<Incoming, Outgoing> wire;
  private final MethodDescriptor<Q, R> method;
  private final Link caller;
  private final Zone zone;
  private final ServerListener<Q, R> requests;
  private final @Nullable PlainExit exit;

  /** A single response's metadata waits for what comes next, and shares its label. */
  private @Nullable Metadata heldHeaders;

  private Label heldLabel = Label.PUBLIC;
  private boolean messageSent;
  private volatile boolean closed;
  private volatile boolean denied;

  GuardedServerCall(
      ServerCall<Incoming, Outgoing> wire,
      MethodDescriptor<Q, R> method,
      Link caller,
      Zone zone,
      ServerListener<Q, R> requests) {
    this.wire = wire;
    this.method = method;
    this.caller = caller;
    this.zone = zone;
    this.requests = requests;
    this.exit = caller.plain() ? new PlainExit(caller) : null;
    if (exit != null) {
      exit.use(Connection.of(wire.getAttributes()));
    }
  }

  @Override
  public synchronized void sendHeaders(Metadata headers) {
    if (closed) {
      return;
    }
    Outcomes.strip(headers);
    Zone from = sendingZone();
    if (from == null) {
      return;
    }
    Label label = from.label();
    if (method.getType().serverSendsOneMessage()) {
      heldHeaders = headers;
      heldLabel = headers.keys().isEmpty() ? Label.PUBLIC : label;
      return;
    }
    if (allowed(from, label)) {
      attach(LabelHeader.RESPONSE, headers, label);
      wire.sendHeaders(headers);
    }
  }

  @Override
  public void sendMessage(R message) {
    InputStream payload = Outgoing.payload(method.getResponseMarshaller(), message);
    synchronized (this) {
      Zone from = closed ? null : sendingZone();
      if (from == null) {
        return;
      }
      Label label = from.label().join(heldLabel);
      if (allowed(from, label)) {
        releaseHeaders();
        messageSent = true;
        wire.sendMessage(
            Outgoing.of(label, payload, method.getResponseMarshaller(), message, caller::plain));
      }
    }
  }

  @Override
  public synchronized void close(Status status, Metadata trailers) {
    if (closed) {
      return;
    }
    FlowException passedOn = Outcomes.passedOn(status);
    if (passedOn != null) {
      closed = true;
      closeWith(passedOn);
      return;
    }
    Outcomes.strip(trailers);
    if (!saysNothing(status, trailers)) {
      Zone from = sendingZone();
      if (from == null) {
        return;
      }
      Label label = from.label().join(heldLabel);
      if (!allowed(from, label)) {
        return;
      }
      attach(LabelHeader.TRAILERS, trailers, label);
    }
    closed = true;
    releaseHeaders();
    wire.close(status, trailers);
  }

  /** The end of a stream says how long it was, but the OK after a single response is a given. */
  private boolean saysNothing(Status status, Metadata trailers) {
    return messageSent
        && status.isOk()
        && method.getType().serverSendsOneMessage()
        && status.getDescription() == null
        && trailers.keys().isEmpty();
  }

  /** The zone that this thread sends in. If it has none, the call ends with a refusal. */
  private @Nullable Zone sendingZone() {
    Zone from = Link.sendingZone(zone);
    if (from == null) {
      stop(caller.boundary().refuse(RefusedException.Reason.NO_ZONE));
    }
    return from;
  }

  private boolean allowed(Zone from, Label label) {
    Denial denial = exit == null ? caller.send(from, label).denial() : exit.cover(from, label);
    if (denial != null) {
      stop(denial);
    }
    return denial == null;
  }

  /** Ends the call with a denial, once that has settled. */
  synchronized void stop(Denial denial) {
    denied = true;
    if (!closed) {
      closed = true;
      Future<?> unused = denial.settled().thenAccept(this::closeWith);
    }
  }

  private synchronized void closeWith(FlowException outcome) {
    wire.close(Outcomes.status(outcome), Outcomes.trailers(outcome));
  }

  private void attach(LabelHeader place, Metadata metadata, Label label) {
    if (caller.plain()) {
      metadata.put(LabelHeader.SERVER, "1");
    } else {
      place.put(metadata, label, caller, method.getFullMethodName());
    }
  }

  private void releaseHeaders() {
    Metadata headers = heldHeaders;
    if (headers != null) {
      heldHeaders = null;
      if (caller.plain()) {
        headers.put(LabelHeader.SERVER, "1");
      }
      wire.sendHeaders(headers);
    }
  }

  /** Called when gRPC is done with the call, having written all of it or not. */
  void ended(boolean written) {
    if (exit != null && written) {
      exit.written();
    } else if (exit != null) {
      exit.finish();
    }
  }

  boolean denied() {
    return denied;
  }

  @Override
  public void request(int count) {
    requests.request(count);
  }

  @Override
  public boolean isReady() {
    return !closed && wire.isReady();
  }

  /** A denial counts, so that a handler which streams in a loop can see that it should stop. */
  @Override
  public boolean isCancelled() {
    return denied || wire.isCancelled();
  }

  @Override
  public MethodDescriptor<Q, R> getMethodDescriptor() {
    return method;
  }

  @Override
  public void setMessageCompression(boolean enabled) {
    wire.setMessageCompression(enabled);
  }

  @Override
  public void setCompression(String compressor) {
    wire.setCompression(compressor);
  }

  @Override
  public void setOnReadyThreshold(int bytes) {
    wire.setOnReadyThreshold(bytes);
  }

  @Override
  public Attributes getAttributes() {
    return wire.getAttributes();
  }

  @Override
  public @Nullable String getAuthority() {
    return wire.getAuthority();
  }

  @Override
  public SecurityLevel getSecurityLevel() {
    return wire.getSecurityLevel();
  }
}
