package dev.pmesh.jdbc.internal.guard;

import com.google.common.collect.ObjectArrays;
import dev.pmesh.sql.Sql;
import java.sql.ParameterMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A batch's values, as one array for each parameter. */
record Entries(Parameters first, List<ArrayType> types, List<Object[]> arrays) {
  /** The arrays are copied whole, by the driver and by the server. */
  private static final int MAX_BYTES = 4 << 20;

  private static final int BYTES_PER_VALUE = 12;

  /** As the driver names a built-in type, or one of another schema. */
  private static final Pattern TYPE = Pattern.compile("\\w+|\"\\w+\"\\.\"\\w+\"");

  /** Null if they are too large, or a parameter has no one type that an array can have. */
  static @Nullable Entries of(List<Parameters> entries, int parameters) {
    List<ArrayType> types = new ArrayList<>();
    List<Object[]> arrays = new ArrayList<>();
    long bytes = 0;
    for (int number = 1; number <= parameters; number++) {
      ArrayType type = entries.get(0).arrayType(number);
      if (type == null) {
        return null;
      }
      Object[] array = ObjectArrays.newArray(type.element, entries.size());
      for (int i = 0; i < array.length; i++) {
        Object value = entries.get(i).plain(number);
        bytes += BYTES_PER_VALUE + length(value);
        if (entries.get(i).arrayType(number) != type || bytes > MAX_BYTES) {
          return null;
        }
        array[i] = value == null || type.element.isInstance(value) ? value : value.toString();
      }
      types.add(type);
      arrays.add(array);
    }
    return new Entries(entries.get(0), types, arrays);
  }

  boolean hasStrings() {
    return types.contains(ArrayType.VARCHAR) || types.contains(ArrayType.UNTYPED);
  }

  /**
   * For each untyped parameter, a cast to the type that the server gives it in a statement.
   *
   * @throws SQLException if there is no one such type
   */
  Map<Integer, String> casts(Runner runner, Sql statement) throws SQLException {
    Map<Integer, String> casts = new HashMap<>();
    if (types.contains(ArrayType.UNTYPED)) {
      ParameterMetaData described = runner.describe(statement, first).getParameterMetaData();
      for (int i = 0; i < statement.parameters().size(); i++) {
        int number = statement.parameters().get(i);
        if (types.get(number - 1) == ArrayType.UNTYPED) {
          String type = described.getParameterTypeName(i + 1);
          // In quotes, as a bare bit or char would mean a length of one.
          String cast = "::" + (type.startsWith("\"") ? type : Sql.quote(type));
          if (!TYPE.matcher(type).matches()
              || (type.startsWith("\"") && !isEnum(runner, type))
              || !cast.equals(casts.computeIfAbsent(number, n -> cast))) {
            throw new SQLException("a parameter has no one type", "42P08");
          }
        }
      }
    }
    return casts;
  }

  /**
   * Of a schema's own types, only these are sure to take a value alike in a cast and as a
   * parameter. A cast to a domain cuts a value to that one's length, where a write would fail.
   */
  private static boolean isEnum(Runner runner, String type) throws SQLException {
    Sql kind = Sql.of("SELECT typtype FROM pg_type WHERE oid = ?::text::regtype", -1);
    return Runner.text(runner.run(kind, new Parameters(), type).getResultSet()).equals("e");
  }

  /** The guard's own parameters: those given, and then the arrays. */
  Object[] after(@Nullable Object... own) {
    return ObjectArrays.concat(own, arrays.toArray(), Object.class);
  }

  private static int length(@Nullable Object value) {
    return value instanceof String text ? text.length() : value instanceof byte[] b ? b.length : 0;
  }
}
