package dev.pmesh.policy;

import static dev.pmesh.policy.Samples.POLICY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.internal.review.Diff;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a policy says of the memory of peers, processes and classes. */
class MemoryRulesTest {
  private static final String EXEMPT = "heap_exempt: [com.acme.Stats, com.acme.meters.*]\n";
  private static final String MODEL = "model: {kind: sink, purposes: [matchmaking.ranking]%s}";
  private static final String SCORER = "scorer: {kind: service, purposes: [product]%s}";

  private static String listing(String destination) {
    return Samples.edited("destinations:\n", "destinations:\n  " + destination + "\n");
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
  void onlyGivingUpOneLabelNeedsOwners() {
    Policy many = POLICY.next(listing(SCORER.formatted("")));
    Policy one = many.next(listing(SCORER.formatted(", one_label: true")));
    assertThat(Diff.between(many, one).approvals()).isEmpty();
    assertThat(Diff.between(one, one.next(listing(SCORER.formatted("")))).approvals())
        .containsKey("geo")
        .doesNotContainKey("privacy");
  }

  @Test
  void eachIsRejectedWhereItMeansNothing() {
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
