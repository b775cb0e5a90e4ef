package dev.pmesh.tidewell.plan;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Microseconds since 1970, counted on the machine's monotonic clock. All processes of a machine
 * share one offset, so their times compare exactly, also when a wall clock steps.
 */
public record RunClock(long offsetMicros) {
  public static RunClock now() {
    long wall = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    return new RunClock(wall - System.nanoTime() / 1000);
  }

  public static long micros(double seconds) {
    return Math.round(seconds * 1e6);
  }

  public long micros() {
    return System.nanoTime() / 1000 + offsetMicros;
  }

  public void sleepUntil(long micros) {
    for (long left = micros - micros(); left > 0; left = micros - micros()) {
      LockSupport.parkNanos(left * 1000);
      if (Thread.currentThread().isInterrupted()) {
        throw new IllegalStateException("interrupted");
      }
    }
  }

  public void sleep(double seconds) {
    sleepUntil(micros() + micros(seconds));
  }
}
