package dev.pmesh.jdbc.internal.guard;

import java.lang.reflect.Array;
import java.sql.SQLException;
import java.util.Calendar;
import java.util.Date;
import java.util.LinkedHashMap;
import java.util.Map;
import org.postgresql.util.PGobject;

/** Copies of the mutable values that the driver takes as parameters. */
final class Snapshots {
  private Snapshots() {}

  /** A value that later changes to this one do not reach. Null and what is immutable stay. */
  @SuppressWarnings("JavaUtilDate") // JDBC's dates and times extend it.
  static Object of(Object value) throws SQLException {
    if (value == null || value instanceof String || value instanceof Number) {
      return value;
    } else if (value instanceof Date date) {
      return date.clone();
    } else if (value instanceof Calendar calendar) {
      return calendar.clone();
    } else if (value instanceof PGobject object) {
      return copy(object);
    } else if (value instanceof StringBuilder text) {
      return text.toString();
    } else if (value instanceof Map<?, ?> map) {
      return new LinkedHashMap<>(map);
    }
    return value.getClass().isArray() ? array(value) : value;
  }

  private static Object copy(PGobject object) throws SQLException {
    try {
      return object.clone();
    } catch (CloneNotSupportedException e) {
      throw new SQLException(
          "a parameter's " + object.getClass() + " cannot be copied", "22023", e);
    }
  }

  private static Object array(Object array) throws SQLException {
    int length = Array.getLength(array);
    Object copy = Array.newInstance(array.getClass().getComponentType(), length);
    System.arraycopy(array, 0, copy, 0, length);
    if (copy instanceof Object[] elements) {
      for (int i = 0; i < length; i++) {
        elements[i] = of(elements[i]);
      }
    }
    return copy;
  }
}
