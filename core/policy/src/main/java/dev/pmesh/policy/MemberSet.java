package dev.pmesh.policy;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * An immutable set of members' keys, which shares with its successors all that a change left alone.
 *
 * <p>A <i>block</i> is 1,024 consecutive keys, and lies in one of 65,536 leaves. A leaf is one
 * array: the number of its dense blocks, each of those as its number and a bitmap, and then the
 * keys of its other blocks in order. So a key takes 8 bytes at most, and 60 million in a row 9 MB.
 */
final class MemberSet {
  private static final int FAN = 256;
  private static final int BLOCK_BITS = 10;
  private static final int WORDS = (1 << BLOCK_BITS) / Long.SIZE;
  private static final int DENSE = 1 + WORDS;
  private static final int END = 0;
  private static final int MAX_NUMBER_BYTES = 10;
  private static final long[] NO_KEYS = {0};
  private static final long[][] NO_LEAVES = filled(new long[FAN][], NO_KEYS);

  static final MemberSet EMPTY = new MemberSet(filled(new long[FAN][][], NO_LEAVES), 0, 0);

  private final long[][][] branches;

  /** A hash of the keys, however they came to be here. */
  final long digest;

  final long size;

  private MemberSet(long[][][] branches, long digest, long size) {
    this.size = size;
    this.branches = branches;
    this.digest = digest;
  }

  private MemberSet successor(long[][][] next) {
    long sum = digest;
    long count = size;
    for (int branch = 0; branch < FAN; branch++) {
      for (int i = 0; i < FAN && next[branch] != branches[branch]; i++) {
        if (next[branch][i] != branches[branch][i]) {
          sum += hash(next[branch][i]) - hash(branches[branch][i]);
          count += size(next[branch][i]) - size(branches[branch][i]);
        }
      }
    }
    return new MemberSet(next, sum, count);
  }

  private static int size(long[] leaf) {
    int sparse = sparseStart(leaf);
    int size = leaf.length - sparse;
    for (int at = 1; at < sparse; at += DENSE) {
      for (int word = 0; word < WORDS; word++) {
        size += Long.bitCount(leaf[at + 1 + word]);
      }
    }
    return size;
  }

  static long hash(long... words) {
    long hash = 0;
    for (long word : words) {
      hash += word + 0x9E3779B97F4A7C15L;
      hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
      hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
      hash ^= hash >>> 31;
    }
    return hash;
  }

  private static <T> T[] filled(T[] array, T value) {
    Arrays.fill(array, value);
    return array;
  }

  /** The first 67 million keys get a leaf for each block. */
  private static int place(long key) {
    long block = key >>> BLOCK_BITS;
    return (int) (block + (((block >>> 16) * 0x9E3779B97F4A7C15L) >>> 48)) & (FAN * FAN - 1);
  }

  private long[] leaf(int place) {
    return branches[place / FAN][place % FAN];
  }

  boolean contains(long key) {
    long[] leaf = leaf(place(key));
    int sparse = sparseStart(leaf);
    for (int at = 1; at < sparse; at += DENSE) {
      if (leaf[at] == key >>> BLOCK_BITS) {
        return ((leaf[at + 1 + word(key)] >>> key) & 1) != 0;
      }
    }
    return Arrays.binarySearch(leaf, sparse, leaf.length, key) >= 0;
  }

  private static int sparseStart(long[] leaf) {
    return 1 + (int) leaf[0] * DENSE;
  }

  private static int word(long key) {
    return (int) (key >>> 6) & (WORDS - 1);
  }

  /** In no order. */
  LongStream keys() {
    LongStream.Builder all = LongStream.builder();
    Arrays.stream(branches).flatMap(Arrays::stream).forEach(leaf -> forEach(leaf, all));
    return all.build();
  }

  private static void forEach(long[] leaf, LongConsumer out) {
    int sparse = sparseStart(leaf);
    for (int at = 1; at < sparse; at += DENSE) {
      for (int word = 0; word < WORDS; word++) {
        for (long rest = leaf[at + 1 + word]; rest != 0; rest &= rest - 1) {
          out.accept(
              (leaf[at] << BLOCK_BITS) | ((long) word << 6) | Long.numberOfTrailingZeros(rest));
        }
      }
    }
    for (int at = sparse; at < leaf.length; at++) {
      out.accept(leaf[at]);
    }
  }

  /** With the keys that map to true, and without those that map to false. */
  MemberSet with(Map<Long, Boolean> changes) {
    Map<Integer, LongStream.Builder> added = new HashMap<>();
    changes.forEach(
        (key, wanted) -> {
          if (contains(key) != wanted) {
            var keys = added.computeIfAbsent(place(key), first -> LongStream.builder());
            if (wanted) {
              keys.add(key);
            }
          }
        });
    long[][][] next = branches.clone();
    added.forEach(
        (place, keys) -> {
          forEach(leaf(place), keys);
          LongStream kept = keys.build().filter(key -> changes.getOrDefault(key, true));
          put(next, place, pack(kept.sorted().toArray()));
        });
    return added.isEmpty() ? this : successor(next);
  }

  private void put(long[][][] next, int place, long[] leaf) {
    int branch = place / FAN;
    if (next[branch] == branches[branch]) {
      next[branch] = branches[branch].clone();
    }
    next[branch][place % FAN] = leaf;
  }

  private static long[] pack(long[] keys) {
    long[] leaf = new long[1 + keys.length];
    int size = 1;
    int sparse = 0;
    int from = 0;
    while (from < keys.length) {
      long block = keys[from] >>> BLOCK_BITS;
      int to = from;
      while (to < keys.length && keys[to] >>> BLOCK_BITS == block) {
        to++;
      }
      if (to - from > DENSE) {
        leaf[0]++;
        leaf[size] = block;
        for (int i = from; i < to; i++) {
          leaf[size + 1 + word(keys[i])] |= 1L << keys[i];
        }
        size += DENSE;
      } else {
        System.arraycopy(keys, from, keys, sparse, to - from);
        sparse += to - from;
      }
      from = to;
    }
    System.arraycopy(keys, 0, leaf, size, sparse);
    return Arrays.copyOf(leaf, size + sparse);
  }

  /**
   * Writes each leaf that was touched since an ancestor, even if it is as it was. So what is
   * written also leads here from any set in between.
   */
  void writeChanges(MemberSet older, DataOutputStream out) throws IOException {
    for (int branch = 0; branch < FAN; branch++) {
      for (int i = 0; i < FAN && branches[branch] != older.branches[branch]; i++) {
        long[] leaf = branches[branch][i];
        if (leaf != older.branches[branch][i]) {
          ByteBuffer bytes = ByteBuffer.allocate((leaf.length + 2) * MAX_NUMBER_BYTES);
          putNumber(bytes, 1 + branch * FAN + i);
          write(leaf, bytes);
          out.write(bytes.array(), 0, bytes.position());
        }
      }
    }
    out.writeByte(END);
  }

  private static void write(long[] leaf, ByteBuffer out) {
    int sparse = sparseStart(leaf);
    putNumber(out, leaf.length);
    putNumber(out, leaf[0]);
    for (int at = 1; at < sparse; at++) {
      out.putLong(leaf[at]);
    }
    for (int at = sparse; at < leaf.length; at++) {
      putNumber(out, leaf[at] - (at == sparse ? 0 : leaf[at - 1]));
    }
  }

  private static void putNumber(ByteBuffer out, long number) {
    long rest = number;
    for (; (rest >>> 7) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  private static long getNumber(ByteBuffer in) {
    long number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }

  MemberSet readChanges(ByteBuffer in) {
    long[][][] next = branches.clone();
    for (long number = getNumber(in); number != END; number = getNumber(in)) {
      long[] leaf = new long[Objects.checkIndex((int) getNumber(in), in.remaining())];
      leaf[0] = getNumber(in);
      int sparse = sparseStart(leaf);
      for (int at = 1; at < leaf.length; at++) {
        leaf[at] = at < sparse ? in.getLong() : getNumber(in) + (at == sparse ? 0 : leaf[at - 1]);
      }
      put(next, (int) number - 1, leaf);
    }
    return successor(next);
  }
}
