package dev.pmesh.policy.internal.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Drafts;
import dev.pmesh.policy.Policy;
import java.util.List;
import org.junit.jupiter.api.Test;

class RegionsTest {
  @Test
  void theChangedRegionsAreThoseOfAllWhoseRuleDiffers() {
    int crossings = 0;
    for (long seed = 0; seed < 150; seed++) {
      var drafts = new Drafts(seed);
      Policy before = Policy.EMPTY;
      for (int change = 0; change < 12; change++) {
        for (long more = seed % 5; more > 0; more--) {
          drafts.next();
        }
        Policy after = before.next(drafts.next());
        List<Regions.Region> differing =
            Regions.of(before, after).stream()
                .filter(region -> !region.before().equals(region.after()))
                .toList();
        assertThat(Regions.changed(before, after)).isEqualTo(differing);
        for (Regions.Region region : differing) {
          for (String name : region.names()) {
            crossings += lists(before, name) || lists(after, name) ? 0 : 1;
          }
        }
        before = after;
      }
    }
    assertThat(crossings).isGreaterThan(100);
  }

  private static boolean lists(Policy policy, String name) {
    return policy.rules().destinations().find(name).isPresent();
  }
}
