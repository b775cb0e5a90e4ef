package dev.pmesh.policy;

/**
 * Sets of small integers as arrays of words with no trailing zero word.
 *
 * <p>Most labels fill few of their words. So a set may come with a summary, {@link #occupied}, and
 * a union then visits only the words that it marks.
 */
final class Bits {
  static final long[] NONE = {};

  private Bits() {}

  static long[] of(int member) {
    long[] set = new long[(member >>> 6) + 1];
    set[member >>> 6] = 1L << member;
    return set;
  }

  /** Has bit {@code i % 64} set for each word {@code i} that is not zero. */
  static long occupied(long[] set) {
    long occupied = 0;
    for (int i = 0; i < set.length; i++) {
      occupied |= ((set[i] | -set[i]) >>> 63) << i;
    }
    return occupied;
  }

  /** A straight pass has no branch to mispredict, and beats the summary on all but tiny labels. */
  static boolean containsAll(long[] set, long[] subset) {
    if (subset.length > set.length) {
      return false;
    }
    long missing = 0;
    for (int i = 0; i < subset.length; i++) {
      missing |= subset[i] & ~set[i];
    }
    return missing == 0;
  }

  /** The lowest member of {@code subset} that {@code set} lacks. There must be one. */
  static int firstMissing(long[] set, long[] subset) {
    for (int i = 0; ; i++) {
      long missing = subset[i] & ~(i < set.length ? set[i] : 0);
      if (missing != 0) {
        return i * Long.SIZE + Long.numberOfTrailingZeros(missing);
      }
    }
  }

  static boolean intersect(long[] a, long[] b) {
    long common = 0;
    for (int i = 0, shared = Math.min(a.length, b.length); i < shared; i++) {
      common |= a[i] & b[i];
    }
    return common != 0;
  }

  /** Changes {@code target}, which must be at least as long as {@code more}. */
  static void addTo(long[] target, long[] more, long occupiedInMore) {
    for (int base = 0; base < more.length; base += Long.SIZE) {
      for (long rest = occupiedInMore; rest != 0; rest &= rest - 1) {
        int i = base + Long.numberOfTrailingZeros(rest);
        if (i < more.length) {
          target[i] |= more[i];
        }
      }
    }
  }

  /** One more than the highest member, or 0 for the empty set. */
  static int limit(long[] set) {
    return set.length == 0
        ? 0
        : set.length * Long.SIZE - Long.numberOfLeadingZeros(set[set.length - 1]);
  }
}
