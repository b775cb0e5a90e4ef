package dev.pmesh.simulation.fence;

import dev.pmesh.control.ledger.Ledger;
import dev.pmesh.control.root.Replaying;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.internal.link.StampedChoices;
import dev.pmesh.protocol.wire.ChoiceBatch;
import dev.pmesh.protocol.wire.Command;
import dev.pmesh.protocol.wire.Revocation;
import dev.pmesh.protocol.wire.RevokeRequest;
import dev.pmesh.protocol.wire.StampedChoice;
import dev.pmesh.simulation.world.Mark;
import dev.pmesh.simulation.world.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Members' single choices and revocations: makes them, and judges that none lapses. */
final class Undertakings {
  /** A choice as the audit has it, dated by its root's clock. The audit loses nothing here. */
  private record Recorded(StampedChoice choice, long lineage, long millis) {}

  private record Withdrawal(int record, long edition) {}

  private record Revoked(Revocation certificate, long edition, long lostUpTo) {}

  private final Mesh mesh;
  private final List<Recorded> audit = new ArrayList<>();
  private final List<Withdrawal> withdrawals = new ArrayList<>();
  private final List<Revoked> revoked = new ArrayList<>();
  private int serials;

  Undertakings(Mesh mesh) {
    this.mesh = mesh;
  }

  /** Records a choice, and commits it later, perhaps through another leader. */
  void choose(Node root, Raft raft) {
    var action = mesh.world.chance(0.6) ? Choice.Action.WITHDRAW : Choice.Action.GRANT;
    long stamp = raft.inForce().edition();
    StampedChoice choice =
        StampedChoices.of(new Choice(mesh.world.between(0, 1), action, "ads"), stamp);
    ChoiceBatch.Builder batch =
        ChoiceBatch.newBuilder()
            .addChoices(choice)
            .setStamped(Histories.at(raft.view().stretches().getCurrent(), stamp));
    int record = audit.size();
    audit.add(new Recorded(choice, raft.view().lineage(), root.millis()));
    mesh.world.after(
        mesh.world.chance(0.3) ? mesh.world.between(0, 4 * mesh.term) : 0,
        () -> {
          RootProcess leader = mesh.leader();
          leader.after(0, () -> commit(leader, batch, record));
        });
  }

  private void commit(RootProcess leader, ChoiceBatch.Builder batch, int record) {
    if (mesh.restore.willBeAbandoned()) {
      return;
    }
    mesh.proposed++;
    leader.submit(
        Ledger.command().setChoices(batch).build(),
        outcome -> {
          if (outcome.getOvertakenCount() > 0) {
            leader.mark(Mark.GRANT_OVERTAKEN);
          }
          if (outcome.getCode() == 0
              && !mesh.restore.isUnderWay()
              && !StampedChoices.isGrant(batch.getChoices(0))) {
            withdrawals.add(new Withdrawal(record, outcome.getEdition()));
          }
        });
  }

  /** Gives suspended roots the audit's choices, as a resume does first. */
  void recover(Node root, Raft raft, Runnable then) {
    Replaying replaying = new Replaying(new Ledger(raft.state()));
    audit.stream()
        .sorted(Comparator.comparingLong(Recorded::millis))
        .forEach(
            one ->
                replaying.add(StampedChoices.event(one.choice, "app", 1, one.lineage), one.millis));
    // Each makes an edition if another resume has come first.
    mesh.proposed += 2;
    raft.submit(
        recovered(replaying.toReplay()),
        replayed ->
            root.after(
                0,
                () ->
                    raft.submit(
                        recovered(replaying.toUphold(new Ledger(raft.state()))),
                        upheld -> root.after(0, then))));
  }

  private static Command recovered(List<StampedChoice> choices) {
    var batch = ChoiceBatch.newBuilder().addAllChoices(choices).setRecovered(true);
    return Ledger.command().setChoices(batch).build();
  }

  void revoke(Raft raft) {
    Revocation certificate = Revocation.newBuilder().setSerial("" + ++serials).build();
    RevokeRequest.Builder request = RevokeRequest.newBuilder();
    request.getAddedBuilder().addCertificates(certificate);
    raft.submit(
        Ledger.command().setRevoke(request).build(),
        outcome -> {
          if (!mesh.restore.isUnderWay()) {
            revoked.add(
                new Revoked(certificate, raft.inForce().edition(), mesh.restore.lostUpTo()));
          }
        });
  }

  /** A committed withdrawal is in every later edition, unless a grant may have followed it. */
  void published(Node root, Policy policy) {
    for (Withdrawal withdrawal : withdrawals) {
      StampedChoice choice = audit.get(withdrawal.record).choice;
      if (policy.edition() >= withdrawal.edition && !mayBeLifted(withdrawal.record)) {
        if (!StampedChoices.isRefused(policy.choices(), StampedChoices.plain(choice))) {
          mesh.world.fail(
              "lapse: edition %d lacks the withdrawal of edition %d"
                  .formatted(policy.edition(), withdrawal.edition));
        } else if (withdrawal.edition <= mesh.restore.lostUpTo()
            && policy.edition() > mesh.restore.lostUpTo()) {
          root.mark(Mark.WITHDRAWAL_OUTLIVED_LOSS);
        }
      }
    }
  }

  /** A deposed leader's stamp can be lower than that of an earlier choice. */
  private boolean mayBeLifted(int record) {
    StampedChoice withdrawal = audit.get(record).choice;
    for (int i = 0; i < audit.size(); i++) {
      StampedChoice other = audit.get(i).choice;
      if (StampedChoices.isGrant(other)
          && other.getMember() == withdrawal.getMember()
          && (i > record || other.getStamp() > withdrawal.getStamp())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whoever delivers has each acknowledged revocation. One from before a loss is back only once a
   * warden that has it is, so the end of the run judges those.
   */
  void delivered(Node enforcer, Set<Revocation> obeyed) {
    for (Revoked one : revoked) {
      if (one.edition <= mesh.checker.acknowledged() && one.lostUpTo == mesh.restore.lostUpTo()) {
        enforcer.mark(Mark.REVOCATION_FENCED);
        if (!obeyed.contains(one.certificate)) {
          mesh.world.fail(
              "lapse: %s lacks the revocation of edition %d"
                  .formatted(enforcer.address(), one.edition));
        }
      }
    }
  }
}
