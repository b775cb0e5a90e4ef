package dev.pmesh.audit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.GroupCommit;
import dev.pmesh.protocol.audit.AuditEvent.Kind;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Set;

/** One writer's stream of batches. A batch that is refused leaves the others alone. */
final class Appends implements StreamObserver<AppendRequest> {
  private static final Set<Kind> ADMIN_KINDS = Set.of(Kind.DECISION, Kind.CORRECTION);
  private static final int MAX_UNREAD = 1024;

  private final String warden;
  private final Identity caller;
  private final GroupCommit commit;
  private final Intake intake;
  private final TallyTurns turns;
  private final ServerCallStreamObserver<AppendReply> out;
  private int unread;
  private boolean over;

  Appends(
      String warden,
      Identity caller,
      GroupCommit commit,
      Intake intake,
      TallyTurns turns,
      ServerCallStreamObserver<AppendReply> out) {
    this.warden = warden;
    this.caller = caller;
    this.commit = commit;
    this.intake = intake;
    this.turns = turns;
    this.out = out;
    // With a handler set, writing to a cancelled call does nothing and does not throw.
    out.setOnCancelHandler(() -> {});
  }

  @Override
  public void onNext(AppendRequest request) {
    long tag = request.getTag();
    CheckedBatch checked;
    try {
      checked = admit(request);
    } catch (RuntimeException e) {
      refuse(tag, e);
      return;
    }
    var unused =
        commit
            .submit(List.of(checked))
            .whenComplete(
                (done, failure) -> {
                  if (failure == null) {
                    confirm(tag, checked);
                  } else {
                    refuse(tag, failure);
                  }
                });
  }

  @Override
  public void onError(Throwable failure) {
    // What it sent is stored all the same, and a resend is harmless.
  }

  @Override
  public void onCompleted() {
    end(Status.CANCELLED.withDescription("the writer hung up"));
  }

  private CheckedBatch admit(AppendRequest request) {
    checkArgument(
        request.getWarden().equals(warden), "this is %s, not %s", warden, request.getWarden());
    checkArgument(
        request.getBatch().getIncarnation()
            == AuditId.incarnationOf(caller.name(), request.getSecret()),
        "these ids do not belong to %s",
        caller);
    boolean service = caller.role() == Role.SERVICE;
    CheckedBatch checked =
        new CheckedBatch(
            request.getBatch().toBuilder()
                .setWriter(service ? caller.name() : caller.toString())
                .setReceivedMillis(System.currentTimeMillis())
                .build());
    Set<Kind> own = caller.role() == Role.CONTROL ? Set.of(Kind.WAIVER) : ADMIN_KINDS;
    if (service
        ? checked.kinds().contains(Kind.WAIVER)
        : checked.batch().hasTally() || !own.containsAll(checked.kinds())) {
      throw Status.PERMISSION_DENIED
          .withDescription(caller + " may record only its own decisions")
          .asRuntimeException();
    }
    return checked;
  }

  private void confirm(long tag, CheckedBatch checked) {
    intake.add(checked);
    int pause = checked.batch().hasTally() ? turns.nextMillis(System.nanoTime()) : 0;
    send(AppendReply.newBuilder().setTag(tag).setCountsPauseMillis(pause).build());
  }

  private void refuse(long tag, Throwable failure) {
    Status status = AuditService.status(failure).getStatus();
    send(
        AppendReply.newBuilder()
            .setTag(tag)
            .setCode(status.getCode().value())
            .setProblem(Strings.nullToEmpty(status.getDescription()))
            .build());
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
