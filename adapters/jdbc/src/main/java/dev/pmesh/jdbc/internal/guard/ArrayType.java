package dev.pmesh.jdbc.internal.guard;

import java.math.BigDecimal;
import java.sql.Types;
import org.jspecify.annotations.Nullable;

/** The types that a value has alike as a parameter of the driver's and as an array's element. */
enum ArrayType {
  INT8(Long.class),
  INT4(Integer.class),
  INT2(Short.class),
  FLOAT8(Double.class),
  BOOL(Boolean.class),
  VARCHAR(String.class),
  BYTEA(byte[].class),
  NUMERIC(String.class),
  UUID(String.class),
  /** Text that the server reads in the type that its place in the statement calls for. */
  UNTYPED(String.class);

  /** What the driver takes an array of. Values of another class go as their text. */
  final Class<?> element;

  ArrayType(Class<?> element) {
    this.element = element;
  }

  /** The name of the elements' type in SQL. */
  String sent() {
    return (this == UNTYPED ? VARCHAR : this).name();
  }

  /** The type of a setter's value, or null if it is none of these. */
  static @Nullable ArrayType of(String setter, Object[] arguments) {
    return switch (setter) {
      case "setLong" -> INT8;
      case "setInt" -> INT4;
      case "setShort" -> INT2;
      case "setDouble" -> FLOAT8;
      case "setBoolean" -> BOOL;
      case "setString" -> VARCHAR;
      case "setBytes" -> BYTEA;
      case "setBigDecimal" -> NUMERIC;
      case "setObject" -> {
        if (arguments.length == 2) {
          yield ofValue(arguments[1]);
        }
        boolean untyped = arguments.length == 3 && arguments[2].equals(Types.OTHER);
        yield untyped && arguments[1] instanceof String ? UNTYPED : null;
      }
      case "setNull" -> arguments.length == 2 ? ofNull((Integer) arguments[1]) : null;
      default -> null;
    };
  }

  private static @Nullable ArrayType ofValue(@Nullable Object value) {
    if (value instanceof BigDecimal) {
      return NUMERIC;
    } else if (value instanceof java.util.UUID) {
      return UUID;
    } else if (value instanceof String) {
      return VARCHAR;
    }
    for (ArrayType type : values()) {
      if (type.element.isInstance(value)) {
        return type;
      }
    }
    return null;
  }

  private static @Nullable ArrayType ofNull(int code) {
    return switch (code) {
      case Types.BIGINT -> INT8;
      case Types.INTEGER -> INT4;
      case Types.SMALLINT -> INT2;
      case Types.DOUBLE -> FLOAT8;
      case Types.BOOLEAN -> BOOL;
      case Types.VARCHAR -> VARCHAR;
      case Types.BINARY, Types.VARBINARY -> BYTEA;
      case Types.NUMERIC, Types.DECIMAL -> NUMERIC;
      case Types.OTHER -> UNTYPED;
      default -> null;
    };
  }
}
