package dev.pmesh.checker;

import static dev.pmesh.checker.Fixtures.CLICKS;
import static dev.pmesh.checker.Fixtures.RELIGION;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.pmesh.checker.Report.Violations;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants each violation in an otherwise clean run. */
class JudgeTest {
  private static final Map<String, String> CONSUMERS = Map.of("learn", "activity");

  @TempDir Path folder;
  private History history;

  @BeforeEach
  void startWithACleanRun() throws IOException {
    history = HistoryWriter.create(folder, "service");
    Fixtures.recordACleanRun(history);
  }

  private Report report() throws IOException {
    return Report.of(Fixtures.judge(folder), CONSUMERS, false);
  }

  private void expect(Violations violations, String... broken) throws IOException {
    Report report = report();
    assertThat(report.violations()).isEqualTo(violations);
    assertThat(report.promises().stream().filter(p -> !p.kept()).map(Report.Promise::name))
        .containsExactly(broken);
    assertThat(report.allKept()).isEqualTo(broken.length == 0);
  }

  @Test
  void aCleanRunKeepsEveryPromise() throws IOException {
    expect(new Violations(0, 0, 0, 0, 0));
    assertThat(report().needlessBlocks()).isZero();
    assertThat(report().promises()).allMatch(promise -> promise.cases() > 0);
    assertThat(report().traffic())
        .isEqualTo(
            Map.of(
                "ads", new Traffic(1, 1, Map.of("clicks", 1L)),
                "matcher", new Traffic(1, 0, Map.of("religion", 1L))));
  }

  @Test
  void aMembersDataMayPassUntilHerWithdrawalIsAcknowledgedAndFromHerGrantOn() throws IOException {
    History choices = HistoryWriter.create(folder.resolve(Judge.CHOICES), "admin");
    choices.chose(7, "ads.targeting", true, 500, 600);
    choices.chose(7, "ads.targeting", false, 100, 200);
    for (long at : List.of(50, 150, 300, 550, 700)) {
      history.reached(7, "ads", at, at + 1);
      history.reached(7, "matcher", at, at + 1);
      history.reached(8, "ads", at, at + 1);
      history.blocked(List.of("ads"), CLICKS, "b1", at, at + 1, "batch");
    }

    expect(new Violations(0, 1, 0, 0, 0), "Tightening is fenced", "Refusal over leakage");
    assertThat(report().examples()).contains("after_fence: data of member 7 reached ads at 300");
    assertThat(report().needlessBlocks()).isEqualTo(2);
    assertThat(Fixtures.judge(folder).count(Count.BLOCKED_AGGREGATES)).isEqualTo(3);
  }

  @Test
  void aMemberWhoWithdrewBeforeTheRunIsKeptOutUntilSheGrants() throws IOException {
    HistoryWriter.create(folder.resolve(Judge.CHOICES), "admin")
        .chose(7, "ads.targeting", true, 500, 600);
    for (long at : List.of(50, 700)) {
      history.reached(7, "ads", at, at + 1);
      history.reached(7, "matcher", at, at + 1);
      history.reached(8, "ads", at, at + 1);
      history.blocked(List.of("ads"), CLICKS, "b1", at, at + 1, "batch");
    }
    Withdrawn before = (member, purpose) -> member == 7 && purpose.equals("ads.targeting");

    Findings found = Judge.judge(folder, Fixtures.TIMELINE, before, Fixtures.AUDIT);

    assertThat(found.examples().get(Count.AFTER_FENCE))
        .containsExactly("data of member 7 reached ads at 50");
    assertThat(found.count(Count.BLOCKED_AGGREGATES)).isOne();
    assertThat(found.count(Count.NEEDLESS_BLOCKS)).isOne();
    Findings ofTwoMachines = Findings.merge(List.of(found, found));
    assertThat(ofTwoMachines.count(Count.GRANTS)).isOne();
    assertThat(ofTwoMachines.count(Count.AFTER_FENCE)).isEqualTo(2);
  }

  @Test
  void onlyTheBlockThatTakesABatchApartIsExcusedForThat() throws IOException {
    history.blocked(List.of("ads"), CLICKS, "divides", 50, 51, "batch");
    history.blocked(List.of("ads"), CLICKS, "b1", 52, 53, "batch");
    history.blocked(List.of("ads"), CLICKS, "divides", 54, 55, "one member's work");

    assertThat(report().needlessBlocks()).isEqualTo(2);
    assertThat(Fixtures.judge(folder).count(Count.DIVIDED_BATCHES)).isEqualTo(1);
  }

  @Test
  void anObserverMayGetOnlyWhatWasAuditedFirstAndOnlyUntilItEnforces(@TempDir Path other)
      throws IOException {
    History observed = HistoryWriter.create(other, "ads");
    for (long at : List.of(50, 210, 300, 550, 700)) {
      observed.delivered("ads", RELIGION, at, at + 1, "r" + at);
    }
    List<List<String>> ads = List.of(List.of("ads"));
    var changes =
        List.of(
            new Change(Change.Op.OBSERVE, ads, "", 100, 200),
            new Change(Change.Op.ENFORCE, ads, "", 500, 600));
    Findings found =
        Judge.judge(other, new Timeline(Fixtures.RULES, changes, Duration.ZERO), Fixtures.AUDIT);
    assertThat(Report.of(found, Map.of(), false).violations())
        .isEqualTo(new Violations(1, 1, 0, 0, 1));
  }

  @Test
  void findsForbiddenDeliveries() throws IOException {
    history.delivered("ads", CLICKS.join(RELIGION), 10, 20, "leak");
    history.delivered("ads", Fixtures.RULES.provenance(List.of("gps.home")), 10, 20, "by parent");
    history.delivered("unnamed", Provenance.NONE, 10, 20, "unknown destination");
    expect(new Violations(3, 0, 0, 0, 0), "No delivery without a check", "Refusal over leakage");
    assertThat(report().examples())
        .contains("forbidden: [clicks, religion] reached ads at 10 (leak)");
  }

  @Test
  void findsOnlyTheDeliveryThatBeganAfterTheAcknowledgement() throws IOException {
    history.delivered("ads", CLICKS, 1_500, 1_600, "while fencing");
    history.delivered("ads", CLICKS, 1_999, 9_000, "checked in time");
    history.delivered("ads", CLICKS, 2_001, 2_002, "late");
    expect(new Violations(0, 1, 0, 0, 0), "Tightening is fenced", "Refusal over leakage");
  }

  @Test
  void findsARevokedOrForeignDeclassifier() throws IOException {
    history.declassified("blur", "matcher", 4_001, 4_002, "r8");
    history.declassified("blur", "ads", 10, 20, "r9");
    assertThat(report().violations()).isEqualTo(new Violations(1, 1, 0, 0, 2));
  }

  @Test
  void findsWeakenedLabels() throws IOException {
    history.labelSeen("activity", CLICKS.join(RELIGION), CLICKS, "dropped");
    History reader = HistoryWriter.create(folder, "a reader");
    reader.rowRead("views", 7, CLICKS, 99);
    reader.rowRead("views", 7, CLICKS, 101);
    reader.rowRead("views", 8, CLICKS, 101);
    expect(new Violations(0, 0, 2, 0, 0), "Labels never weaken");
  }

  @Test
  void findsWhatTheAuditLacks() throws IOException {
    history.blocked(List.of("ads"), RELIGION, "b2", 50, 60, "r5");
    history.declassified("blur", "matcher", 70, 80, "r1");
    expect(new Violations(0, 0, 0, 0, 2), "Full audit");
  }

  @Test
  void tellsLostRecordsFromABacklog() throws IOException {
    IntStream.of(1, 2, 2, 3, 4).forEach(offset -> history.acknowledged("activity", 0, offset));
    history.acknowledged("activity", 1, 0);
    IntStream.of(2, 2).forEach(offset -> history.consumed("learn", 0, offset));
    expect(new Violations(0, 0, 0, 2, 0), "Refusal over leakage");
    assertThat(report().backlog()).isEqualTo(3);
    assertThat(Report.of(Fixtures.judge(folder), CONSUMERS, true).violations().lost()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 3", "2, 1, 2", "3, 1, 2", "5, 3, 0"})
  void aRecordThatNoBatchEndedIsLostOnceTheCommitIsPastIt(long commit, long lost, long backlog)
      throws IOException {
    IntStream.range(0, 5).forEach(offset -> history.acknowledged("activity", 7, offset));
    IntStream.of(0, 2).forEach(offset -> history.consumed("learn", 7, offset));
    Findings handled = Fixtures.judge(folder);
    Findings committed =
        Findings.merge(List.of()).withCommitted(Map.of("learn", Map.of(7, commit)));

    Report report = Report.of(Findings.merge(List.of(committed, handled)), CONSUMERS, false);

    assertThat(report.violations().lost()).isEqualTo(lost);
    assertThat(report.backlog()).isEqualTo(backlog);
  }

  @Test
  void aBlockIsNeedlessOnlyIfNothingJustifiesIt() throws IOException {
    history.blocked(List.of("ads"), CLICKS, "b1", 1_500, 1_600, "a tightening was under way");
    history.blocked(List.of("matcher", "ads"), RELIGION, "b1", 10, 20, "the second party");
    history.blocked(List.of("ads"), CLICKS, "b1", 10, 20, "hidden");
    assertThat(report().needlessBlocks()).isZero();
    history.blocked(List.of("ads"), CLICKS, "b1", 10, 20, "r6");
    history.declassificationBlocked("blur", "matcher", "b1", 10, 20, "r7");
    assertThat(report().needlessBlocks()).isEqualTo(2);
  }

  @Test
  void machinesMergeThroughJsonToWhatOneWouldFind(@TempDir Path elsewhere) throws IOException {
    history.acknowledged("activity", 0, 1);
    history.acknowledged("activity", 0, 2);
    Consumer<History> second =
        other -> {
          other.consumed("learn", 0, 2);
          other.delivered("ads", RELIGION, 10, 20, "leak");
        };
    second.accept(HistoryWriter.create(elsewhere, "consumer"));
    var json = new ObjectMapper();
    Findings sent =
        json.readValue(json.writeValueAsString(Fixtures.judge(elsewhere)), Findings.class);
    Report merged =
        Report.of(Findings.merge(List.of(Fixtures.judge(folder), sent)), CONSUMERS, false);

    second.accept(history);
    assertThat(merged).isEqualTo(report());
    assertThat(json.writeValueAsString(merged.violations()))
        .contains("\"forbidden\":1", "\"after_fence\":0", "\"lost\":1");
  }
}
