package dev.pmesh.weaver.heap;

import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/** Reaches objects' headers and fields for {@link Hooks}, and is copied with it. */
abstract class RawObjects {
  static final RawMemory MEMORY = RawMemory.getUnsafe();
  static final int LOCK_BITS = 3;
  static final int UNLOCKED = 1;

  /** Less than zero if this JVM keeps hash codes elsewhere. Every object is then looked up. */
  protected static final int HASH_AT = findTheHash();

  static final long HASH_AND_LOCK_BITS =
      HASH_AT < 0 ? 0 : (long) Integer.MAX_VALUE << HASH_AT | LOCK_BITS;

  /** Up to JDK 22, a lock that has no waiter moves the header to its owner's stack. */
  static final boolean LOCKS_MOVE_HEADERS = locksMoveHeaders();

  private static int findTheHash() {
    for (int shift = 0; shift <= Integer.SIZE; shift++) {
      if (hashIsAt(shift)) {
        return shift;
      }
    }
    return -1;
  }

  private static boolean hashIsAt(int shift) {
    Object sample = new Object();
    int hash = System.identityHashCode(sample);
    return (MEMORY.getLong(sample, 0) >>> shift & Integer.MAX_VALUE) == hash;
  }

  private static boolean locksMoveHeaders() {
    Object sample = new Object();
    long plain = MEMORY.getLong(sample, 0) & HASH_AND_LOCK_BITS & ~LOCK_BITS;
    synchronized (sample) {
      return (MEMORY.getLong(sample, 0) & HASH_AND_LOCK_BITS) != plain;
    }
  }

  /** It looks past a plain lock too. To ask for the hash code would make that a full monitor. */
  protected static boolean mayHaveAHash(Object holder) {
    long header = MEMORY.getLong(holder, 0);
    if ((header & LOCK_BITS) != 0 || HASH_AND_LOCK_BITS == 0) {
      return (header & HASH_AND_LOCK_BITS) != UNLOCKED;
    }
    if (!LOCKS_MOVE_HEADERS) {
      return (header & HASH_AND_LOCK_BITS) != 0;
    }
    if (header == 0 || !Thread.holdsLock(holder)) {
      return true;
    }
    long moved = MEMORY.getLong(null, header);
    VarHandle.loadLoadFence();
    return (moved & HASH_AND_LOCK_BITS) != UNLOCKED || MEMORY.getLong(holder, 0) != header;
  }

  protected static long rawOffset(Field field) {
    return MEMORY.objectFieldOffset(field);
  }

  protected static long rawOffset(Class<?> type, String field) {
    return MEMORY.objectFieldOffset(type, field);
  }

  protected static boolean rawReplace(
      Object holder, long offset, @Nullable Object old, Object value) {
    return MEMORY.compareAndSetReference(holder, offset, old, value);
  }

  protected static @Nullable Object rawReference(Object holder, long offset) {
    return MEMORY.getReference(holder, offset);
  }

  protected static void rawPutInt(Object holder, long offset, int value) {
    MEMORY.putInt(holder, offset, value);
  }

  protected static int rawInt(Object holder, long offset) {
    return MEMORY.getInt(holder, offset);
  }

  protected static Class<?> rawClass(Class<?> neighbour, byte[] file) {
    return MEMORY.defineClass(
        null, file, 0, file.length, neighbour.getClassLoader(), neighbour.getProtectionDomain());
  }

  protected static Object rawPair(
      Class<?> type, long firstAt, Object first, long secondAt, Object second)
      throws InstantiationException {
    Object pair = MEMORY.allocateInstance(type);
    MEMORY.putReference(pair, firstAt, first);
    MEMORY.putReference(pair, secondAt, second);
    VarHandle.storeStoreFence();
    return pair;
  }
}
