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
import org.junit.jupiter.api.Test;

class ReviewTest {
  @Test
  void aDiffShowsWhoseDataConsentLetsInOrKeepsOut() {
    String text =
        """
        purposes: [ads, feed]
        categories: {profile: {owner: product, allow: ["*"]}}
        destinations: {ads: {kind: sink, purposes: [ads]}, feed: {kind: sink, purposes: [feed]}}
        """;
    Policy optOut = Policy.EMPTY.next(text + "consent: {ads: opt_out}");
    Diff stricter = Diff.between(optOut, optOut.next(text + "consent: {ads: opt_in}"));
    assertThat(stricter.lost())
        .containsExactly(
            new Diff.Flows(List.of("data of members who have not granted ads"), List.of("ads")));
    assertThat(stricter.gained()).isEmpty();
    Diff dropped = Diff.between(optOut, optOut.next(text));
    assertThat(dropped.gained()).singleElement().asString().contains("withdrawn from ads");
    assertThat(dropped.lost()).isEmpty();
  }

  @Test
  void aDiffListsFlowsGainedAndLost() {
    Policy after =
        POLICY.next(Samples.edited("[product, matchmaking, safety]", "[ads, matchmaking, safety]"));
    Diff diff = Diff.between(POLICY, after);
    assertThat(diff.gained())
        .containsExactly(new Diff.Flows(List.of("location.precise"), List.of("ads_*")));
    assertThat(diff.lost())
        .containsExactly(new Diff.Flows(List.of("location.precise"), List.of("geo")));
    assertThat(diff.edits())
        .extracting(Diff.Edit::rule)
        .containsExactly("categories/location.precise");
    assertThat(diff.approvals())
        .isEqualTo(Map.of("geo", List.of("location.precise may now go to ads")));
  }

  @Test
  void movingLinesIsNoDifference() {
    assertThat(Diff.between(POLICY, POLICY.next("# note\n" + Samples.TEXT)))
        .isEqualTo(new Diff(List.of(), List.of(), List.of(), Map.of()));
  }

  @Test
  void reachTellsDirectRoutesFromThoseThroughDeclassifiers() {
    Reach religion = Reach.of(POLICY, "profile.religion");
    assertThat(religion.purposes()).containsExactly("matchmaking.ranking");
    assertThat(religion.routes())
        .flatExtracting(Reach.Route::destinations)
        .containsExactlyInAnyOrder("gateway", "ads_raw_*", "ranker");
    assertThat(Reach.of(POLICY, "location.precise").routes())
        .filteredOn(route -> route.through().equals(List.of("coarsen")))
        .flatExtracting(Reach.Route::destinations)
        .containsExactlyInAnyOrder("ads_*", "cities", "trainer");
  }

  @Test
  void warnsOfACategoryThatOnlyInheritsTheStar() {
    assertThat(Warning.of(POLICY)).isEmpty();
    String more =
        "categories:\n  profile.health: {owner: care}\n  profile.religion.sect: {owner: privacy}\n";
    assertThat(Warning.of(Policy.EMPTY.next(Samples.edited("categories:\n", more))))
        .extracting(Warning::line)
        .containsExactly(4);
  }

  @Test
  void aCompactedTopicTakesOnlyWhatItsSourceCovers() {
    Destination cities = POLICY.destination("cities");
    Label religion = POLICY.label(List.of("profile.religion"));
    assertThat(cities.asWritten().check(religion)).isEqualTo(Verdict.BLOCK);
    assertThat(cities.asWritten().why(religion).text()).contains("compacted");
    assertThat(cities.check(religion)).as("held from before").isEqualTo(Verdict.ALLOW);
    assertThat(Reach.of(POLICY, "location.city").routes())
        .flatExtracting(Reach.Route::destinations)
        .contains("cities");
    Policy covering = POLICY.next(Samples.edited("cities: [", "cities: [profile.religion, "));
    assertThat(Diff.between(POLICY, covering).gained())
        .contains(new Diff.Flows(List.of("profile.religion"), List.of("cities")));
  }

  private static final String MAILER =
      """
      purposes: [product, ads]
      categories:
        email: {owner: privacy, allow: [product, ads]}
        city: {owner: geo, allow: ["*"]}
        age: {owner: geo, allow: ["*"]}
      destinations:
        mailer: {kind: service, purposes: [ads]}
        old: {kind: table, purposes: [ads]}
      sources:
        signup: {categories: [email], purposes: [product]}
        nearby: [city, age]
      """;

  @Test
  void whatDeclaredPurposesKeptOutIsAGainThatNeedsItsOwner() {
    Policy before = Policy.EMPTY.next(MAILER);
    Diff diff =
        Diff.between(
            before,
            before.next(MAILER.replace("service, purposes: [ads", "service, purposes: [product")));
    assertThat(diff.gained())
        .containsExactly(new Diff.Flows(List.of("source signup"), List.of("mailer")));
    assertThat(diff.lost()).isEmpty();
    assertThat(diff.approvals()).containsOnlyKeys("privacy");
  }

  @Test
  void aCombinationLosesAndGainsFlows() {
    Policy free = Policy.EMPTY.next(MAILER);
    Policy bound = free.next(MAILER + "combinations: [{all_of: [city, age], deny: [ads]}]\n");
    var both = new Diff.Flows(List.of("source nearby", "age with city"), List.of("mailer", "old"));
    assertThat(Diff.between(free, bound).lost()).containsExactly(both);
    assertThat(Diff.between(bound, bound.next(MAILER)).gained()).containsExactly(both);
  }

  @Test
  void aFirstSourceShowsWhereItLetsUnlabelledDataGo() {
    Policy before = Policy.EMPTY.next(MAILER);
    Diff diff = Diff.between(before, before.next(MAILER + "  old: []\n  page: []\n"));
    assertThat(diff.gained())
        .containsExactly(
            new Diff.Flows(
                List.of("unlabelled data in old", "source page"), List.of("mailer", "old")));
    assertThat(diff.approvals())
        .isEqualTo(
            Map.of("privacy", List.of("unlabelled data in old, page may now be read as public")));
  }

  @Test
  void everyFirstSourceAsksTheOwnersOfWhatItLacksAndNoOthers() {
    Policy before = Policy.EMPTY.next(MAILER);
    for (String source : List.of("old", "old.added", "page")) {
      assertThat(Approvals.required(before, before.next(MAILER + "  " + source + ": [email]")))
          .isEmpty();
      assertThat(Approvals.required(before, before.next(MAILER + "  " + source + ": []")))
          .containsOnlyKeys("privacy");
    }
  }

  @Test
  void givingTheSourceBeforeTheEntryDoesNotGetRoundTheOwners() {
    String sourced = MAILER.replace("[product, ads]}", "[product]}") + "  legacy: []\n";
    Policy before = Policy.EMPTY.next(sourced);
    Policy after =
        before.next(sourced.replace("  old:", "  legacy: {kind: table, purposes: [ads]}\n  old:"));
    assertThat(Approvals.required(before, after)).containsOnlyKeys("privacy");
  }

  @Test
  void aFirstSourceUnderANameThatItsTableHadBefore() {
    Policy before = Policy.EMPTY.next(MAILER);
    Policy after = before.next(MAILER + "  former_name_of_old: []\n");
    assertThat(Approvals.required(before, after)).containsOnlyKeys("privacy");
  }

  @Test
  void everySourceWhoseVerdictChangesIsInTheDiffAndEachGainHasAnOwner() {
    int unexplained = 0;
    for (int seed = 0; seed < 300; seed++) {
      var world = new World(seed, 8);
      Policy bare = Policy.EMPTY.next(world.text());
      var sources = new StringBuilder("sources:\n");
      for (int i = 0; i < 30; i++) {
        Label label = world.draw(bare, 0.5).label();
        String declared = bare.purposes(label).map(names -> ", purposes: " + names).orElse("");
        sources.append(
            "  s%d: {categories: %s%s}\n".formatted(i, bare.categories(label), declared));
      }
      Policy before = bare.next(world.text() + sources);
      world.mutate();
      Policy after = before.next(world.text() + sources);
      Diff diff = Diff.between(before, after);
      for (String source : before.rules().sources().names()) {
        Label label = before.source(source).orElseThrow();
        List<String> held = before.categories(label);
        for (int d = 0; d < 14; d++) {
          String to = "d" + d;
          Verdict now = after.destination(to).check(label);
          List<String> shown =
              (now == Verdict.ALLOW ? diff.gained() : diff.lost())
                  .stream()
                      .filter(flows -> flows.destinations().contains(to))
                      .flatMap(flows -> flows.categories().stream())
                      .toList();
          String what = "seed %d, %s to %s".formatted(seed, source, to);
          if (before.destination(to).check(label) == now) {
            assertThat(shown).as(what).doesNotContain("source " + source);
          } else if (label.equals(Label.PUBLIC)) {
            assertThat(shown).as(what).isNotEmpty();
          } else if (held.stream().noneMatch(shown::contains)) {
            assertThat(shown).as(what).contains("source " + source);
            unexplained++;
            if (now == Verdict.ALLOW && !held.isEmpty()) {
              assertThat(diff.approvals().keySet()).as(what).containsAnyElementsOf(held);
            }
          }
        }
      }
    }
    assertThat(unexplained).isGreaterThan(100);
  }

  @Test
  void aDiffStopsWhenItOutgrowsItsRoom() {
    Policy after =
        POLICY.next(Samples.edited("safety, ads.targeting", "safety, games, ads.targeting"));
    assertThat(Diff.within(10, POLICY, after)).isEmpty();
    assertThat(Diff.within(1_000, POLICY, after)).contains(Diff.between(POLICY, after));
  }
}
