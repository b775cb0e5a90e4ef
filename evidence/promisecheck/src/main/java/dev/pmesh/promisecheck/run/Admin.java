package dev.pmesh.promisecheck.run;

import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Offer;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.CommitRequest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;

/** Tightens and loosens the policy, one change at a time. It is never a victim of a fault. */
final class Admin implements AutoCloseable {
  // A ban outlives the next few changes, so that a late delivery is not excused by its lifting.
  private static final int BANS_IN_FORCE = 4;

  private final Machine machine;
  private final AdminClient owner;
  private final SplittableRandom random;
  private long changes;
  private int bans;

  Admin(Machine machine) {
    this.machine = machine;
    random = new SplittableRandom(machine.options.seed);
    owner =
        new AdminClient(
            machine.folder.credentials(new Identity(Role.OWNER, Rules.OWNER)),
            machine.layout.topology.controlAddresses());
  }

  /**
   * Bans all that it can while the wardens are frozen. Changes drawn at random may happen to ban
   * nothing new then, and so hide an early acknowledgement.
   */
  void banAllBehindFrozenWardens(long start) throws InterruptedException {
    long frozen = start + Timeline.WARDENS_FREEZE * Event.SECOND;
    Chores.sleepUntil(frozen + Event.SECOND / 2);
    change(Rules.ALL_BANS);
    Chores.sleepUntil(frozen + 5 * Event.SECOND);
    change(0);
  }

  void keepChanging(long end) throws InterruptedException {
    Deque<Integer> inForce = new ArrayDeque<>();
    while (Event.now() < end) {
      int ban = 1 << random.nextInt(Rules.BANS);
      if (!inForce.contains(ban)) {
        inForce.add(ban);
        change(bans | ban);
        Thread.sleep(random.nextInt(500));
      }
      if (inForce.size() > BANS_IN_FORCE) {
        change(bans & ~inForce.remove());
        Thread.sleep(random.nextInt(300));
      }
    }
  }

  /** Repeats a change until it is acknowledged, so that no outcome stays unknown. */
  void change(int next) throws InterruptedException {
    commit(next, false);
  }

  /** Gives suspended roots the policy that was last acknowledged. */
  void resume() throws InterruptedException {
    commit(bans, true);
  }

  private void commit(int next, boolean resume) throws InterruptedException {
    String rules = new Rules(next).yaml();
    String yaml = machine.options.consent ? Offer.addTo(rules) : rules;
    boolean loosens = (bans & ~next) != 0;
    Payload change = new Payload(++changes, next, Event.now());
    machine.recorder.add(Kind.PROPOSED, Hop.NONE, "policy", change, change.sent(), "");
    CommitRequest.Builder resumption =
        CommitRequest.newBuilder()
            .setId(change.sent())
            .setChange(AdminClient.change(yaml))
            .setResume(true);
    Chores.insist(
        "change the policy",
        () -> {
          if (loosens) {
            approve(yaml);
          }
          if (resume && !resumption.hasReplaces()) {
            resumption.setReplaces(machine.control.version());
          }
          long version =
              (resume
                      ? machine.control.apply(resumption.build(), progress -> {})
                      : machine.control.apply(yaml))
                  .getVersion();
          String what = (next & ~bans) != 0 ? "tightening" : "other";
          machine.recorder.add(
              Kind.FENCED, Hop.NONE, what, change, change.sent(), Long.toString(version));
          return true;
        });
    bans = next;
  }

  private void approve(String yaml) {
    try {
      owner.approve(yaml);
    } catch (StatusRuntimeException e) {
      // There is nothing left to approve if an earlier attempt was committed without an answer.
      if (e.getStatus().getCode() != Status.Code.FAILED_PRECONDITION) {
        throw e;
      }
    }
  }

  @Override
  public void close() {
    owner.close();
  }
}
