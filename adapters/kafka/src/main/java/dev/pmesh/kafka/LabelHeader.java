package dev.pmesh.kafka;

import com.google.common.primitives.Ints;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Seal;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.policy.Policy;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The label's place in a record: one header, sealed to the topic, the key and the value. The topic
 * is in the seal because a join that only filters passes one side on unchanged, header and all,
 * although its being there says something of the other side.
 *
 * <p>The seal follows the label's {@linkplain Policy#meaning meaning}, since a record may outlive
 * the roots that gave out its ids.
 */
final class LabelHeader {
  /** Short, because every record repeats it. */
  static final String NAME = "pm";

  private static final int MEANING_BYTES = 3;

  /** The first bit. Format 1 has no meaning, and starts with a label, whose first bit is clear. */
  private static final int FORMAT_2 = 1 << Policy.MEANING_BITS;

  private LabelHeader() {}

  static void add(ProducerRecord<byte[], byte[]> record, Topic topic, Label label, Policy policy) {
    if (record.headers().lastHeader(NAME) != null) {
      throw new IllegalArgumentException(
          "the record has a label header already: read it through a guarded consumer");
    }
    int marked = FORMAT_2 | policy.meaning(label);
    byte[] meaning = {(byte) (marked >> 16), (byte) (marked >> 8), (byte) marked};
    byte[] header =
        Seal.seal(MEANING_BYTES, label, meaning, topic.nameBytes, record.key(), record.value());
    System.arraycopy(meaning, 0, header, 0, MEANING_BYTES);
    record.headers().add(NAME, header);
  }

  static boolean isOn(ConsumerRecord<byte[], byte[]> record) {
    return record.headers().lastHeader(NAME) != null;
  }

  /**
   * Removes a sound label from a record, or gives null if it is missing, damaged or doubled, or if
   * its ids now mean something else.
   *
   * @throws RefusedException if the label is newer than the policy held
   */
  static @Nullable Label take(
      ConsumerRecord<byte[], byte[]> record, Topic topic, Gate gate, Policy policy) {
    byte[] sealed = null;
    int copies = 0;
    for (Header header : record.headers()) {
      if (header.key().equals(NAME)) {
        sealed = header.value();
        copies++;
      }
    }
    if (sealed == null || copies > 1) {
      return null;
    }
    try {
      Label label =
          sealed.length > MEANING_BYTES && sealed[0] < 0
              ? open(sealed, record, topic, gate, policy)
              : Seal.open(sealed, topic.nameBytes, record.key(), record.value());
      record.headers().remove(NAME);
      return label;
    } catch (LabelFormatException damaged) {
      return null;
    }
  }

  private static Label open(
      byte[] header, ConsumerRecord<byte[], byte[]> record, Topic topic, Gate gate, Policy policy) {
    byte[] meaning = {header[0], header[1], header[2]};
    Seal.verify(MEANING_BYTES, header, meaning, topic.nameBytes, record.key(), record.value());
    int end = header.length - Seal.CHECKSUM_BYTES;
    Label label = Label.decode(header, MEANING_BYTES, end - MEANING_BYTES);
    if (!policy.knows(label)) {
      throw gate.refuse(RefusedException.Reason.STALE_POLICY).await();
    }
    int marked = Ints.fromBytes((byte) 0, header[0], header[1], header[2]);
    if (!policy.keepsMeaning(label, marked & ~FORMAT_2)) {
      throw new LabelFormatException("the label's ids have been given to other names");
    }
    return label;
  }
}
