package dev.pmesh.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.internal.review.Approvals;
import dev.pmesh.policy.internal.review.Diff;
import dev.pmesh.policy.internal.review.Reach;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObservingTest {
  private static final String TEXT =
      """
      purposes: [matchmaking, ads.targeting]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: geo, allow: ["*"]}
        survey: {owner: research, allow: ["*"]}
      sources:
        answers: {categories: [survey], purposes: [matchmaking]}
      destinations:
        ranker: {kind: service, purposes: [matchmaking]}
        feed: {kind: sink, purposes: [ads]}
        cache: {kind: sink, purposes: [matchmaking]}
        answers: {kind: topic, carrier: true, compacted: true}
      """;
  private static final String NEVER =
      "never: [{category: religion, reaches: [ads.targeting], except: [%s]}]";
  private static final Policy ENFORCING = Policy.EMPTY.next(TEXT);
  private static final Label RELIGION = ENFORCING.label(List.of("religion"));

  private static String observing(String name) {
    return TEXT.replace(name + ": {kind", name + ": {observe: true, kind");
  }

  @Test
  void theRulesStillDecideButTheLabelGetsThrough() {
    Policy policy = Policy.decode(ENFORCING.next(observing("feed")).encode());
    assertThat(policy.destination("feed").check(RELIGION)).isEqualTo(Verdict.BLOCK);
    assertThat(policy.destination("feed").letsThrough(RELIGION)).isTrue();
    assertThat(ENFORCING.destination("feed").letsThrough(RELIGION)).isFalse();
    assertThat(Reach.of(policy, "religion").routes())
        .anyMatch(route -> route.destinations().contains("feed"));
    Destination compacted = ENFORCING.next(observing("answers")).destination("answers");
    assertThat(compacted.asWritten().letsThrough(RELIGION)).isFalse();
    assertThat(compacted.asExit().letsThrough(RELIGION)).isFalse();
  }

  @Test
  void theOwnersOfAllThatIsRestrictedApproveItsStartAndNobodyItsEnd() {
    Policy policy = ENFORCING.next(observing("feed"));
    assertThat(Approvals.required(ENFORCING, policy)).containsOnlyKeys("privacy", "research");
    assertThat(Diff.between(ENFORCING, policy).gained())
        .singleElement()
        .matches(flows -> flows.destinations().equals(List.of("feed")));
    assertThat(Approvals.required(policy, policy.next(TEXT))).isEmpty();
    String service = observing("feed").replace("true, kind: sink", "true, kind: service");
    assertThat(Approvals.required(policy, policy.next(service))).containsKey("privacy");
  }

  @Test
  void takingAnExitOutWhileAServiceObservesOpensItAndSoNeedsApproval() {
    String feed = "  feed: {kind: sink, purposes: [ads]}\n";
    Policy listed = ENFORCING.next(observing("ranker"));
    Policy unlisted = listed.next(observing("ranker").replace(feed, ""));
    Destination exit = unlisted.destination("feed").asExitOf(unlisted.destination("ranker"));
    assertThat(exit.letsThrough(RELIGION)).isTrue();
    Diff diff = Diff.between(listed, unlisted);
    assertThat(diff.approvals()).containsOnlyKeys("privacy", "research");
    assertThat(diff.gained()).flatExtracting(Diff.Flows::destinations).containsExactly("feed");

    for (String text : List.of(TEXT, observing("cache"))) {
      Policy before = ENFORCING.next(text);
      Diff closing = Diff.between(before, before.next(text.replace(feed, "")));
      assertThat(closing.approvals()).isEmpty();
      assertThat(closing.gained()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"feed", "ranker"})
  void neverCountsAnObserverOfItsPurposeAndAnyService(String name) {
    ENFORCING.next(observing("cache") + NEVER.formatted(""));
    assertThatThrownBy(() -> ENFORCING.next(observing(name) + NEVER.formatted("")))
        .hasMessageContaining("through " + name + ", which only observes");
    ENFORCING.next(observing(name) + NEVER.formatted(name));
    assertThatThrownBy(() -> ENFORCING.next(TEXT + NEVER.formatted(name)))
        .hasMessageContainingAll(name, "take it out of 'except'");
  }

  @Test
  void untracedDataHasEveryCategoryAndEveryRestriction() {
    assertThat(ENFORCING.describe(ENFORCING.anything()))
        .isEqualTo("city, religion, survey for [matchmaking]");
  }

  @Test
  void theLinesOfACureAllowTheFlow() {
    int cured = 0;
    for (int seed = 0; seed < 100; seed++) {
      var world = new World(seed, 8);
      Policy policy = Policy.EMPTY.next(world.text());
      for (String to : world.destinations.keySet()) {
        Label label = world.draw(policy, 0).label();
        List<String> text = new ArrayList<>(world.text().lines().toList());
        List<Cure.Line> lines = Cure.of(policy, to, List.of(label)).lines();
        assertThat(lines.isEmpty()).isEqualTo(policy.destination(to).check(label) == Verdict.ALLOW);
        lines.forEach(line -> text.set(line.replaces() - 1, "  " + line.text()));
        assertThat(policy.next(String.join("\n", text)).destination(to).check(label))
            .as("seed %d", seed)
            .isEqualTo(Verdict.ALLOW);
        cured += lines.isEmpty() ? 0 : 1;
      }
    }
    assertThat(cured).isGreaterThan(100);
  }
}
