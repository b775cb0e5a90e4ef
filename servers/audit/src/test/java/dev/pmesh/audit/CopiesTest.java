package dev.pmesh.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.pmesh.audit.copies.CopyFinder;
import dev.pmesh.audit.copies.Debt;
import dev.pmesh.audit.copies.Evidence;
import dev.pmesh.audit.copies.Sightings;
import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.report.CopiesView;
import dev.pmesh.audit.report.Replay;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.internal.review.Diff;
import dev.pmesh.policy.internal.review.Growth;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.audit.wire.Reporter;
import dev.pmesh.protocol.internal.link.Traces;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What recorded flows say of a change: the earlier copies, and the traffic that it touches. */
class CopiesTest {
  private static final String TEXT =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        precise: {owner: geo, allow: [matchmaking]}
        city: {owner: geo, allow: ["*"]}
        clicks: {owner: web, allow: ["*"]}
      declassifiers:
        coarsen: {by: [app], remove: [precise], add: [city], approved_by: [geo]}
      destinations:
        app: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads]}
        ad-site: {kind: sink, purposes: [ads]}
        surveys: {kind: table, carrier: true}
        events: {kind: topic, carrier: true}
        ads_picks: {kind: table, purposes: [ads]}
        "t_*": {kind: table, carrier: true}
      sources:
        gps: [precise]
        creed: [religion]
      """;
  private static final Policy POLICY = Policy.EMPTY.next(TEXT);
  private static final String ANSWER = TEXT + "  surveys.answer: [religion]\n";
  private static final FlowCount READ = read("surveys.answer", "app", "");
  private static final FlowCount LISTED =
      new FlowCount(
          "surveys", List.of("surveys.answer"), "surveys", Label.PUBLIC, Outcome.LISTED, 1);

  @Test
  void whatWasReadAsNobodysHasUnknownMembersOnceItsTableNamesThem() {
    List<FlowCount> flows = List.of(read("t_swipes", "app", ""));
    Evidence evidence = evidence(flows, List.of(), running("app", 1, 0), running("ads", 1, 0));
    for (String entry : List.of("t_swipes: id", "'t_*': id", "t_swipes: none", "t_other: id")) {
      Policy next = POLICY.next(TEXT + "consent: {ads: opt_out}\nsubjects: {" + entry + "}");
      List<Debt> debts = List.of(new Debt(Growth.between(POLICY, next), List.of()));
      var found = CopyFinder.find(debts, POLICY, next, evidence, List.of(POLICY));
      Policy labelled = Policy.decode(next.outdating(found.outdated()).encode());
      boolean named = !entry.contains("none") && !entry.contains("other");
      assertThat(labelled.lackedBy("app", 1))
          .as(entry)
          .isEqualTo(named ? Growth.MEMBERS : Label.PUBLIC);
      assertThat(labelled.lackedBy("ads", 1)).isEqualTo(Label.PUBLIC);
      assertThat(
              CopyFinder.find(debts, labelled, labelled, evidence, List.of(POLICY, labelled))
                  .outdated())
          .isEmpty();
    }
  }

  @Test
  void aTableThatWasWrittenPastTheGuardMayHoldACopyOfAnySource() {
    Evidence quiet = complete(List.of(LISTED));
    String words = "declared that its writes depend on no more than: public in archive";
    assertThat(open(copies(ANSWER, quiet.with(decision("skip offset 7 in events")), POLICY)))
        .isEmpty();
    assertThat(open(copies(ANSWER, quiet.with(decision(words)), POLICY)))
        .containsExactly("archive");
    assertThat(
            open(copies(ANSWER + "  archive: [religion]\n", quiet.with(decision(words)), POLICY)))
        .isEmpty();
    assertThat(quiet.with(decision(words + "; and 3 more")).blindToAll()).isNotEmpty();
  }

  private static List<AuditEvent> decision(String words) {
    return List.of(
        new AuditEvent(
            AuditEvent.Kind.DECISION, Label.PUBLIC, "admin", "pmesh", words, 1, "", List.of(), 1));
  }

  @Test
  void dataIsFollowedThroughServicesAndStoresButNotPastASink() {
    List<FlowCount> flows =
        List.of(
            READ,
            flow("app", "events", ""),
            flow("events", "ads", ""),
            flow("ads", "ads_picks", ""),
            flow("ads", "ad-site", ""),
            flow("ad-site", "t_unrelated", ""),
            flow("app", "t_refused", "").with(Outcome.BLOCKED, 1));
    CopiesView copies = copies(ANSWER, complete(flows), POLICY);

    assertThat(open(copies)).containsExactly("ads_picks", "events");
    assertThat(copies.stores().get(0).path())
        .containsExactly("surveys.answer", "app", "events", "ads", "ads_picks");
    assertThat(copies.services()).containsExactly("ads", "app");
    assertThat(open(copies(TEXT + "  surveys.age: [religion]\n", complete(flows), POLICY)))
        .isEmpty();
  }

  @Test
  void labelsRuleOutFlowsThatCannotHoldTheDataOrHaveTheCategory() {
    List<FlowCount> flows =
        new ArrayList<>(
            List.of(
                read("surveys.answer", "app", "precise"),
                flow("app", "t_public", ""),
                flow("app", "t_labelled", "precise religion"),
                flow("app", "t_copy", "precise clicks")));
    assertThat(open(copies(ANSWER, complete(flows), POLICY))).containsExactly("t_copy");

    flows.add(flow("app", "coarsen", "precise").with(Outcome.DECLASSIFIED, 1));
    assertThat(open(copies(ANSWER, complete(flows), POLICY))).containsExactly("t_copy", "t_public");
  }

  @Test
  void copyInTheSourcesOwnTableOrInARemovedOrRenamedOneIsFound() {
    Policy later = POLICY.next(TEXT.replace("  events: {kind: topic, carrier: true}\n", ""));
    List<FlowCount> flows =
        List.of(
            read("surveys.answer", "surveys", "").with(Outcome.DERIVED, 1),
            read("surveys.id", "t_old", ""),
            new FlowCount("t_new", List.of("t_old"), "app", Label.PUBLIC, Outcome.ALLOWED, 1),
            flow("app", "events", ""));
    assertThat(open(copies(ANSWER, complete(flows), POLICY, later)))
        .containsExactly("events", "surveys", "t_old");
  }

  @Test
  void renamedColumnAnswersForWhatWasReadUnderItsOldName() {
    String text = TEXT + "  surveys.creed: [religion]\n";
    FlowCount renamed =
        new FlowCount(
            "surveys.creed",
            List.of("surveys.answer"),
            "surveys",
            Label.PUBLIC,
            Outcome.RENAMED,
            1);
    List<FlowCount> flows = List.of(renamed, READ, flow("app", "t_copy", ""));
    assertThat(open(copies(text, complete(flows), POLICY))).containsExactly("t_copy");
    Evidence gap = new Evidence(List.of(renamed, LISTED), Map.of("app", "died"), List.of());
    assertThat(open(copies(text, gap, POLICY))).contains("t_*");
  }

  @Test
  void narrowerPurposesCountAsAGain() {
    String text = TEXT + "  surveys: {categories: [], purposes: [matchmaking]}\n";
    CopiesView copies = copies(text, complete(List.of(READ, flow("app", "t_copy", ""))), POLICY);
    assertThat(open(copies)).containsExactly("t_copy");
    assertThat(copies.owners()).containsExactly(Map.entry("purposes [matchmaking]", ""));
  }

  @Test
  void gapListsWhatSomeVersionAllowed() {
    assertThat(open(copies(ANSWER, blind("ads"), POLICY)))
        .containsExactly("ads_picks", "events", "surveys", "t_*");

    String creed = TEXT.replace("creed: [religion]", "creed: [religion, clicks]");
    assertThat(open(copies(creed, blind("ads"), POLICY))).isEmpty();
    assertThat(open(copies(creed, blind("app"), POLICY)))
        .containsExactly("events", "surveys", "t_*");
    Policy loose =
        POLICY.next(TEXT.replace("privacy, allow: [matchmaking]", "privacy, allow: [ads]"));
    assertThat(open(copies(creed, blind("ads"), POLICY, loose, loose.next(TEXT))))
        .contains("ads_picks");

    String gps = TEXT.replace("gps: [precise]", "gps: [precise, religion]");
    assertThat(open(copies(gps, blind("ads"), POLICY))).as("declassified").contains("ads_picks");
  }

  @Test
  void sourceThatCouldNeverBeReadNeedsNothingDespiteGaps() {
    String text =
        TEXT.replace("destinations:\n", "destinations:\n  fresh: {kind: table, carrier: true}\n")
            + "  fresh: [religion]\n  fresh.c: [city]\n  surveys.added: [religion]\n  route: [religion]\n";
    assertThat(copies(text, blind("app"), POLICY).stores()).isEmpty();
  }

  @Test
  void eachWayInWhichCountsGoMissingIsAGap() {
    Reporter whole =
        Reporter.newBuilder()
            .setService("app")
            .setSawFirst(true)
            .setRollCall(7)
            .addSpans(1)
            .addSpans(2)
            .build();
    Evidence noGap =
        new Evidence(
            List.of(),
            Map.of(),
            List.of(),
            new Sightings(Set.of(), Set.of("app")),
            Map.of(),
            Map.of(),
            false,
            Map.of());
    assertThat(weigh(whole, 0, 0, Map.of("w1", "down")))
        .usingRecursiveComparison()
        .ignoringFields("starts")
        .isEqualTo(noGap);
    Reporter stopped = whole.toBuilder().setRollCall(0).setSawLast(true).build();
    assertThat(weigh(stopped, 0, 0, Map.of()))
        .usingRecursiveComparison()
        .ignoringFields("starts")
        .isEqualTo(noGap);

    for (Reporter.Builder flawed :
        List.of(
            whole.toBuilder().setRollCall(6),
            whole.toBuilder().setSawFirst(false),
            whole.toBuilder().addSpans(4).addSpans(5),
            whole.toBuilder().setUncounted(1),
            stopped.toBuilder().clearRollCall())) {
      Evidence evidence = weigh(flawed.build(), flawed.getUncounted(), 0, Map.of());
      assertThat(evidence.blindServices()).containsOnlyKeys("app");
      assertThat(evidence.blindToAll()).isEmpty();
    }
    assertThat(weigh(whole, 1, 0, Map.of()).blindToAll()).hasSize(1);
    assertThat(weigh(whole, 0, 101, Map.of()).blindToAll()).hasSize(1);
    assertThat(weigh(whole, 0, 0, Map.of("w1", "down", "w2", "down")).blindToAll()).hasSize(1);
  }

  @Test
  void gapsAmongManyTablesMakeOneEntryOfTheList() {
    String tables =
        IntStream.range(0, 25_000)
            .mapToObj(i -> "  w" + i + ": {kind: table, carrier: true}\n")
            .collect(Collectors.joining("", "destinations:\n", ""));
    Policy large = Policy.EMPTY.next(TEXT.replace("destinations:\n", tables));
    CopiesView copies = copies(ANSWER.replace("destinations:\n", tables), blind("app"), large);
    assertThat(copies.stores()).hasSize(1);
    assertThat(copies.open()).isEqualTo(25_004);
  }

  @Test
  void newSourceOfAColumnBreaksOrRelabelsItsReadsAndThreatensWhatFollows() {
    Replay replay =
        replay(
            ANSWER,
            read("surveys.answer", "ads", ""),
            read("surveys.age", "ads", ""),
            read("surveys.answer", "app", "clicks"),
            flow("app", "ads_picks", "clicks"),
            flow("app", "ad-site", "city"));
    assertThat(ends(replay.broken())).containsExactly("surveys -> ads 1");
    assertThat(ends(replay.relabelled())).containsExactly("surveys -> app 1");
    assertThat(ends(replay.downstream())).containsExactly("app -> ads_picks 1");
    assertThat(Diff.between(POLICY, POLICY.next(ANSWER)).lost())
        .containsExactly(
            new Diff.Flows(
                List.of("source surveys.answer"), List.of("ad-site", "ads", "ads_picks")));
  }

  @Test
  void aTablesOwnSourceBreaksWritesThatItsPurposesThenForbid() {
    FlowCount[] writes = {flow("app", "ads_picks", ""), flow("ads", "t_any", "")};
    Replay whole = replay(TEXT + "  ads_picks: [religion]\n  t_any: [religion]\n", writes);
    assertThat(ends(whole.broken())).containsExactly("app -> ads_picks 1");
    Replay column = replay(TEXT + "  ads_picks.c: [religion]\n  t_any.c: [religion]\n", writes);
    assertThat(column.broken()).isEmpty();
    assertThat(ends(column.downstream())).containsExactly("app -> ads_picks 1");
    assertThat(replay(TEXT + "  ads_picks: [clicks]\n", writes).broken()).isEmpty();
  }

  @Test
  void declassifierThatGoesOrDoesLessStopsWhatItReleased() {
    FlowCount[] flows = {
      flow("app", "coarsen", "precise").with(Outcome.DECLASSIFIED, 3),
      flow("app", "ad-site", "city")
    };
    String gone = TEXT.replaceAll("declassifiers:\n.*\n", "");
    for (String text : List.of(gone, TEXT.replace("by: [app]", "by: [ads]"))) {
      assertThat(ends(replay(text, flows).broken())).containsExactly("app -> coarsen 3");
      assertThat(ends(replay(text, flows).downstream())).containsExactly("app -> ad-site 1");
    }
    assertThat(Diff.between(POLICY, POLICY.next(gone)).lost())
        .flatExtracting(Diff.Flows::categories)
        .containsExactly("precise (declassified)");

    Replay stricter = replay(TEXT.replace("add: [city]", "add: [city, religion]"), flows);
    assertThat(ends(stricter.relabelled())).containsExactly("app -> coarsen 3");
    assertThat(ends(stricter.downstream())).containsExactly("app -> ad-site 1");
    assertThat(replay(TEXT, flows))
        .matches(same -> same.broken().isEmpty() && same.downstream().isEmpty());
  }

  @Test
  void rulesOfTheSenderOfCompactionAndOfCombinationsBreakFlowsToo() {
    String forAds =
        TEXT.replace(
            "surveys: {kind: table, carrier: true}", "surveys: {kind: table, purposes: [ads]}");
    assertThat(ends(replay(forAds, read("surveys.answer", "app", "religion"), READ).broken()))
        .containsExactly("surveys -> app 1");

    String compacted =
        TEXT.replace("topic, carrier: true", "topic, carrier: true, compacted: true")
            + "  events: [city]\n";
    assertThat(
            ends(
                replay(compacted, flow("app", "events", "clicks"), flow("app", "events", "city"))
                    .broken()))
        .containsExactly("app -> events 1");

    String combined = TEXT + "combinations:\n  - {all_of: [city, clicks], deny: [ads]}\n";
    FlowCount join = flow("ads", "ads", "city clicks").with(Outcome.DERIVED, 2);
    assertThat(
            ends(
                replay(combined, flow("t_a", "ads", "city"), flow("t_b", "ads", "clicks"), join)
                    .broken()))
        .containsExactly("ads -> ads 2");
  }

  @Test
  void narrowerPurposesAreForEachOwnerOfTheSourceToWaive() {
    Policy before = POLICY.next(TEXT + "  surveys: [city, clicks]\n");
    String text = TEXT + "  surveys: {categories: [city, clicks], purposes: [matchmaking]}\n";
    Evidence flows =
        complete(
            List.of(flow("surveys", "app", "city clicks"), flow("app", "t_copy", "city clicks")));
    CopiesView copies = copies(text, flows, POLICY, before);
    assertThat(copies.owners().values()).containsExactlyInAnyOrder("geo", "web");
    assertThat(copies.stores().get(0).open()).hasSize(2);
  }

  @Test
  void blocksWithNoLabelOpenOnlyWhereTheNewSourceMayGo() {
    Replay replay =
        replay(
            TEXT + "  surveys: [religion]\n",
            flow("surveys", "app", "").with(Outcome.UNSOURCED, 2),
            flow("surveys", "ads", "").with(Outcome.UNSOURCED, 3),
            flow("surveys", "app", "").with(Outcome.REJECTED, 4));
    assertThat(replay.transfers()).isEqualTo(9);
    assertThat(ends(replay.opened())).containsExactly("surveys -> app 2");
    assertThat(replay.opened().get(0).flow())
        .matches(flow -> flow.unlabelled() && flow.outcome().equals("blocked"));
  }

  @Test
  void aSourceOpensNoTableThatMayNotHoldItsLabel() {
    FlowCount read =
        new FlowCount("old", List.of("old.faith"), "app", Label.PUBLIC, Outcome.UNSOURCED, 2);
    FlowCount route = flow("signup", "app", "").with(Outcome.UNSOURCED, 1);
    String text = TEXT + "  old: [religion]\n  signup: [religion]\n";
    String forAds = text.replace("sources:", "  old: {kind: table, purposes: [ads]}\nsources:");
    String carrier = text.replace("sources:", "  old: {kind: table, carrier: true}\nsources:");
    assertThat(ends(replay(text, read, route).opened())).containsExactly("signup -> app 1");
    assertThat(ends(replay(forAds, read, route).opened())).containsExactly("signup -> app 1");
    assertThat(ends(replay(carrier, read, route).opened()))
        .containsExactly("old -> app 2", "signup -> app 1");
  }

  @Test
  void aSourceOpensNoCountOfATableThatIsNotListed() {
    FlowCount count =
        new FlowCount("table:main/old", "app", Label.PUBLIC, Outcome.UNSOURCED, 2).namedBy(POLICY);
    String text = TEXT + "  old: [religion]\n";
    String carrier = text.replace("sources:", "  old: {kind: table, carrier: true}\nsources:");
    assertThat(ends(replay(carrier, count).opened())).containsExactly("table:main/old -> app 2");
    assertThat(replay(text, count).opened()).isEmpty();
  }

  @Test
  void publicDataThatGainsALabelMayBreakAtUnlistedExitsWhichHoldNoCopies() {
    FlowCount[] flows = {
      READ,
      flow("app", "log:app", ""),
      flow("app", "file:(unlisted)", ""),
      flow("ads", "log:ads", "")
    };
    assertThat(ends(replay(ANSWER, flows).downstream()))
        .containsExactlyInAnyOrder("app -> log:app 1", "app -> file:(unlisted) 1");
    assertThat(replay(TEXT, flows))
        .matches(same -> same.broken().isEmpty() && same.downstream().isEmpty());
    assertThat(open(copies(ANSWER, complete(List.of(flows)), POLICY))).isEmpty();
  }

  @Test
  void copiesAreFoundUnderEitherSpellingOfASharedName() {
    FlowCount qualified = flow("topic:events", "t_copy", "");
    assertThat(open(copies(TEXT + "  events: [religion]\n", complete(List.of(qualified)), POLICY)))
        .containsExactly("t_copy");
    assertThat(
            open(
                copies(
                    TEXT + "  'table:events': [religion]\n",
                    complete(List.of(flow("events", "t_copy", ""))),
                    POLICY)))
        .containsExactly("t_copy");
  }

  @Test
  void aGapCountsForABareSourceOfATableWhoseEntryIsQualified() {
    String text = TEXT.replace("  surveys: {", "  'table:main/surveys': {");
    assertThat(
            open(
                copies(
                    text + "  surveys.answer: [religion]\n",
                    blind("app"),
                    Policy.EMPTY.next(text))))
        .contains("t_*");
  }

  @Test
  void renamingsThatOnlyTheRegistryKnowsAreFollowed() {
    var read =
        new FlowCount(
            "t_before", List.of("t_before.old name"), "t_copy", Label.PUBLIC, Outcome.ALLOWED, 1);
    Evidence evidence = complete(List.of(read));
    String table = "sql/main/names/t_before%2B//surveys";
    String column = "sql/main/names/t_before%2B/creed/old+name";
    for (String source : List.of("surveys", "surveys.creed", "surveys.old name")) {
      String text = TEXT + "  " + source + ": [religion]\n";
      List<String> keys = source.endsWith("creed") ? List.of(table, column) : List.of(table);
      assertThat(open(copies(text, evidence.withNames(keys), POLICY)))
          .as(source)
          .contains("t_copy");
      List<String> unrelated = List.of("sql/main/names/t_other//surveys", "sql/main/names/%/%z/");
      assertThat(open(copies(text, evidence.withNames(unrelated), POLICY)))
          .doesNotContain("t_copy");
    }
  }

  @Test
  void copyOfATableThatWasRenamedAndUsedSince() {
    FlowCount read = flow("t_before", "t_copy", "");
    FlowCount usedSince =
        new FlowCount("surveys", List.of("t_before"), "surveys", Label.PUBLIC, Outcome.RENAMED, 1);
    String text = TEXT + "  surveys: [religion]\n";
    assertThat(open(copies(text, complete(List.of(read, usedSince)), POLICY))).contains("t_copy");
  }

  @Test
  void onlyServicesThatTheDataMayHaveReachedHaveTheirMemoryLabelled() {
    assertThat(toRestart(running("app", 1, 0), running("ads", 1, 0), running("other", 1, 0)))
        .containsExactly("ads", "app");
    assertThat(toRestart(running("app", 0, 0))).as("of an older release").containsExactly("app");
    assertThat(toRestart(running("app", 1, 0).setRollCall(6))).as("silent").containsExactly("app");
    assertThat(toRestart(stopped("app", 10))).as("may live on").containsExactly("app");
  }

  @Test
  void anyServiceMayHoldTheDataWhileTheAuditIsOutOfReach() {
    Evidence whole = complete(List.of());
    Evidence twoAway = whole.doubting(new Completeness(Map.of("w1", "down", "w2", "down")));
    String grown = TEXT.replace("gps: [precise]", "gps: [precise, religion]");
    for (Evidence partial : List.of(Evidence.none("no warden answers"), twoAway)) {
      assertThat(copies(grown, partial.withNames(List.of()).doubting("more"), POLICY).toRestart())
          .containsExactly("any service (the audit is out of reach)");
      assertThat(copies(TEXT + "  route: [religion]\n", partial, POLICY).toRestart()).isEmpty();
    }
    Evidence oneAway = whole.doubting(new Completeness(Map.of("w1", "down")));
    assertThat(copies(grown, oneAway, POLICY).toRestart()).isEmpty();
    assertThat(copies(grown, whole.doubting("past retention"), POLICY).toRestart()).isEmpty();
  }

  @Test
  void aProcessThatBeganDuringTheChangeMayHaveGotTheDataFromAnOlderOne() {
    Policy next = POLICY.next(ANSWER);
    List<Debt> debts = List.of(new Debt(Growth.between(POLICY, next), List.of()));
    List<FlowCount> flows = List.of(READ, flow("app", "ads", ""));
    Evidence before = evidence(flows, List.of(), running("app", 1, 0), running("ads", 1, 0));
    Policy labelled =
        next.outdating(CopyFinder.find(debts, POLICY, next, before, List.of(POLICY)).outdated());
    List<Policy> versions = List.of(POLICY, labelled);
    assertThat(CopyFinder.find(debts, labelled, labelled, before, versions).outdated()).isEmpty();

    Evidence after = evidence(flows, List.of(), running("app", 1, 0), running("ads", 2, 5));
    assertThat(CopyFinder.find(debts, labelled, labelled, after, versions).outdated())
        .isEqualTo(Map.of(label("religion"), List.of("ads")));
  }

  @Test
  void anEnforcerThatSignedInAndNeverReportedIsAGap() {
    List<String> traces = List.of(Traces.unheard("app", -5), Traces.PREFIX + "unheard/nonsense");
    assertThat(open(copies(ANSWER, evidence(List.of(), traces), POLICY))).contains("t_*");
    Evidence heard = evidence(List.of(), traces, running("app", 2, 0).setIncarnation(-5));
    assertThat(open(copies(ANSWER, heard, POLICY))).isEmpty();
  }

  @Test
  void aViewMayHaveBeenReadInAGapThoughNoPolicyNamesIt() {
    List<String> traces = List.of(Traces.view("replies"));
    Evidence gap = evidence(List.of(), traces, running("app", 1, 0).setRollCall(6));
    Evidence none = evidence(List.of(), traces, running("app", 1, 0));
    for (String source : List.of("replies", "replies.text")) {
      String text = TEXT + "  " + source + ": [religion]\n";
      assertThat(open(copies(text, gap, POLICY))).contains("t_*");
      assertThat(open(copies(text, none, POLICY))).isEmpty();
    }
    assertThat(open(copies(TEXT + "  route: [religion]\n", gap, POLICY))).isEmpty();
  }

  @Test
  void aColumnThatOneTableLacksMayBeInItsNamesakeInAnotherDatabase() {
    String text = TEXT + "  surveys.added: [religion]\n";
    List<String> two = List.of("sql/eu/token", "sql/us/token", "sql/takeovers");
    assertThat(open(copies(text, blind("app").withNames(two), POLICY))).contains("t_*");
    assertThat(open(copies(text, blind("app").withNames(two.subList(1, 3)), POLICY))).isEmpty();
    assertThat(open(copies(text, complete(List.of(LISTED)).withNames(two), POLICY))).isEmpty();
  }

  private static Reporter.Builder running(String service, long firstVersion, long began) {
    return Reporter.newBuilder()
        .setService(service)
        .setFirstVersion(firstVersion)
        .setSawFirst(true)
        .setRollCall(7)
        .addSpans(began)
        .addSpans(99);
  }

  private static Reporter.Builder stopped(String service, long ended) {
    return running(service, 1, 0).setSpans(1, ended).setSawLast(true);
  }

  private static List<String> toRestart(Reporter.Builder... reporters) {
    Evidence evidence = evidence(List.of(READ, flow("app", "ads", "")), List.of(), reporters);
    return copies(ANSWER, evidence, POLICY).toRestart();
  }

  private static Evidence evidence(
      List<FlowCount> flows, List<String> traces, Reporter.Builder... reporters) {
    var report =
        new FlowReport(
            new Tally(0, 1, 1, flows, 0, Map.of()),
            Stream.of(reporters).map(Reporter.Builder::build).toList(),
            List.of(),
            0,
            Completeness.FULL);
    return Evidence.of(report, 7, 100, traces);
  }

  private static Replay replay(String text, FlowCount... flows) {
    Tally tally = new Tally(0, 1, 1, List.of(flows), 0, Map.of());
    return Replay.of(
        new FlowReport(tally, List.of(), List.of(), 0, Completeness.FULL),
        POLICY,
        POLICY.next(text));
  }

  private static List<String> ends(List<Replay.Change> changes) {
    return changes.stream()
        .map(c -> c.flow().source() + " -> " + c.flow().destination() + " " + c.flow().count())
        .toList();
  }

  private static Evidence weigh(
      Reporter reporter, long uncounted, long keptFrom, Map<String, String> unreached) {
    Tally tally = new Tally(0, 1, 1, List.of(), uncounted, Map.of());
    return Evidence.of(
        new FlowReport(tally, List.of(reporter), List.of(), keptFrom, new Completeness(unreached)),
        7,
        100,
        List.of());
  }

  private static Evidence complete(List<FlowCount> flows) {
    return new Evidence(flows, Map.of(), List.of());
  }

  private static Evidence blind(String service) {
    return new Evidence(List.of(LISTED), Map.of(service, "died"), List.of());
  }

  private static CopiesView copies(String text, Evidence evidence, Policy... versions) {
    Policy current = versions[versions.length - 1];
    Policy next = current.next(text);
    List<Debt> debts = List.of(new Debt(Growth.between(current, next), List.of()));
    return CopiesView.of(
        CopyFinder.find(debts, current, next, evidence, List.of(versions)).copies());
  }

  private static List<String> open(CopiesView copies) {
    return copies.stores().stream()
        .filter(some -> !some.open().isEmpty())
        .flatMap(some -> some.names().stream())
        .toList();
  }

  private static FlowCount read(String column, String to, String categories) {
    return new FlowCount("surveys", List.of(column), to, label(categories), Outcome.ALLOWED, 1)
        .namedBy(POLICY);
  }

  private static FlowCount flow(String from, String to, String categories) {
    return new FlowCount(from, to, label(categories), Outcome.ALLOWED, 1).namedBy(POLICY);
  }

  private static Label label(String categories) {
    return POLICY.label(Splitter.on(' ').omitEmptyStrings().splitToList(categories));
  }
}
