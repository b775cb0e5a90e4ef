package dev.pmesh.policy.internal.review;

import static dev.pmesh.policy.Samples.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Samples;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReviewTest {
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
        .containsExactlyInAnyOrder("gateway", "cities", "ads_raw_*", "ranker");
    assertThat(Reach.of(POLICY, "location.precise").routes())
        .filteredOn(route -> route.through().equals(List.of("coarsen")))
        .flatExtracting(Reach.Route::destinations)
        .containsExactlyInAnyOrder("ads_*", "trainer");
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
}
