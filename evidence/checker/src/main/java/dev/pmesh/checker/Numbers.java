package dev.pmesh.checker;

import java.nio.ByteBuffer;

/** Unsigned numbers in groups of seven bits, lowest first. */
final class Numbers {
  static final int MAX_BYTES = 10;

  private Numbers() {}

  static void put(ByteBuffer out, long value) {
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  static long get(ByteBuffer in) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IllegalArgumentException("a number has more than " + MAX_BYTES + " bytes");
  }
}
