package dev.pmesh.grpc;

import com.google.common.util.concurrent.MoreExecutors;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Agent;
import io.grpc.Context;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Labels the reason for which a client's call is cancelled. It never reaches the server, but gRPC
 * gives it to the call's listener, whose zone need not be the one that it came from.
 */
final class Cancellation implements Context.CancellationListener {
  private static final String ORIGIN = "the reason for a cancellation";

  private final Context context;
  private final Zone zone;
  private volatile @Nullable Thread subscribing;
  private volatile boolean causeIsLabelled;

  Cancellation(Context context, Zone zone) {
    this.context = context;
    this.zone = zone;
  }

  /** Call before gRPC starts the call, so that this hears of a cancelled context first. */
  void watch() {
    subscribing = Thread.currentThread();
    context.addListener(this, MoreExecutors.directExecutor());
    subscribing = null;
  }

  /** Call on the thread that gives a reason, before gRPC has it. */
  void labelReason() {
    zone.join(Agent.ofThisThreadsVariables(), ORIGIN);
  }

  @Override
  public void cancelled(Context cancelled) {
    // A context that was cancelled earlier calls back at once, and nobody knows who gave its cause.
    if (context.cancellationCause() != null && !Thread.currentThread().equals(subscribing)) {
      labelReason();
      causeIsLabelled = true;
    }
  }

  /** Stops watching, and gives what the listener may see of the call's status. */
  Status end(Status status) {
    context.removeListener(this);
    Throwable cause = status.getCause();
    return cause != null && !causeIsLabelled && cause.equals(context.cancellationCause())
        ? status.getCode().toStatus().withDescription("the call's context was already cancelled")
        : status;
  }
}
