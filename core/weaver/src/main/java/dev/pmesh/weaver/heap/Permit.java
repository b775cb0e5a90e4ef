package dev.pmesh.weaver.heap;

import org.jspecify.annotations.Nullable;

/**
 * What the fast paths may assume of one thread. {@link ThreadPermit} keeps it true. It is copied
 * with {@link Hooks}.
 */
public class Permit {
  public static final long NOBODY = -1;
  public static final int WRITTEN = 16;

  /** What is added to a row's least header and to its span, so that one signed compare will do. */
  public static final long BIAS = Long.MIN_VALUE;

  /** The span of a row that has no header. */
  public static final long NO_ROW = BIAS;

  /** The thread's id while the next group of fields holds. */
  public long writer = NOBODY;

  /** Whether its writes need no stamp. */
  public boolean blank;

  /** For the woven objects that it makes. */
  public @Nullable Shadow birth;

  /** The least {@linkplain Headers mark} of its request's objects with its label, and with none. */
  public long stamped;

  public long unstamped;

  /** How far above those the request's marks reach, and the next that this thread gives out. */
  public long span;

  public long next;

  /**
   * How far its request's marks reached when it came to this label. An earlier map may have been
   * shared under a lower one, and so needs a stamp for each key.
   */
  public long earlier;

  /** By the low bits of a site: the last array whose cell it stamped there, and that site. */
  public final @Nullable Object[] written = new Object[WRITTEN];

  public final int[] writtenAt = new int[WRITTEN];

  /** The row from {@link #stamped} on, as {@link FastPaths#isInRow} takes it. */
  public long writtenFrom;

  public long writtenTo = NO_ROW;

  /** Whether it gives marks. */
  public boolean marks;

  /** As {@link Shadow#liable}. */
  public boolean @Nullable [] liable;

  /** The thread's id while the rest holds. They are what it has read, and need not read again. */
  public long reader = NOBODY;

  // Three rows of headers. The first has its own label, and nothing that a framework was shown.
  public long ownFrom;
  public long ownTo = NO_ROW;
  public long lastFrom;
  public long lastTo = NO_ROW;
  public long otherFrom;
  public long otherTo = NO_ROW;
  public @Nullable Shadow lastShadow;

  /** Whether one of those rows is of a label that is stricter for one key of a map. */
  public boolean hasACrowd;
}
