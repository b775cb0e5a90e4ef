package dev.pmesh.policy;

import static dev.pmesh.policy.Samples.POLICY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.policy.internal.review.Diff;
import java.util.List;
import org.junit.jupiter.api.Test;

class OptOutsTest {
  private final Policy listing = POLICY.next(Samples.TEXT + "opt_outs: [location.precise]\n");

  @Test
  void theListTravelsWholeAndAsADelta() {
    Label listed = listing.label(List.of("location.precise"));
    assertThat(Policy.decode(listing.encode()).optOuts()).isEqualTo(listed);
    assertThat(POLICY.applyDelta(listing.deltaFrom(POLICY)).optOuts()).isEqualTo(listed);
    assertThat(listing.applyDelta(listing.next(Samples.TEXT).deltaFrom(listing)).optOuts())
        .isEqualTo(Label.PUBLIC);
  }

  @Test
  void onlyANewEntryNeedsItsOwner() {
    assertThat(Diff.between(POLICY, listing).approvals()).containsOnlyKeys("geo");
    Diff back = Diff.between(listing, listing.next(Samples.TEXT));
    assertThat(back.approvals()).isEmpty();
    assertThat(back.lost())
        .flatMap(Diff.Flows::categories)
        .containsExactly("opt-out location.precise");
  }

  @Test
  void anEntryIsACategory() {
    assertThatThrownBy(() -> POLICY.next(Samples.TEXT + "opt_outs: [no_spam]\n"))
        .isInstanceOf(PolicyException.class)
        .hasMessageContaining("no_spam");
  }
}
