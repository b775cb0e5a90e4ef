package dev.pmesh.policy.internal.review;

import static dev.pmesh.policy.Samples.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Samples;
import dev.pmesh.policy.Verdict;
import dev.pmesh.policy.World;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApprovalsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [product, matchmaking, safety]   | [product]                         | ``
          deny: [training]                 | deny: [training, ads]             | ``
          all_of: [location.city, profile] | all_of: [profile]                 | ``
          purposes: [product]}             | purposes: [product, safety]}      | ``
          safety, ads.targeting            | safety, games, ads.targeting      | ``
          {by: [geo]                       | {by: []                           | ``
          [ads, training]                  | [ads, training, safety]           | ``
          matcher:  {                      | # {                               | ``
          allow: [matchmaking],            | allow: [matchmaking, safety],     | privacy
          , deny: [matchmaking.experiments]| ``                                | privacy
          owner: privacy                   | owner: intern                     | intern privacy
          deny: [training]                 | deny: [ads]                       | geo privacy product
          all_of: [location.city, profile] | all_of: [location.city, profile.religion] | geo privacy product
          table, purposes: [ads.targeting] | table, carrier: true              | geo privacy
          table, purposes: [ads.targeting] | table, purposes: [safety]         | geo
          sink, purposes: [training]       | sink, purposes: [ads]             | geo privacy product
          ads_raw_safety:                  | safety:                           | geo privacy product
          "ads_raw_*"                      | "ads_r*"                          | geo privacy
          {by: [geo]                       | {by: [geo, ranker]                | geo
          add: [location.city]             | add: []                           | geo
          coarsen:                         | blur:                             | geo
          [ads, training]                  | [ads.targeting, training]         | privacy
          [ads, training]                  | [ads, training], except: [coarsen]| privacy
          gateway:  {kind: service, carrier: true} | gateway: {kind: sink, purposes: [safety]} | geo product
          ads_raw_safety: {kind: table     | ads_raw_safety: {kind: sink       | geo product
          table, carrier: true             | table, purposes: [safety]         | ``
          , compacted: true                | ``                                | geo
          """)
  void namesTheOwnersAffected(String from, String to, String owners) {
    Policy after = POLICY.next(Samples.edited(from, to));
    assertThat(String.join(" ", Approvals.required(POLICY, after).keySet())).isEqualTo(owners);
  }

  private static Set<String> owners(String purposes, String before, String after) {
    String head = "purposes: " + purposes + "\ndestinations: {}\ncategories: ";
    Policy first = Policy.EMPTY.next(head + before);
    return Approvals.required(first, first.next(head + after)).keySet();
  }

  @Test
  void aParentsRuleNeedsItsOwnerEvenWhileTheChildStillBlocks() {
    String child = ", p.c: {owner: child, allow: [a]}}";
    assertThat(
            owners(
                "[a, b]", "{p: {owner: parent, deny: [b]}" + child, "{p: {owner: parent}" + child))
        .containsExactly("parent");
    assertThat(
            owners(
                "[a, b]", "{p: {owner: parent, deny: [a]}" + child, "{p: {owner: parent}" + child))
        .containsExactly("child", "parent");
  }

  @Test
  void anOutsidePartyUnderACarriersPrefixIsAGainThatNeedsItsOwners() {
    Policy after =
        POLICY.next(
            Samples.edited(
                "  trainer:",
                "  ads_raw_vendor: {kind: sink, purposes: [matchmaking.ranking]}\n  trainer:"));

    assertThat(Approvals.required(POLICY, after).get("privacy"))
        .containsExactly(
            "profile.religion may now go to ads_raw_vendor, for [matchmaking.ranking]");
    assertThat(Diff.between(POLICY, after).gained())
        .anyMatch(
            f ->
                f.categories().contains("profile.religion")
                    && f.destinations().contains("ads_raw_vendor"));
  }

  @Test
  void anOwnerIsToldOfEveryPurposeThatOpens() {
    String text =
        """
        purposes: [match, product, ads.targeting]
        destinations: {}
        categories: {c: {owner: o, allow: [match]}, d: {owner: p, allow: ["*"]}}
        combinations: [{all_of: [c, d], deny: [product, ads]}]
        """;
    Policy before = Policy.EMPTY.next(text);

    Policy wider = before.next(text.replace("allow: [match]", "allow: [match, product, ads]"));
    assertThat(Approvals.required(before, wider).get("o"))
        .containsExactly("c may now go to product, ads");
    Policy free = before.next(text.replaceAll("combinations.*", ""));
    assertThat(Approvals.required(before, free).get("p"))
        .containsExactly("c with d is no longer denied to product, ads");
  }

  @Test
  void aListOfReasonsThatIsCutSaysSo() {
    String head = "purposes: [a]\ndestinations: {}\ncategories: {c: {owner: o, allow: []}}\n";
    Policy before = Policy.EMPTY.next(head);
    List<String> functions = IntStream.range(0, 205).mapToObj(i -> "f" + i).toList();

    assertThat(
            Approvals.required(before, before.next(head + "pure_functions: " + functions)).get("o"))
        .last()
        .asString()
        .startsWith("and 5 more");
  }

  @Test
  void aNewParentCannotGrantForAChild() {
    assertThat(
            owners(
                "[a]", "{p.c: {owner: child}}", "{p: {owner: x, allow: [a]}, p.c: {owner: child}}"))
        .containsExactly("child");
  }

  @Test
  void openingPurposesThatDoNotExistYetIsALoosening() {
    assertThat(owners("[a]", "{c: {owner: o, allow: [a]}}", "{c: {owner: o, allow: ['*']}}"))
        .containsExactly("o");
    assertThat(
            owners(
                "[a.x, a.y]",
                "{c: {owner: o, allow: [a.x]}}",
                "{c: {owner: o, allow: [a], deny: [a.y]}}"))
        .containsExactly("o");
  }

  @Test
  void everyFlowGainedNeedsAnOwnerOfItsLabel() {
    int gains = 0;
    int free = 0;
    for (int seed = 0; seed < 400; seed++) {
      var world = new World(seed, 8);
      Policy before = Policy.EMPTY.next(world.text());
      world.mutate();
      Policy after = before.next(world.text());
      Set<String> owners = Approvals.required(before, after).keySet();
      free += owners.isEmpty() ? 1 : 0;
      for (int i = 0; i < 100; i++) {
        Label label = world.draw(before, 0).label();
        for (String name : world.destinations.keySet()) {
          Destination was = before.destination(name);
          if (was.known()
              && was.check(label) == Verdict.BLOCK
              && after.destination(name).check(label) == Verdict.ALLOW) {
            gains++;
            assertThat(owners).as("seed %d", seed).containsAll(was.why(label).categories());
          }
        }
      }
    }
    assertThat(gains).isGreaterThan(1_000);
    assertThat(free).isGreaterThan(100);
  }

  @Test
  void looseningWhatADeclassifierAddsAsksTheOwnerOfWhatItRemoves() {
    String text =
        """
        purposes: [match, ads, safety]
        categories:
          faith: {owner: privacy, allow: [safety]}
          score: {owner: ranking, allow: [match]}
          band: {owner: stats, allow: [match]}
        destinations:
          app: {kind: service, carrier: true}
          far: {kind: sink, purposes: [ads]}
        declassifiers:
          rate: {by: [app], remove: [faith], add: [score], approved_by: [privacy]}
          round: {by: [app], remove: [score], add: [band], approved_by: [ranking]}
        """;
    Policy before = Policy.EMPTY.next(text);
    Function<String, Map<String, List<String>>> asked =
        next -> Approvals.required(before, before.next(next));
    assertThat(asked.apply(text.replace("stats, allow: [match", "stats, allow: [ads, match")))
        .containsEntry("privacy", List.of("faith, declassified to band, may now go to ads"))
        .containsOnlyKeys("privacy", "ranking", "stats");
    assertThat(asked.apply(text.replace("purposes: [ads]", "purposes: [match]")))
        .containsOnlyKeys("privacy", "ranking", "stats");
    assertThat(
            asked.apply(text.replace("ranking, allow: [match", "ranking, allow: [safety, match")))
        .containsOnlyKeys("ranking");
  }
}
