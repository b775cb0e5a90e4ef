package dev.pmesh.kafka.internal.label;

import dev.pmesh.kafka.internal.client.ClientFields;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Reads a header that is still in the fetch's buffer. Kafka's accessors each take a lock and keep
 * what they decode, which costs half as much as the rest of a small record.
 */
final class FetchedHeaders {
  private static final VarHandle NAME = ClientFields.handle(RecordHeader.class, "keyBuffer");
  private static final VarHandle VALUE = ClientFields.handle(RecordHeader.class, "valueBuffer");

  private FetchedHeaders() {}

  static boolean isLabel(Header header) {
    ByteBuffer name = header instanceof RecordHeader own ? (ByteBuffer) NAME.get(own) : null;
    if (name == null) {
      return header.key().equals(LabelHeader.NAME);
    }
    return name.remaining() == LabelHeader.NAME.length()
        && name.get(name.position()) == LabelHeader.NAME.charAt(0)
        && name.get(name.position() + 1) == LabelHeader.NAME.charAt(1);
  }

  static byte @Nullable [] value(Header header) {
    ByteBuffer value = header instanceof RecordHeader own ? (ByteBuffer) VALUE.get(own) : null;
    return value == null ? header.value() : Utils.toArray(value);
  }
}
