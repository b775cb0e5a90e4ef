package dev.pmesh.stores.kafka.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PaceTest {
  @Test
  void aBrokerKeepsABeatOnlyWhileItIsBusy() {
    Pace pace = new Pace(null);
    pace.appended(99, 1000);
    assertThat(pace.millisToNextBeat(1001)).isZero();
    assertThat(pace.millisToUnaskedSync(1001)).isZero();
    pace.appended(1, 1001);
    assertThat(pace.millisToNextBeat(1001)).isEqualTo(3);
    assertThat(pace.millisToNextBeat(1104)).isEqualTo(4);
    assertThat(pace.millisToNextBeat(1200)).isZero();
    assertThat(pace.millisToNextBeat(500)).as("after the clock went back").isZero();
  }

  @Test
  void aFetchThatHasMissedItsBeatIsNotHeldForTheNext() {
    Pace pace = new Pace(null);
    pace.appended(100, 1000);
    assertThat(pace.millisToHold(1000, 1001)).isEqualTo(3);
    assertThat(pace.millisToHold(1000, 1005)).isZero();
    assertThat(pace.millisToHold(1005, 1006)).isEqualTo(2);
    assertThat(new Pace("4").millisToHold(1000, 1005)).isEqualTo(3);
  }

  @Test
  void aFixedBeatHoldsAtAnyLoad() {
    assertThat(new Pace("10").millisToNextBeat(1003)).isEqualTo(7);
    assertThatThrownBy(() -> new Pace("10ms")).hasMessageContaining(Pace.FIXED);
  }
}
