package dev.pmesh.pipeline;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a caller asked for.
 *
 * @param result makes the caller's result from the rows and the count
 * @param deadline by {@link System#nanoTime}
 * @param seconds how long it may run on the pool, where a write that is given up costs a connection
 */
record Statement<T>(
    String sql, List<@Nullable Object> values, Result<T> result, long deadline, int seconds) {
  interface Result<T> {
    T of(List<Row> rows, long count);
  }

  /** If it gives rows, it tells of their columns' types. */
  T runOn(Connection connection, Consumer<List<String>> onTypes) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < values.size(); i++) {
        statement.setObject(i + 1, Values.toJdbc(values.get(i)));
      }
      statement.setQueryTimeout(seconds);
      if (!statement.execute()) {
        return result.of(List.of(), statement.getLargeUpdateCount());
      }
      List<Row> rows = Values.rows(statement.getResultSet(), onTypes);
      return result.of(rows, rows.size());
    }
  }
}
