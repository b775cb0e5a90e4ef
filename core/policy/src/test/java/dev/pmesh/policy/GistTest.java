package dev.pmesh.policy;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.internal.review.Approvals;
import dev.pmesh.policy.internal.review.Gist;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whether an approved change is still the one that was approved, after another came first. */
class GistTest {
  /** A rule is "SECTION TEXT", and replaces the one whose text has the same first word. */
  private static final List<String> BASE =
      List.of(
          "purposes - product",
          "purposes - match",
          "purposes - ads",
          "categories faith: {owner: privacy, allow: [match]}",
          "categories spot: {owner: geo, allow: [product]}",
          "categories city: {owner: geo, allow: [product, match]}",
          "destinations ranker: {kind: service, purposes: [match]}",
          "destinations maps: {kind: service, purposes: [product]}",
          "destinations bidder: {kind: service, purposes: [ads]}",
          "destinations people: {kind: table, carrier: true}",
          "sources people: [faith]");

  private static final Map<String, String> CHANGES = new LinkedHashMap<>();

  static {
    """
    faithToAds|categories faith: {owner: privacy, allow: [match, ads]}
    faithToAll|categories faith: {owner: privacy, allow: ["*"]}
    faithToNone|categories faith: {owner: privacy, allow: []}
    faithToLegal|categories faith: {owner: legal, allow: [match]}
    sect|categories faith.sect: {owner: privacy}
    health|categories health: {owner: privacy, allow: [product]}
    cityToAds|categories city: {owner: geo, allow: [product, match, ads]}
    cityToNone|categories city: {owner: geo, allow: []}
    purpose|purposes - search
    scorer|destinations scorer: {kind: service, purposes: [match]}
    scorerForAds|destinations scorer: {kind: service, purposes: [ads]}
    matcher|destinations matcher: {kind: service, purposes: [match]}
    router|destinations router: {kind: service, purposes: [product]}
    exchange|destinations exchange: {kind: service, purposes: [ads]}
    anyScorer|destinations "scor*": {kind: service, purposes: [product]}
    bidderSink|destinations bidder: {kind: sink, purposes: [ads]}
    bidderForgets|destinations bidder: {kind: service, purposes: [ads], stateless: true}
    mapsCarries|destinations maps: {kind: service, carrier: true}
    scorerSource|sources scorer: [city]
    peopleSpot|sources people.home: [faith, spot]
    blur|declassifiers blur: {by: [maps], remove: [spot], add: [city], approved_by: [geo]}
    notTogether|combinations - {all_of: [faith, city], deny: [ads]}
    consent|consent match: {default: opt_in}
    exempt|heap_exempt - com.acme.Stats
    """
        .lines()
        .map(line -> line.split("\\|", 2))
        .forEach(halves -> CHANGES.put(halves[0], halves[1]));
  }

  private static Policy with(Policy before, String... changes) {
    Map<String, Map<String, String>> sections = new LinkedHashMap<>();
    Stream.concat(BASE.stream(), Stream.of(changes).map(CHANGES::get))
        .map(rule -> rule.split(" ", 2))
        .forEach(
            rule ->
                sections
                    .computeIfAbsent(rule[0], first -> new LinkedHashMap<>())
                    .put(rule[1].startsWith("-") ? rule[1] : rule[1].split(" ", 2)[0], rule[1]));
    StringBuilder text = new StringBuilder();
    sections.forEach(
        (key, rules) -> text.append(key + ":\n  " + String.join("\n  ", rules.values()) + "\n"));
    return before.next(text.toString());
  }

  private static final Policy FIRST = with(Policy.EMPTY);

  private static boolean holds(String approved, String between) {
    Gist gist = Gist.of(FIRST, with(FIRST, approved)).orElseThrow();
    Policy second = with(FIRST, between);
    return !Gist.anyEdited(gist.rules(), FIRST, second)
        && Gist.of(second, with(second, between, approved)).equals(Optional.of(gist));
  }

  @ParameterizedTest
  @CsvSource({
    "faithToAds, cityToAds",
    "faithToAds, cityToNone",
    "faithToAds, router",
    "faithToAds, purpose",
    "scorer, matcher",
    "scorer, exchange",
    "scorer, peopleSpot",
    "scorer, exempt",
    "blur, router"
  })
  void anApprovalOutlivesWhatDoesNotBearOnIt(String approved, String between) {
    assertThat(Approvals.required(FIRST, with(FIRST, approved))).isNotEmpty();
    assertThat(holds(approved, between)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "faithToAds, exchange",
    "faithToAds, sect",
    "faithToAds, bidderSink",
    "faithToAds, bidderForgets",
    "faithToAds, faithToNone",
    "faithToAds, faithToLegal",
    "faithToAds, notTogether",
    "scorer, sect",
    "scorer, scorerSource",
    "scorer, anyScorer",
    "scorer, consent",
    "scorer, scorer",
    "blur, cityToAds",
    "blur, mapsCarries",
    "blur, scorer",
    "cityToAds, blur",
    "exempt, health"
  })
  void andNothingThatDoes(String approved, String between) {
    assertThat(holds(approved, between)).isFalse();
  }

  /** The judge is the enforcers' own check, on labels of one category and of two. */
  @Test
  void noApprovalThatHoldsOpensAFlowThatItDidNotOpenBefore() {
    int held = 0;
    for (String approved : CHANGES.keySet()) {
      Set<String> seen = opened(FIRST, with(FIRST, approved));
      for (String between : CHANGES.keySet()) {
        if (holds(approved, between)) {
          Policy second = with(FIRST, between);
          Policy third = with(second, between, approved);
          assertThat(Approvals.required(second, third))
              .isEqualTo(Approvals.required(FIRST, with(FIRST, approved)));
          // Two categories may meet there once each was let in by its own owner.
          assertThat(opened(second, third))
              .as("%s after %s", approved, between)
              .allMatch(flow -> seen.contains(flow) || isNewOnlyByAnother(flow, seen, third));
          held++;
        }
      }
    }
    assertThat(held).isGreaterThan(CHANGES.size() * CHANGES.size() / 3);
  }

  private static boolean isNewOnlyByAnother(String flow, Set<String> seen, Policy policy) {
    String[] words = flow.split(" ", -1);
    return policy.rules().combinations().names().isEmpty()
        && (seen.contains(String.join(" ", words[0], words[0], words[2]))
            || seen.contains(String.join(" ", words[1], words[1], words[2])));
  }

  private static Set<String> opened(Policy before, Policy after) {
    Set<String> flows = new HashSet<>();
    List<String> places = new ArrayList<>(after.rules().destinations().names());
    for (String one : before.rules().categories().names()) {
      for (String other : before.rules().categories().names()) {
        for (String place : places) {
          if (allows(after, one, other, place) && !allows(before, one, other, place)) {
            flows.add(String.join(" ", one, other, place));
          }
        }
      }
    }
    return flows;
  }

  private static boolean allows(Policy policy, String one, String other, String place) {
    return policy.destination(place).check(policy.label(List.of(one, other))) == Verdict.ALLOW;
  }

  @Test
  void anApprovalThatBringsInConsentRestsOnEverySubject() {
    UnaryOperator<String> toAds = text -> text.replace("allow: [match]", "allow: [match, ads]");
    UnaryOperator<String> nobodys = text -> text.replace("people: id", "people: none");

    assertThat(holdsAfterAFreeChange(toAds, nobodys)).isTrue();
    assertThat(holdsAfterAFreeChange(toAds.andThen(it -> it + "consent: {ads: opt_in}"), nobodys))
        .isFalse();
  }

  @Test
  void anApprovalToObserveRestsOnEachSinkThatStillBlocks() {
    UnaryOperator<String> observe =
        text -> text.replace("purposes: [match]}", "purposes: [match], observe: true}");

    assertThat(holdsAfterAFreeChange(observe, text -> text.replaceAll(".*archive.*", ""))).isTrue();
    assertThat(holdsAfterAFreeChange(observe, text -> text.replaceAll(".*net:.*", ""))).isFalse();
  }

  /** The change between needs nobody, as long as the approved one is not in force. */
  private static boolean holdsAfterAFreeChange(
      Function<String, String> approved, UnaryOperator<String> between) {
    String text =
        """
        purposes: [match, ads]
        categories: {faith: {owner: privacy, allow: [match]}}
        destinations:
          ranker: {kind: service, purposes: [match]}
          "net:ads.example:443": {kind: sink, purposes: [ads]}
          people: {kind: table, carrier: true}
          archive: {kind: table, carrier: true}
        sources: {people: [faith]}
        subjects: {people: id}
        """;
    Policy first = Policy.EMPTY.next(text);
    Policy second = first.next(between.apply(text));
    assertThat(Approvals.required(first, second)).isEmpty();
    assertThat(Approvals.required(first, first.next(approved.apply(text)))).containsKey("privacy");
    return Gist.of(first, first.next(approved.apply(text)))
        .equals(Gist.of(second, second.next(approved.apply(between.apply(text)))));
  }

  @Test
  void aVeryLargeChangeHasNone() {
    String head = "{purposes: [ads], categories: {}, destinations: {%s}}";
    Policy empty = Policy.EMPTY.next(head.formatted(""));
    for (int tables : List.of(200, 201)) {
      String all =
          IntStream.range(0, tables)
              .mapToObj(i -> "t" + i + ": {kind: table, carrier: true}")
              .collect(joining(", "));
      assertThat(Gist.of(empty, empty.next(head.formatted(all))).isPresent())
          .isEqualTo(tables == 200);
    }
  }
}
