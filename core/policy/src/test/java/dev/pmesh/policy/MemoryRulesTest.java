package dev.pmesh.policy;

import static dev.pmesh.policy.Samples.POLICY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.internal.review.Diff;
import dev.pmesh.policy.internal.review.Reach;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a policy says of the memory of peers, processes and classes. */
class MemoryRulesTest {
  private static final String EXEMPT = "heap_exempt: [com.acme.Stats, com.acme.meters.*]\n";
  private static final String MODEL = "model: {kind: sink, purposes: [matchmaking.ranking]%s}";
  private static final String SCORER = "scorer: {kind: service, purposes: [product]%s}";

  private static String listing(String destination) {
    return listing(destination, "");
  }

  private static String listing(String destination, String never) {
    String text = Samples.edited("destinations:\n", "destinations:\n  " + destination + "\n");
    return text.substring(0, text.indexOf("never:")) + never;
  }

  @Test
  void allThreeTravelWholeAndAsADelta() {
    String both =
        MODEL.formatted(", stateless: true") + "\n  " + SCORER.formatted(", one_label: true");
    Policy policy = POLICY.next(listing(both) + EXEMPT);
    for (Policy copy :
        List.of(Policy.decode(policy.encode()), POLICY.applyDelta(policy.deltaFrom(POLICY)))) {
      assertThat(copy.destination("model").stateless()).isTrue();
      assertThat(copy.destination("model").oneLabel()).isFalse();
      assertThat(copy.destination("scorer").oneLabel()).isTrue();
      assertThat(copy.destination("scorer").stateless()).isFalse();
      assertThat(copy.isHeapExempt("com.acme.Stats")).isTrue();
    }
  }

  @Test
  void anExemptionCoversNestedClassesAndPackagesBelow() {
    Policy policy = POLICY.next(Samples.TEXT + EXEMPT);
    assertThat(List.of("com.acme.Stats$Cell", "com.acme.meters.Gauge", "com.acme.meters.a.B"))
        .allMatch(policy::isHeapExempt);
    assertThat(List.of("com.acme.StatsCache", "com.acme.Stats.Other", "com.acme.metersx.A"))
        .noneMatch(policy::isHeapExempt);
  }

  @Test
  void onlyANewExemptionNeedsOwners() {
    Policy policy = POLICY.next(Samples.TEXT + EXEMPT);
    Diff diff = Diff.between(POLICY, policy);
    assertThat(diff.approvals()).containsKeys("privacy", "geo");
    assertThat(diff.gained())
        .flatMap(Diff.Flows::categories)
        .contains("what com.acme.Stats keeps in memory");
    assertThat(Diff.between(policy, policy.next(Samples.TEXT)).approvals()).isEmpty();
  }

  @Test
  void aStatelessPeerNeedsEvenTheOwnersOfWhatItNoLongerAdmits() {
    String narrowed = "model: {kind: sink, purposes: [matchmaking.ranking, training]%s}";
    Policy remembers =
        POLICY.next(listing(MODEL.formatted(""))).next(listing(narrowed.formatted("")));
    Policy forgets = remembers.next(listing(narrowed.formatted(", stateless: true")));

    Diff diff = Diff.between(remembers, forgets);
    assertThat(diff.approvals()).containsKeys("privacy", "geo");
    assertThat(diff.gained())
        .flatMap(Diff.Flows::categories)
        .containsExactly("what comes back from model");
    assertThat(Diff.between(forgets, forgets.next(listing(narrowed.formatted("")))).approvals())
        .isEmpty();
  }

  @Test
  void neverAndWhereFollowAStatelessPeerAndNoOther() {
    String never = "never: [{category: profile.religion, reaches: [ads]%s}]";
    String stateless = MODEL.formatted(", stateless: true");
    assertThatThrownBy(() -> POLICY.next(listing(stateless, never.formatted(""))))
        .hasMessageContaining("profile.religion reaches ads through model");

    Policy excepted = POLICY.next(listing(stateless, never.formatted(", except: [model]")));
    assertThat(Reach.of(excepted, "profile.religion").routes())
        .filteredOn(route -> route.destinations().contains("ads_*"))
        .flatMap(Reach.Route::through)
        .containsExactly("model");

    Policy remembers = POLICY.next(listing(MODEL.formatted(""), never.formatted("")));
    assertThat(Reach.of(remembers, "profile.religion").routes())
        .flatMap(Reach.Route::destinations)
        .contains("model")
        .doesNotContain("ads_*");
  }

  @Test
  void onlyAHigherCountOfEmptyingsNeedsOwners() {
    Policy once = POLICY.next(listing(MODEL.formatted(", emptied: 1")));
    Policy twice = once.next(listing(MODEL.formatted(", emptied: 2")));
    assertThat(Diff.between(Policy.decode(once.encode()), twice).approvals())
        .containsKey("privacy");
    assertThat(Diff.between(twice, twice.next(listing(MODEL.formatted("")))).approvals()).isEmpty();
    assertThatThrownBy(() -> POLICY.next(listing(MODEL.formatted(", emptied: yes"))))
        .hasMessageContaining("'emptied' must be a whole number");
  }

  @Test
  void whatOlderProcessesLackOutlastsLaterVersionsAndRollbacks() {
    Label religion = Samples.label("profile.religion");
    Policy second = POLICY.next(Samples.TEXT).outdating(Map.of(religion, List.of("ranker")));
    Policy later =
        POLICY.applyDelta(second.deltaFrom(POLICY)).next(Samples.TEXT).rollBack(Samples.TEXT);
    Policy stored = Policy.decode(later.encode());

    assertThat(stored.lackedBy("ranker", 1)).isEqualTo(religion);
    assertThat(stored.lackedBy("ranker", 2)).isEqualTo(Label.PUBLIC);
    assertThat(stored.lackedBy("geo", 1)).isEqualTo(Label.PUBLIC);
  }

  @Test
  void onlyGivingUpOneLabelNeedsOwners() {
    Policy many = POLICY.next(listing(SCORER.formatted("")));
    Policy one = many.next(listing(SCORER.formatted(", one_label: true")));
    assertThat(Diff.between(many, one).approvals()).isEmpty();
    assertThat(Diff.between(one, one.next(listing(SCORER.formatted("")))).approvals())
        .containsKey("geo")
        .doesNotContainKey("privacy");
  }

  @Test
  void theOwnersOfWhatAServiceAdmitsApproveThatItHasNoAgent() {
    Policy guarded = POLICY.next(listing(SCORER.formatted("")));
    Policy bare = guarded.next(listing(SCORER.formatted(", no_agent: true")));
    assertThat(Policy.decode(bare.encode()).destination("scorer").noAgent()).isTrue();
    assertThat(guarded.destination("scorer").noAgent()).isFalse();
    assertThat(Diff.between(guarded, bare).approvals())
        .containsKey("geo")
        .doesNotContainKey("privacy");
    assertThat(Diff.between(bare, bare.next(listing(SCORER.formatted("")))).approvals()).isEmpty();
  }

  @Test
  void listingTrinoAsksForNoAgent() {
    Policy barred = POLICY.next(listing("trino: {kind: service, carrier: true, no_agent: false}"));
    Policy usual = barred.next(listing("trino: {kind: service, carrier: true}"));
    assertThat(barred.destination("trino").noAgent()).isFalse();
    assertThat(usual.destination("trino").noAgent()).isTrue();
    assertThat(Diff.between(barred, usual).approvals()).containsKeys("geo", "privacy");
  }

  @Test
  void eachIsRejectedWhereItMeansNothing() {
    assertThatThrownBy(() -> POLICY.next(listing(MODEL.formatted(", no_agent: true"))))
        .hasMessageContaining("must be a service");
    assertThatThrownBy(
            () -> POLICY.next(listing("t: {kind: table, carrier: true, stateless: true}")))
        .hasMessageContaining("must be a sink or a service with purposes");
    assertThatThrownBy(() -> POLICY.next(listing(MODEL.formatted(", one_label: true"))))
        .hasMessageContaining("must be a service");
    for (String name : List.of("'*'", "com.acme*", "com/acme/Stats")) {
      assertThatThrownBy(() -> POLICY.next(Samples.TEXT + "heap_exempt: [" + name + "]\n"))
          .hasMessageContaining("neither a class's full name nor a package");
    }
  }
}
