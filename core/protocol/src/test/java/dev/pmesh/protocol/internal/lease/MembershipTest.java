package dev.pmesh.protocol.internal.lease;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.internal.lease.Membership.Action;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.RootReport;
import dev.pmesh.protocol.wire.RootReport.Phase;
import dev.pmesh.protocol.wire.Roster;
import dev.pmesh.protocol.wire.Seat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Situations that the simulation found, too rare for its fixed seeds to be sure of meeting. */
class MembershipTest {
  private static final Seat A = seat("a", 1);
  private static final Seat B = seat("b", 2);
  private static final Seat C = seat("c", 3);
  private static final Seat D = seat("d", 4);
  private static final Seat NEW_C = seat("c", 33);

  @Test
  void aFoundingOutranksEveryEarlierPledge() {
    Founding plan =
        decide(5, waiting(A), waiting(B).setPledgedEpoch(3), waiting(C), waiting(D))
            .founding()
            .orElseThrow();

    assertThat(plan.getGroup().getEpoch()).isEqualTo(4);
  }

  @Test
  void aPledgeByFourIsFollowedAfterTheFifthTurnsUp() {
    Founding four = decide(5, waiting(A), waiting(B), waiting(C), waiting(D)).founding().get();

    Membership b =
        decide(
            5,
            waiting(B),
            waiting(A).setPledge(four),
            waiting(C),
            waiting(D),
            waiting(seat("e", 5)));

    assertThat(b.next()).isEqualTo(Action.PLEDGE);
    assertThat(b.founding()).contains(four);
  }

  @Test
  void aNewcomerThatLeadsAdmitsItself() {
    Roster old = roster(1, A, B, C);

    Membership c = decide(3, started(NEW_C, old).setLeader(true), member(A, old), member(B, old));

    assertThat(c.next()).isEqualTo(Action.ASK_ADMISSION);
    assertThat(c.leader().orElseThrow().getSeat()).isEqualTo(NEW_C);
  }

  @Test
  void aNewcomerThatLostItsSeatBeforeServingStartsOver() {
    Roster later = roster(2, A, B, NEW_C);

    Membership c = decide(3, started(C, roster(1, A, B, C)), member(A, later), member(B, later));

    assertThat(c.next()).isEqualTo(Action.RESTART);
  }

  @Test
  void onlyALongLeaderlessSpellWithAllRootsAnsweringIsStuck() {
    Roster roster = roster(1, A, B, C);
    RootReport self = member(A, roster).setTermMillis(1_000).build();
    List<RootReport> all = List.of(member(B, roster).build(), waiting(NEW_C).build());
    LeaderWatch watch = new LeaderWatch(3);

    assertThat(watch.isStuck(self, all.subList(0, 1), any -> true, 0)).isFalse();
    assertThat(watch.isStuck(self, all.subList(0, 1), any -> true, SECONDS.toNanos(60))).isFalse();
    assertThat(watch.isStuck(self, all, any -> true, SECONDS.toNanos(61))).isFalse();
    assertThat(watch.isStuck(self, all, any -> true, SECONDS.toNanos(72))).isTrue();
    assertThat(
            watch.isStuck(
                self.toBuilder().setLeader(true).build(), all, any -> true, SECONDS.toNanos(73)))
        .isFalse();
  }

  /** A process that contended for B's seat was admitted, and has restarted since, as has C. */
  @Test
  void aConfigurationThatHasNoRunningMajorityIsGivenUpSooner() {
    Roster roster = roster(1, A, B, C);
    RootReport self = member(A, roster).setTermMillis(1_000).build();
    List<RootReport> all = List.of(member(B, roster).build(), waiting(NEW_C).build());
    LeaderWatch watch = new LeaderWatch(3);
    long later = SECONDS.toNanos(3);

    assertThat(watch.isStuck(self, all, running -> false, 0)).isFalse();
    assertThat(watch.isStuck(self, all, running -> running.contains(B.getIncarnation()), later))
        .isFalse();
    assertThat(watch.isStuck(self, all, running -> running.contains(C.getIncarnation()), later))
        .isTrue();
  }

  @Test
  void twoOfFiveGiveUpOnASilentThirdOnlyIfTheOtherTwoWaitWithTheirDisks() {
    Roster roster = roster(1, A, B, C, D, seat("e", 5));
    RootReport self = member(A, roster).setTermMillis(1_000).build();
    RootReport b = member(B, roster).build();
    RootReport c = waiting(NEW_C).build();
    RootReport.Builder d = waiting(seat("d", 44));

    assertThat(isStuckInTheEnd(self, b, c, d.build())).isTrue();
    assertThat(isStuckInTheEnd(self, b, c, d.clearDisk().build())).isFalse();
    assertThat(isStuckInTheEnd(self, b, c, member(D, roster).build())).isFalse();
    assertThat(isStuckInTheEnd(self, b, c)).isFalse();
  }

  @Test
  void aNewcomerThatNobodyCanAdmitCountsTowardsAColdStart() {
    Roster roster = roster(1, A, B, C, D, seat("e", 5));
    RootReport self = member(A, roster).setTermMillis(1_000).build();
    RootReport b = member(B, roster).build();
    RootReport c = waiting(NEW_C).build();
    RootReport.Builder d = started(seat("d", 44), roster);

    assertThat(isStuckInTheEnd(self, b, c, d.build())).isTrue();
    assertThat(isStuckInTheEnd(self.toBuilder().setLeader(true).build(), b, c, d.build())).isTrue();
    assertThat(isStuckInTheEnd(self, b, c, d.setLeader(true).build())).isTrue();
    assertThat(isStuckInTheEnd(self, b, c, d.clearDisk().build())).isFalse();
  }

  @Test
  void twoFoundersLeftAloneStartOverAndASlowFoundingDoesNot() {
    Founding plan = decide(5, waiting(A), waiting(B), waiting(C), waiting(D)).founding().get();
    List<RootReport> founders =
        Stream.of(A, B, C, D)
            .map(seat -> started(seat, roster(1, A, B, C, D)).setGroup(plan.getGroup()))
            .map(founder -> founder.setPledge(plan).setTermMillis(1_000).build())
            .toList();
    RootReport self = founders.get(0);
    RootReport b = founders.get(1);
    RootReport d = waiting(seat("d", 44)).build();

    assertThat(isStuckInTheEnd(self, b, waiting(NEW_C).build(), d)).isTrue();
    assertThat(isStuckInTheEnd(self, b, founders.get(2), founders.get(3))).isFalse();
    assertThat(isStuckInTheEnd(self, b, waiting(C).setPledge(plan).build(), d)).isFalse();
  }

  @Test
  void aReplacedProcessThatHasStartedOverStillStopsAndANewProcessDoesNot() {
    Roster moved = roster(5, A, B, NEW_C.toBuilder().setAddress("elsewhere").build());
    RootReport.Builder[] group = {
      member(A, moved).setLeader(true), member(B, moved),
    };
    Seat again = seat("c", 34);

    assertThat(decide(3, waiting(again).setSeatedAt(4), group).next()).isEqualTo(Action.REPLACED);
    assertThat(decide(3, waiting(again), group).next()).isEqualTo(Action.JOIN);
    assertThat(decide(3, waiting(again).setSeatedAt(6), group).next()).isEqualTo(Action.JOIN);
  }

  private static boolean isStuckInTheEnd(RootReport self, RootReport... others) {
    LeaderWatch watch = new LeaderWatch(5);
    assertThat(watch.isStuck(self, List.of(others), any -> true, 0)).isFalse();
    return watch.isStuck(self, List.of(others), any -> true, SECONDS.toNanos(3));
  }

  private static Membership decide(
      int roots, RootReport.Builder self, RootReport.Builder... others) {
    return new Membership(
        roots, self.build(), Stream.of(others).map(RootReport.Builder::build).toList());
  }

  private static RootReport.Builder waiting(Seat seat) {
    RootReport.Builder report = RootReport.newBuilder().setSeat(seat);
    report.getDiskBuilder().setEpoch(1).setWitness(true);
    return report;
  }

  private static RootReport.Builder started(Seat seat, Roster roster) {
    RootReport.Builder report = waiting(seat).setPhase(Phase.STARTED).setRoster(roster);
    report.getGroupBuilder().setEpoch(1);
    return report;
  }

  private static RootReport.Builder member(Seat seat, Roster roster) {
    return started(seat, roster).setPhase(Phase.MEMBER);
  }

  private static Roster roster(long revision, Seat... seats) {
    return Roster.newBuilder().setRevision(revision).addAllSeats(List.of(seats)).build();
  }

  private static Seat seat(String name, long incarnation) {
    return Seat.newBuilder().setName(name).setIncarnation(incarnation).build();
  }
}
