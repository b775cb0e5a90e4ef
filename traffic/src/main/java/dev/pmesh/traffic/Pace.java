package dev.pmesh.traffic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How long calls have lately taken. It is a mean of logarithms, so that a few long calls among
 * short ones move it little. Threads may overwrite each other's answers, which are only samples.
 */
final class Pace {
  /** Added to each time, so that being on the caller's machine makes no instance the faster. */
  private static final long SLACK_NANOS = MILLISECONDS.toNanos(10);

  private static final double ANSWERS = 32;
  private static final double MOST_SURPRISE = Math.log(4);
  private static final double STALE_NANOS = MILLISECONDS.toNanos(4000);

  private volatile double level = Double.NaN;
  private volatile long notedNanos;
  private int answers;

  static double levelOf(long nanos) {
    return Math.log((double) (nanos + SLACK_NANOS));
  }

  /** Not a number until an answer is noted. */
  double level() {
    return level;
  }

  /** The first answer corrects the presumed level. */
  void note(double answer, double presumed, long sentNanos, long now) {
    double before = Double.isNaN(level) ? presumed : level;
    double weight = Double.isNaN(level) ? 1 : (sentNanos - notedNanos) / STALE_NANOS;
    level =
        before
            + Math.min(MOST_SURPRISE, answer - before)
                * Math.max(1 / ANSWERS, Math.min(0.5, weight));
    notedNanos = now;
    answers += isSettled() ? 0 : 1;
  }

  /** A connection's first few calls are slow, and say little. */
  boolean isSettled() {
    return answers >= ANSWERS / 2;
  }
}
