package dev.pmesh.stores.keeper;

/**
 * When a primary's lack of cores is worth a failover. That stops its writes for a second or two,
 * while one that merely falters delays them by less, and its standbys answer the late reads. The
 * figures are percentages of a machine. See journal/starved-primaries.md.
 */
final class Shortage {
  private static final int CRIPPLING = 75;

  /** This much counts only on a machine with no time to spare, where the queues then grow. */
  private static final int HARMFUL = 45;

  private static final int FULL = 90;
  private static final long LASTING_MILLIS = 4000;

  /** So much can be at work while there is room for one more primary. */
  private static final int ROOMY = 40;

  private long wellAt;

  Shortage(long nowMillis) {
    wellAt = nowMillis;
  }

  /** What a standby would lack, if it took over from a primary on another machine. */
  static int ofHeir(int withheld, int busy) {
    return Math.max(withheld, busy - ROOMY);
  }

  /** Call again and again. What is withheld counts as busy. */
  boolean lasts(int withheld, int busy, long nowMillis) {
    if (withheld < (busy >= FULL ? HARMFUL : CRIPPLING)) {
      wellAt = nowMillis;
    }
    return nowMillis - wellAt >= LASTING_MILLIS;
  }
}
