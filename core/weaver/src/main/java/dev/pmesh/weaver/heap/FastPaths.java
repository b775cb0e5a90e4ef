package dev.pmesh.weaver.heap;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The tests that most barriers end at. Each says that the slow path would change nothing, and none
 * calls it. It is copied with {@link Hooks}.
 */
public abstract class FastPaths extends Headers {
  private static final long THREAD_ID = rawOffset(Thread.class, "tid");
  private static final int SLOTS = 1 << 12;

  /**
   * By the low bits of a thread's id. {@code Thread} loads before any agent, and gains no field.
   */
  private static final Permit[] PERMITS = new Permit[SLOTS];

  static {
    Arrays.fill(PERMITS, new Permit());
  }

  protected FastPaths() {}

  @Inline
  protected static long threadId() {
    return MEMORY.getLong(Thread.currentThread(), THREAD_ID);
  }

  /** It may be another thread's. */
  @Inline
  protected static Permit permitAt(long thread) {
    return PERMITS[(int) thread & (SLOTS - 1)];
  }

  protected static void showPermit(long thread, Permit permit) {
    PERMITS[(int) thread & (SLOTS - 1)] = permit;
  }

  @Inline
  public static boolean isReadable(Object array) {
    return isReadableHeader(header(array));
  }

  /** The commonest cases of {@link #isReadableHeader}, in the least code. */
  @Inline
  static boolean isPlainlyReadable(long header) {
    if (isBare(header)) {
      return true;
    }
    long thread = threadId();
    Permit permit = permitAt(thread);
    return (permit.reader == thread
            && (isInRow(header, permit.ownFrom, permit.ownTo)
                || isInRow(header, permit.lastFrom, permit.lastTo)))
        || (NUMBER_BITS != 0 && header >>> SHOWN_AT == BLANK << 1);
  }

  /** Whether its request made the object and stamped it with this thread's label. */
  static boolean hasItsOwnLabel(long header) {
    long thread = threadId();
    Permit permit = permitAt(thread);
    return permit.writer == thread && isInRow(header, permit.writtenFrom, permit.writtenTo);
  }

  @Inline
  static boolean isReadableHeader(long header) {
    return isBare(header) || hasRead(header);
  }

  /**
   * If that {@linkplain #isReadableHeader is readable}, it changes before the array's stamp does.
   */
  @Inline
  static long headerOf(Object array) {
    return header(array) & ~AGE;
  }

  // The row of this thread's own marks if it has read their label, for a loop to keep at hand.

  @Inline
  public static long ownFrom() {
    return permitAt(threadId()).ownFrom;
  }

  /** Ask for it second. */
  @Inline
  public static long ownTo(long from) {
    long thread = threadId();
    Permit permit = permitAt(thread);
    return permit.reader == thread && permit.ownFrom == from ? permit.ownTo : Permit.NO_ROW;
  }

  @Inline
  public static boolean isReadableRow(Object array, long ownFrom, long ownTo) {
    long header = header(array);
    return isInRow(header, ownFrom, ownTo) || isReadableHeader(header);
  }

  @Inline
  public static boolean hasIndex(@Nullable Object @Nullable [] array, int index) {
    return array != null && index >= 0 && index < array.length;
  }

  @Inline
  private static boolean hasRead(long header) {
    long thread = threadId();
    Permit permit = permitAt(thread);
    return (permit.reader == thread
            && (isInRow(header, permit.ownFrom, permit.ownTo)
                || isInRow(header, permit.lastFrom, permit.lastTo)
                || isInRow(header, permit.otherFrom, permit.otherTo)))
        || numberIn(header) == BLANK;
  }

  /** It takes the least header and the span, each with {@link Permit#BIAS}. */
  @Inline
  private static boolean isInRow(long header, long from, long to) {
    return header - from < to;
  }

  /** As {@link #isReadable}, for what may be a map. */
  @Inline
  protected static boolean isReadableByKey(Object container) {
    long header = header(container);
    return isBare(header)
        || (hasRead(header) && !(permitAt(threadId()).hasACrowd && isOthers(header)));
  }

  /**
   * The commonest cases of {@link #isReadableByKey}, in the least code. None of them {@link
   * #mayBeFollowed}.
   */
  @Inline
  static boolean isOwnOrBlank(Object container) {
    long header = MEMORY.getLong(container, 0);
    if (isBare(header)) {
      return true;
    }
    long thread = threadId();
    Permit permit = permitAt(thread);
    return (permit.reader == thread && isInRow(header, permit.ownFrom, permit.ownTo))
        || (NUMBER_BITS != 0 && header >>> SHOWN_AT == BLANK << 1);
  }

  /** The commonest case of {@link #isWritable} and {@link #isWritableByKey}, in the least code. */
  @Inline
  static boolean isPlainlyWritable(Object holder, boolean hasKeys) {
    long thread = threadId();
    Permit permit = permitAt(thread);
    long header = header(holder);
    return permit.writer == thread
        && (isInRow(header, permit.writtenFrom, permit.writtenTo)
            || (permit.blank && (!hasKeys || isBare(header))));
  }

  private static boolean isOthers(long header) {
    Permit permit = permitAt(threadId());
    return numberIn(header) != BLANK && !isWithin(header, permit.stamped, permit.span);
  }

  @Inline
  private static boolean isWithin(long header, long least, long span) {
    return (header & ~SHOWN) - least + Long.MIN_VALUE < span + Long.MIN_VALUE;
  }

  @Inline
  public static boolean isWritable(@Nullable Object array) {
    long thread = threadId();
    Permit permit = permitAt(thread);
    return array == null
        || (permit.writer == thread
            && (isWithin(header(array), permit.stamped, permit.span) || permit.blank));
  }

  /** As {@link #isWritable}, also for an array whose cell has this thread's stamp for the site. */
  @Inline
  public static boolean isWritableAt(@Nullable Object array, int site) {
    return array == null
        || isPlainlyWritable(array, false)
        || isWritable(array)
        || wasWritten(array, site);
  }

  @Inline
  protected static boolean wasWritten(@Nullable Object array, int site) {
    long thread = threadId();
    Permit permit = permitAt(thread);
    int slot = site & (Permit.WRITTEN - 1);
    return permit.writer == thread
        && permit.written[slot] == array
        && permit.writtenAt[slot] == site;
  }

  /** As {@link #isWritable}. A map with a cell also notes the keys that public code adds. */
  @Inline
  protected static boolean isWritableByKey(Object container) {
    long thread = threadId();
    Permit permit = permitAt(thread);
    long header = header(container);
    return permit.writer == thread
        && (isWithin(header, permit.stamped, permit.span) || (permit.blank && isBare(header)));
  }

  /**
   * Gives this thread's label to an object of its request's that has none. It is the commonest case
   * of {@link HeaderStamps#write}.
   */
  @Inline
  protected static boolean stampIfOwn(Object holder, long flags, boolean hasKeys, int site) {
    long thread = threadId();
    Permit permit = permitAt(thread);
    long header = header(holder);
    return permit.writer == thread
        && isWithin(header, permit.unstamped, permit.span)
        && !(hasKeys && isWithin(header, permit.unstamped, permit.earlier))
        && isLiable(permit.liable, site)
        && MEMORY.compareAndSetLong(
            holder, 0, header, (header - permit.unstamped + permit.stamped) | flags);
  }

  /** False if the object has no cell, and no framework was shown it. */
  @Inline
  protected static boolean mayBeFollowed(Object container) {
    long header = MEMORY.getLong(container, 0);
    long top = header >> SHOWN_AT; // A summary makes it less than zero.
    return !isBare(header) && (NUMBER_BITS == 0 || top < BLANK << 1 || (top & 1) != 0);
  }

  /** For any field of a woven object. */
  @Inline
  public static boolean isFieldReadable(@Nullable Shadow shadow) {
    return shadow == null || shadow.reader == Thread.currentThread() || shadow.blank;
  }

  /** Load the list first. It is cleared only when the shadow has its fields' stamps. */
  @Inline
  public static boolean isUnlisted(int list, Shadow shadow, int name) {
    return shadow.listed && (list & 1 << name) == 0;
  }

  /** For a shadow that {@link #isOwn}. */
  @Inline
  public static boolean isLiable(Shadow shadow, int site) {
    return isLiable(shadow.liable, site);
  }

  @Inline
  static boolean isLiable(boolean @Nullable [] liable, int site) {
    return liable == null || (site < liable.length && liable[site]);
  }

  @Inline
  protected static boolean wasRead(Shadow shadow) {
    long thread = threadId();
    Permit permit = permitAt(thread);
    return permit.reader == thread && permit.lastShadow == shadow;
  }

  @Inline
  public static boolean isOwn(@Nullable Shadow shadow) {
    return shadow != null && shadow.writer == Thread.currentThread();
  }

  @Inline
  static boolean hasAPermit() {
    long thread = threadId();
    return permitAt(thread).writer == thread;
  }

  @Inline
  protected static boolean isBlank() {
    long thread = threadId();
    Permit permit = permitAt(thread);
    return permit.writer == thread && permit.blank;
  }

  /** Marks an object that no other thread has yet. False if the slow path must see to it. */
  @Inline
  protected static boolean isBorn(Object holder) {
    long thread = threadId();
    Permit permit = permitAt(thread);
    if (permit.writer != thread) {
      return false;
    }
    long next = permit.next;
    if (next < permit.span) {
      permit.next = next + (1L << HASH_AT);
      markNew(holder, permit.unstamped + next);
      return true;
    }
    return !permit.marks;
  }
}
