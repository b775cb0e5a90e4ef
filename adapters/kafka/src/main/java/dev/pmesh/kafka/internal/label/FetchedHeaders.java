package dev.pmesh.kafka.internal.label;

import dev.pmesh.kafka.internal.client.ClientFields;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Reads a header that is still in the fetch's buffer. Kafka's accessors each take a lock and keep
 * what they decode, which costs half as much as the rest of a small record.
 */
final class FetchedHeaders {
  private static final VarHandle NAME = ClientFields.handle(RecordHeader.class, "keyBuffer");
  private static final VarHandle VALUE = ClientFields.handle(RecordHeader.class, "valueBuffer");
  private static final VarHandle ALL = ClientFields.handle(RecordHeaders.class, "headers");

  private FetchedHeaders() {}

  /** The list itself. Every record of Kafka's has such headers. */
  @SuppressWarnings("unchecked") // That is the field's type.
  static List<Header> all(Headers headers) {
    return (List<Header>) ALL.get((RecordHeaders) headers);
  }

  static boolean isLabel(Header header) {
    ByteBuffer name = header instanceof RecordHeader own ? (ByteBuffer) NAME.get(own) : null;
    if (name == null) {
      return header.key().equals(LabelHeader.NAME);
    }
    return name.remaining() == LabelHeader.NAME.length()
        && name.get(name.position()) == LabelHeader.NAME.charAt(0)
        && name.get(name.position() + 1) == LabelHeader.NAME.charAt(1);
  }

  /** It has an array. Do not move its position. */
  static @Nullable ByteBuffer value(Header header) {
    ByteBuffer value = header instanceof RecordHeader own ? (ByteBuffer) VALUE.get(own) : null;
    return value != null && value.hasArray() ? value : Utils.wrapNullable(header.value());
  }
}
