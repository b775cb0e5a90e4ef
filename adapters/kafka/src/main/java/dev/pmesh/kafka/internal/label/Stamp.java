package dev.pmesh.kafka.internal.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Seal;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * What the headers of one label in one topic have in common: all but the checksum's end. Recent
 * ones are kept, so most records cost no encoding or decoding. A stamp says nothing of any policy.
 */
final class Stamp {
  /** The first byte. A label's first byte has its own format in the high half. */
  static final byte FORMAT = 3;

  private static final int PREFIX_BYTES = Integer.BYTES;
  private static final int SLOT_BITS = 12;
  private static final int LONGEST_KEPT = 128;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  /** Threads race for the slots, which is safe as a stamp's fields are final. */
  private static final @Nullable Stamp[] WRITTEN = new Stamp[1 << SLOT_BITS];

  private static final @Nullable Stamp[] READ = new Stamp[1 << SLOT_BITS];

  final Label label;
  final int meaning;
  private final byte[] topic;

  /** The header up to its checksum, and then what the checksum covers before the key. */
  private final byte[] bytes;

  private final int checksumAt;

  private Stamp(byte[] topic, Label label, int meaning) {
    this.topic = topic;
    this.label = label;
    this.meaning = meaning;
    byte[] encoded = label.encode();
    int prefix = FORMAT << 24 | meaning;
    this.checksumAt = PREFIX_BYTES + encoded.length;
    ByteBuffer both = ByteBuffer.allocate(2 * (checksumAt + Integer.BYTES) + topic.length);
    both.putInt(prefix).put(encoded);
    both.put(encoded).putInt(PREFIX_BYTES).putInt(prefix).putInt(topic.length).put(topic);
    this.bytes = both.array();
  }

  static Stamp of(Topic topic, Label label, int meaning) {
    int slot = slot(label.hashCode(), topic);
    Stamp kept = WRITTEN[slot];
    return kept != null && kept.isFor(topic) && kept.meaning == meaning && kept.label.equals(label)
        ? kept
        : new Stamp(topic.nameBytes, label, meaning).keptIn(WRITTEN, slot);
  }

  /**
   * That of the header in this part of an array.
   *
   * @throws LabelFormatException if it holds no label
   */
  static Stamp in(Topic topic, byte[] array, int from, int to) {
    int end = to - Seal.CHECKSUM_BYTES;
    if (end <= from + PREFIX_BYTES) {
      throw new LabelFormatException("the header is too short");
    }
    int hash = (int) INT.get(array, end - Integer.BYTES);
    for (int at = from; at < end - Integer.BYTES; at += Integer.BYTES) {
      hash = Integer.rotateLeft(hash * 0x85EBCA6B, 15) + (int) INT.get(array, at);
    }
    int slot = slot(hash, topic);
    Stamp kept = READ[slot];
    if (kept != null
        && kept.isFor(topic)
        && Arrays.equals(kept.bytes, 0, kept.checksumAt, array, from, end)) {
      return kept;
    }
    Label label = Label.decode(array, from + PREFIX_BYTES, end - from - PREFIX_BYTES);
    int meaning = (int) INT.get(array, from) & 0xFFFFFF;
    return new Stamp(topic.nameBytes, label, meaning).keptIn(READ, slot);
  }

  private boolean isFor(Topic other) {
    return topic == other.nameBytes;
  }

  private static int slot(int hash, Topic topic) {
    return ((hash + System.identityHashCode(topic)) * 0x9E3779B9) >>> (Integer.SIZE - SLOT_BITS);
  }

  private Stamp keptIn(@Nullable Stamp[] slots, int slot) {
    if (checksumAt <= LONGEST_KEPT) {
      slots[slot] = this;
    }
    return this;
  }

  byte[] header(byte @Nullable [] key, byte @Nullable [] value, List<Header> others) {
    byte[] header = Arrays.copyOf(bytes, checksumAt + Seal.CHECKSUM_BYTES);
    INT.set(header, checksumAt, checksum(key, value, others));
    return header;
  }

  /** Whether the header that ends here was made for these parts. */
  boolean seals(
      byte[] array, int to, byte @Nullable [] key, byte @Nullable [] value, List<Header> others) {
    return (int) INT.get(array, to - Seal.CHECKSUM_BYTES) == checksum(key, value, others);
  }

  /** That of a {@link Seal} over the prefix, the topic and these. */
  private int checksum(byte @Nullable [] key, byte @Nullable [] value, List<Header> others) {
    CRC32C crc = new CRC32C();
    byte[] length = new byte[Integer.BYTES];
    crc.update(bytes, checksumAt, bytes.length - checksumAt);
    add(crc, length, key);
    add(crc, length, value);
    for (int i = 0; i < others.size(); i++) {
      add(crc, length, others.get(i).key().getBytes(UTF_8));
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
