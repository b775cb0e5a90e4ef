package dev.pmesh.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HolderClockTest {
  private static final long SECOND = 1_000_000_000;

  private long monotonicNanos = -5 * SECOND;
  private long wallMillis = 1_800_000_000_000L;
  private long sleptNanos;
  private final HolderClock clock =
      new HolderClock(() -> monotonicNanos, () -> monotonicNanos + sleptNanos, () -> wallMillis);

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
  void aSuspensionCountsOnceHoweverFarTheWallClockIsSetBackMeanwhile() {
    for (long backMillis : new long[] {0, 30_000, 60_000, 3_600_000}) {
      long before = clock.read();
      monotonicNanos += SECOND / 1000;
      sleptNanos += 60 * SECOND;
      wallMillis += 60_001 - backMillis;
      assertThat(clock.read() - before).isEqualTo(60 * SECOND + SECOND / 1000);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theBootClockIsTheOneOfTheKernelsUptime() throws IOException {
    LongSupplier boot = BootClock.open();
    double before = uptime();
    assertThat(boot.getAsLong() / 1e9).isBetween(before - 0.02, uptime() + 0.02);
  }

  private static double uptime() throws IOException {
    return Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0]);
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
