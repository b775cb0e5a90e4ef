package dev.pmesh.audit;

import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.tls.Identity;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;

/** One writer's gRPC stream of batches. */
final class Appends implements StreamObserver<AppendRequest> {
  private static final int MAX_UNREAD = 1024;

  private final Identity caller;
  private final Intake intake;
  private final ServerCallStreamObserver<AppendReply> out;
  private int unread;
  private boolean over;

  Appends(Identity caller, Intake intake, ServerCallStreamObserver<AppendReply> out) {
    this.caller = caller;
    this.intake = intake;
    this.out = out;
    // With a handler set, writing to a cancelled call does nothing and does not throw.
    out.setOnCancelHandler(() -> {});
  }

  @Override
  public void onNext(AppendRequest request) {
    intake.take(caller, request, this::send);
  }

  @Override
  public void onError(Throwable failure) {
    // What it sent is stored all the same, and a resend is harmless.
  }

  @Override
  public void onCompleted() {
    end(Status.CANCELLED.withDescription("the writer hung up"));
  }

  private synchronized void send(AppendReply reply) {
    unread = out.isReady() ? 0 : unread + 1;
    if (unread > MAX_UNREAD) {
      end(Status.UNAVAILABLE.withDescription("too much left unread"));
    } else if (!over) {
      out.onNext(reply);
    }
  }

  private synchronized void end(Status status) {
    if (!over) {
      over = true;
      out.onError(status.asRuntimeException());
    }
  }
}
