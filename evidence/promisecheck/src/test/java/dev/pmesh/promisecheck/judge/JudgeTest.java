package dev.pmesh.promisecheck.judge;

import static dev.pmesh.promisecheck.history.Rules.ADS;
import static dev.pmesh.promisecheck.history.Rules.BASIC;
import static dev.pmesh.promisecheck.history.Rules.FAITH;
import static dev.pmesh.promisecheck.history.Rules.MATCH;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Recorder;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.promisecheck.judge.Verdict.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In each record, topic0 is banned from ads by a change proposed at 100 and fenced at 200. */
class JudgeTest {
  private static final int TOPIC0 = 1;

  @TempDir Path dir;
  private long end = 900;
  private String faults = "NONE";

  @Test
  void aDeliveryThatMayPrecedeTheAcknowledgementIsFine() throws IOException {
    assertThat(broken(delivery(ADS, TOPIC0, TOPIC0, 199))).isEmpty();
  }

  @Test
  void aDeliveryAfterTheAcknowledgementBreaksTheFence() throws IOException {
    assertThat(broken(delivery(ADS, TOPIC0, TOPIC0, 201))).containsExactly(Promise.FENCE);
  }

  @ParameterizedTest
  @CsvSource({"7, 199, true", "7, 201, false", "8, 201, true"})
  void anOfferFitsItsMembersChoices(long member, long at, boolean fits) throws IOException {
    assertThat(
            broken(
                new Event(Kind.CHOSE, Hop.OFFER, "offers", 7, 0, 0, 100, 200, "withdraw"),
                new Event(Kind.AUDITED, Hop.NONE, "member:7", 1, 0, 0, 0, 0, "CONSENT a"),
                new Event(Kind.DELIVERED, Hop.OFFER, "offers", member, BASIC, BASIC, at, at, "")))
        .isEqualTo(fits ? Set.of() : Set.of(Promise.WITHDRAWALS_ARE_FENCED));
  }

  @Test
  void aDroppedLabelIsBothWeakerAndALeak() throws IOException {
    assertThat(broken(delivery(ADS, FAITH, 0, 50)))
        .containsExactly(Promise.CHECKED_DELIVERY, Promise.LABELS_NEVER_WEAKEN);
  }

  @Test
  void aPeerWithNoEnforcerGetsOnlyOneHalfOfAForbiddenPair() throws IOException {
    assertThat(broken(delivery(Rules.ANALYST, Rules.LEFT, Rules.LEFT, 50))).isEmpty();
    assertThat(broken(delivery(Rules.ANALYST, Rules.RIGHT, Rules.RIGHT, 60)))
        .containsExactly(Promise.CHECKED_DELIVERY);
    assertThat(
            broken(
                new Event(Kind.BLOCKED, Hop.QUERY, Rules.ANALYST, 0, Rules.RIGHT, -1, 70, 80, "a"),
                new Event(
                    Kind.AUDITED, Hop.NONE, Rules.ANALYST, 1, 0, Rules.RIGHT, 0, 0, "BLOCK a")))
        .containsExactlyInAnyOrder(Promise.CHECKED_DELIVERY, Promise.ALLOWED_FLOWS_ARRIVE);
  }

  @Test
  void aSharedValueKeepsItsLabel() throws IOException {
    assertThat(broken(new Event(Kind.SHARED, Hop.CACHE, Rules.ORIGIN, 7, FAITH, FAITH, 1, 2, "")))
        .isEmpty();
    assertThat(broken(new Event(Kind.SHARED, Hop.CACHE, Rules.ORIGIN, 8, FAITH, BASIC, 1, 2, "")))
        .containsExactly(Promise.LABELS_NEVER_WEAKEN);
  }

  @Test
  void standardOutputIsASink() throws IOException {
    assertThat(broken(printed(BASIC))).isEmpty();
    assertThat(broken(printed(FAITH))).containsExactly(Promise.CHECKED_DELIVERY);
  }

  @Test
  void aKeyKeepsTheLabelOfARowThatIsGone() throws IOException {
    assertThat(
            broken(
                new Event(Kind.ACKED, Hop.TABLE, Rules.TABLE, 7, FAITH, 0, 20, 30, ""),
                new Event(Kind.DELIVERED, Hop.TABLE, MATCH, 7, 0, 0, 40, 50, "40 7")))
        .containsExactly(Promise.LABELS_NEVER_WEAKEN);
  }

  @Test
  void aStandbyGivesTheLabelOfEveryAcknowledgedBatch() throws IOException {
    assertThat(
            broken(
                new Event(Kind.ACKED, Hop.BULK, Rules.BULK, 7, FAITH, 0, 20, 30, ""),
                new Event(Kind.DELIVERED, Hop.STANDBY, MATCH, 7, 0, 0, 40, 50, "40 7")))
        .containsExactly(Promise.LABELS_NEVER_WEAKEN);
  }

  @Test
  void aCompactedTopicTakesOnlyWhatItsLabelCovers() throws IOException {
    assertThat(broken(new Event(Kind.ACKED, Hop.COMPACTED, Rules.FAITHS, 7, FAITH, 0, 20, 30, "")))
        .isEmpty();
    assertThat(broken(new Event(Kind.ACKED, Hop.COMPACTED, Rules.FAITHS, 8, TOPIC0, 0, 20, 30, "")))
        .containsExactly(Promise.CHECKED_DELIVERY);
  }

  @Test
  void anOffsetIsGivenOutOnce() throws IOException {
    assertThat(
            broken(
                new Event(Kind.ACKED, Hop.TOPIC, Rules.TOPIC, 7, BASIC, 0, 20, 30, "100"),
                new Event(Kind.ACKED, Hop.TOPIC, Rules.TOPIC, 8, BASIC, 0, 40, 50, "100")))
        .contains(Promise.RECORDS_ARE_KEPT);
  }

  @Test
  void aFaultyRecordMustBeParked() throws IOException {
    assertThat(broken(new Event(Kind.ACKED, Hop.LETTER, Rules.FAULTY, 7, BASIC, 0, 20, 30, "")))
        .containsExactly(Promise.ALLOWED_FLOWS_ARRIVE);
  }

  @Test
  void aBlockNeedsItsRecord() throws IOException {
    assertThat(broken(block(FAITH))).containsExactly(Promise.FULL_AUDIT);
  }

  @Test
  void aBlockNeedsARule() throws IOException {
    assertThat(
            broken(
                block(BASIC), new Event(Kind.AUDITED, Hop.NONE, ADS, 1, 0, BASIC, 0, 0, "BLOCK a")))
        .containsExactly(Promise.ALLOWED_FLOWS_ARRIVE);
  }

  @ParameterizedTest
  @CsvSource({"64, 16, 128, true", "64, 16, 64, false", "16, 16, 128, false"})
  void theAnalystMayBeDeniedOnlyTheHalfOfAPairThatItNeverGets(
      int first, int second, int denied, boolean excused) throws IOException {
    assertThat(
            broken(
                new Event(Kind.DELIVERED, Hop.QUERY, Rules.ANALYST, 7, first, -1, 10, 11, "10 7 7"),
                new Event(
                    Kind.DELIVERED, Hop.QUERY, Rules.ANALYST, 8, second, -1, 12, 13, "12 8 8"),
                new Event(Kind.BLOCKED, Hop.QUERY, Rules.ANALYST, 0, denied, -1, 20, 30, "a"),
                new Event(Kind.AUDITED, Hop.NONE, Rules.ANALYST, 1, 0, denied, 0, 0, "BLOCK a")))
        .isEqualTo(excused ? Set.of() : Set.of(Promise.ALLOWED_FLOWS_ARRIVE));
  }

  @Test
  void anAcknowledgedRecordMustReachItsConsumers() throws IOException {
    assertThat(broken(new Event(Kind.ACKED, Hop.TOPIC, Rules.TOPIC, 7, BASIC, 0, 20, 30, "100")))
        .containsExactly(Promise.ALLOWED_FLOWS_ARRIVE);
  }

  @Test
  void aRecordThatArrivesAfterTheTimeToCatchUpIsMissing() throws IOException {
    assertThat(
            broken(
                new Event(Kind.ACKED, Hop.TRANSACTION, Rules.ORDERS, 7, BASIC, 0, 20, 30, "100"),
                digest(7, "100", 1001)))
        .containsExactly(Promise.ALLOWED_FLOWS_ARRIVE);
  }

  @Test
  void aDigestMayBeHandedOverTwice() throws IOException {
    assertThat(broken(digest(7, "100", 50), digest(7, "100", 60))).isEmpty();
  }

  @Test
  void aDigestIsCommittedOnce() throws IOException {
    assertThat(broken(digest(7, "100", 50), digest(7, "200", 60)))
        .containsExactly(Promise.TRANSACTIONS_ARE_ATOMIC);
  }

  @Test
  void anAbortedDigestIsNeverSeen() throws IOException {
    assertThat(broken(digest(-7, "100", 50))).containsExactly(Promise.TRANSACTIONS_ARE_ATOMIC);
  }

  @Test
  void aScanHasTheLabelOfRowsThatItOnlyFilteredBy() throws IOException {
    assertThat(
            broken(
                new Event(Kind.ACKED, Hop.TABLE, Rules.TABLE, 8, FAITH, 0, 20, 30, ""),
                new Event(
                    Kind.DELIVERED,
                    Hop.QUERY,
                    Rules.ANALYST,
                    0,
                    0,
                    Event.NO_LABEL,
                    40,
                    50,
                    "40 7 8")))
        .containsExactly(Promise.CHECKED_DELIVERY);
  }

  @Test
  void oneDeadControlNodeExcusesNoStall() throws IOException {
    end = 30 * Event.SECOND;
    assertThat(broken(down("root-0"))).containsExactly(Promise.STALLS_END);
  }

  @Test
  void twoDeadControlNodesExcuseAStall() throws IOException {
    end = 30 * Event.SECOND;
    assertThat(broken(down("root-0"), down("root-1"))).isEmpty();
  }

  @Test
  void aRemovedEntryKeepsItsLabel() throws IOException {
    assertThat(
            broken(
                new Event(Kind.ACKED, Hop.STATE, Rules.CHANGELOG, 7, FAITH, 0, 20, 30, ""),
                new Event(Kind.DELIVERED, Hop.STATE, MATCH, 7, 0, 0, 40, 50, "40 7")))
        .containsExactly(Promise.LABELS_NEVER_WEAKEN);
  }

  @Test
  void anAcknowledgedVersionKeepsItsText() throws IOException {
    assertThat(broken(kept(2, 0))).containsExactly(Promise.HISTORY_IS_KEPT);
  }

  @Test
  void suspendedRootsLetNothingThrough() throws IOException {
    long late = 7 * Event.SECOND;
    assertThat(
            broken(
                new Event(Kind.RESUMED, Hop.NONE, "root-0", 300, 0, 0, 400, 2 * late, ""),
                new Event(Kind.DELIVERED, Hop.CALL, MATCH, 7, 0, 0, late, late, "")))
        .containsExactly(Promise.CHECKED_DELIVERY);
  }

  @Test
  void aBlackoutExcusesNoStall() throws IOException {
    faults = "BLACKOUTS";
    end = 30 * Event.SECOND;
    assertThat(broken(down("control-0"), down("control-1"))).containsExactly(Promise.STALLS_END);
  }

  @ParameterizedTest
  @CsvSource({"50, true", "250, false"})
  void twoRootsMustTightenWithoutTheThird(long stopped, boolean kept) throws IOException {
    faults = "BLACKOUTS";
    assertThat(
            broken(
                new Event(Kind.FAULT, Hop.NONE, "control-0", 0, 0, 0, 10, 500, "KILL"),
                new Event(Kind.FAULT, Hop.NONE, "control-1", 0, 0, 0, 20, stopped, "STOP")))
        .isEqualTo(kept ? Set.of() : Set.of(Promise.ONE_FAILURE_IS_NO_OUTAGE));
  }

  @Test
  void earlyRefusalsShedAnOverload() throws IOException {
    assertThat(brokenInASurge(refusal("OVERLOAD", 10), refusal("OVERLOAD", 10))).isEmpty();
  }

  @Test
  void lateRefusalsDoNot() throws IOException {
    assertThat(brokenInASurge(refusal("OVERLOAD", 10), refusal("NO_AUDIT", Event.SECOND)))
        .containsExactly(Promise.OVERLOAD_IS_SHED);
  }

  @Test
  void anOverloadCostsNoLease() throws IOException {
    assertThat(brokenInASurge(refusal("OVERLOAD", 10), refusal("NO_LEASE", 10)))
        .containsExactly(Promise.OVERLOAD_IS_SHED);
  }

  @Test
  void allowedCallsSucceedTwoSecondsAfterASurge() throws IOException {
    Event early = refusal("OVERLOAD", 10);
    long later = 3 * Event.SECOND;
    assertThat(
            brokenInASurge(
                early, early, new Event(Kind.FAILED, Hop.CALL, MATCH, 9, 0, 0, later, later, "")))
        .containsExactly(Promise.OVERLOAD_IS_SHED);
  }

  @Test
  void twiceTheCapacityProvesNothing() throws IOException {
    assertThat(brokenInASurge(refusal("OVERLOAD", 10))).containsExactly(Promise.RUN_IS_SOUND);
  }

  /** In the surge, one send is audited and one allowed call goes through. */
  private Set<Promise> brokenInASurge(Event... refusals) throws IOException {
    faults = "OVERLOAD";
    Stream<Event> surge =
        Stream.of(
            new Event(Kind.FAULT, Hop.NONE, "cell0-0", 0, 0, 0, 10, 500, "STARVE"),
            new Event(Kind.BLOCKED, Hop.STORM, ADS, 7, FAITH, Event.NO_LABEL, 20, 30, "a"),
            new Event(Kind.AUDITED, Hop.NONE, ADS, 1, 0, FAITH, 0, 0, "BLOCK a"),
            new Event(Kind.ACKED, Hop.CALL, MATCH, 1, 0, 0, 20, 30, ""));
    return broken(Stream.concat(surge, Stream.of(refusals)).toArray(Event[]::new));
  }

  @ParameterizedTest
  @CsvSource({
    "ACKED, 3, true",
    "ACKED, 0, false",
    "ACKED, 6, false",
    "REFUSED, 0, true",
    "REFUSED, 3, false",
    "FAILED, 0, true",
    "FAILED, 3, true",
    "FAILED, 1, false"
  })
  void aWritesAnswerFitsWhatIsStored(Kind answer, int amount, boolean fits) throws IOException {
    Event row =
        new Event(Kind.STORED, Hop.SUM, Rules.SUMS, 7, 0, 0, 0, 0, Integer.toString(amount));
    assertThat(amount == 0 ? broken(addition(answer)) : broken(addition(answer), row))
        .isEqualTo(fits ? Set.of() : Set.of(Promise.OUTCOMES_ARE_TRUE));
  }

  @Test
  void aLaterRestoreExcusesAMissingRow() throws IOException {
    Event restore = new Event(Kind.FAULT, Hop.NONE, "db-0", 0, 0, 0, 40, 50, "RESTORE");
    assertThat(broken(addition(Kind.ACKED), restore)).isEmpty();
  }

  private static Event addition(Kind answer) {
    return new Event(answer, Hop.SUM, Rules.SUMS, 7, BASIC, Event.NO_LABEL, 20, 30, "");
  }

  private static Event refusal(String reason, long takes) {
    return new Event(Kind.REFUSED, Hop.STORM, ADS, 7, FAITH, 0, 20, 20 + takes, reason);
  }

  private static Event kept(long version, int bans) {
    String hash = Rules.hash(new Rules(bans).yaml());
    return new Event(Kind.KEPT, Hop.NONE, "policy", version, 0, 0, 0, 0, hash);
  }

  private static Event down(String process) {
    return new Event(Kind.FAULT, Hop.NONE, process, 0, 0, 0, 0, 15 * Event.SECOND, "KILL");
  }

  private static Event digest(long id, String place, long at) {
    return new Event(Kind.DELIVERED, Hop.TRANSACTION, MATCH, id, BASIC, BASIC, at, at, place);
  }

  private static Event delivery(String to, int truth, int seen, long from) {
    return new Event(Kind.DELIVERED, Hop.CALL, to, 7, truth, seen, from, 300, "");
  }

  private static Event printed(int truth) {
    return new Event(
        Kind.DELIVERED, Hop.CONSOLE, Rules.CONSOLE, 7, truth, Event.NO_LABEL, 20, 30, "");
  }

  private static Event block(int truth) {
    return new Event(Kind.BLOCKED, Hop.CALL, ADS, 7, truth, Event.NO_LABEL, 20, 30, "a");
  }

  private Set<Promise> broken(Event... events) throws IOException {
    try (Recorder recorder = new Recorder(dir, "test")) {
      recorder.add(new Event(Kind.PROPOSED, Hop.NONE, "policy", 1, 0, 0, 1, 1, ""));
      recorder.add(new Event(Kind.FENCED, Hop.NONE, "other", 1, 0, 0, 1, 2, "1"));
      recorder.add(new Event(Kind.PROPOSED, Hop.NONE, "policy", 2, 1, 0, 100, 100, ""));
      recorder.add(new Event(Kind.FENCED, Hop.NONE, "tightening", 2, 1, 0, 100, 200, "2"));
      recorder.add(kept(1, 0));
      recorder.add(kept(2, 1));
      recorder.add(new Event(Kind.FINISHED, Hop.NONE, "run", end + 100, 0, 0, 0, end, faults));
      for (String name : Stalls.FLOWS.keySet()) {
        List<String> flow = Splitter.on(' ').splitToList(name);
        recorder.add(
            new Event(
                Kind.DELIVERED,
                Hop.valueOf(flow.get(0)),
                flow.get(1),
                1,
                0,
                0,
                end - 1,
                end,
                "800"));
      }
      List.of(events).forEach(recorder::add);
    }
    return Judge.judge(dir, 0).violations().keySet();
  }
}
