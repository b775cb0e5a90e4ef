package dev.pmesh.query.session;

import dev.pmesh.query.types.IntervalFields;
import dev.pmesh.query.wire.Budget;
import dev.pmesh.query.wire.Replies;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * A load into a table with a foreign key to itself. PostgreSQL checks that at a statement's end, so
 * a row may refer to a later one. The rows therefore go as one statement over arrays, as far as the
 * node has room for them.
 */
final class SelfReferencingLoad implements AutoCloseable {
  /** With no modifier or domain, to which a cast would cut a value that the column rejects. */
  private static final String BARE_TYPES =
      """
      WITH RECURSIVE typed (col, typ) AS (
        SELECT attname, atttypid FROM pg_attribute
        WHERE attrelid = ?::int8::oid AND EXISTS (SELECT 1 FROM pg_constraint WHERE conrelid = attrelid AND confrelid = attrelid)
        UNION ALL SELECT col, typbasetype FROM typed JOIN pg_type t ON t.oid = typ WHERE typtype = 'd')
      SELECT col, format_type(typ, -1) FROM typed JOIN pg_type t ON t.oid = typ WHERE typtype <> 'd'""";

  private static final long MAX_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);
  private static final int BYTES_PER_VALUE = 64;

  /** The driver makes two copies. */
  private static final int BYTES_PER_CHARACTER = 3;

  private final Budget.Share memory;
  private final List<List<Argument>> rows = new ArrayList<>();
  private long bytes;

  SelfReferencingLoad(Budget.Share memory) {
    this.memory = memory;
  }

  /** The query that gives such a load's rows from an array for each column, or null for others. */
  static @Nullable String source(
      Connection connection, List<Replies.Column> columns, boolean binary) throws SQLException {
    Map<String, String> types = new HashMap<>();
    try (PreparedStatement query = connection.prepareStatement(BARE_TYPES)) {
      query.setLong(1, columns.isEmpty() ? 0 : Integer.toUnsignedLong(columns.get(0).table()));
      for (ResultSet found = query.executeQuery(); found.next(); ) {
        types.put(found.getString(1), found.getString(2));
      }
    }
    if (types.isEmpty()) {
      return null;
    }
    StringJoiner values = new StringJoiner(", ");
    StringJoiner arrays = new StringJoiner(", ");
    StringJoiner names = new StringJoiner(", ");
    for (int i = 0; i < columns.size(); i++) {
      Replies.Column column = columns.get(i);
      String fields = binary ? null : IntervalFields.type(column.oid(), column.modifier());
      values.add(
          fields != null
              ? CopyIn.asColumn("c" + i, fields)
              : "CAST(c%d AS %s)".formatted(i, types.get(column.name())));
      arrays.add("?::text[]");
      names.add("c" + i);
    }
    return "SELECT %s FROM unnest(%s) AS given (%s)".formatted(values, arrays, names);
  }

  /** False if the rows so far must be stored first. */
  boolean tryAdd(List<Argument> row) throws SQLException {
    long size = 0;
    for (Argument value : row) {
      size +=
          BYTES_PER_VALUE
              + (value.text() == null ? 0L : BYTES_PER_CHARACTER * (long) value.text().length());
    }
    if (!rows.isEmpty() && bytes + size > MAX_BYTES) {
      return false;
    }
    memory.take(size);
    bytes += size;
    return rows.add(row);
  }

  /** Inserts the rows so far, and forgets them. */
  void store(PreparedStatement insert) throws SQLException {
    if (!rows.isEmpty()) {
      for (int i = 0; i < rows.get(0).size(); i++) {
        int column = i;
        insert.setObject(
            i + 1, rows.stream().map(row -> row.get(column).text()).toArray(String[]::new));
      }
      insert.execute();
      insert.clearParameters();
      close();
    }
  }

  @Override
  public void close() {
    rows.clear();
    memory.giveBack(bytes);
    bytes = 0;
  }
}
