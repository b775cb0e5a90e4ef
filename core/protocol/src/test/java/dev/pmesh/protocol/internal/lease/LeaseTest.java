package dev.pmesh.protocol.internal.lease;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.Format;
import dev.pmesh.protocol.wire.Directory;
import dev.pmesh.protocol.wire.LeaseNotice;
import dev.pmesh.protocol.wire.LeaseRequest;
import dev.pmesh.protocol.wire.Reader;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.Stretches;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Three roots, a warden and an enforcer on one hand-moved clock, with messages delivered by hand.
 */
class LeaseTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final long TERM = 5 * SECOND;
  private static final long LINEAGE = 7;
  private static final String TEXT =
      "{purposes: [p], categories: {c: {owner: o, allow: [p]}}, destinations: {d: {kind: sink, purposes: [p]}}}";
  private static final Policy V1 = Policy.EMPTY.next(TEXT);
  private static final Policy V2 = V1.next(TEXT);

  // Close to overflow, which nanoTime is allowed to be.
  private long now = Long.MAX_VALUE - 3 * SECOND;
  private final List<Root> roots =
      IntStream.range(0, 3).mapToObj(i -> new Root(() -> now, v -> {})).toList();
  private final Warden warden = new Warden(10, () -> now, () -> now, (filing, answer) -> {});
  private final Enforcer user = new Enforcer();
  private final Holder enforcer = new Holder(20, () -> now, Holder.Quorum.ANY_WARDEN, user);
  private final List<Wire> wires = new ArrayList<>();
  private Wire down;

  @BeforeEach
  void lease() {
    for (int i = 0; i < 3; i++) {
      roots.get(i).applied(LINEAGE, V1, directory(1, 1, 2, 3));
      roots.get(i).serve(i + 1, 0);
      new Wire("root" + i, warden.holder(), roots.get(i));
    }
    deliver();
    down = new Wire("warden", enforcer, warden);
    deliver();
    assertThat(user.policy.version()).isEqualTo(1);
  }

  @Test
  void aGrantIsCountedFromItsRequest() {
    now += 2 * SECOND;
    renewWarden();
    long sent = now;
    enforcer.renew("warden");
    down.queue.remove().run();
    now += 3 * SECOND;
    deliver();
    assertThat(user.deadline - sent).isBetween(TERM * 97 / 100, TERM * 99 / 100);
  }

  @Test
  void aRenewalUnderANewFloorDoesNotStretchOrEraseTheOldGrant() {
    long oldDeadline = user.deadline;
    now += 2 * SECOND;
    down.dropUpdates = true;
    commit(V2);
    renewWarden();
    enforcer.renew("warden");
    deliver();
    assertThat(user.policy.version()).isEqualTo(1);
    assertThat(user.deadline).isEqualTo(oldDeadline);
    assertThat(warden.clear()).isEqualTo(1);

    now = oldDeadline;
    assertThat(warden.clear()).isEqualTo(1);
    now += SECOND / 10;
    assertThat(warden.clear()).isEqualTo(2);
  }

  @Test
  void aRenewalFromAGrantorThatIsBehindDoesNotUndoAReport() {
    roots.get(0).applied(LINEAGE, V2, directory(1, 1, 2, 3));
    deliver();
    enforcer.drained(2);
    deliver();
    renewWarden();

    roots.get(1).applied(LINEAGE, V2, directory(1, 1, 2, 3));
    deliver();
    assertThat(roots.get(1).clear()).isEqualTo(2);
  }

  /** It has slipped past the count of readers, and a warden that lags would take its report. */
  @Test
  void aHolderThatLacksARequiredFormatGetsNoLaterEditionAndIsWaitedOut() {
    int next = Format.KAFKA_HEADER.newest() + 1;
    var later = FormatsRead.parse("kafka-header=" + next);
    Warden lone = new Warden(11, () -> now, () -> now, (filing, answer) -> {});
    for (int i = 0; i < 3; i++) {
      new Wire("root" + i, lone.holder(), roots.get(i), later);
    }
    deliver();
    Enforcer oldUser = new Enforcer();
    Enforcer newUser = new Enforcer();
    Holder old = new Holder(21, () -> now, Holder.Quorum.ANY_WARDEN, oldUser);
    Holder upgraded = new Holder(22, () -> now, Holder.Quorum.ANY_WARDEN, newUser);
    Wire toOld = new Wire("lone", old, lone, FormatsRead.BASELINE);
    new Wire("lone", upgraded, lone, later);
    deliver();
    assertThat(lone.status().getReadersList())
        .extracting(Reader::getFormats)
        .containsExactlyInAnyOrder("", later.text());

    Directory.Builder stricter = directory(2, 1, 2, 3).toBuilder();
    stricter.getFormatsBuilder().putRequired("kafka-header", next).setRequiredAt(2);
    roots.forEach(root -> root.applied(LINEAGE, V2, stricter.build()));
    deliver();
    upgraded.drained(2);
    old.renew("lone");
    deliver();

    assertThat(toOld.refusals).singleElement().asString().contains("kafka-header");
    assertThat(oldUser.policy.version()).isEqualTo(1);
    assertThat(newUser.policy.version()).isEqualTo(2);
    assertThat(warden.version()).as("a warden of the earlier build").isEqualTo(1);
    assertThat(new Wire("again", old, lone, FormatsRead.BASELINE).refusals).hasSize(1);
    deliver();
    now = oldUser.deadline;
    assertThat(lone.clear()).isEqualTo(1);
    now += SECOND / 10;
    assertThat(lone.clear()).isEqualTo(2);
  }

  @Test
  void aWardenHandsDownNoMoreThanAMajorityGaveIt() {
    long before = user.deadline;
    now += 4 * SECOND;
    warden.holder().renew("root0");
    deliver();
    enforcer.renew("warden");
    deliver();
    assertThat(user.deadline - before).isLessThan(SECOND / 10);

    warden.holder().renew("root1");
    deliver();
    assertThat(user.deadline - now).as("topped up without asking again").isGreaterThan(4 * SECOND);
  }

  @Test
  void rootsAreClearOnlyOnceTheEnforcerHasDrained() {
    commit(V2);
    assertThat(user.policy.version()).isEqualTo(2);
    assertThat(roots).allMatch(root -> root.clear() == 1);
    enforcer.drained(2);
    deliver();
    assertThat(roots).allMatch(root -> root.clear() == 2);
  }

  @Test
  void aLeavingWardenKeepsItsGrantsUntilItsEnforcerHandsBack() {
    warden.leave();
    commit(V2);
    assertThat(warden.hasLeft()).isFalse();
    assertThat(roots).allMatch(root -> root.clear() == 1);
    enforcer.release();
    deliver();
    assertThat(warden.hasLeft()).isTrue();
    assertThat(roots).allMatch(root -> root.clear() == 2);
  }

  @Test
  void aRestartedRootIsNotClearForATerm() {
    Root restarted = new Root(() -> now, v -> {});
    restarted.applied(LINEAGE, V2, directory(2, 4, 2, 3));
    assertThat(restarted.clear()).isZero();
    restarted.serve(4, TERM);
    now += TERM;
    assertThat(restarted.clear()).isZero();
    now += SECOND / 10;
    assertThat(restarted.clear()).isEqualTo(2);
  }

  @Test
  void aReplacedRootCompletesNoMajority() {
    now += 2 * TERM;
    roots.get(1).applied(LINEAGE, V1, directory(2, 4, 2, 3));
    warden.holder().renew("root0");
    warden.holder().renew("root1");
    deliver();
    assertThat(warden.holder().remainingNanos(1)).isZero();
    warden.holder().renew("root2");
    deliver();
    assertThat(warden.holder().remainingNanos(1)).isPositive();
  }

  @Test
  void grantsForAnotherIncarnationOrLineageAreIgnored() {
    now += 2 * TERM;
    LeaseNotice.Builder notice = LeaseNotice.newBuilder().setLineage(LINEAGE);
    notice.getGrantBuilder().setHolder(21).setSentNanos(now).setDurationNanos(TERM);
    enforcer.receive("warden", notice.build());
    notice.getGrantBuilder().setHolder(20);
    enforcer.receive("warden", notice.setLineage(8).build());
    assertThat(enforcer.remainingNanos(1)).isZero();
    enforcer.receive("warden", notice.setLineage(LINEAGE).build());
    assertThat(enforcer.remainingNanos(1)).isPositive();
  }

  @Test
  void aHolderOfALostEditionDoesNotAnswerForTheOneThatReusesItsNumber() {
    commit(V2);
    enforcer.drained(2);
    deliver();
    Directory rolledBack =
        directory(5, 4, 5, 6).toBuilder()
            .setStretches(Histories.begin(Stretches.getDefaultInstance(), 1, 99))
            .build();
    Policy other = V1.next(TEXT.replace("allow: [p]", "allow: []"));
    List<Root> again = IntStream.range(0, 3).mapToObj(i -> new Root(() -> now, v -> {})).toList();
    for (int i = 0; i < 3; i++) {
      again.get(i).applied(LINEAGE, other, rolledBack);
      again.get(i).serve(i + 4, 0);
      new Wire("root" + i, warden.holder(), again.get(i));
    }
    now += 2 * TERM;
    renewWarden();
    enforcer.renew("warden");
    deliver();
    assertThat(enforcer.remainingNanos(2)).isZero();
    assertThat(again).allMatch(root -> root.stray().equals(Histories.at(0, 2)));

    Policy third = other.next(TEXT.replace("allow: [p]", "allow: []"));
    again.forEach(root -> root.applied(LINEAGE, third, rolledBack));
    deliver();
    assertThat(warden.version()).as("the proof is kept").isEqualTo(2);

    Directory.Builder resumed = rolledBack.toBuilder().setRevision(6);
    resumed.getStretchesBuilder().setResumed(3);
    again.forEach(root -> root.applied(LINEAGE, third, resumed.build()));
    for (int round = 0; round < 4; round++) {
      now += SECOND;
      renewWarden();
      enforcer.renew("warden");
      deliver();
    }
    assertThat(user.policy.encode()).isEqualTo(third.encode());
    assertThat(enforcer.remainingNanos(3)).isPositive();
    assertThat(again).allMatch(root -> root.stray().getEdition() == 0);
  }

  @Test
  void anEnforcersWordOfALostPositionCountsOnlyWithTheSealThatAWardenGaveIt() {
    roots.forEach(root -> root.sealWith(ByteString.copyFromUtf8("key")));
    roots.forEach(root -> root.applied(LINEAGE, V2, directory(2, 1, 2, 3)));
    deliver();
    Directory rolledBack =
        directory(5, 4).toBuilder()
            .setStretches(Histories.begin(Stretches.getDefaultInstance(), 1, 99))
            .build();
    Root again = new Root(() -> now, v -> {});
    again.sealWith(ByteString.copyFromUtf8("key"));
    again.applied(LINEAGE, V1, rolledBack);
    Warden fresh = new Warden(11, () -> now, () -> now, (filing, answer) -> {});
    new Wire("root", fresh.holder(), again);
    deliver();

    List<LeaseNotice> told = new ArrayList<>();
    var forged =
        LeaseRequest.newBuilder().setLineage(LINEAGE).setStretch(0).setHeld(3).setSentNanos(0);
    fresh.receive(fresh.open("thief", told::add), forged.setStray(Histories.at(0, 4)).build());
    assertThat(fresh.stray().getEdition()).isZero();
    assertThat(told).isNotEmpty().allMatch(notice -> notice.getSealKey().isEmpty());

    new Wire("fresh", enforcer, fresh);
    deliver();
    assertThat(fresh.stray()).isEqualTo(Histories.at(0, 2));
  }

  @Test
  void aMachineWhoseClocksAllStoodStillHasNoLeaseAfterAFence() {
    long paused = now;
    Holder machine = new Holder(30, () -> paused, Holder.Quorum.ANY_WARDEN, new Enforcer());
    Wire line = new Wire("warden", machine, warden);
    deliver();
    line.dropUpdates = true;
    commit(V2);
    now += 2 * TERM;
    assertThat(roots).allMatch(root -> root.clear() == 2);
    ExpectedFailure.of(
        "paused-machine-keeps-lease", () -> assertThat(machine.remainingNanos(1)).isZero());
  }

  @Test
  void aWardenAnswersAFenceOnlyOnceItsDiskHasTheEdition() {
    warden.awaitDisk(() -> {});
    warden.remember(Histories.at(0, 1));
    commit(V2);
    enforcer.drained(2);
    deliver();
    assertThat(roots).allMatch(root -> root.clear() == 1);
    warden.saved(2);
    deliver();
    assertThat(roots).allMatch(root -> root.clear() == 2);
  }

  private void commit(Policy policy) {
    roots.forEach(root -> root.applied(LINEAGE, policy, root.directory()));
    deliver();
  }

  @Test
  void anEditionThatStandsForARevocationIsHeldOnlyWithItsDirectory() {
    down.dropDirectories = true;
    Directory revoked = directory(2, 1, 2, 3).toBuilder().setRevokedAt(2).build();

    roots.forEach(root -> root.applied(LINEAGE, V2, revoked));
    deliver();
    assertThat(user.policy.version()).isEqualTo(1);

    down.dropDirectories = false;
    now += SECOND;
    enforcer.renew("warden");
    deliver();
    assertThat(user.policy.version()).isEqualTo(2);
    assertThat(enforcer.directory()).isEqualTo(revoked);
  }

  private void renewWarden() {
    IntStream.range(0, 3).forEach(i -> warden.holder().renew("root" + i));
    deliver();
  }

  private void deliver() {
    while (wires.stream().anyMatch(wire -> !wire.queue.isEmpty())) {
      wires.stream()
          .filter(wire -> !wire.queue.isEmpty())
          .forEach(wire -> wire.queue.remove().run());
    }
  }

  private static Directory directory(long revision, long... incarnations) {
    Roster.Builder roster = Roster.newBuilder().setRevision(revision);
    for (long incarnation : incarnations) {
      roster.addSeatsBuilder().setIncarnation(incarnation);
    }
    return Directory.newBuilder()
        .setRevision(revision)
        .setRoster(roster)
        .setTermMillis(5_000)
        .build();
  }

  private final class Wire {
    final Queue<Runnable> queue = new ArrayDeque<>();
    final List<String> refusals = new ArrayList<>();
    boolean dropUpdates;
    boolean dropDirectories;

    Wire(String name, Holder holder, Grantor grantor) {
      this(name, holder, grantor, FormatsRead.THIS_BUILD);
    }

    Wire(String name, Holder holder, Grantor grantor, FormatsRead formats) {
      wires.add(this);
      Grantor.Session session =
          grantor.open(
              "holder",
              formats,
              notice -> queue.add(() -> holder.receive(name, thinned(notice))),
              refusals::add);
      holder.connect(name, request -> queue.add(() -> grantor.receive(session, request)));
    }

    private LeaseNotice thinned(LeaseNotice notice) {
      LeaseNotice rest = dropUpdates ? notice.toBuilder().clearUpdate().build() : notice;
      return dropDirectories ? rest.toBuilder().clearDirectory().build() : rest;
    }
  }

  private static final class Enforcer implements Holder.User {
    Policy policy = Policy.EMPTY;
    long deadline;

    @Override
    public void hold(Policy held, long deadlineNanos) {
      policy = held;
      deadline = deadlineNanos;
    }

    @Override
    public void drain(long version) {}

    @Override
    public void directory(Directory directory) {}
  }
}
