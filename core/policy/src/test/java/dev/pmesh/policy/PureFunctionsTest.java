package dev.pmesh.policy;

import static dev.pmesh.policy.Samples.POLICY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.internal.review.Approvals;
import dev.pmesh.policy.internal.review.Diff;
import org.junit.jupiter.api.Test;

class PureFunctionsTest {
  private final Policy vouching = POLICY.next(Samples.TEXT + "pure_functions: [slug, geo.cell]\n");

  @Test
  void theListTravelsWholeAndAsADelta() {
    assertThat(Policy.decode(vouching.encode()).isPure("geo.cell")).isTrue();
    Policy received = POLICY.applyDelta(vouching.deltaFrom(POLICY));
    assertThat(received.isPure("slug")).isTrue();
    assertThat(received.isPure("cell")).isFalse();

    Policy withdrawn = vouching.next(Samples.TEXT);
    assertThat(received.applyDelta(withdrawn.deltaFrom(vouching)).isPure("slug")).isFalse();
  }

  @Test
  void onlyANewNameNeedsTheOwnersOfRestrictedCategories() {
    assertThat(Approvals.required(POLICY, vouching)).containsKeys("geo", "privacy");
    assertThat(Approvals.required(vouching, vouching.next(Samples.TEXT))).isEmpty();
  }

  @Test
  void theDiffShowsThatCallsOfAWithdrawnFunctionWillFail() {
    Diff diff = Diff.between(vouching, vouching.next(Samples.TEXT + "pure_functions: [slug]\n"));
    assertThat(diff.lost()).flatMap(Diff.Flows::categories).containsExactly("function geo.cell");
    assertThat(diff.gained()).isEmpty();
  }
}
