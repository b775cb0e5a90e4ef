package dev.pmesh.jdbc.internal.guard;

import java.lang.reflect.Method;
import java.sql.Blob;
import java.sql.Clob;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import org.jspecify.annotations.Nullable;

/** Reads a value from the driver's result. The usual getters are called without reflection. */
final class Getters {
  private Getters() {}

  static @Nullable Object get(ResultSet row, int column, Method getter, Object[] arguments)
      throws SQLException {
    return switch (getter.getName()) {
      case "getString" -> row.getString(column);
      case "getLong" -> row.getLong(column);
      case "getInt" -> row.getInt(column);
      case "getBytes" -> row.getBytes(column);
      case "getBoolean" -> row.getBoolean(column);
      case "getDouble" -> row.getDouble(column);
      default -> other(row, column, getter, arguments);
    };
  }

  private static @Nullable Object other(
      ResultSet row, int column, Method getter, Object[] arguments) throws SQLException {
    Class<?> type =
        arguments.length > 1 && arguments[1] instanceof Class<?> asked
            ? asked
            : getter.getReturnType();
    // The driver would follow these to data that no statement named.
    if (type == Blob.class
        || Clob.class.isAssignableFrom(type)
        || (type == Object.class && row.getMetaData().getColumnType(column) == Types.REF_CURSOR)) {
      throw Facade.unsupported("a large object or a cursor");
    }
    return Descriptions.value(Facade.forward(row, getter, arguments));
  }
}
