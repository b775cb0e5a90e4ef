package dev.pmesh.trino.query;

import dev.pmesh.policy.Members;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Who passes a scan, by one edition of the members' choices. Workers get it from the coordinator.
 */
public final class MemberFilter {
  /** Keys below this are looked up in a bitmap, of 32 MB at most. */
  private static final int DENSE = 1 << 28;

  private final boolean byDefault;
  private final boolean lenient;
  private final long[] exceptions;
  private final BitSet dense = new BitSet();

  /** The exceptions are in order. One that is turned away stands for its padded ids too. */
  public MemberFilter(boolean byDefault, long[] exceptions) {
    this(byDefault, false, exceptions);
  }

  /** Turns away just these keys, and no row that only could be theirs. */
  static MemberFilter allBut(long[] keys) {
    return new MemberFilter(true, true, keys);
  }

  private MemberFilter(boolean byDefault, boolean lenient, long[] exceptions) {
    this.lenient = lenient;
    this.byDefault = byDefault;
    this.exceptions = exceptions;
    for (long key : exceptions) {
      if (key >= 0 && key < DENSE) {
        dense.set((int) key);
      }
    }
  }

  public boolean admits(long key) {
    if (key >= 0 && key < DENSE) {
      return dense.get((int) key) != byDefault;
    }
    return byDefault ? !has(key) && (lenient || !has(Members.unpadded(key))) : has(key);
  }

  /** A text that is no id could be anybody's. */
  public boolean admits(String id) {
    return (Members.isId(id) && !Members.isTooWide(id)) ? admits(Members.key(id)) : lenient;
  }

  public boolean admitsUnnamed() {
    return lenient;
  }

  private boolean has(long key) {
    return Arrays.binarySearch(exceptions, key) >= 0;
  }

  public byte[] encode() {
    ByteBuffer bytes = ByteBuffer.allocate(1 + Long.BYTES * exceptions.length);
    bytes.put((byte) (lenient ? 2 : byDefault ? 1 : 0)).asLongBuffer().put(exceptions);
    return bytes.array();
  }

  public static MemberFilter decode(byte[] encoded) {
    ByteBuffer bytes = ByteBuffer.wrap(encoded);
    byte kind = bytes.get();
    long[] exceptions = new long[bytes.remaining() / Long.BYTES];
    bytes.asLongBuffer().get(exceptions);
    return new MemberFilter(kind > 0, kind == 2, exceptions);
  }
}
