package dev.pmesh.jdbc.internal.guard;

import java.math.BigDecimal;
import java.sql.Array;
import java.sql.Date;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PGobject;

/** The types that the driver declares for the values that can stand for a key. */
final class ParameterTypes {
  /** The server reads such a value in the type that its place in the statement calls for. */
  static final String UNTYPED = "unknown";

  /** By the exact class, as the driver gives its own subclasses other types. */
  private static final Map<Class<?>, String> BY_CLASS =
      Map.ofEntries(
          Map.entry(Long.class, "int8"),
          Map.entry(long.class, "int8"),
          Map.entry(Integer.class, "int4"),
          Map.entry(int.class, "int4"),
          Map.entry(Short.class, "int2"),
          Map.entry(short.class, "int2"),
          Map.entry(Byte.class, "int2"),
          Map.entry(BigDecimal.class, "numeric"),
          Map.entry(String.class, "varchar"),
          Map.entry(UUID.class, "uuid"),
          Map.entry(byte[].class, "bytea"),
          Map.entry(Boolean.class, "bool"),
          Map.entry(Date.class, UNTYPED),
          Map.entry(Timestamp.class, UNTYPED),
          Map.entry(LocalDate.class, "date"),
          Map.entry(LocalDateTime.class, "timestamp"),
          Map.entry(OffsetDateTime.class, "timestamptz"));

  private ParameterTypes() {}

  /** The own name of the type of a setter's value or of its elements, or null if not listed. */
  static @Nullable String of(String setter, Object[] arguments) throws SQLException {
    Object value = arguments[1];
    return switch (setter) {
      case "setLong" -> "int8";
      case "setString" -> "varchar";
      case "setInt",
          "setShort",
          "setByte",
          "setBigDecimal",
          "setBytes",
          "setBoolean",
          "setDate",
          "setTimestamp",
          "setArray" ->
          ofValue(value);
      case "setNull" -> arguments.length == 2 ? ofCode((Integer) value, null) : null;
      case "setObject" -> {
        if (arguments.length == 2) {
          yield value == null ? UNTYPED : ofValue(value);
        }
        yield arguments[2] instanceof Integer code ? ofCode(code, value) : null;
      }
      default -> null;
    };
  }

  /** The name by which the driver looks the value's type up, if the caller gives one. */
  static @Nullable String named(String setter, Object[] arguments) throws SQLException {
    if (arguments[1] instanceof PGobject typed) {
      return typed.getType();
    } else if (arguments[1] instanceof Array array) {
      return array.getBaseTypeName();
    }
    return setter.equals("setNull") && arguments.length > 2 ? (String) arguments[2] : null;
  }

  private static @Nullable String ofCode(int code, @Nullable Object value) throws SQLException {
    return switch (code) {
      case Types.BIGINT -> "int8";
      case Types.INTEGER -> "int4";
      case Types.SMALLINT, Types.TINYINT -> "int2";
      case Types.NUMERIC, Types.DECIMAL -> "numeric";
      case Types.VARCHAR -> "varchar";
      case Types.BOOLEAN -> "bool";
      case Types.OTHER -> value == null || value instanceof String ? UNTYPED : ofOther(value);
      case Types.DATE, Types.TIMESTAMP, Types.TIMESTAMP_WITH_TIMEZONE -> ofTime(code, value);
      case Types.BINARY, Types.VARBINARY -> value instanceof byte[] ? "bytea" : null;
      case Types.ARRAY -> value instanceof Array ? ofValue(value) : null;
      default -> null;
    };
  }

  private static @Nullable String ofOther(Object value) throws SQLException {
    return value instanceof PGobject || value instanceof UUID ? ofValue(value) : null;
  }

  private static @Nullable String ofTime(int code, @Nullable Object value) throws SQLException {
    boolean alike =
        switch (code) {
          case Types.DATE -> value instanceof Date || value instanceof LocalDate;
          case Types.TIMESTAMP -> value instanceof Timestamp || value instanceof LocalDateTime;
          default -> value instanceof OffsetDateTime;
        };
    return alike ? ofValue(value) : null;
  }

  private static @Nullable String ofValue(@Nullable Object value) throws SQLException {
    if (value instanceof PGobject typed) {
      String name = typed.getType();
      return name == null || name.equals(UNTYPED) ? null : name.replaceFirst("^_", "");
    } else if (value instanceof Array array) {
      return array.getBaseTypeName();
    } else if (value == null) {
      return null;
    }
    String type = BY_CLASS.get(value.getClass());
    Class<?> element = value.getClass().getComponentType();
    return type != null || element == null ? type : BY_CLASS.get(element);
  }
}
