package dev.pmesh.jdbc;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Control;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.RestoreToken;
import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets an operator load rows in bulk, past the guard. First {@link #raise} the tables' high-water
 * labels, then {@code COPY} rows whose {@link StoredLabel#COLUMN} is {@link StoredLabel#text}.
 */
public final class Loader {
  private final Connection operator;
  private final Control control;

  public Loader(Connection operator, Enforcer enforcer) {
    this.operator = operator;
    this.control = Control.of(enforcer.gate());
  }

  /**
   * Announces rows, before they are loaded. Those that come on this connection count as new. On any
   * other they may be earlier ones, and have their table read under the labels of all its lost
   * rows.
   *
   * @param labels for each enrolled table, a label that covers all its new rows
   */
  public void raise(Map<String, Label> labels) throws SQLException {
    Access access = Access.on(operator);
    String database = Installation.read(access).name();
    new RestoreToken(control, database).verify(access);
    String stamp = Installation.read(access).stamp();
    Map<String, String> keys = new HashMap<>();
    Queries.list(
            operator,
            "SELECT pmesh.name_of(rel), key FROM pmesh.tables",
            row -> Map.entry(row.getString(1), row.getString(2)))
        .forEach(table -> keys.put(table.getKey(), table.getValue()));
    Map<String, Label> byKey = new HashMap<>();
    for (Map.Entry<String, Label> table : labels.entrySet()) {
      String key = keys.get(table.getKey());
      if (key == null) {
        throw new SQLException("no enrolled table is named " + table.getKey(), "42P01");
      }
      byKey.put(key, table.getValue());
    }
    new HighWater(control, database).raise(access, stamp, byKey);
    Queries.run(operator, "SET pmesh.loading = on");
  }
}
