package dev.pmesh.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A loop on a simulated clock. */
class HeadroomTest {
  private long now;
  private long cpu;
  private int readings;
  private final Headroom headroom = new Headroom(this::readCpu, 0);

  private long readCpu() {
    readings++;
    return cpu;
  }

  /** Gives how many of a second's tasks ran in place. They come in bursts. */
  private int second(int bursts, int tasksEach, int otherMicros, int taskMicros) {
    int inPlace = 0;
    long start = now;
    for (int burst = 1; burst <= bursts; burst++) {
      for (int task = 0; task < tasksEach; task++) {
        work(otherMicros);
        if (headroom.isLeft(now)) {
          work(taskMicros);
          headroom.spend(taskMicros * 1000L);
          inPlace++;
        }
      }
      now = Math.max(now, start + burst * (1_000_000_000L / bursts));
    }
    return inPlace;
  }

  private void work(int micros) {
    now += micros * 1000L;
    cpu += micros * 1000L;
  }

  @Test
  void burstsOfShortTasksWakeNoOtherThreadAndSeldomReadTheCpuClock() {
    assertThat(second(100, 20, 200, 100)).isEqualTo(2000);
    assertThat(readings).isLessThanOrEqualTo(20);
  }

  @Test
  void tasksGetWhatOtherWorkLeavesOfThreeQuartersOfACore() {
    second(1000, 1, 250, 1000);
    assertThat(second(1000, 1, 250, 1000)).isBetween(480, 520);
    second(1000, 1, 900, 100);
    assertThat(second(1000, 1, 900, 100)).isZero();
    assertThat(second(1000, 1, 100, 100)).isGreaterThan(900);
  }

  @Test
  void aBurstOfLongTasksHoldsAQuietLoopOnlyForAFewMilliseconds() {
    assertThat(second(1, 100, 10, 1000)).isBetween(2, 12);
  }
}
