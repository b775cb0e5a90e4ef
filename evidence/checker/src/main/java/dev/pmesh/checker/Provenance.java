package dev.pmesh.checker;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The categories that a payload really came from, as positions in {@link Rulebook#categories}. It
 * travels inside payloads, where the mesh never looks. Immutable.
 */
public final class Provenance {
  public static final Provenance NONE = new Provenance(new BitSet());

  private static final int MAX_INDEX = (1 << 14) - 1;

  private final BitSet set;

  private Provenance(BitSet set) {
    this.set = set;
  }

  /** From positions in the list of categories, each below 16,384. */
  public static Provenance of(int... indexes) {
    var set = new BitSet();
    for (int index : indexes) {
      set.set(checked(index));
    }
    return new Provenance(set);
  }

  /** From a bit set in the form of {@link BitSet#valueOf(byte[])}. */
  public static Provenance fromBitmap(byte[] bitmap) {
    return new Provenance(BitSet.valueOf(bitmap));
  }

  /** The form of {@link BitSet#toByteArray}, which a database can join with a bitwise or. */
  public byte[] toBitmap() {
    return set.toByteArray();
  }

  /** Reads what {@link #writeTo} wrote, and leaves the buffer after it. */
  public static Provenance readFrom(ByteBuffer in) {
    var set = new BitSet();
    long index = -1;
    for (long gap = Numbers.get(in); gap != 0; gap = Numbers.get(in)) {
      index += gap;
      set.set(checked(index));
    }
    return new Provenance(set);
  }

  /** Writes the gaps between its positions and a zero, in at most {@link #maxBytes} bytes. */
  public void writeTo(ByteBuffer out) {
    int previous = -1;
    for (int index = set.nextSetBit(0); index >= 0; index = set.nextSetBit(index + 1)) {
      Numbers.put(out, index - previous);
      previous = index;
    }
    out.put((byte) 0);
  }

  /** Enough room for {@link #writeTo}. */
  public int maxBytes() {
    return 2 * set.cardinality() + 2;
  }

  /** The provenance of something made from both. */
  public Provenance join(Provenance other) {
    if (containsAll(other)) {
      return this;
    }
    BitSet both = (BitSet) set.clone();
    both.or(other.set);
    return new Provenance(both);
  }

  /** This provenance less the other's categories. */
  public Provenance without(Provenance other) {
    BitSet rest = (BitSet) set.clone();
    rest.andNot(other.set);
    return new Provenance(rest);
  }

  /** Whether it has every category of the other. */
  public boolean containsAll(Provenance other) {
    for (int index = other.next(0); index >= 0; index = other.next(index + 1)) {
      if (!set.get(index)) {
        return false;
      }
    }
    return true;
  }

  /** Its positions, in order. */
  public IntStream indexes() {
    return set.stream();
  }

  int next(int from) {
    return set.nextSetBit(from);
  }

  private static int checked(long index) {
    if (index < 0 || index > MAX_INDEX) {
      throw new IllegalArgumentException("category " + index + " is not from 0 to " + MAX_INDEX);
    }
    return (int) index;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Provenance provenance && set.equals(provenance.set);
  }

  @Override
  public int hashCode() {
    return set.hashCode();
  }

  @Override
  public String toString() {
    return set.toString();
  }
}
