package dev.pmesh.jdbc;

import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Dependencies;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Makes the schema {@code pmesh}, or brings it up to date, in one transaction. */
final class Scripts {
  /** A migration runs them too, so they replace functions and keep the tables that are there. */
  private static final List<String> FORMAT =
      List.of(
          "labels.sql",
          "tombstones.sql",
          "unguarded.sql",
          "epoch.sql",
          "catalog.sql",
          "returns.sql",
          "fills.sql",
          "printing.sql",
          "migrations.sql",
          "restores.sql",
          "grants.sql");

  /** Stands in a script for the query that guards send as text. */
  private static final String STEP = "{dependencies.sql}";

  private Scripts() {}

  static void install(Connection operator, String name) throws SQLException {
    Roles.createGroups(operator);
    Queries.inTransaction(
        operator,
        () -> {
          run(operator, FORMAT);
          return Queries.run(
              operator, "INSERT INTO pmesh.state VALUES (?, ?)", Installation.VERSION, name);
        });
  }

  /** Whether it found format 1. The guards of that format go on working. */
  static boolean migrate(Connection operator) throws SQLException {
    Access access = Access.on(operator);
    if (!Installation.exists(access) || !Installation.awaitsMigration(access)) {
      return false;
    }
    Roles.createGroups(operator);
    try {
      Queries.inTransaction(
          operator,
          () -> {
            run(operator, List.of("reopen.sql", "format-1-tables.sql"));
            run(operator, FORMAT);
            run(operator, List.of("format-1-guards.sql"));
            return Queries.run(
                operator,
                "INSERT INTO pmesh.state SELECT ?, name, migrated FROM pmesh.state",
                Installation.VERSION);
          });
    } catch (SQLException e) {
      throw Closing.ifBusy(e);
    }
    return true;
  }

  /** Gives a schema of this format the functions that later builds added to it. */
  static void addFunctions(Connection operator) throws SQLException {
    if (Installation.lacksFunctions(Access.on(operator))) {
      Queries.inTransaction(
          operator,
          () -> {
            run(operator, List.of("reopen.sql"));
            run(operator, FORMAT);
            return Queries.run(operator, "SELECT pmesh.new_epoch()");
          });
    }
  }

  private static void run(Connection operator, List<String> scripts) throws SQLException {
    for (String script : scripts) {
      Queries.run(
          operator,
          Queries.resource(Scripts.class, script).replace(STEP, Dependencies.stepAsFunction()));
    }
  }
}
