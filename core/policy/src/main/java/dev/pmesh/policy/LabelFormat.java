package dev.pmesh.policy;

/** The constants of the label encoding, which docs/labels.md specifies. */
final class LabelFormat {
  /** The format's version, in the high four bits of the first byte. */
  static final int VERSION = 1;

  static final int HAS_PURPOSES = 1;
  static final int BITMAP = 2;
  static final int HAS_SUBJECTS = 4;

  /** In the subjects' first byte, beside the number of those named. */
  static final int CROWD = 0x10;

  /** The whole of that byte if there were too many to name. */
  static final int TOO_MANY = 0x20;

  /**
   * The screening of members whom none admits, and who are more than unknown. A reader from before
   * these takes it for the tag of a purpose that it lacks.
   */
  static final int NO_PURPOSE = 0;

  static final int MAX_CATEGORIES = 1 << 16;
  static final int MAX_PURPOSES = 1 << 12;
  static final int MAX_PURPOSE_DEPTH = 16;

  private LabelFormat() {}

  /** The bytes of a bitmap of the ids below {@code limit}. */
  static int bitmapBytes(int limit) {
    return (limit + 7) >>> 3;
  }

  /** A listed id takes at least a byte, so past this point the bitmap is the shorter form. */
  static boolean usesBitmap(int count, int limit) {
    return count > bitmapBytes(limit);
  }

  static int count(long[] categories) {
    int count = 0;
    for (long word : categories) {
      count += Long.bitCount(word);
    }
    return count;
  }
}
