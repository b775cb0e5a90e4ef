package dev.pmesh.pipeline;

import java.util.concurrent.TimeUnit;

/**
 * How long a read waits for the primary before a standby is asked too. It settles where the standby
 * wins four times in five, so that a shard whose copies are all slow gets next to no extra work.
 * Times are nanoseconds.
 */
final class HedgeDelay {
  static final long LEAST = TimeUnit.MILLISECONDS.toNanos(6);
  private static final long MOST = TimeUnit.SECONDS.toNanos(1);

  /** A long delay would never learn that the standbys have recovered. */
  private static final long HALF_LIFE = TimeUnit.SECONDS.toNanos(5);

  private long delay = LEAST;
  private long halvedAt;

  HedgeDelay(long now) {
    halvedAt = now;
  }

  long at(long now) {
    if (now - halvedAt >= HALF_LIFE) {
      halvedAt = now;
      delay = Math.max(LEAST, delay / 2);
    }
    return delay;
  }

  void standbyWon() {
    delay = Math.max(LEAST, delay - delay / 20);
  }

  void primaryWon() {
    delay = Math.min(MOST, delay + delay / 4);
  }
}
