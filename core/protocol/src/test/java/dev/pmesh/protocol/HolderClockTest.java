package dev.pmesh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HolderClockTest {
  private static final long SECOND = 1_000_000_000;

  private long monotonicNanos = -5 * SECOND;
  private long wallMillis = 1_800_000_000_000L;
  private final HolderClock clock = new HolderClock(() -> monotonicNanos, () -> wallMillis);

  @Test
  void aSuspensionCountsAsTimePassed() {
    long before = clock.read();
    wallMillis += 60_000;
    assertThat(clock.read() - before).isEqualTo(60 * SECOND);
  }

  @Test
  void aSuspensionAsLongAsTheShortestLeasesMarginCountsToo() {
    long before = clock.read();
    wallMillis += 5;
    assertThat(clock.read() - before).isEqualTo(5_000_000);
  }

  @Test
  void aStepBackNeitherRewindsItNorHidesALaterSuspension() {
    long before = clock.read();
    wallMillis -= 3_600_000;
    monotonicNanos += SECOND;
    assertThat(clock.read() - before).isEqualTo(SECOND);

    wallMillis += 10_000;
    assertThat(clock.read() - before).isEqualTo(11 * SECOND);
  }
}
