package dev.pmesh.trino.database;

import dev.pmesh.trino.query.Tables;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.predicate.ValueSet;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A table, and the conditions that go to the database. By a key, those read only their rows'
 * labels.
 */
public record Scan(SchemaTableName table, TupleDomain<Column> where)
    implements ConnectorTableHandle {
  static final int MOST_RANGES = 1000;

  /** The statement that reads some columns. The caller closes it. */
  PreparedStatement prepare(Connection connection, String from, List<Column> columns, String suffix)
      throws SQLException {
    List<Object> parameters = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    where
        .getDomains()
        .orElseThrow()
        .forEach(
            (column, domain) -> conditions.add(condition(column, domain.getValues(), parameters)));
    PreparedStatement statement =
        connection.prepareStatement(
            "SELECT %s FROM %s%s%s"
                .formatted(
                    columns.isEmpty()
                        ? "1"
                        : columns.stream()
                            .map(column -> Tables.quoted(column.stored()))
                            .collect(Collectors.joining(", ")),
                    from,
                    conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions),
                    suffix));
    for (int i = 0; i < parameters.size(); i++) {
      statement.setObject(i + 1, parameters.get(i));
    }
    return statement;
  }

  private static String condition(Column column, ValueSet values, List<Object> parameters) {
    String name = Tables.quoted(column.stored());
    if (values.isDiscreteSet()) {
      values.getDiscreteSet().forEach(value -> parameters.add(column.parameter(value)));
      return name
          + " IN ("
          + String.join(", ", Collections.nCopies(values.getDiscreteSet().size(), "?"))
          + ")";
    }
    List<String> ranges = new ArrayList<>();
    for (Range range : values.getRanges().getOrderedRanges()) {
      List<String> bounds = new ArrayList<>();
      if (!range.isLowUnbounded()) {
        bounds.add(name + (range.isLowInclusive() ? " >= ?" : " > ?"));
        parameters.add(range.getLowBoundedValue());
      }
      if (!range.isHighUnbounded()) {
        bounds.add(name + (range.isHighInclusive() ? " <= ?" : " < ?"));
        parameters.add(range.getHighBoundedValue());
      }
      ranges.add(String.join(" AND ", bounds));
    }
    return "(" + String.join(" OR ", ranges) + ")";
  }
}
