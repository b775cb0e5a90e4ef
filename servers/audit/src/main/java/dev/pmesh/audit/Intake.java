package dev.pmesh.audit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import dev.pmesh.audit.store.CheckedBatch;
import dev.pmesh.audit.store.GroupCommit;
import dev.pmesh.protocol.audit.AuditEvent.Kind;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.wire.AppendReply;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import io.grpc.Status;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Judges, stores and answers writers' batches. One that is refused leaves the others alone. */
final class Intake {
  private static final Set<Kind> ROOT_KINDS = Set.of(Kind.WAIVER, Kind.CONSENT);
  private static final Set<Kind> ADMIN_KINDS =
      Set.of(Kind.DECISION, Kind.CORRECTION, Kind.DECLASSIFY);

  private final String warden;
  private final GroupCommit commit;
  private final BooleanSupplier retired;
  private final TallyTurns turns = new TallyTurns();
  private final AtomicLong records = new AtomicLong();

  Intake(String warden, GroupCommit commit, BooleanSupplier retired) {
    this.warden = warden;
    this.commit = commit;
    this.retired = retired;
  }

  /** Never blocks. The answer comes once the batch is durable or refused. */
  void take(Identity caller, AppendRequest request, Consumer<AppendReply> answer) {
    long tag = request.getTag();
    CheckedBatch checked;
    try {
      checked = admit(caller, request);
    } catch (RuntimeException e) {
      answer.accept(refusal(tag, e));
      return;
    }
    var unused =
        commit
            .submit(List.of(checked))
            .whenComplete(
                (done, failure) ->
                    answer.accept(
                        failure == null ? stored(tag, checked.batch()) : refusal(tag, failure)));
  }

  /** The records that writers have stored here since the start. */
  long records() {
    return records.get();
  }

  private CheckedBatch admit(Identity caller, AppendRequest request) {
    Access.requireWriter(caller);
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
    Set<Kind> own =
        switch (caller.role()) {
          case CONTROL -> ROOT_KINDS;
          case TRIAL -> Set.of(Kind.OBSERVED);
          default -> ADMIN_KINDS;
        };
    if (service
        ? ROOT_KINDS.stream().anyMatch(checked.kinds()::contains)
        : checked.batch().hasTally() || !own.containsAll(checked.kinds())) {
      throw Status.PERMISSION_DENIED
          .withDescription(caller + " may record only its own decisions")
          .asRuntimeException();
    }
    return checked;
  }

  private AppendReply stored(long tag, Batch batch) {
    // Judged after the sync, so that a batch confirmed before the retirement was stored before it.
    if (retired.getAsBoolean()) {
      return refusal(tag, new IOException("this cell is retired"));
    }
    records.addAndGet(batch.hasEvents() ? batch.getCount() : 0);
    int pause = batch.hasTally() ? turns.nextMillis(System.nanoTime()) : 0;
    return AppendReply.newBuilder().setTag(tag).setCountsPauseMillis(pause).build();
  }

  private static AppendReply refusal(long tag, Throwable failure) {
    Status status = AuditService.status(failure).getStatus();
    return AppendReply.newBuilder()
        .setTag(tag)
        .setCode(status.getCode().value())
        .setProblem(Strings.nullToEmpty(status.getDescription()))
        .build();
  }
}
