package dev.pmesh.audit.store;

import java.nio.ByteBuffer;

/**
 * One entry of a segment's index.
 *
 * @param major an incarnation, or the hash of a term
 * @param minor the sequence after the last one, or a time
 * @param offset where the batch's frame starts in the log
 * @param count how many ids the entry spans
 */
record Key(long major, long minor, int offset, int count) implements Comparable<Key> {
  static final int BYTES = 24;

  /** Sorts before every entry with these two numbers. */
  static Key before(long major, long minor) {
    return new Key(major, minor, -1, 0);
  }

  static Key get(ByteBuffer bytes, int at) {
    return new Key(
        bytes.getLong(at), bytes.getLong(at + 8), bytes.getInt(at + 16), bytes.getInt(at + 20));
  }

  void put(ByteBuffer bytes) {
    bytes.putLong(major).putLong(minor).putInt(offset).putInt(count);
  }

  @Override
  public int compareTo(Key other) {
    if (major != other.major) {
      return Long.compare(major, other.major);
    }
    return minor != other.minor
        ? Long.compare(minor, other.minor)
        : Integer.compare(offset, other.offset);
  }
}
