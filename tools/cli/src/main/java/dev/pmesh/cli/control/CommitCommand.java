package dev.pmesh.cli.control;

import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.StoreAccess;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.PolicyException;
import dev.pmesh.policy.internal.review.TopicAccess;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.Change;
import dev.pmesh.protocol.wire.CommitReply;
import dev.pmesh.protocol.wire.CommitRequest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that commits a new version and waits for its fence. */
abstract class CommitCommand extends AdminCommand {

  record Result(long version, long replaced, long fenceMillis, List<String> notes) {}

  @Option(
      names = "--replaces",
      paramLabel = "VERSION",
      description = "Fail unless this version is current (default: the one current at the start).")
  private @Nullable Long replaces;

  @Option(
      names = {"-m", "--comment"},
      description = "Why, for the history.")
  private String comment = "";

  @Option(
      names = "--resume",
      description = "After a restore: confirm that this is the policy to resume with.")
  private boolean resume;

  @Option(
      names = "--without-audit",
      description =
          "With --resume: go on, though the audit cannot answer for all the time since the backup. Members' choices and peers' labels of that time may be lost.")
  private boolean withoutAudit;

  @Option(
      names = "--first",
      description =
          "With a first policy: no control plane has served this mesh before, so no peer holds labelled data.")
  private boolean first;

  @Option(
      names = "--keep-access",
      description = "On a local cluster, leave broker ACLs and database roles as they are.")
  private boolean keepAccess;

  abstract Change change() throws IOException;

  @Override
  int run(AdminClient admin) throws IOException {
    var request =
        CommitRequest.newBuilder().setChange(change()).setComment(comment).setResume(resume);
    request.setWithoutAudit(withoutAudit).setFirst(first);
    request.setReplaces(replaces != null ? replaces : admin.version());
    if (control.local() && request.getChange().hasYaml()) {
      registerNames(admin.policy(), request.getChange().getYaml());
    }
    CommitReply reply = admin.commit(request.build());
    long start = System.nanoTime();
    output.note(
        "Committed version %d over version %d.".formatted(reply.getVersion(), reply.getReplaced()));
    try {
      admin.fence(reply.getVersion(), new FenceNotes(output, "the new version"));
    } catch (StatusRuntimeException e) {
      // Earlier copies are open, but the version is in force.
      boolean inForce = e.getStatus().getCode() == Status.Code.FAILED_PRECONDITION;
      // The change is made, so a second try would have none of these.
      notes(reply, inForce).forEach(output::note);
      if (inForce) {
        updateStores(admin);
      }
      throw e;
    }
    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
    List<String> notes = notes(reply, true);
    notes.forEach(output::note);
    output.result(
        new Result(reply.getVersion(), reply.getReplaced(), millis, notes),
        "Version %d replaces version %d, and was fenced in %d ms."
            .formatted(reply.getVersion(), reply.getReplaced(), millis));
    updateStores(admin);
    return OK;
  }

  /** The roots' notes, but for one that asks for what this command is about to do. */
  private List<String> notes(CommitReply reply, boolean inForce) {
    boolean follows = inForce && setsAccess();
    return reply.getNotesList().stream()
        .filter(note -> !(follows && note.startsWith(TopicAccess.NOTE)))
        .toList();
  }

  private boolean setsAccess() {
    return !keepAccess && control.local();
  }

  /** A migration may have added or renamed what the change gives a source. */
  private void registerNames(Policy current, String text) {
    try {
      if (!current.rules().sources().saysTheSameAs(current.next(text).rules().sources())) {
        StoreAccess.registerNames(current, control.cluster());
      }
    } catch (PolicyException invalid) {
      // The roots reject it too, and say why.
    } catch (SQLException | IllegalArgumentException | RefusedException e) {
      output.note("warning: the roots go by the names of the last enrolment: " + e.getMessage());
    }
  }

  /** The version is in force whatever happens here, since enforcers check without the stores. */
  private void updateStores(AdminClient admin) {
    if (!setsAccess()) {
      return;
    }
    Policy policy = admin.policy();
    ClusterFolder folder = control.cluster();
    try {
      StoreAccess.follow(policy, folder);
    } catch (SQLException | KafkaException e) {
      output.note("warning: ACLs or roles do not follow it yet: " + e.getMessage());
      output.note("When the stores are back, run 'pmesh kafka acls' and 'pmesh sql enrol'.");
    }
  }
}
