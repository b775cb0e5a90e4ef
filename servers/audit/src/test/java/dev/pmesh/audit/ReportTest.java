package dev.pmesh.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.pmesh.audit.query.AuditRecord;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.report.Categories;
import dev.pmesh.audit.report.Export;
import dev.pmesh.audit.report.FlowRow;
import dev.pmesh.audit.report.FlowsView;
import dev.pmesh.audit.report.Moments;
import dev.pmesh.audit.report.RecordView;
import dev.pmesh.audit.report.Replay;
import dev.pmesh.audit.report.Unseen;
import dev.pmesh.audit.report.Why;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditEvent.Entry;
import dev.pmesh.protocol.audit.AuditEvent.Kind;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import dev.pmesh.protocol.audit.Tally;
import io.grpc.Status;
import java.io.IOException;
import java.io.StringWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReportTest {
  private static final String TEXT =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        location.precise: {owner: geo, allow: [matchmaking]}
        location.city: {owner: geo, allow: ["*"]}
      destinations:
        ads: {kind: service, purposes: [ads]}
        geo: {kind: service, carrier: true}
      sources:
        clicks: []
      declassifiers:
        coarsen: {by: [geo], remove: [location.precise], add: [location.city], approved_by: [geo]}
      """;
  private static final Policy POLICY = Policy.EMPTY.next(TEXT);
  private static final Label RELIGION = POLICY.label(List.of("religion"));
  private static final Label PRECISE = POLICY.label(List.of("location.precise"));
  private static final Label CITY = POLICY.label(List.of("location.city"));
  private static final Label ALL = RELIGION.join(PRECISE).join(CITY);

  private static final FlowReport FLOWS =
      new FlowReport(
          new Tally(
              0,
              1,
              1,
              List.of(
                  new FlowCount("geo", "ads", CITY, Outcome.ALLOWED, 70).namedBy(POLICY),
                  new FlowCount("geo", "ads", CITY, Outcome.SHADOW_BLOCKED, 70).namedBy(POLICY),
                  new FlowCount("clicks", "ads", Label.PUBLIC, Outcome.ALLOWED, 20),
                  new FlowCount("geo", "ads", RELIGION, Outcome.BLOCKED, 10).namedBy(POLICY)),
              0,
              Map.of()),
          List.of(),
          List.of(),
          0,
          Completeness.FULL);

  @Test
  void aBlockNamesItsRuleAndWhereEachOffendingCategoryFirstEntered() {
    String rule = POLICY.destination("ads").rule(ALL);
    Why why = Why.of(found(Kind.BLOCK, ALL, "ads", rule, ""), POLICY);

    assertThat(why.reason()).isEqualTo("religion does not allow ads");
    assertThat(why.line()).isEqualTo(3);
    assertThat(why.owner()).isEqualTo("privacy");
    assertThat(why.entered())
        .containsExactly(
            new Why.Origin("location.precise", "gps"), new Why.Origin("religion", "profiles"));
  }

  @Test
  void aRecordWhoseVersionWasLostInARestoreIsStillShown() {
    AuditRecord block = found(Kind.BLOCK, ALL, "ads", POLICY.destination("ads").rule(ALL), "");
    assertThat(Why.of(block, version -> POLICY, () -> Policy.EMPTY))
        .isEqualTo(Why.of(block, POLICY));

    Why why =
        Why.of(
            block,
            version -> {
              throw Status.NOT_FOUND.asRuntimeException();
            },
            () -> POLICY);
    assertThat(why.reason()).contains("lost in a restore");
    assertThat(why.record().categories()).contains("religion");
    assertThat(why.ruleText()).isNull();
  }

  @Test
  void aFlowThatWasObservedForWantOfConsentIsNotCalledUntraced() {
    assertThat(Why.of(found(Kind.OBSERVED, CITY, "ads", "consent/ads", ""), POLICY).reason())
        .contains("does not consent");
  }

  @Test
  void aDeclassificationAndAMissingLabelAreExplainedToo() {
    Why lowered =
        Why.of(found(Kind.DECLASSIFY, ALL, "coarsen", "declassifiers/coarsen", ""), POLICY);
    assertThat(lowered.line()).isEqualTo(12);
    assertThat(lowered.entered()).containsExactly(new Why.Origin("location.precise", "gps"));

    assertThat(Why.of(found(Kind.BLOCK, null, "ads", "damaged-label", ""), POLICY).reason())
        .contains("no valid label");
  }

  @Test
  void aReplayShowsWhatConsentMayStopAndSaysWhatItCannotCount() {
    Policy optOut = POLICY.next(TEXT + "consent: {ads: opt_out}");
    Policy optIn = optOut.next(TEXT + "consent: {ads: opt_in}");
    Replay stricter = Replay.of(FLOWS, optOut, optIn);
    assertThat(stricter.broken())
        .extracting(Replay.Change::reason)
        .containsOnly("only data of members who have not granted ads");
    assertThat(stricter.unjudged()).singleElement().asString().contains("name no members");
    assertThat(Replay.of(FLOWS, POLICY, optOut).broken()).hasSize(2);
    assertThat(Replay.of(FLOWS, optIn, optIn.next(TEXT)).broken()).isEmpty();

    Policy elsewhere = POLICY.next(TEXT + "consent: {matchmaking: opt_in}");
    assertThat(Replay.of(FLOWS, POLICY, elsewhere).broken()).isEmpty();
    assertThat(Replay.of(FLOWS, POLICY, elsewhere).unjudged()).isEmpty();
    Policy listed = optOut.next(TEXT + "consent: {ads: opt_out}\nsubjects: {clicks: key}");
    assertThat(Replay.of(FLOWS, optOut, listed).unjudged())
        .singleElement()
        .asString()
        .contains("subjects");
  }

  @Test
  void aReplayListsWhatACandidateBreaksAndOpens() {
    Policy candidate =
        POLICY.next(
            TEXT.replace("[\"*\"]", "[matchmaking]")
                .replace("privacy, allow: [matchmaking]", "privacy, allow: [ads]")
                .replace("clicks: []", "clicks: [location.precise]"));
    Replay replay = Replay.of(FLOWS, POLICY, candidate);

    assertThat(replay.transfers()).isEqualTo(100);
    assertThat(replay.broken())
        .extracting(Replay.Change::reason)
        .containsExactly("location.city does not allow ads", "location.precise does not allow ads");
    assertThat(replay.opened()).singleElement().matches(change -> change.flow().count() == 10);
    assertThat(Replay.of(FLOWS, POLICY, POLICY.next(TEXT)).broken()).isEmpty();
  }

  @Test
  void flowsNameTheStoresThatHoldACategoryThoughNoEnforcerReadThem() {
    Policy policy =
        POLICY.next(
            TEXT.replace(
                "sources:\n",
                """
                  members: {kind: table, carrier: true}
                  places: {kind: table, carrier: true}
                sources:
                  members.faith: [religion]
                  places: [location.city]
                  route:edit-faith: [religion]
                """));
    Unseen unseen = FlowsView.of(FLOWS, policy, "religion", null).unseen();
    assertThat(unseen.stores()).containsExactly("members");
    assertThat(unseen.notes()).anyMatch(note -> note.startsWith("who read members with no"));
  }

  @Test
  void aCategoryFilterTakesInDescendantsAndRefusesAMisspelling() {
    assertThat(FlowsView.of(FLOWS, POLICY, "location", null).flows())
        .extracting(FlowRow::outcome)
        .containsExactly("allowed", "shadow_blocked");
    assertThatThrownBy(() -> FlowsView.of(FLOWS, POLICY, "religon", null))
        .hasMessageContaining("religon");
  }

  @Test
  void csvKeepsHostileTextAsText() throws IOException {
    List<String> formulas = List.of("=1+1", "+1", "-1", "@SUM(A1)", "\t=1", " =1", "'quoted");
    String awkward = "a,\"b\"\r\n=c;é";
    StringWriter out = new StringWriter();
    var csv = Export.CSV.to(out);
    for (String reference : formulas) {
      csv.accept(RecordView.of(found(Kind.BLOCK, CITY, awkward, "rule", reference), POLICY));
    }

    List<Map<String, String>> rows =
        new CsvMapper()
            .readerForMapOf(String.class)
            .with(CsvSchema.emptySchema().withHeader())
            .<Map<String, String>>readValues(out.toString())
            .readAll();
    assertThat(rows)
        .allMatch(row -> row.get("destination").equals(awkward))
        .extracting(row -> row.get("reference"))
        .isEqualTo(formulas.stream().map(formula -> "'" + formula).toList());
  }

  @Test
  void timesAreAgesDatesOrInstants() {
    assertThat(Moments.parse("2027-01-31")).isEqualTo("2027-01-31T00:00:00Z");
    assertThat(Moments.parse("2027-01-31T18:00:00+02:00")).isEqualTo("2027-01-31T16:00:00Z");
    assertThat(Moments.parse("2027-01-08 13:48")).isEqualTo("2027-01-08T13:48:00Z");
    assertThat(Moments.parse("2d")).isBefore(Moments.parse("47h")).isAfter(Moments.parse("2940m"));
    assertThat(Moments.parse("2027-01-08T13:48")).isEqualTo("2027-01-08T13:48:00Z");
    assertThatThrownBy(() -> Moments.requireSpan(Moments.parse("2999-01-01"), null))
        .hasMessageContaining("in the future");
    assertThatThrownBy(() -> Moments.parse("yesterday")).hasMessageContaining("not a time");
  }

  @Test
  void idsThatNowHaveOtherNamesShowAsNumbers() {
    AuditRecord block = found(Kind.BLOCK, ALL, "ads", "categories/religion", "");
    assertThat(RecordView.of(block, POLICY.next(TEXT)).categories())
        .isEqualTo(POLICY.categories(ALL));
    assertThat(Why.of(block, version -> POLICY, () -> POLICY)).isEqualTo(Why.of(block, POLICY));

    Policy other = Policy.EMPTY.next(TEXT.replace("religion", "health"));
    Why why = Why.of(block, version -> other, () -> other);
    assertThat(why.reason()).contains("was lost").doesNotContain("health");
    assertThat(why.record().categories()).isNotEmpty().allMatch(name -> name.startsWith("#"));
  }

  @Test
  void aFlowWithNoFingerprintIsARowOfItsOwnInNumbers() {
    FlowCount bare = new FlowCount("geo", "ads", PRECISE, FlowCount.Outcome.ALLOWED, 1);
    Tally tally = new Tally(0, 1, 1, List.of(bare, bare.namedBy(POLICY)), 0, Map.of());
    var report = new FlowReport(tally, List.of(), List.of(), 0, Completeness.FULL);
    assertThat(FlowsView.of(report, POLICY.next(TEXT), null, null).flows())
        .map(row -> row.categories() + " " + row.count())
        .containsExactlyInAnyOrder("[#1] 1", "[location.precise] 1");
  }

  @Test
  void aRecordOfAReleaseThatKeptNoFingerprint() {
    var event =
        new AuditEvent(Kind.BLOCK, ALL, "geo", "ads", "categories/religion", 1, "", List.of(), 1);
    var bare = new AuditRecord(new AuditId(1, 2), Instant.EPOCH, "geo", event);
    assertThat(Why.of(bare, version -> POLICY, () -> POLICY).reason())
        .contains("blocked by categories/religion", "an earlier release");
    RecordView view = RecordView.of(bare, Policy.EMPTY.next(TEXT.replace("religion", "health")));
    assertThat(view.categories()).isNotEmpty().allMatch(name -> name.startsWith("#"));
  }

  @Test
  void aCategoryThatARestoreLostMayBeTheOneAskedFor() {
    String later =
        TEXT.replace("categories:\n", "categories:\n  health: {owner: p, allow: [ads]}\n");
    Label lost = POLICY.next(later).label(List.of("health"));
    List<Label> wanted = Categories.under(POLICY.skip(100, 256, 64).rollBack(later), "health");
    assertThat(wanted).anyMatch(lost::covers).noneMatch(ALL::covers);
  }

  private static AuditRecord found(Kind kind, Label label, String to, String rule, String ref) {
    List<Entry> trail =
        List.of(new Entry("gps", PRECISE), new Entry("profiles", ALL), new Entry("cache", ALL));
    return new AuditRecord(
        new AuditId(1, 2),
        Instant.EPOCH,
        "geo",
        new AuditEvent(kind, label, "geo", to, rule, 1, ref, trail, 1).namedBy(POLICY));
  }
}
