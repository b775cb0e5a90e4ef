package dev.pmesh.kafka.internal.label;

import com.google.common.primitives.Ints;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Seal;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.policy.Policy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The label's place in a record: one header, sealed to the topic, the key, the value and the other
 * headers. The topic is in the seal because a join that only filters passes one side on unchanged,
 * header and all, although its being there says something of the other side.
 *
 * <p>The seal follows the label's {@linkplain Policy#meaning meaning}, since a record may outlive
 * the roots that gave out its ids.
 */
public final class LabelHeader {
  /** Short, because every record repeats it. */
  public static final String NAME = "pm";

  private static final int MEANING_BYTES = 3;

  /** The first bit. Format 1 has no meaning, and starts with a label, whose first bit is clear. */
  private static final int FORMAT_2 = 1 << Policy.MEANING_BITS;

  private LabelHeader() {}

  /** Adds the label to a record whose other headers are final. */
  public static void add(
      Headers headers,
      byte @Nullable [] key,
      byte @Nullable [] value,
      Topic topic,
      Label label,
      Policy policy) {
    Stamp stamp =
        Stamp.of(topic, topic.under(policy).stored(label, key, headers), policy.meaning(label));
    headers.add(NAME, stamp.header(key, value, others(FetchedHeaders.all(headers))));
  }

  private static List<Header> others(List<Header> all) {
    if (all.isEmpty()) {
      return all;
    }
    List<Header> others = new ArrayList<>(all.size());
    for (Header header : all) {
      if (!FetchedHeaders.isLabel(header)) {
        others.add(header);
      }
    }
    return others;
  }

  public static boolean isOn(ConsumerRecord<byte[], byte[]> record) {
    return record.headers().lastHeader(NAME) != null;
  }

  /**
   * Removes a sound label from a record, or gives null if it is missing, damaged or doubled, or if
   * its ids now mean something else.
   *
   * @throws RefusedException if the label is newer than the policy held
   */
  public static @Nullable Label take(
      ConsumerRecord<byte[], byte[]> record, Topic topic, Gate gate, Policy policy) {
    List<Header> all = FetchedHeaders.all(record.headers());
    int at = 0;
    int copies = 0;
    for (int i = 0; i < all.size(); i++) {
      if (FetchedHeaders.isLabel(all.get(i))) {
        at = i;
        copies++;
      }
    }
    ByteBuffer sealed = copies == 1 ? FetchedHeaders.value(all.get(at)) : null;
    if (sealed == null) {
      return null;
    }
    try {
      Label label =
          sealed.hasRemaining() && sealed.get(sealed.position()) == Stamp.FORMAT
              ? open(sealed, record, all.size() == 1 ? List.of() : others(all), topic, gate, policy)
              : openEarlier(Utils.toArray(sealed), record, topic, gate, policy);
      all.remove(at);
      return label;
    } catch (LabelFormatException damaged) {
      return null;
    }
  }

  private static Label open(
      ByteBuffer header,
      ConsumerRecord<byte[], byte[]> record,
      List<Header> others,
      Topic topic,
      Gate gate,
      Policy policy) {
    int end = header.arrayOffset() + header.limit();
    Stamp stamp = Stamp.in(topic, header.array(), end - header.remaining(), end);
    if (!stamp.seals(header.array(), end, record.key(), record.value(), others)) {
      throw new LabelFormatException("the label's checksum does not match the record");
    }
    return requireMeaning(stamp.label, stamp.meaning, gate, policy);
  }

  private static Label openEarlier(
      byte[] header, ConsumerRecord<byte[], byte[]> record, Topic topic, Gate gate, Policy policy) {
    if (header.length <= MEANING_BYTES || header[0] >= 0) {
      return Seal.open(header, topic.nameBytes, record.key(), record.value());
    }
    byte[] prefix = Arrays.copyOf(header, MEANING_BYTES);
    Seal.verify(MEANING_BYTES, header, prefix, topic.nameBytes, record.key(), record.value());
    Label label =
        Label.decode(header, MEANING_BYTES, header.length - Seal.CHECKSUM_BYTES - MEANING_BYTES);
    int marked = Ints.fromBytes((byte) 0, header[0], header[1], header[2]);
    return requireMeaning(label, marked & ~FORMAT_2, gate, policy);
  }

  private static Label requireMeaning(Label label, int meaning, Gate gate, Policy policy) {
    if (!policy.knows(label)) {
      throw gate.refuse(RefusedException.Reason.STALE_POLICY).await();
    }
    if (!policy.keepsMeaning(label, meaning)) {
      throw new LabelFormatException("the label's ids have been given to other names");
    }
    return label;
  }
}
