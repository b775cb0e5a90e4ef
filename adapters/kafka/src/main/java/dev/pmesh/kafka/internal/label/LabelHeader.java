package dev.pmesh.kafka.internal.label;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Seal;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.policy.Policy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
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

  /**
   * The first byte, before the meaning. A label's first byte has its own format in the high half.
   */
  private static final byte FORMAT_3 = 3;

  private LabelHeader() {}

  /** Adds the label to a record whose other headers are final. */
  public static void add(
      Headers headers,
      byte @Nullable [] key,
      byte @Nullable [] value,
      Topic topic,
      Label label,
      Policy policy) {
    byte[] prefix = Ints.toByteArray(policy.meaning(label));
    prefix[0] = FORMAT_3;
    byte[] header =
        Seal.seal(
            prefix.length,
            topic.under(policy).stored(label),
            covered(prefix, topic, key, value, headers));
    System.arraycopy(prefix, 0, header, 0, prefix.length);
    headers.add(NAME, header);
  }

  private static byte[][] covered(
      byte[] prefix,
      Topic topic,
      byte @Nullable [] key,
      byte @Nullable [] value,
      Iterable<Header> headers) {
    byte[][] parts = {prefix, topic.nameBytes, key, value};
    for (Header header : headers) {
      if (!FetchedHeaders.isLabel(header)) {
        return withOthers(parts, headers);
      }
    }
    return parts;
  }

  private static byte[][] withOthers(byte[][] first, Iterable<Header> headers) {
    List<byte @Nullable []> parts = new ArrayList<>(Arrays.asList(first));
    for (Header header : headers) {
      if (!FetchedHeaders.isLabel(header)) {
        parts.add(header.key().getBytes(UTF_8));
        parts.add(header.value());
      }
    }
    return parts.toArray(new byte[parts.size()][]);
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
    byte[] sealed = null;
    int copies = 0;
    for (Header header : record.headers()) {
      if (FetchedHeaders.isLabel(header)) {
        sealed = FetchedHeaders.value(header);
        copies++;
      }
    }
    if (sealed == null || copies > 1) {
      return null;
    }
    try {
      Label label =
          sealed.length > MEANING_BYTES && (sealed[0] < 0 || sealed[0] == FORMAT_3)
              ? open(sealed, record, topic, gate, policy)
              : Seal.open(sealed, topic.nameBytes, record.key(), record.value());
      for (Iterator<Header> all = record.headers().iterator(); all.hasNext(); ) {
        if (FetchedHeaders.isLabel(all.next())) {
          all.remove();
        }
      }
      return label;
    } catch (LabelFormatException damaged) {
      return null;
    }
  }

  private static Label open(
      byte[] header, ConsumerRecord<byte[], byte[]> record, Topic topic, Gate gate, Policy policy) {
    boolean third = header[0] == FORMAT_3;
    int start = MEANING_BYTES + (third ? 1 : 0);
    Iterable<Header> others = third ? record.headers() : List.of();
    byte[] prefix = Arrays.copyOf(header, start);
    Seal.verify(start, header, covered(prefix, topic, record.key(), record.value(), others));
    Label label = Label.decode(header, start, header.length - Seal.CHECKSUM_BYTES - start);
    if (!policy.knows(label)) {
      throw gate.refuse(RefusedException.Reason.STALE_POLICY).await();
    }
    int marked = Ints.fromBytes((byte) 0, header[start - 3], header[start - 2], header[start - 1]);
    if (!policy.keepsMeaning(label, marked & ~FORMAT_2)) {
      throw new LabelFormatException("the label's ids have been given to other names");
    }
    return label;
  }
}
