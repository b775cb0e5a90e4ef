package dev.pmesh.grpc;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Attributes;
import io.grpc.CallCredentials;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks each attempt of one call: the first, gRPC's retries and hedges, and a call that had to
 * wait for a connection. An interceptor sees none of these, nor the peer's certificate. Call
 * credentials see both, on the event loop, so nothing here blocks.
 *
 * <p>As a {@link BooleanSupplier} it says whether the peer is plain.
 */
final class Attempts extends CallCredentials implements BooleanSupplier {
  private static final Status DENIED = Status.UNAUTHENTICATED.withDescription("denied by the mesh");
  private static final Status MIXED =
      Status.UNAVAILABLE.withDescription("only some of the service's instances have an enforcer");

  private final ClientGuard guard;
  private final String method;

  /** Whether the application's credentials or tracers may add to the metadata. */
  private final boolean hasLateMetadata;

  private @Nullable Zone zone;
  private Label sent = Label.PUBLIC;
  private @Nullable Label announced;
  private @Nullable Thread starting;
  private boolean connected;
  private boolean finished;
  private volatile @Nullable Link plainPeer;
  private volatile @Nullable PlainExit exit;
  private volatile @Nullable Denial denial;

  Attempts(ClientGuard guard, String method, boolean hasLateMetadata) {
    this.hasLateMetadata = hasLateMetadata;
    this.guard = guard;
    this.method = method;
  }

  /** Checks a label that is about to be sent, and remembers it for later attempts. */
  synchronized @Nullable Denial send(Zone from, Label label) {
    PlainExit plain = exit;
    Denial denied = plain == null ? peer().send(from, label).denial() : plain.cover(from, label);
    if (denied == null) {
      zone = from;
      sent = sent.join(label);
    }
    return denied;
  }

  /** Has each attempt carry a label in its metadata, as no message comes with that. */
  synchronized void announce(Label label) {
    announced = label;
  }

  /** Starts the call. An attempt made from within is covered by the check just before. */
  void start(ClientCall<Outgoing, Incoming> call, ClientListener<?> listener, Metadata headers) {
    starting = Thread.currentThread();
    try {
      call.start(listener, headers);
    } finally {
      starting = null;
    }
  }

  @Override
  public void applyRequestMetadata(RequestInfo request, Executor unused, MetadataApplier applier) {
    Metadata headers = new Metadata();
    Status status = admit(request.getTransportAttrs(), headers);
    if (status.isOk()) {
      applier.apply(headers);
    } else {
      applier.fail(status);
    }
  }

  private synchronized Status admit(Attributes transport, Metadata headers) {
    // The application's credentials can take longer than the call, and nothing would end an exit.
    if (finished) {
      return Status.CANCELLED;
    }
    Connection connection = Connection.of(transport);
    Role role = connection.role(transport);
    Link instance = guard.peer(role);
    if (!connected && instance.plain()) {
      plainPeer = instance;
      exit = new PlainExit(instance);
    }
    connected = true;
    PlainExit toPlain = exit;
    if (instance.plain() ? instance != plainPeer : toPlain != null) {
      return MIXED;
    }
    if (denial == null) {
      denial = peer().refuseIfProxy(false).denial();
    }
    if (denial == null && toPlain != null) {
      if (role == Role.PLAIN) {
        headers.put(LabelHeader.CLIENT, "1"); // For a service that it may be a proxy of.
      }
      toPlain.use(connection);
      denial = toPlain.cover(requireNonNull(zone), sent);
    } else if (denial == null && starting != Thread.currentThread()) {
      denial = peer().send(requireNonNull(zone), sent).denial();
    }
    if (hasLateMetadata) {
      coverLateMetadata(headers);
    } else {
      putAnnounced(headers);
    }
    return denial == null ? Status.OK : DENIED;
  }

  /** Checks and announces what has been read since the last check, and says if it may go. */
  synchronized boolean coverLateMetadata(Metadata headers) {
    Zone from = requireNonNull(zone);
    Label label = from.label().join(Agent.heldByThisThread());
    if (denial == null && !sent.covers(label)) {
      denial = send(from, label);
      announced = sent;
    }
    headers.discardAll(LabelHeader.KEY);
    putAnnounced(headers);
    return denial == null;
  }

  private void putAnnounced(Metadata headers) {
    if (announced != null && exit == null) {
      LabelHeader.REQUEST.put(headers, announced, peer(), method);
    }
  }

  /**
   * Gives the peer a label that no message carries. Before there is a connection, the metadata can
   * still take it, and after that an envelope must.
   */
  synchronized boolean needsEnvelopeFor(Label label) {
    if (!connected) {
      announced = label.join(requireNonNull(announced));
    }
    return connected && exit == null;
  }

  synchronized Label sent() {
    return sent;
  }

  synchronized void deny(Denial first) {
    if (denial == null) {
      denial = first;
    }
  }

  @Nullable Denial denial() {
    return denial;
  }

  /** Ends the call's hand-over, if it has one, and gives the denial that ended the call. */
  @Nullable Denial finish(Status status) {
    synchronized (this) {
      finished = true;
    }
    PlainExit plain = exit;
    if (plain == null) {
      return denial;
    }
    plain.finish();
    return denial != null || status.isOk() ? denial : plain.aborted();
  }

  Link peer() {
    return requireNonNullElse(plainPeer, guard.peer());
  }

  @Override
  public boolean getAsBoolean() {
    return exit != null;
  }
}
