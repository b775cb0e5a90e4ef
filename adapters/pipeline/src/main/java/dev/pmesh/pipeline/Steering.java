package dev.pmesh.pipeline;

import java.util.concurrent.TimeUnit;

/**
 * Chooses between the primary and the standbys for reads, by how fast each answers. A standby costs
 * more round trips and connections, so only a primary that stays slow is left. Times are
 * nanoseconds.
 */
final class Steering {
  private static final long SLOW = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long LASTING = TimeUnit.SECONDS.toNanos(1);
  private static final long REST = TimeUnit.SECONDS.toNanos(15);

  /** The first answers of a new connection are slow, while it prepares its statements. */
  private static final int TRIAL = 32;

  private long primary;
  private long standby;
  private int standbyAnswers;
  private long slowSince;
  private boolean staysSlow;
  private long restsUntil;

  Steering(long now) {
    restsUntil = now;
  }

  boolean prefersStandby(long now) {
    return staysSlow && now - restsUntil >= 0;
  }

  void primaryTook(long time, long now) {
    if (primary < SLOW) {
      slowSince = now;
    }
    primary = mean(primary, time);
    staysSlow = staysSlow ? primary >= SLOW / 2 : primary >= SLOW && now - slowSince >= LASTING;
  }

  void standbyTook(long time, long now) {
    standby = mean(standby, time);
    standbyAnswers = Math.min(standbyAnswers + 1, TRIAL);
    if (standbyAnswers == TRIAL && standby > primary) {
      standbyFailed(now);
    }
  }

  void standbyFailed(long now) {
    restsUntil = now + REST;
    standby = 0;
    standbyAnswers = 0;
  }

  /** One pause, as for a collection, moves it little. */
  private static long mean(long mean, long time) {
    return mean + (Math.min(time, 4 * Math.max(SLOW, mean)) - mean) / 8;
  }
}
