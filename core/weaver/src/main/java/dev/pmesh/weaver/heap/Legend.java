package dev.pmesh.weaver.heap;

import dev.pmesh.policy.Label;

/**
 * What a row of {@linkplain Headers marks} means: those with one number, and a hash code from
 * {@code first} on.
 */
final class Legend {
  /** The extent of one whose number alone tells the label. */
  static final int ALL_CODES = Integer.MAX_VALUE;

  final int number;
  final int first;
  final Label label;

  /**
   * How many codes it has. While its request may reserve more, it is less than zero: the most that
   * it can come to, negated.
   */
  volatile int extent;

  Legend(int number, int first, int extent, Label label) {
    this.number = number;
    this.first = first;
    this.extent = extent;
    this.label = label;
  }

  /** In the order of numbers, and then of codes. */
  static long key(int number, int hash) {
    return (long) number << Integer.SIZE | hash;
  }

  static boolean has(long firstKey, int extent, long key) {
    return key >= firstKey && key - firstKey < Math.abs(extent);
  }

  long key() {
    return key(number, first);
  }

  boolean has(long key) {
    return has(key(), extent, key);
  }

  /** How many codes will never be another request's, given one that is in use. */
  int settled(int hash) {
    return Math.max(extent, hash - first + 1);
  }
}
