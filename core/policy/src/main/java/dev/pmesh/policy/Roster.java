package dev.pmesh.policy;

import java.util.Arrays;
import java.util.Collections;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys of more members than a label's bytes can name. They lie in sorted buckets, and a union
 * shares each bucket that it leaves alone, so a zone can gain a scan's members row by row.
 */
final class Roster {
  private static final int BUCKET_BITS = 6;
  private static final long[][] NO_BUCKETS =
      Collections.nCopies(1 << BUCKET_BITS, new long[0]).toArray(long[][]::new);

  private final long[][] buckets;
  final int size;

  /** Computed on first use. */
  private int hash;

  /**
   * The buckets of the last two that it was found to contain. A request asks the same of a shared
   * place at each use. A race only repeats the work.
   */
  private @Nullable Object contained;

  private @Nullable Object containedBefore;

  private Roster(long[][] buckets, int size) {
    this.buckets = buckets;
    this.size = size;
  }

  /** Of keys that all differ. */
  static Roster of(long[] keys) {
    long[][] buckets = NO_BUCKETS.clone();
    for (long key : keys) {
      buckets[bucket(key)] = union(buckets[bucket(key)], new long[] {key});
    }
    return new Roster(buckets, keys.length);
  }

  private static int bucket(long key) {
    return (int) (MemberSet.hash(key) >>> (Long.SIZE - BUCKET_BITS));
  }

  boolean contains(long key) {
    return Arrays.binarySearch(buckets[bucket(key)], key) >= 0;
  }

  boolean containsAll(Roster other) {
    Object wanted = other.buckets;
    if (wanted == buckets || wanted == contained || wanted == containedBefore) {
      return true;
    }
    boolean all = other.size <= size;
    for (int i = 0; all && i < buckets.length; i++) {
      all = missing(buckets[i], other.buckets[i]) == 0;
    }
    if (all) {
      containedBefore = contained;
      contained = wanted;
    }
    return all;
  }

  boolean allBuckets(Predicate<long[]> test) {
    return Arrays.stream(buckets).allMatch(test);
  }

  Roster union(Roster other) {
    long[][] both = new long[buckets.length][];
    int count = 0;
    for (int i = 0; i < both.length; i++) {
      both[i] = union(buckets[i], other.buckets[i]);
      count += both[i].length;
    }
    return new Roster(both, count);
  }

  /** Of two sorted arrays. If one has all the keys, it is returned itself. */
  static long[] union(long[] some, long[] others) {
    int size = some.length + missing(some, others);
    if (size == some.length || size == others.length) {
      return size == some.length ? some : others;
    }
    long[] all = new long[size];
    for (int at = 0, i = 0, j = 0; at < size; at++) {
      all[at] =
          j == others.length || (i < some.length && some[i] < others[j]) ? some[i] : others[j];
      i += i < some.length && some[i] == all[at] ? 1 : 0;
      j += j < others.length && others[j] == all[at] ? 1 : 0;
    }
    return all;
  }

  /** How many of the wanted keys a sorted array lacks. */
  private static int missing(long[] held, long[] wanted) {
    int count = 0;
    for (int i = 0, j = 0; held != wanted && j < wanted.length; j++) {
      while (i < held.length && held[i] < wanted[j]) {
        i++;
      }
      count += i < held.length && held[i] == wanted[j] ? 0 : 1;
    }
    return count;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Roster roster && size == roster.size && containsAll(roster);
  }

  @Override
  public int hashCode() {
    int known = hash;
    if (known == 0) {
      known = Arrays.deepHashCode(buckets);
      hash = known;
    }
    return known;
  }
}
