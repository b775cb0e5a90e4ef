package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.stores.keeper.History.Era;
import dev.pmesh.stores.keeper.Request.Beat;
import dev.pmesh.stores.keeper.Request.Reply;
import dev.pmesh.stores.witness.Farewell;
import dev.pmesh.stores.witness.Lives;
import dev.pmesh.stores.witness.Verdict;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each rule of an election, on a clock that the test moves. */
class RulesTest {
  private static final Lineage OLD = new Lineage(1, 2, 3, "x");
  private static final Holding NOTHING = Holding.nothing(Lineage.NONE);
  private static final int NOBODY = Standing.NOBODY;

  private long now;
  private final Allegiance standby = new Allegiance(1, 0, () -> now);

  @Test
  void aShortageCountsOnlyIfItLastsAndLeavesNoTimeToSpare() {
    Shortage shortage = new Shortage(0);
    assertThat(shortage.lasts(60, 80, 10_000)).isFalse();
    assertThat(shortage.lasts(30, 100, 20_000)).isFalse();
    assertThat(shortage.lasts(60, 95, 23_000)).isFalse();
    assertThat(shortage.lasts(60, 95, 24_000)).isTrue();
    assertThat(shortage.lasts(80, 80, 25_000)).isTrue();
    assertThat(shortage.lasts(0, 100, 26_000)).isFalse();
  }

  @Test
  void twoMayChooseOnlyIfBothAreWholeAndNeitherNeedsTheThird() {
    assertThat(Election.isQuorum(List.of(vote(1, true, NOBODY), vote(2, true, NOBODY)))).isTrue();
    assertThat(Election.isQuorum(List.of(vote(1, true, NOBODY), vote(2, false, NOBODY)))).isFalse();
    assertThat(Election.isQuorum(List.of(vote(1, true, 0), vote(2, true, NOBODY)))).isFalse();
    assertThat(Election.isQuorum(List.of(vote(1, true, 0), vote(0, true, NOBODY)))).isTrue();
    assertThat(Election.isQuorum(List.of(vote(0, false, 1), vote(1, false, 0), vote(2, false, 0))))
        .isTrue();
  }

  @Test
  void newestTermWinsOverALongerLogAndTheLongestPromiseIsSatOut() {
    Reply longer = new Reply(true, standing(0, true, NOBODY), held(5, 900), 300, "here");
    Reply newer = new Reply(true, standing(1, true, NOBODY), held(6, 200), 10, "here");
    Reply shorter = new Reply(true, standing(2, true, NOBODY), held(6, 100), 20, "here");
    assertThat(Election.decide(List.of(longer, newer, shorter), 9))
        .isEqualTo(new Request.Mandate(1, OLD, 300));
  }

  @Test
  void lineageLastsOnlyAsFarAsSomethingProvesIt() {
    Holding usual = held(5, 100);
    assertThat(coldStart(usual, usual)).containsExactly(1L, 9L, 9L);
    assertThat(coldStart(new Holding(5, 200, OLD, false, true, null), usual))
        .containsExactly(1L, 2L, 9L);
    assertThat(coldStart(new Holding(4, 200, OLD, false, true, null), usual))
        .containsExactly(1L, 9L, 9L);
    Holding copied = new Holding(5, 200, OLD, true, false, null);
    assertThat(coldStart(copied, copied)).containsExactly(9L, 9L, 9L);
    assertThat(coldStart(copied, NOTHING)).containsExactly(9L, 9L, 9L);
    assertThat(coldStart(usual, NOTHING)).containsExactly(9L, 9L, 9L);
  }

  @Test
  void lineageOutlastsACrashOfAllThreeOnlyWithTwoDisksThatTheRootsFindCurrent() {
    Holding current = held(5, 100).judged(Verdict.CURRENT);
    assertThat(coldStart(held(5, 90).judged(Verdict.WENT_BACK), current))
        .containsExactly(1L, 2L, 9L);
    for (Verdict other : List.of(Verdict.WENT_BACK, Verdict.UNKNOWN, Verdict.PENDING)) {
      assertThat(coldStart(current, held(5, 100).judged(other))).containsExactly(1L, 9L, 9L);
    }
  }

  @Test
  void twoDisksThatAreLostInAnyWayOutweighAThirdThatRanThroughout() {
    Holding copied = new Holding(5, 90, OLD, true, false, Verdict.CURRENT);
    List<Holding> lost = List.of(held(5, 90).judged(Verdict.WENT_BACK), copied, NOTHING);
    for (Holding one : lost) {
      for (Holding other : lost) {
        assertThat(besideAWholeCopy(one, other)).as("%s, %s", one, other).isEqualTo("doubts");
      }
      assertThat(besideAWholeCopy(one, held(5, 90).judged(Verdict.CURRENT))).isEqualTo("serves");
    }
  }

  @Test
  void electionWaitsForTheRootsOnlyWhileTheirAnswersCouldMakeTwo() {
    Holding pending = held(5, 90).judged(Verdict.PENDING);
    for (Holding other : List.of(pending, NOTHING, held(5, 90).judged(Verdict.WENT_BACK))) {
      assertThat(besideAWholeCopy(pending, other)).as("%s", other).isEqualTo("waits");
    }
    assertThat(besideAWholeCopy(pending, held(5, 90).judged(Verdict.CURRENT))).isEqualTo("serves");
    assertThat(outcome(vote(0, true, NOBODY), vote(1, true, NOBODY), returned(2, pending)))
        .isEqualTo("serves");
    Holding backup = new Holding(5, 90, OLD, true, false, Verdict.PENDING);
    assertThat(outcome(returned(0, backup), returned(1, NOTHING), returned(2, NOTHING)))
        .isEqualTo("doubts");
  }

  @Test
  void twoDisksOfWhichTheRootsKnowNothingAreInDoubtToo() {
    Holding unproved = held(5, 90).judged(Verdict.UNKNOWN);
    for (Holding other : List.of(unproved, NOTHING, held(5, 90).judged(Verdict.WENT_BACK))) {
      assertThat(besideAWholeCopy(unproved, other)).as("%s", other).isEqualTo("doubts");
    }
    assertThat(besideAWholeCopy(unproved, held(5, 90).judged(Verdict.PENDING))).isEqualTo("waits");
    assertThat(besideAWholeCopy(unproved, held(5, 90).judged(Verdict.CURRENT))).isEqualTo("serves");
  }

  @Test
  void primaryThatCrashedWhileAStandbyIsAwayVotesWithTheOneThatStayed() {
    Reply crashed = returned(0, held(5, 100).judged(Verdict.CURRENT));
    boolean chosen = Election.isQuorum(List.of(crashed, vote(1, true, 0)));
    ExpectedFailure.of("second-crash-waits-for-third", () -> assertThat(chosen).isTrue());
  }

  private static String besideAWholeCopy(Holding one, Holding other) {
    return outcome(vote(0, true, NOBODY), returned(1, one), returned(2, other));
  }

  private static Reply returned(int copy, Holding holding) {
    return new Reply(true, standing(copy, false, NOBODY), holding, 0, "here");
  }

  private static String outcome(Reply... votes) {
    Request.Mandate mandate = Election.decide(List.of(votes), 9);
    if (Election.awaitsWitness(List.of(votes), 9)) {
      return "waits";
    }
    return mandate.lineage().witnessed() == 9 ? "doubts" : "serves";
  }

  @Test
  void backupWithALongerLogLosesToACopyWithDataOfItsOwn() {
    Holding backup = new Holding(0, 900, OLD, true, false, null);
    assertThat(winner(backup, held(5, 100), held(5, 200))).isEqualTo(2);
    assertThat(winner(backup, held(5, 100), NOTHING)).isEqualTo(1);
    assertThat(winner(backup, NOTHING, NOTHING)).isZero();
  }

  @Test
  void folderThatWasMovedCountsWithItsCommitsAndProvesNoLineage() {
    Holding moved = new Holding(5, 900, OLD, true, false, null);
    assertThat(winner(held(5, 100), moved, moved)).isEqualTo(1);
    assertThat(winner(held(5, 100), moved, NOTHING)).isEqualTo(1);
    assertThat(winner(moved, held(5, 100), held(5, 200))).isEqualTo(2);
    assertThat(coldStart(moved, held(5, 100))).containsExactly(1L, 9L, 9L);
  }

  @Test
  void noTripleOfDisksOverwritesACommitThatOnlyALoserHas() {
    record Disk(Holding holding, boolean hasLastCommit) {}
    List<Disk> disks =
        List.of(
            new Disk(held(5, 200), true),
            new Disk(new Holding(5, 200, OLD, true, false, null), true),
            // Moved, and then started by hand.
            new Disk(new Holding(0, 300, OLD, true, false, null), true),
            new Disk(held(5, 100), false),
            // A backup that was tried out as a server.
            new Disk(new Holding(0, 900, OLD, true, false, null), false),
            new Disk(NOTHING, false));
    int chosen = 0;
    for (List<Disk> three : Lists.cartesianProduct(disks, disks, disks)) {
      List<Reply> votes =
          IntStream.range(0, 3).mapToObj(i -> returned(i, three.get(i).holding())).toList();
      // A commit was on two copies, so at most one that lagged is still in place.
      boolean possible = Collections.frequency(three, disks.get(3)) <= 1;
      if (possible && !Election.isContested(votes)) {
        chosen++;
        assertThat(three.get(Election.decide(votes, 9).winner()).hasLastCommit())
            .as("%s", three)
            .isEqualTo(three.stream().anyMatch(Disk::hasLastCommit));
      }
    }
    assertThat(chosen).isGreaterThan(50);
  }

  @Test
  void onlyAnOperatorLetsAFolderThatWasPutThereOverwriteOneInPlace() {
    Holding longer = new Holding(5, 900, OLD, true, false, null);
    Holding shorter = new Holding(5, 50, OLD, true, false, null);
    assertThat(isContested(held(5, 100), longer, NOTHING)).isTrue();
    assertThat(isContested(held(5, 100), longer, held(5, 200))).isFalse();
    assertThat(isContested(held(5, 100), shorter, NOTHING)).isFalse();
    assertThat(isContested(NOTHING, longer, NOTHING)).isFalse();
    assertThat(isContested(shorter, longer, longer)).as("all three were moved").isFalse();
  }

  private static boolean isContested(Holding a, Holding b, Holding c) {
    return Election.isContested(List.of(returned(0, a), returned(1, b), returned(2, c)));
  }

  @Test
  void oneKeeperOnAnotherMachineChangesTheSeats() {
    assertThat(seats("a", "b", "c"))
        .isEqualTo(seats("c", "b", "a"))
        .isNotEqualTo(seats("a", "b", "d"));
  }

  @Test
  void standbyVotesOnlyOnceThePrimaryIsGoneAndThenRefusesIt() {
    standby.setReady(true);
    meetBoth(5);
    assertThat(standby.hear(5, beat(0, false))).isTrue();
    now += Allegiance.TIMEOUT_MILLIS - 100;
    assertThat(standby.vote(6)).isFalse();
    standby.lose(5);
    assertThat(standby.vote(6)).isTrue();
    assertThat(standby.quietMillis()).isEqualTo(100);
    assertThat(standby.vote(6)).isFalse();
    assertThat(standby.hear(5, beat(1, false))).isFalse();
    assertThat(standby.lead(5)).isFalse();
    assertThat(standby.lead(6)).isTrue();
  }

  @Test
  void restartedKeeperFollowsNobodyUntilItKnowsWhatItMayHaveVotedFor() {
    standby.learn(new Standing(0, 5, true, true, true, true, NOBODY));
    assertThat(standby.hear(5, beat(0, false))).isFalse();
    standby.learn(new Standing(2, 6, true, true, true, true, NOBODY));
    assertThat(standby.hear(5, beat(1, false))).isFalse();
    assertThat(standby.hear(6, beat(1, false))).isTrue();

    Allegiance onlyStandby = new Allegiance(1, 0, () -> now);
    assertThat(onlyStandby.hear(5, beat(0, true))).isFalse();
    onlyStandby.learn(new Standing(0, 5, true, true, true, true, NOBODY));
    assertThat(onlyStandby.hear(5, beat(0, true))).isTrue();
    assertThat(onlyStandby.standing().needs()).isZero();
  }

  @Test
  void standbyThatHearsTheOtherStaysFreeToChooseWithIt() {
    meetBoth(5);
    Beat alone = new Beat(0, null, 0, 0, true, false);
    assertThat(standby.hear(5, alone)).isTrue();
    assertThat(standby.standing().needs()).isEqualTo(NOBODY);
    now += 60_000;
    assertThat(standby.hear(5, alone)).isTrue();
    assertThat(standby.standing().needs()).isZero();
    // The primary now relies on it.
    meetBoth(5);
    assertThat(standby.hear(5, beat(1, true))).isTrue();
    assertThat(standby.standing().needs()).isZero();
  }

  @Test
  void operatorsWordEndsTheWaitForAPrimaryThatWasAlone() {
    meetBoth(5);
    assertThat(standby.hear(5, beat(0, true))).isTrue();
    standby.takeOperatorsWord();
    assertThat(standby.standing()).returns(true, Standing::whole).returns(NOBODY, Standing::needs);
  }

  @Test
  void catchingUpIsMeasuredByASampleFromAfterTheStart() {
    meetBoth(5);
    assertThat(standby.hear(5, beat(7, false)) && standby.hear(5, beat(8, false))).isTrue();
    assertThat(standby.isCaughtUp(5, 10_000)).isFalse();
    assertThat(standby.hear(5, beat(9, false))).isTrue();
    assertThat(standby.isCaughtUp(5, 899)).isFalse();
    assertThat(standby.isCaughtUp(5, 900)).isTrue();
    standby.doubtDisk();
    assertThat(standby.isCaughtUp(5, 900)).isFalse();
  }

  @Test
  void logThatGoesPastWhatTheNextPrimaryHadHasDiverged() {
    History history = History.NONE.then(new Era(5, 0, 0)).then(new Era(7, 100, 120));
    assertThat(history.termAt(100)).isEqualTo(5);
    assertThat(history.termAt(101)).isEqualTo(7);
    assertThat(history.contains(held(5, 120))).isTrue();
    assertThat(history.contains(held(5, 121))).isFalse();
    assertThat(history.contains(held(6, 110))).isFalse();
    assertThat(history.then(new Era(8, 100, 100)).termAt(101)).isEqualTo(8);
  }

  @Test
  void storedLedgerOfFormatOneOpensAndAnotherIsRefused(@TempDir Path dir) throws IOException {
    String stored =
        """
        {"format": 1, "history": {"eras": [{"term": 5, "start": 100, "received": 120}]},
         "lineage": {"origin": 1, "witnessed": 2, "started": 3, "seats": "x"},
         "folder": "2027-01-06T11:22:44.1Z", "state": "CLOSED"}""";
    Files.writeString(dir.resolve("keeper.json"), stored);
    History history = History.NONE.then(new Era(5, 100, 120));
    assertThat(Ledger.read(dir))
        .isEqualTo(Ledger.of(history, OLD, "2027-01-06T11:22:44.1Z", Ledger.State.CLOSED));
    Files.writeString(dir.resolve("keeper.json"), stored.replace("\"format\": 1", "\"format\": 2"));
    assertThatThrownBy(() -> Ledger.read(dir)).hasMessageContaining("format 2");
  }

  @Test
  void aPrimaryThatSaysItIsBusyMayBeSilentForLongerUnlessItHangsUp() {
    meetBoth(5);
    assertThat(standby.hear(5, beat(1, false))).isTrue();
    Request.ask(0, 1, 0).busyAsker().ifPresent(standby::excuse);
    Request.ask(2, 1, 0).busy().busyAsker().ifPresent(standby::excuse);
    assertThat(patienceAfterBeats(1, 50)).isEqualTo(400);

    Request.ask(0, 1, 0).busy().busyAsker().ifPresent(standby::excuse);
    assertThat(patienceAfterBeats(1, 50)).isEqualTo(1500);
    assertThat(standby.quietMillis()).isEqualTo(400);
    standby.lose(5);
    assertThat(standby.standing().led()).isFalse();
  }

  @Test
  void soMayOneWhoseBeatCameLateUntilItHasBeenPunctualForAWhile() {
    meetBoth(5);
    assertThat(patienceAfterBeats(1, 5000)).as("the first beat").isEqualTo(400);
    assertThat(patienceAfterBeats(10, 200)).isEqualTo(400);
    assertThat(patienceAfterBeats(1, 201)).isEqualTo(1500);
    assertThat(patienceAfterBeats(199, 50)).isEqualTo(1500);
    assertThat(patienceAfterBeats(1, 50)).isEqualTo(400);
  }

  @Test
  void onlyTheLifeThatVotedTakesTheLead() {
    standby.setReady(true);
    meetBoth(5);
    assertThat(standby.lead(5)).isFalse();
    assertThat(standby.vote(6)).isTrue();
    assertThat(standby.lead(6)).isTrue();
  }

  @Test
  void anHeirConfirmsAFarewellOnlyUntilALaterTerm() {
    standby.resume(Farewell.of(7, List.of(2), 5, false));
    standby.confirmedBy(new Standing(2, 6, false, false, true, true, NOBODY));
    assertThat(standby.standing().whole()).isFalse();
    standby.confirmedBy(standing(2, true, NOBODY));
    assertThat(standby.standing().whole()).isTrue();
  }

  @Test
  void aLateQuestionOfALifeThatLeftHidesNoLifeAfterIt() {
    Lives lives = new Lives();
    assertThat(lives.meet(0, 1, Lives.NONE)).isFalse();
    assertThat(lives.meet(0, 2, 1)).isTrue();
    assertThat(lives.meet(0, 3, 2)).isTrue();
    assertThat(lives.meet(0, 1, Lives.NONE)).isFalse();
    assertThat(lives.meet(0, 4, 1)).isFalse();
  }

  /** Leaves the clock at the last beat. */
  private long patienceAfterBeats(int beats, long gapMillis) {
    for (int i = 0; i < beats; i++) {
      now += gapMillis;
      assertThat(standby.hear(5, beat(1, false))).isTrue();
    }
    long heard = now;
    while (standby.standing().led()) {
      now++;
    }
    long patience = now - heard;
    now = heard;
    return patience;
  }

  private void meetBoth(long term) {
    standby.learn(new Standing(0, term, true, true, true, true, NOBODY));
    standby.learn(new Standing(2, term, false, true, true, true, NOBODY));
  }

  private static List<Long> coldStart(Holding one, Holding others) {
    List<Reply> votes =
        List.of(
            new Reply(true, standing(0, false, NOBODY), one, 0, "here"),
            new Reply(true, standing(1, false, NOBODY), others, 0, "here"),
            new Reply(true, standing(2, false, NOBODY), others, 0, "here"));
    Lineage next = Election.decide(votes, 9).lineage();
    return List.of(next.origin(), next.witnessed(), next.started());
  }

  private static int winner(Holding... each) {
    List<Reply> votes =
        IntStream.range(0, each.length)
            .mapToObj(copy -> new Reply(true, standing(copy, false, NOBODY), each[copy], 0, "here"))
            .toList();
    return Election.decide(votes, 9).winner();
  }

  private static String seats(String... each) {
    List<Reply> votes =
        Stream.of(each)
            .map(seat -> new Reply(true, standing(0, false, NOBODY), held(5, 1), 0, seat))
            .toList();
    return Election.decide(votes, 9).lineage().seats();
  }

  private static Beat beat(long sample, boolean alone) {
    return new Beat(0, null, sample, 100 * sample, alone, alone);
  }

  private static Reply vote(int copy, boolean whole, int needs) {
    return new Reply(true, standing(copy, whole, needs), held(5, 100), 0, "here");
  }

  private static Standing standing(int copy, boolean whole, int needs) {
    return new Standing(copy, 5, false, false, true, whole, needs);
  }

  private static Holding held(long term, long position) {
    return new Holding(term, position, OLD, false, false, null);
  }
}
