package dev.pmesh.kafka.internal.label;

import com.google.common.primitives.Ints;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Seal;
import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.LabelFormatException;
import dev.pmesh.policy.Policy;
import java.nio.ByteBuffer;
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

  /** The first byte of a store's seal. A label's has its own format in the high half. */
  private static final byte FORMAT_3 = 3;

  private LabelHeader() {}

  /** Adds the label to a record whose other headers are final. */
  public static void add(
      Headers headers, byte @Nullable [] key, byte @Nullable [] value, Store.Write write) {
    headers.add(NAME, write.seal(RecordItem.of(key, value, headers)));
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
  public static @Nullable Label take(RecordItem.Read record, Topic topic) {
    List<Header> all = FetchedHeaders.all(record.raw.headers());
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
    Label label =
        sealed.hasRemaining() && sealed.get(sealed.position()) == FORMAT_3
            ? topic.store.open(record, sealed)
            : openEarlier(Utils.toArray(sealed), record, topic);
    if (label != null) {
      all.remove(at);
    }
    return label;
  }

  private static @Nullable Label openEarlier(byte[] header, Item record, Topic topic) {
    try {
      if (header.length <= MEANING_BYTES || header[0] >= 0) {
        return Seal.open(header, topic.nameBytes, record.key(), record.value());
      }
      byte[] prefix = Arrays.copyOf(header, MEANING_BYTES);
      Seal.verify(MEANING_BYTES, header, prefix, topic.nameBytes, record.key(), record.value());
      Label label =
          Label.decode(header, MEANING_BYTES, header.length - Seal.CHECKSUM_BYTES - MEANING_BYTES);
      int marked = Ints.fromBytes((byte) 0, header[0], header[1], header[2]);
      return topic.boundary.keepsMeaning(label, marked & ~FORMAT_2) ? label : null;
    } catch (LabelFormatException damaged) {
      return null;
    }
  }
}
