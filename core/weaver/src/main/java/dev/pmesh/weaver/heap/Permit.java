package dev.pmesh.weaver.heap;

import org.jspecify.annotations.Nullable;

/**
 * What the fast paths may assume of one thread. {@link ThreadPermit} keeps it true. It is copied
 * with {@link Hooks}.
 */
public class Permit {
  public static final long NOBODY = -1;
  public static final int WRITTEN = 16;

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

  /** Whether it gives marks. */
  public boolean marks;

  /** As {@link Shadow#liable}. */
  public boolean @Nullable [] liable;

  /** The thread's id while the rest holds. They are what it has read, and need not read again. */
  public long reader = NOBODY;

  // Three rows of marks, each by its least and how far it reaches. The first has its own label.
  public long ownLeast;
  public long ownSpan;
  public long lastLeast;
  public long lastSpan;
  public long otherLeast;
  public long otherSpan;
  public @Nullable Shadow lastShadow;

  /** Whether one of those rows is of a label that is stricter for one key of a map. */
  public boolean hasACrowd;
}
