package dev.pmesh.audit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/** Gives each writer its turn to report counts again, so that a large fleet reports less often. */
final class TallyTurns {
  private static final long BETWEEN_TALLIES_NANOS = MILLISECONDS.toNanos(25);

  /** Half of the silence that a flow query takes for a gap. */
  private static final long LONGEST_PAUSE_NANOS = SECONDS.toNanos(30);

  private long turnNanos = System.nanoTime();

  /** How long the writer that has just reported should wait. */
  synchronized int nextMillis(long nowNanos) {
    long pause = Math.min(Math.max(0, turnNanos - nowNanos), LONGEST_PAUSE_NANOS);
    turnNanos = nowNanos + pause + BETWEEN_TALLIES_NANOS;
    return (int) NANOSECONDS.toMillis(pause);
  }
}
