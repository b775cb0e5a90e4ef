package dev.pmesh.cli.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A message as plain maps and lists. Protobuf's own JSON would print versions as strings, and
 * incarnations as decimals that no other output matches.
 */
final class Fields {
  private Fields() {}

  static Map<String, Object> of(Message message) {
    Map<String, Object> fields = new LinkedHashMap<>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (!field.hasPresence() || message.hasField(field)) {
        fields.put(field.getJsonName(), plain(field, message.getField(field)));
      }
    }
    return fields;
  }

  private static Object plain(FieldDescriptor field, Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(each -> plain(field, each)).toList();
    }
    return switch (field.getType()) {
      case MESSAGE -> of((Message) value);
      case ENUM -> ((EnumValueDescriptor) value).getName();
      case FIXED64 -> Long.toHexString((Long) value);
      case BYTES -> ((ByteString) value).toByteArray();
      default -> value;
    };
  }
}
