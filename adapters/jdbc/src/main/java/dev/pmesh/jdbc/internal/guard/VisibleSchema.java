package dev.pmesh.jdbc.internal.guard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.sql.schema.HiddenTables;
import java.sql.Array;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.BaseStatement;
import org.postgresql.core.Field;
import org.postgresql.core.Tuple;
import org.postgresql.jdbc.PgArray;
import org.postgresql.util.PGobject;

/** The driver's lists of a database's objects, as they would be had it never been enrolled. */
record VisibleSchema(BaseConnection driver, Supplier<HiddenTables> hiddenTables) {
  private static final String OWN_SCHEMA = "pmesh";
  private static final List<String> NAMES_A_TABLE = List.of("TABLE_NAME", "TYPE_NAME");
  private static final List<String> NAME_TYPES =
      List.of("regclass", "regtype", "regproc", "_regclass", "_regtype", "_regproc");

  /** At the start of a name, or of an element of an array of names. */
  private static final Pattern PUBLIC = Pattern.compile("(^|[{,]\"?)public[.]");

  private static final Pattern PUBLIC_TYPE = Pattern.compile("\"public\"[.]\"(.*)\"");

  private static final String DEFAULTS =
      """
      SELECT pg_get_expr(adbin, adrelid), pmesh.pg_get_expr(adbin, adrelid)
      FROM pg_attrdef JOIN pg_class c ON c.oid = adrelid WHERE relname LIKE ?""";

  /** A value from a query about the schema, as it is printed with {@code public} on the path. */
  @Nullable Object onPublicPath(ResultSet row, int column, @Nullable Object value)
      throws SQLException {
    boolean printed =
        value instanceof String || value instanceof PGobject || value instanceof Array;
    if (!printed || !NAME_TYPES.contains(row.getMetaData().getColumnTypeName(column))) {
      return value;
    }
    String name = PUBLIC.matcher(row.getString(column)).replaceAll("$1");
    if (value instanceof Array) {
      String type = row.getMetaData().getColumnTypeName(column);
      return Descriptions.value(new PgArray(driver, driver.getTypeInfo().getPGType(type), name));
    }
    if (value instanceof PGobject object) {
      object.setValue(name);
      return object;
    }
    return name;
  }

  /** A result with no columns and no rows. */
  ResultSet nothing() throws SQLException {
    return result(new Field[0], List.of());
  }

  /** Takes the arguments of {@code getColumns}. Those added after enrolment move up by one. */
  ResultSet columns(DatabaseMetaData all, ResultSet found, Object[] arguments) throws SQLException {
    Map<List<String>, Integer> hidden = new HashMap<>();
    try (ResultSet own =
        all.getColumns(
            (String) arguments[0],
            (String) arguments[1],
            (String) arguments[2],
            StoredLabel.COLUMN.replace("_", "\\_"))) {
      while (own.next()) {
        hidden.put(table(own), own.getInt("ORDINAL_POSITION"));
      }
    }
    Map<String, String> defaults = new HashMap<>();
    String tables = Strings.isNullOrEmpty((String) arguments[2]) ? "%" : (String) arguments[2];
    Queries.list(driver, DEFAULTS, row -> Map.entry(row.getString(1), row.getString(2)), tables)
        .forEach(printed -> defaults.put(printed.getKey(), printed.getValue()));
    return without(found, hidden, defaults);
  }

  ResultSet rows(ResultSet found) throws SQLException {
    return without(found, Map.of(), Map.of());
  }

  /**
   * Takes each default as the driver prints it, and as it would with {@code public} on the path.
   */
  private ResultSet without(
      ResultSet found, Map<List<String>, Integer> hidden, Map<String, String> defaults)
      throws SQLException {
    try (found) {
      ResultSetMetaData columns = found.getMetaData();
      Field[] fields = new Field[columns.getColumnCount()];
      for (int i = 0; i < fields.length; i++) {
        int type = driver.getTypeInfo().getPGType(columns.getColumnTypeName(i + 1));
        fields[i] = new Field(columns.getColumnLabel(i + 1), type);
      }
      HiddenTables unlisted = hiddenTables.get();
      List<Tuple> kept = new ArrayList<>();
      while (found.next()) {
        byte[] @Nullable [] row = new byte[fields.length][];
        boolean own = false;
        String schema = null;
        for (int i = 0; i < fields.length; i++) {
          String name = Ascii.toUpperCase(fields[i].getColumnLabel());
          String value = found.getString(i + 1);
          own |= name.endsWith("_SCHEM") && OWN_SCHEMA.equals(value);
          schema = name.endsWith("_SCHEM") ? value : schema;
          own |= value != null && NAMES_A_TABLE.contains(name) && unlisted.hides(schema, value);
          own |= name.equals("COLUMN_NAME") && StoredLabel.COLUMN.equals(value);
          if (name.equals("ORDINAL_POSITION") && !hidden.isEmpty()) {
            int position = found.getInt(i + 1);
            boolean later = position > hidden.getOrDefault(table(found), position);
            value = Integer.toString(later ? position - 1 : position);
          }
          if (value != null && name.equals("COLUMN_DEF")) {
            value = defaults.getOrDefault(value, value);
          } else if (value != null && name.equals("TYPE_NAME")) {
            value = PUBLIC_TYPE.matcher(value).replaceFirst("$1");
          }
          if (value != null) {
            row[i] = value.getBytes(UTF_8);
          }
        }
        if (!own) {
          kept.add(new Tuple(row));
        }
      }
      return result(fields, kept);
    }
  }

  private ResultSet result(Field[] fields, List<Tuple> rows) throws SQLException {
    Statement owner =
        driver.createStatement(ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_READ_ONLY);
    return ((BaseStatement) owner).createDriverResultSet(fields, rows);
  }

  private static List<String> table(ResultSet row) throws SQLException {
    return List.of(row.getString("TABLE_SCHEM"), row.getString("TABLE_NAME"));
  }
}
