package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The types that a value has alike as a parameter of the driver's and as an array's element. */
public enum ArrayType {
  INT8(Long.class),
  INT4(Integer.class),
  INT2(Short.class),
  FLOAT8(Double.class),
  BOOL(Boolean.class),
  VARCHAR(String.class),
  BYTEA(byte[].class),
  NUMERIC(String.class),
  UUID(String.class),
  DATE(String.class),
  TIMESTAMP(String.class),
  TIMESTAMPTZ(String.class),
  JSON(String.class),
  JSONB(String.class),
  /** Text that the server reads in the type that its place in the statement calls for. */
  UNSPECIFIED(String.class);

  private static final Map<String, ArrayType> BY_NAME =
      Maps.uniqueIndex(List.of(values()), type -> Ascii.toLowerCase(type.name()));

  /** What the driver takes an array of. Values of another class go as their text. */
  final Class<?> element;

  ArrayType(Class<?> element) {
    this.element = element;
  }

  /** The name of the elements' type in SQL. */
  String sent() {
    return (this == UNSPECIFIED ? VARCHAR : this).name();
  }

  /** Null if the value has none of these types, or cannot be read. */
  static @Nullable ArrayType of(Parameters.@Nullable Value value) {
    ArrayType type = value == null ? null : BY_NAME.get(value.type());
    if (value == null || type == null || value.isNull()) {
      return type;
    }
    Object plain = value.plain();
    return type.element.isInstance(plain) || (plain != null && type.element == String.class)
        ? type
        : null;
  }
}
