package dev.pmesh.tidewell.meter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.tidewell.Workloads;
import org.junit.jupiter.api.Test;

class MeterTest {
  /** Its window "steady" is [3, 15), and "storm" is [18, 40). */
  private final Meter meter = new Meter(Workloads.read("block-storm"), true);

  @Test
  void theWarmUpShowsNowhere() {
    for (double second = -100; second < 0; second += 0.25) {
      meter.count(second, Count.OFFERED);
      meter.timeRequest(second, "match", 1000);
    }
    meter.count(-0.0, Count.OFFERED);

    Readings readings = meter.readings();
    assertThat(readings.whole().count(Count.OFFERED)).isOne();
    assertThat(readings.whole().waits()).isEmpty();
    assertThat(readings.windows().values()).containsOnly(Figures.NONE);
  }

  @Test
  void eachKindOfRequestHasItsOwnWaitsInEachWindow() {
    meter.timeRequest(4, "match", 1000);
    meter.timeRequest(20, "match", 2000);
    meter.timeRequest(20, "scroll", 500);

    assertThat(meter.readings().windows())
        .extractingByKeys("steady/match", "storm/match", "storm/scroll", "storm")
        .extracting(figures -> figures.histogram(Wait.REQUEST).getMaxValue())
        .containsExactly(1000L, 2000L, 500L, 2000L);
  }
}
