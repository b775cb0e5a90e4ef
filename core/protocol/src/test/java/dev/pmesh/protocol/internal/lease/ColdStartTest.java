package dev.pmesh.protocol.internal.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.internal.lease.Membership.Action;
import dev.pmesh.protocol.wire.Founding;
import dev.pmesh.protocol.wire.RootReport;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ColdStartTest {
  @Test
  void theNewestLogIsByEpochThenTermThenIndex() {
    assertThat(source(disk("a", 1, 9, 900), disk("b", 2, 1, 1), disk("c", 1, 9, 901)))
        .isEqualTo("b");
    assertThat(source(disk("a", 2, 3, 10), disk("b", 2, 2, 99), disk("c", 2, 3, 9))).isEqualTo("a");
  }

  @Test
  void aMereMajorityIsNotEnough() {
    assertThat(plan(3, disk("a"), disk("b"))).isEmpty();
    assertThat(plan(5, disk("a"), disk("b"), disk("c"))).isEmpty();
    assertThat(plan(5, disk("a"), disk("b"), disk("c"), empty("d"))).isEmpty();
    assertThat(plan(5, disk("a"), disk("b"), disk("c"), disk("d"))).isPresent();
  }

  @Test
  void emptyRootsFoundOnlyOnceEachIsTold() {
    List<RootReport> waiting = List.of(empty("a"), empty("b"), untold(empty("c")));
    assertThat(ColdStart.plan(3, waiting)).isEmpty();
    assertThat(ColdStart.awaitsOrder(3, waiting)).isTrue();
    assertThat(plan(3, empty("a"), empty("b"), empty("c"))).isPresent();
    assertThat(plan(3, empty("a"), empty("b"))).isEmpty();
    assertThat(plan(1, untold(empty("a")))).isEmpty();
    // One disk of a control plane with no policy proves no more than none.
    RootReport blank = untold(log("a", 8, 9, 0));
    RootReport c = untold(empty("c"));
    assertThat(plan(3, blank, untold(empty("b")), c)).isEmpty();
    assertThat(plan(3, blank, untold(log("b", 8, 9, 0)), c)).isPresent();
    assertThat(plan(3, untold(backup("a", 2, 5)), untold(empty("b")), c)).isPresent();
  }

  private static RootReport untold(RootReport root) {
    return root.toBuilder().clearToldToFound().build();
  }

  @Test
  void aCopiedDiskVouchesForNothing() {
    assertThat(plan(3, copy("a"), disk("b"), disk("c")).orElseThrow().getLossy()).isFalse();
    assertThat(plan(3, copy("a"), copy("b"), disk("c")).orElseThrow().getLossy()).isTrue();
  }

  private static RootReport copy(String name) {
    RootReport.Builder report = disk(name).toBuilder();
    report.getDiskBuilder().setCopied(true);
    return report.build();
  }

  @Test
  void aFoundingIsLossyWhenMostDisksAreEmpty() {
    assertThat(plan(3, disk("a"), disk("b"), empty("c")).orElseThrow().getLossy()).isFalse();
    assertThat(plan(3, disk("a"), empty("b"), empty("c")).orElseThrow().getLossy()).isTrue();
    Founding grown = plan(5, disk("a"), disk("b"), disk("c"), empty("d"), empty("e")).orElseThrow();
    assertThat(grown.getLossy()).isFalse();
    assertThat(grown.getSeatsCount()).isEqualTo(5);
  }

  @Test
  void disksFoundedEmptyNeitherOutrankABackupNorVouchForIt() {
    for (long epoch : List.of(1L, 2L, 900L)) {
      Founding plan =
          plan(3, backup("a", 2, 5), log("b", 8, epoch, 0), log("c", 8, epoch, 0)).orElseThrow();
      assertThat(plan.getSource()).isEqualTo("a");
      assertThat(plan.getLossy()).isTrue();
      assertThat(plan.getGroup().getEpoch()).isGreaterThan(epoch);
    }
  }

  @Test
  void disksFoundedEmptyNeitherOutrankAnOldDiskNorVouchForIt() {
    Founding plan = plan(3, log("a", 8, 9, 0), log("b", 8, 9, 0), log("c", 7, 2, 5)).orElseThrow();
    assertThat(plan.getSource()).isEqualTo("c");
    assertThat(plan.getLossy()).isTrue();
  }

  @Test
  void fourRootsFoundedEmptyWaitForTheFifthWhichMayHaveTheBackup() {
    assertThat(plan(5, log("a", 8, 9, 0), log("b", 8, 9, 0), log("c", 8, 9, 0), log("d", 8, 9, 0)))
        .isEmpty();
  }

  @Test
  void aLogThatMissedTheFirstPolicyStillVouches() {
    assertThat(plan(3, log("a", 7, 2, 1), log("b", 7, 1, 0), empty("c")).orElseThrow().getLossy())
        .isFalse();
  }

  @Test
  void aBackupIsUsedOnlyIfItShowsThatTheDisksAreOld() {
    Founding behind =
        plan(3, backup("a", 2, 5), log("b", 7, 2, 4), log("c", 7, 2, 4)).orElseThrow();
    assertThat(behind.getSource()).isEqualTo("a");
    assertThat(behind.getLossy()).isTrue();
    Founding level = plan(3, backup("a", 2, 5), log("b", 7, 2, 5), log("c", 7, 2, 5)).orElseThrow();
    assertThat(level.getSource()).isEqualTo("b");
    assertThat(level.getLossy()).isFalse();
  }

  @Test
  void aRestoreOutranksTheEpochsThatWereLost() {
    RootReport later = empty("c").toBuilder().setBeganMillis(1_000).build();
    long epoch = plan(3, backup("a", 1, 5), empty("b"), later).orElseThrow().getGroup().getEpoch();
    Founding next =
        plan(3, restored("a", epoch), restored("b", epoch), log("c", 7, 3, 5)).orElseThrow();
    assertThat(next.getSource()).isEqualTo("a");
    assertThat(next.getLossy()).isFalse();
  }

  @Test
  void anOldDiskThatOutranksARestoreMadeOnASlowClockIsNotServed() {
    assertThat(
            plan(3, restored("a", 2), restored("b", 2), log("c", 7, 3, 5)).orElseThrow().getLossy())
        .isTrue();
  }

  @Test
  void noControlPlaneIsFoundedOverStateThatCannotBeRead() {
    RootReport.Builder damaged = empty("a").toBuilder();
    damaged.getDiskBuilder().setUnreadable(true);
    assertThat(plan(1, damaged.build())).isEmpty();
    assertThat(plan(3, damaged.build(), empty("b"), empty("c"))).isEmpty();
    assertThat(plan(3, damaged.build(), backup("b", 1, 1), empty("c"))).isPresent();
    assertThat(
            plan(3, damaged.build(), log("b", 7, 1, 1), log("c", 7, 1, 1)).orElseThrow().getLossy())
        .isFalse();
  }

  @Test
  void twoLogsOfThreeVouchWhileTheRootsGrowToFive() {
    RootReport a = ofThree("a");
    RootReport b = ofThree("b");
    assertThat(isLossy(a, b, empty("c"), empty("d"), empty("e"))).isFalse();
    assertThat(isLossy(pledged(a), pledged(b), empty("c"), pledged(empty("d")), empty("e")))
        .isFalse();
    assertThat(isLossy(a, empty("b"), empty("c"), empty("d"), empty("e"))).isTrue();
  }

  @Test
  void noOldRootPledgesBeforeTheNewOnesSoOneLostDiskNeverLooksLikeThree() {
    RootReport a = ofThree("a");
    RootReport b = ofThree("b");
    RootReport c = ofThree("c");
    RootReport d = empty("d");
    RootReport e = empty("e");
    assertThat(new Membership(5, d, List.of(a, b, c, e)).next()).isEqualTo(Action.PLEDGE);
    Founding plan = plan(5, a, b, c, d, e).orElseThrow();
    RootReport first = d.toBuilder().setPledge(plan).build();
    RootReport second = e.toBuilder().setPledge(plan).build();
    assertThat(new Membership(5, a, List.of(b, c, first, e)).next()).isEqualTo(Action.WAIT);
    assertThat(new Membership(5, a, List.of(b, c, first, second)).next()).isEqualTo(Action.PLEDGE);
    assertThat(isLossy(pledged(a), pledged(b), empty("c"), pledged(d), pledged(e))).isFalse();
  }

  @Test
  void twoLogsOfThreeDoNotVouchIfThreeLostDisksMayHaveGoneOn() {
    assertThat(
            isLossy(
                pledged(ofThree("a")), pledged(ofThree("b")), empty("c"), empty("d"), empty("e")))
        .isTrue();
  }

  @Test
  void nothingIsFoundedOnThePoliciesOfTwoControlPlanesUnlessAResumeHasChosen() {
    assertThat(plan(3, log("a", 8, 9, 1), log("b", 8, 9, 1), log("c", 7, 2, 5))).isEmpty();
    assertThat(plan(3, log("a", 8, 9, 1), log("b", 7, 2, 5), log("c", 7, 2, 5))).isEmpty();
    RootReport.Builder resumed = log("a", 8, 9, 1).toBuilder();
    resumed.getDiskBuilder().setResumed(1_000);
    assertThat(source(resumed.build(), log("b", 8, 9, 1), log("c", 7, 2, 5))).isEqualTo("a");
  }

  @Test
  void rootsThatHaveRunSinceTheirLastGroupDoNotRestOnTheirDisks() {
    RootReport a = disk("a").toBuilder().setSeatedAt(1).build();
    RootReport b = disk("b").toBuilder().setSeatedAt(1).build();
    assertThat(plan(3, a, b, disk("c")).orElseThrow().getFromDisks()).isFalse();
    assertThat(plan(3, a, disk("b"), disk("c")).orElseThrow().getFromDisks()).isTrue();
  }

  @Test
  void aPairThatRejoinsByAFarewellDoesNotRestOnItsDisks() {
    RootReport back = disk("b");
    RootReport.Builder heir = disk("a").toBuilder().setSeatedAt(1);
    heir.addFarewellsBuilder().setSeat(back.getSeat()).setDisk(back.getDisk());
    assertThat(plan(3, heir.build(), back).orElseThrow().getFromDisks()).isFalse();
  }

  private static boolean isLossy(RootReport... all) {
    return plan(all.length, all).orElseThrow().getLossy();
  }

  private static RootReport ofThree(String name) {
    RootReport.Builder report = disk(name).toBuilder().setPledgedEpoch(1);
    report.getDiskBuilder().setRoots(3);
    return report.build();
  }

  private static RootReport pledged(RootReport report) {
    return report.toBuilder().setPledgedEpoch(2).build();
  }

  @Test
  void aPowerCutInTheMiddleOfAnUpgradeLosesNothing() {
    Founding plan =
        plan(3, log("a", 7, 1, 1), disk("b", 1, 1, 9), disk("c", 1, 1, 8)).orElseThrow();
    assertThat(plan.getSource()).isEqualTo("b");
    assertThat(plan.getLossy()).isFalse();
  }

  private static RootReport log(String name, long branch, long epoch, long version) {
    RootReport.Builder report = disk(name, epoch, 1, 1 + version).toBuilder();
    report.getDiskBuilder().setLineage(branch).setBranch(branch).setVersion(version);
    return report.build();
  }

  /** A restore begins a branch, and keeps the lineage. */
  private static RootReport restored(String name, long epoch) {
    RootReport.Builder report = log(name, 9, epoch, 6).toBuilder();
    report.getDiskBuilder().setLineage(7);
    return report.build();
  }

  private static RootReport backup(String name, long epoch, long version) {
    RootReport.Builder report = log(name, 7, epoch, version).toBuilder();
    report.getDiskBuilder().clearWitness().clearTerm().clearIndex();
    return report.build();
  }

  private static String source(RootReport... reports) {
    return plan(reports.length, reports).orElseThrow().getSource();
  }

  private static Optional<Founding> plan(int roots, RootReport... reports) {
    return ColdStart.plan(roots, List.of(reports));
  }

  private static RootReport empty(String name) {
    RootReport.Builder report = RootReport.newBuilder().setToldToFound(true);
    report.getSeatBuilder().setName(name).setIncarnation(name.hashCode());
    return report.build();
  }

  private static RootReport disk(String name) {
    return disk(name, 1, 1, 5);
  }

  private static RootReport disk(String name, long epoch, long term, long index) {
    RootReport.Builder report = empty(name).toBuilder();
    report.getDiskBuilder().setEpoch(epoch).setTerm(term).setIndex(index).setWitness(true);
    return report.build();
  }
}
