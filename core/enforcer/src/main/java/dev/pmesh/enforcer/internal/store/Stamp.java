package dev.pmesh.enforcer.internal.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Seal;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What the seals of one label in one store have in common: all but the checksum's end. Recent ones
 * are kept, so most items cost no encoding or decoding. A stamp says nothing of any policy.
 */
public final class Stamp {
  /** The first byte. A label's first byte has its own format in the high half. */
  public static final byte FORMAT = 3;

  private static final int PREFIX_BYTES = Integer.BYTES;
  private static final int SLOT_BITS = 12;
  private static final int LONGEST_KEPT = 128;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** Threads race for the slots, which is safe as a stamp's fields are final. */
  private static final @Nullable Stamp[] WRITTEN = new Stamp[1 << SLOT_BITS];

  private static final @Nullable Stamp[] READ = new Stamp[1 << SLOT_BITS];

  public final Label label;
  public final int meaning;
  private final byte[] store;

  /** The seal up to its checksum, and then what the checksum covers before the key. */
  private final byte[] bytes;

  private final int checksumAt;

  private Stamp(byte[] store, Label label, int meaning) {
    this.store = store;
    this.label = label;
    this.meaning = meaning;
    byte[] encoded = label.encode();
    int prefix = FORMAT << 24 | meaning;
    this.checksumAt = PREFIX_BYTES + encoded.length;
    ByteBuffer both = ByteBuffer.allocate(2 * (checksumAt + Integer.BYTES) + store.length);
    both.putInt(prefix).put(encoded);
    both.put(encoded).putInt(PREFIX_BYTES).putInt(prefix).putInt(store.length).put(store);
    this.bytes = both.array();
  }

  /** Takes the store's name, always as the same array. */
  public static Stamp of(byte[] store, Label label, int meaning) {
    int slot = slot(label.hashCode(), store);
    Stamp kept = WRITTEN[slot];
    return kept != null
            && kept.store == store
            && kept.meaning == meaning
            && kept.label.equals(label)
        ? kept
        : new Stamp(store, label, meaning).keptIn(WRITTEN, slot);
  }

  /**
   * That of the seal in this part of an array.
   *
   * @throws LabelFormatException if it holds no label
   */
  public static Stamp in(byte[] store, byte[] array, int from, int to) {
    int end = to - Seal.CHECKSUM_BYTES;
    if (end <= from + PREFIX_BYTES || array[from] != FORMAT) {
      throw new LabelFormatException("the seal is too short, or of another format");
    }
    int hash = (int) INT.get(array, end - Integer.BYTES);
    for (int at = from; at < end - Integer.BYTES; at += Integer.BYTES) {
      hash = Integer.rotateLeft(hash * 0x85EBCA6B, 15) + (int) INT.get(array, at);
    }
    int slot = slot(hash, store);
    Stamp kept = READ[slot];
    if (kept != null
        && kept.store == store
        && Arrays.equals(kept.bytes, 0, kept.checksumAt, array, from, end)) {
      return kept;
    }
    Label label = Label.decode(array, from + PREFIX_BYTES, end - from - PREFIX_BYTES);
    int meaning = (int) INT.get(array, from) & 0xFFFFFF;
    return new Stamp(store, label, meaning).keptIn(READ, slot);
  }

  private static int slot(int hash, byte[] store) {
    return ((hash + System.identityHashCode(store)) * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
  }

  private Stamp keptIn(@Nullable Stamp[] slots, int slot) {
    if (checksumAt <= LONGEST_KEPT) {
      slots[slot] = this;
    }
    return this;
  }

  public byte[] seal(Item item) {
    byte[] seal = Arrays.copyOf(bytes, checksumAt + Seal.CHECKSUM_BYTES);
    INT.set(seal, checksumAt, checksum(item));
    return seal;
  }

  /** Whether the seal that ends here was made for this item. */
  public boolean seals(byte[] array, int to, Item item) {
    return (int) INT.get(array, to - Seal.CHECKSUM_BYTES) == checksum(item);
  }

  /** That of a {@link Seal} over the prefix, the store and the item. */
  private int checksum(Item item) {
    CRC32C crc = new CRC32C();
    byte[] length = new byte[Integer.BYTES];
    crc.update(bytes, checksumAt, bytes.length - checksumAt);
    add(crc, length, item.key());
    add(crc, length, item.value());
    List<Item.Field> others = item.fields();
    for (int i = 0; i < others.size(); i++) {
      add(crc, length, others.get(i).name().getBytes(UTF_8));
      add(crc, length, others.get(i).value());
    }
    return (int) crc.getValue();
  }

  private static void add(CRC32C crc, byte[] length, byte @Nullable [] part) {
    INT.set(length, 0, part == null ? -1 : part.length);
    crc.update(length, 0, length.length);
    if (part != null) {
      crc.update(part, 0, part.length);
    }
  }
}
