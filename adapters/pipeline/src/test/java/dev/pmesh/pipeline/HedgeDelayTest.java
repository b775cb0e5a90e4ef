package dev.pmesh.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.api.Test;

class HedgeDelayTest {
  private static final int READS = 6000;

  private final HedgeDelay delay = new HedgeDelay(0);
  private final SplittableRandom random = new SplittableRandom(1);
  private long now;

  /** The share that is repeated, at 200 reads a second. The times are in milliseconds. */
  private double repeated(DoubleSupplier primary, DoubleSupplier standby) {
    int repeated = 0;
    for (int i = 0; i < READS; i++) {
      now += TimeUnit.MILLISECONDS.toNanos(5);
      double left = primary.getAsDouble() - delay.at(now) / 1e6;
      if (left > 0) {
        repeated++;
        if (standby.getAsDouble() < left) {
          delay.standbyWon();
        } else {
          delay.primaryWon();
        }
      }
    }
    return (double) repeated / READS;
  }

  @Test
  void standbysGetTheLateReadsOnlyWhileTheyAreFaster() {
    DoubleSupplier slow = () -> 100 * random.nextDouble();
    assertThat(repeated(slow, slow)).isLessThan(0.02);
    assertThat(repeated(slow, () -> 3)).isGreaterThan(0.7);
    assertThat(delay.at(now)).isLessThan(2 * HedgeDelay.LEAST);
  }
}
