package dev.pmesh.stores.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StarvationTest {
  private long now;
  private final Starvation starvation = new Starvation(() -> now);

  private void withhold(int percent, int seconds) {
    for (int window = 0; window < 2 * seconds; window++) {
      now += 500;
      starvation.measured(percent);
    }
  }

  @Test
  void aLastingLossCountsAndAPauseDoesNot() {
    withhold(100, 1);
    withhold(0, 1);
    assertThat(starvation.reason()).isEmpty();
    withhold(50, 2);
    assertThat(starvation.reason()).isPresent();
  }

  @Test
  void aNodeYieldsOnlyWhileItsPeersFareBetter() {
    starvation.heard(1, 0);
    starvation.heard(2, 30);
    withhold(50, 10);
    assertThat(starvation.reason()).isEmpty();
    starvation.heard(2, 10);
    withhold(50, 2);
    assertThat(starvation.reason()).isPresent();
    starvation.heard(1, 60);
    assertThat(starvation.reason()).isEmpty();
  }

  @Test
  void eachRelapseDoublesTheLeaveUntilTheHostHasLongBeenWell() {
    for (int leave : new int[] {10, 20, 40, 80, 160, 320, 320}) {
      assertLeaveLasts(leave);
    }
    withhold(0, 320);
    assertLeaveLasts(10);
  }

  private void assertLeaveLasts(int seconds) {
    withhold(50, 5);
    withhold(0, seconds - 1);
    assertThat(starvation.reason()).isPresent();
    withhold(0, 1);
    assertThat(starvation.reason()).isEmpty();
  }
}
