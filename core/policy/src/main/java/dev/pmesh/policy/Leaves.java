package dev.pmesh.policy;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The leaves of a {@link MemberSet}. A <i>block</i> is 1,024 consecutive keys. A leaf's words are
 * the number of its dense blocks, each of those as its number and a bitmap, and then the keys of
 * its other blocks in order.
 *
 * <p>In memory it is the very bytes that are stored and sent, so that no copy of a large set is
 * ever made: its place plus one and the number of its words in 4 bytes each, and then the words,
 * all little-endian.
 */
final class Leaves {
  static final int BLOCK_BITS = 10;

  private static final int WORDS = (1 << BLOCK_BITS) / Long.SIZE;
  private static final int DENSE = 1 + WORDS;
  private static final int HEAD = 2 * Integer.BYTES;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Leaves() {}

  private static byte[] blank(int place, int length) {
    byte[] leaf = new byte[HEAD + length * Long.BYTES];
    WORD.set(leaf, 0, ((long) length << Integer.SIZE) | (place + 1));
    return leaf;
  }

  private static long word(byte[] leaf, int at) {
    return (long) WORD.get(leaf, HEAD + at * Long.BYTES);
  }

  private static void set(byte[] leaf, int at, long word) {
    WORD.set(leaf, HEAD + at * Long.BYTES, word);
  }

  private static int length(byte[] leaf) {
    return (leaf.length - HEAD) / Long.BYTES;
  }

  private static int sparseStart(byte[] leaf) {
    return 1 + (int) word(leaf, 0) * DENSE;
  }

  private static int wordOf(long key) {
    return (int) (key >>> 6) & (WORDS - 1);
  }

  static int place(byte[] leaf) {
    return (int) (long) WORD.get(leaf, 0) - 1;
  }

  static boolean contains(byte[] leaf, long key) {
    int low = sparseStart(leaf);
    for (int at = 1; at < low; at += DENSE) {
      if (word(leaf, at) == key >>> BLOCK_BITS) {
        return ((word(leaf, at + 1 + wordOf(key)) >>> key) & 1) != 0;
      }
    }
    int high = length(leaf) - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      long there = word(leaf, middle);
      if (there == key) {
        return true;
      } else if (there < key) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return false;
  }

  static int size(byte[] leaf) {
    int sparse = sparseStart(leaf);
    int size = length(leaf) - sparse;
    for (int at = 1; at < sparse; at += DENSE) {
      for (int word = 0; word < WORDS; word++) {
        size += Long.bitCount(word(leaf, at + 1 + word));
      }
    }
    return size;
  }

  static long hash(byte[] leaf) {
    long hash = 0;
    for (int at = 0; at < length(leaf); at++) {
      hash = MemberSet.mix(hash, word(leaf, at));
    }
    return hash;
  }

  /** In order. */
  static long[] keys(byte[] leaf) {
    long[] keys = new long[size(leaf)];
    int size = 0;
    int sparse = sparseStart(leaf);
    for (int at = 1; at < sparse; at += DENSE) {
      for (int word = 0; word < WORDS; word++) {
        long first = (word(leaf, at) << BLOCK_BITS) | ((long) word << 6);
        for (long rest = word(leaf, at + 1 + word); rest != 0; rest &= rest - 1) {
          keys[size++] = first | Long.numberOfTrailingZeros(rest);
        }
      }
    }
    for (int at = sparse; at < length(leaf); at++) {
      keys[size++] = word(leaf, at);
    }
    if (sparse > 1 && length(leaf) > 1 + DENSE) {
      Arrays.sort(keys);
    }
    return keys;
  }

  /** With some keys and without others. Both are in order, and may repeat a key. */
  static byte[] with(byte[] leaf, int place, long[] added, long[] removed) {
    byte[] flipped = flipped(leaf, added, removed);
    if (flipped != null) {
      return flipped;
    }
    byte[] inserted =
        added.length == 1 && removed.length == 0 ? inserted(leaf, place, added[0]) : null;
    if (inserted != null) {
      return inserted;
    }
    long[] old = keys(leaf);
    long[] keys = new long[old.length + added.length];
    int size = 0;
    int fromOld = 0;
    int fromAdded = 0;
    while (fromOld < old.length || fromAdded < added.length) {
      boolean oldFirst =
          fromAdded == added.length || (fromOld < old.length && old[fromOld] < added[fromAdded]);
      long key = oldFirst ? old[fromOld++] : added[fromAdded++];
      if ((size == 0 || keys[size - 1] != key) && Arrays.binarySearch(removed, key) < 0) {
        keys[size++] = key;
      }
    }
    return pack(place, keys, size);
  }

  /** The usual change among consecutive ids: bits of a leaf that is one bitmap, and stays so. */
  private static byte @Nullable [] flipped(byte[] leaf, long[] added, long[] removed) {
    if (word(leaf, 0) != 1
        || length(leaf) != 1 + DENSE
        || !areIn(word(leaf, 1), added)
        || !areIn(word(leaf, 1), removed)) {
      return null;
    }
    byte[] next = leaf.clone();
    for (long key : added) {
      set(next, 2 + wordOf(key), word(next, 2 + wordOf(key)) | (1L << key));
    }
    for (long key : removed) {
      set(next, 2 + wordOf(key), word(next, 2 + wordOf(key)) & ~(1L << key));
    }
    return removed.length == 0 || size(next) > DENSE ? next : null;
  }

  /** The usual change among scattered ids: one more key in a leaf with no bitmap, that stays so. */
  private static byte @Nullable [] inserted(byte[] leaf, int place, long key) {
    if (word(leaf, 0) != 0) {
      return null;
    }
    int at = 1;
    int inBlock = 1;
    for (int i = 1; i < length(leaf); i++) {
      long there = word(leaf, i);
      if (there == key) {
        return leaf;
      }
      at += there < key ? 1 : 0;
      inBlock += there >>> BLOCK_BITS == key >>> BLOCK_BITS ? 1 : 0;
    }
    if (inBlock > DENSE) {
      return null;
    }
    byte[] next = blank(place, length(leaf) + 1);
    int split = HEAD + at * Long.BYTES;
    System.arraycopy(leaf, HEAD, next, HEAD, split - HEAD);
    System.arraycopy(leaf, split, next, split + Long.BYTES, leaf.length - split);
    set(next, at, key);
    return next;
  }

  private static boolean areIn(long block, long[] ascending) {
    return ascending.length == 0
        || (ascending[0] >>> BLOCK_BITS == block
            && ascending[ascending.length - 1] >>> BLOCK_BITS == block);
  }

  /** It overwrites the keys. */
  static byte[] pack(int place, long[] keys, int count) {
    long[] dense = new long[count > DENSE ? count : 0];
    int size = 0;
    int sparse = 0;
    int from = 0;
    while (from < count) {
      long block = keys[from] >>> BLOCK_BITS;
      int to = from;
      while (to < count && keys[to] >>> BLOCK_BITS == block) {
        to++;
      }
      if (to - from > DENSE) {
        dense[size] = block;
        for (int i = from; i < to; i++) {
          dense[size + 1 + wordOf(keys[i])] |= 1L << keys[i];
        }
        size += DENSE;
      } else {
        for (int i = from; i < to; i++) {
          keys[sparse++] = keys[i];
        }
      }
      from = to;
    }
    byte[] leaf = blank(place, 1 + size + sparse);
    set(leaf, 0, size / DENSE);
    ByteBuffer.wrap(leaf, HEAD + Long.BYTES, leaf.length - HEAD - Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(dense, 0, size)
        .put(keys, 0, sparse);
    return leaf;
  }

  /** Reads a leaf as it lies in memory, after its place. */
  static byte[] read(int place, ByteSource in) {
    int length = Integer.reverseBytes(in.getInt());
    byte[] leaf = blank(place, 1 + Objects.checkIndex(length - 1, in.remaining() / Long.BYTES));
    in.get(leaf, HEAD);
    return checked(leaf);
  }

  /** Writes a leaf with its keys as steps, which is shorter for numbers that lie close. */
  static void writeSteps(byte[] leaf, ByteSink out) {
    int sparse = sparseStart(leaf);
    out.putNumber(length(leaf));
    out.putNumber(word(leaf, 0));
    for (int at = 1; at < sparse; at++) {
      out.putLong(word(leaf, at));
    }
    for (int at = sparse; at < length(leaf); at++) {
      out.putNumber(word(leaf, at) - (at == sparse ? 0 : word(leaf, at - 1)));
    }
  }

  static byte[] readSteps(int place, ByteSource in) {
    byte[] leaf = blank(place, Objects.checkIndex((int) in.getNumber(), in.remaining()));
    set(leaf, 0, in.getNumber());
    int sparse = sparseStart(checked(leaf));
    for (int at = 1; at < length(leaf); at++) {
      long before = at <= sparse ? 0 : word(leaf, at - 1);
      set(leaf, at, at < sparse ? in.getLong() : in.getNumber() + before);
    }
    return leaf;
  }

  private static byte[] checked(byte[] leaf) {
    Objects.checkIndex(word(leaf, 0), 1L + (length(leaf) - 1) / DENSE);
    return leaf;
  }
}
