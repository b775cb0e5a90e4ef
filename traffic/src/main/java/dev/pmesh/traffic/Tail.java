package dev.pmesh.traffic;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Follows the {@linkplain Pace#levelOf level} that nine in ten of a channel's calls stay under. It
 * moves slowly, so that a sick instance is found before its calls have become the measure.
 */
final class Tail {
  private static final double QUANTILE = 0.9;
  private static final double NANOS_A_LEVEL = SECONDS.toNanos(2);
  private static final double LONGEST_STEP = 0.2;
  private static final double LATE = Math.log(1.3);

  /** A connection's first calls may take a hundred times as long as its later ones. */
  private static final double MOST_OVER_THE_MEAN = Math.log(8);

  private volatile double level = Double.NaN;
  private volatile long notedNanos;

  /** Notes an answer, and says whether it was well beyond the earlier ones. */
  boolean isLate(double answer, double mean, long now) {
    double before = Double.isNaN(level) ? answer : Math.min(level, mean + MOST_OVER_THE_MEAN);
    double step = Math.min(LONGEST_STEP, Math.abs(now - notedNanos) / NANOS_A_LEVEL);
    level = before + step * (answer > before ? QUANTILE : QUANTILE - 1);
    notedNanos = now;
    return answer > Math.max(before, mean) + LATE;
  }
}
