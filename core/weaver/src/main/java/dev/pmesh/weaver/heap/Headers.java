package dev.pmesh.weaver.heap;

import java.lang.invoke.VarHandle;

/**
 * The mark that an array or a container has in HotSpot's header, from its birth in a request until
 * another request writes to it. It is copied with {@link Hooks}.
 *
 * <p>Twenty of the top bits have a {@linkplain LabelNumbers label's number}. The hash code is from
 * a range that the request has set aside, and so tells whose the object is. It also makes a full
 * collection keep the header.
 */
abstract class Headers extends RawObjects {
  static final int NUMBER_AT = 43;

  /** The number of no label. The address that a lock may put in a header has less in those bits. */
  static final int BLANK = 32;

  static final int NUMBERS = 1 << 20;

  /**
   * With this bit the header has no mark, but a <em>summary</em>: the array has a cell, and the
   * number covers all its stamps.
   */
  static final long SUMMARY = Long.MIN_VALUE;

  static final int SHOWN_AT = NUMBER_AT - 1;

  /** A framework has been {@link Shown} the object. */
  static final long SHOWN = 1L << SHOWN_AT;

  /** See {@link Cell#beganEmpty}. */
  static final long BEGAN_EMPTY = 1L << 7;

  /** All but the lock and the age. */
  private static final long MARK = ~0x7FL;

  static final long AGE = 0x78;

  private static final int MONITOR = 2;

  /** All the bits of a number, if this JVM leaves them alone. */
  protected static final int NUMBER_BITS = isLaidOutAsKnown() ? NUMBERS - 1 : 0;

  /** It follows no address before it has seen that a header can be one. */
  @SuppressWarnings("WaitNotInLoop") // Any wait gives the sample a monitor.
  private static boolean isLaidOutAsKnown() {
    Object sample = new byte[1];
    if ((HASH_AT != 8 && HASH_AT != 11) || header(sample) >>> 7 != 0) {
      return false;
    }
    int hash = 0x5555_5555;
    long mark = -1L << NUMBER_AT | SHOWN | (long) hash << HASH_AT | BEGAN_EMPTY;
    if ((header(sample) & 7) != UNLOCKED) {
      return false;
    }
    MEMORY.putLong(sample, 0, mark | UNLOCKED);
    synchronized (sample) {
      if (System.identityHashCode(sample) != hash) {
        return false;
      }
      boolean interrupted = Thread.interrupted();
      try {
        sample.wait(1);
      } catch (InterruptedException e) {
        interrupted = true;
      }
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
      long monitor = header(sample);
      return (monitor & LOCK_BITS) == MONITOR
          && monitor >>> NUMBER_AT < BLANK
          && (MEMORY.getLong(null, monitor - MONITOR) & MARK) == mark;
    }
  }

  @Inline
  protected static long header(Object holder) {
    return MEMORY.getLong(holder, 0);
  }

  /** Whether it has no hash code and no lock. With the known layout, the mask is a short one. */
  @Inline
  protected static boolean isBare(long header) {
    return (header & (NUMBER_BITS == 0 ? HASH_AND_LOCK_BITS : MARK | LOCK_BITS)) == UNLOCKED;
  }

  /** An object gets a hash code with its first stamp, and most objects never get one. */
  @Inline
  protected static boolean mayBeStamped(Object holder) {
    return !isBare(header(holder));
  }

  /** Less than {@link #BLANK} if the header has none, or has been moved. */
  @Inline
  protected static int numberIn(long header) {
    return (int) (header >>> NUMBER_AT) & NUMBER_BITS;
  }

  /** For an object that no other thread has yet. */
  @Inline
  protected static void markNew(Object holder, long mark) {
    MEMORY.putLong(holder, 0, mark | UNLOCKED);
    VarHandle.storeStoreFence();
  }

  /** It leaves alone an object that has a hash code or a lock. */
  protected static void markIfUnmarked(Object holder, long mark) {
    long old = header(holder);
    if ((old & MARK) == 0 && (old & LOCK_BITS) == UNLOCKED) {
      MEMORY.compareAndSetLong(holder, 0, old, old | mark);
    }
  }

  protected static boolean isMoved(long header) {
    long lock = header & LOCK_BITS;
    return lock != UNLOCKED && (lock != 0 || LOCKS_MOVE_HEADERS);
  }

  /**
   * Zero if the header has no mark or summary. It must not have been {@linkplain #isMoved moved}.
   */
  protected static long markIn(long header) {
    return numberIn(header) < BLANK ? 0 : header & MARK;
  }

  /**
   * The mark of an object that may be locked. It takes no lock, which could deadlock. To ask for
   * the hash code moves the header from another thread's stack to a monitor.
   */
  protected static long markUnderALock(Object holder) {
    if (NUMBER_BITS == 0 || !mayHaveAHash(holder)) {
      return 0;
    }
    while (true) {
      int hash = System.identityHashCode(holder);
      long header = MEMORY.getLongVolatile(holder, 0);
      if (!isMoved(header)) {
        return markIn(header);
      }
      if (mayFollow(holder, header)) {
        long moved = MEMORY.getLongVolatile(null, header & ~LOCK_BITS);
        if (MEMORY.getLongVolatile(holder, 0) == header && hashIn(moved) == hash) {
          return markIn(moved);
        }
      }
    }
  }

  private static boolean mayFollow(Object holder, long header) {
    return (header & LOCK_BITS) == MONITOR || (header != 0 && Thread.holdsLock(holder));
  }

  protected static int hashIn(long mark) {
    return (int) (mark >>> HASH_AT) & Integer.MAX_VALUE;
  }

  /** Keeps the hash code. If it gives false, the mark may be either, and must be read again. */
  protected static boolean replaceMark(Object holder, long old, long number, long flags) {
    long mark = number << NUMBER_AT | flags | (long) hashIn(old) << HASH_AT;
    long header = MEMORY.getLongVolatile(holder, 0);
    if (!isMoved(header)) {
      return (header & MARK) == old
          && MEMORY.compareAndSetLong(holder, 0, header, (header & ~MARK) | mark);
    }
    if (!mayFollow(holder, header)) {
      return false;
    }
    long address = header & ~LOCK_BITS;
    long moved = MEMORY.getLongVolatile(null, address);
    // The JVM may have copied the moved header before this. If so, it has finished with the copy
    // by the time that it gives out the hash code.
    return (moved & MARK) == old
        && MEMORY.compareAndSetLong(null, address, moved, (moved & ~MARK) | mark)
        && System.identityHashCode(holder) == hashIn(old)
        && MEMORY.getLongVolatile(holder, 0) == header;
  }
}
