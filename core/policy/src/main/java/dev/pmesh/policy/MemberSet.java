package dev.pmesh.policy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * An immutable set of members' keys, which shares with its successors all that a change left alone.
 * Each key has its <i>place</i> in one of 65,536 {@link Leaves}. It takes 8 bytes at most, and 60
 * million in a row take 9 MB.
 */
final class MemberSet {
  static final int PLACES = 1 << 16;
  static final long[] NO_KEYS = {};

  /**
   * Leaves in a branch. An edition's keys are scattered, so each copies a branch of its own, which
   * the collector then has to trace and move. See journal/slow-fences.md.
   */
  private static final int FAN = 16;

  private static final int BRANCHES = PLACES / FAN;
  private static final int END = 0;
  private static final byte[] NO_LEAF = Leaves.pack(0, NO_KEYS, 0);
  private static final byte[][] NO_LEAVES = filled(new byte[FAN][], NO_LEAF);

  static final MemberSet EMPTY = new MemberSet(filled(new byte[BRANCHES][][], NO_LEAVES), 0, 0);

  private final byte[][][] branches;

  /** A hash of the keys, however they came to be here. */
  final long digest;

  final long size;

  private MemberSet(byte[][][] branches, long digest, long size) {
    this.size = size;
    this.branches = branches;
    this.digest = digest;
  }

  static long hash(long... words) {
    long hash = 0;
    for (long word : words) {
      hash = mix(hash, word);
    }
    return hash;
  }

  static long mix(long before, long word) {
    long hash = before + word + 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }

  private static <T> T[] filled(T[] array, T value) {
    Arrays.fill(array, value);
    return array;
  }

  /** The first 67 million keys get a leaf for each block. */
  static int place(long key) {
    long block = key >>> Leaves.BLOCK_BITS;
    return (int) (block + (((block >>> 16) * 0x9E3779B97F4A7C15L) >>> 48)) & (PLACES - 1);
  }

  /** Some bits, with 16 of them changed so that they have the same place as a key. */
  static long beside(long key, long bits) {
    long others = bits & ~((PLACES - 1L) << Leaves.BLOCK_BITS);
    return others | (((place(key) - place(others)) & (PLACES - 1L)) << Leaves.BLOCK_BITS);
  }

  private byte[] leaf(int place) {
    return branches[place / FAN][place % FAN];
  }

  boolean contains(long key) {
    return size > 0 && Leaves.contains(leaf(place(key)), key);
  }

  /** In no order. */
  LongStream keys() {
    return Arrays.stream(branches)
        .filter(branch -> branch != NO_LEAVES)
        .flatMap(Arrays::stream)
        .flatMapToLong(leaf -> Arrays.stream(Leaves.keys(leaf)));
  }

  /** With the keys that map to true, and without those that map to false. */
  MemberSet with(Map<Long, Boolean> changes) {
    return with(wanted(changes, true), wanted(changes, false));
  }

  static long[] wanted(Map<Long, Boolean> changes, boolean wanted) {
    return changes.entrySet().stream()
        .filter(change -> change.getValue() == wanted)
        .mapToLong(Map.Entry::getKey)
        .toArray();
  }

  /** Those of some keys that it has, or else those that it lacks. */
  long[] among(long[] keys, boolean has) {
    if (size == 0) {
      return has ? NO_KEYS : keys;
    }
    long[] some = new long[keys.length];
    int count = 0;
    for (long key : keys) {
      if (contains(key) == has) {
        some[count++] = key;
      }
    }
    return Arrays.copyOf(some, count);
  }

  /** With some keys, and without others. */
  MemberSet with(long[] added, long[] removed) {
    Grouped in = new Grouped(added);
    Grouped out = new Grouped(removed);
    byte[][] changed = new byte[Math.min(PLACES, added.length + removed.length)][];
    int count = 0;
    for (int place = Math.min(in.place(), out.place());
        place < PLACES;
        place = Math.min(in.place(), out.place())) {
      byte[] leaf = Leaves.with(leaf(place), place, in.take(place), out.take(place));
      if (!Arrays.equals(leaf, leaf(place))) {
        changed[count++] = leaf;
      }
    }
    return replacing(Arrays.copyOf(changed, count));
  }

  /** Keys by their places. */
  private static final class Grouped {
    private final long[] keys;

    /** Each key's place, and then its position. */
    private final long[] order;

    private int next;

    Grouped(long[] keys) {
      this.keys = keys;
      order = new long[keys.length];
      Arrays.setAll(order, i -> ((long) MemberSet.place(keys[i]) << Integer.SIZE) | i);
      Arrays.sort(order);
    }

    int place() {
      return next < order.length ? (int) (order[next] >>> Integer.SIZE) : PLACES;
    }

    long[] take(int place) {
      int from = next;
      while (place() == place) {
        next++;
      }
      if (next == from) {
        return NO_KEYS;
      }
      if (next == from + 1) {
        return new long[] {keys[(int) order[from]]};
      }
      long[] some = new long[next - from];
      Arrays.setAll(some, i -> keys[(int) order[from + i]]);
      Arrays.sort(some);
      return some;
    }
  }

  private MemberSet replacing(byte[][] leaves) {
    if (leaves.length == 0) {
      return this;
    }
    byte[][][] next = branches.clone();
    long sum = digest;
    long count = size;
    for (byte[] leaf : leaves) {
      int place = Leaves.place(leaf);
      int branch = place / FAN;
      if (next[branch] == branches[branch]) {
        next[branch] = branches[branch].clone();
      }
      byte[] old = next[branch][place % FAN];
      sum += Leaves.hash(leaf) - Leaves.hash(old);
      count += Leaves.size(leaf) - Leaves.size(old);
      next[branch][place % FAN] = leaf;
    }
    return new MemberSet(next, sum, count);
  }

  /**
   * The places of the leaves that were touched since an ancestor, even if they are as they were.
   */
  BitSet touchedSince(MemberSet older) {
    BitSet places = new BitSet();
    for (int branch = 0; branch < BRANCHES && branches != older.branches; branch++) {
      for (int i = 0; i < FAN && branches[branch] != older.branches[branch]; i++) {
        if (branches[branch][i] != older.branches[branch][i]) {
          places.set(branch * FAN + i);
        }
      }
    }
    return places;
  }

  /** The keys that only one of the two has, in no order. It is quick for a near ancestor. */
  LongStream differences(MemberSet older) {
    return touchedSince(older).stream()
        .boxed()
        .flatMapToLong(
            place ->
                LongStream.concat(
                    Arrays.stream(older.among(Leaves.keys(leaf(place)), false)),
                    Arrays.stream(among(Leaves.keys(older.leaf(place)), false))));
  }

  /**
   * Writes the leaves at some places.
   *
   * @param shared as they lie in memory, which copies nothing, or else in the shorter form
   */
  void writeLeaves(BitSet places, boolean shared, ByteSink out) {
    for (int place = places.nextSetBit(0); place >= 0; place = places.nextSetBit(place + 1)) {
      byte[] leaf = leaf(place);
      if (shared) {
        out.put(leaf == NO_LEAF ? Leaves.pack(place, NO_KEYS, 0) : leaf);
      } else {
        out.putNumber(1 + place);
        Leaves.writeSteps(leaf, out);
      }
    }
    if (shared) {
      out.putInt(END);
    } else {
      out.putByte(END);
    }
  }

  MemberSet readLeaves(boolean shared, ByteSource in) {
    List<byte[]> leaves = new ArrayList<>();
    while (true) {
      long number = shared ? Integer.reverseBytes(in.getInt()) : in.getNumber();
      if (number == END) {
        return replacing(leaves.toArray(byte[][]::new));
      }
      int place = (int) Objects.checkIndex(number - 1, PLACES);
      leaves.add(shared ? Leaves.read(place, in) : Leaves.readSteps(place, in));
    }
  }
}
