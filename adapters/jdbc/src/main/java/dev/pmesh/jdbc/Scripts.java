package dev.pmesh.jdbc;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
          "bypass.sql",
          "fills.sql",
          "printing.sql",
          "migrations.sql",
          "restores.sql",
          "earlier-dumps.sql",
          "grants.sql",
          "always.sql");

  /** Stands in a script for the query that guards send as text. */
  private static final String STEP = "{dependencies.sql}";

  /** A dump has the keys after all rows. */
  private static final String FINISHED =
      """
      SELECT 1 FROM pg_constraint WHERE contype = 'p' AND conrelid IN (
        SELECT to_regclass('pmesh.' || name) FROM unnest('{meanings,tables,tokens,tombstones}'::text[]) name)
      HAVING count(*) = 4""";

  private static final String UNWATCHED =
      """
      SELECT 1 FROM pg_event_trigger WHERE evtenabled IN ('O', 'A') AND evtname IN
        ('pmesh_ddl', 'pmesh_drop', 'pmesh_before_alter', 'pmesh_alter', 'pmesh_column_rewrite')
      HAVING count(*) < 5""";

  private static final String UNGRANTED =
      "SELECT 1 WHERE NOT has_schema_privilege('pmesh_guard', 'pmesh', 'USAGE')";

  private static final String LOST_GRANTS =
      """
      SELECT format('GRANT SELECT, INSERT, UPDATE, DELETE ON %s TO pmesh_guard', rel)
      FROM pmesh.tables JOIN pg_class c ON c.oid = rel WHERE relacl IS NULL""";

  /** What a table lacks if an earlier release enrolled it, or a restore left a part out. */
  private static final String MISSING_PASSPORTS =
      """
      SELECT format(
        'SELECT pmesh.write_passport(rel, names, columns) FROM pmesh.tables WHERE id = %s', id)
      FROM pmesh.tables WHERE pmesh.passport(rel) -> 'databases' IS NULL""";

  private Scripts() {}

  static void install(Connection operator, String name) throws SQLException {
    Roles.createGroups(operator);
    Queries.inTransaction(
        operator,
        () -> {
          run(operator, FORMAT);
          Triggers.allow(operator);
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
      Queries.inTransaction(operator, () -> leaveFormatOne(operator));
    } catch (SQLException e) {
      throw Closing.ifBusy(e);
    }
    return true;
  }

  /** Gives a schema of this format the functions that later builds added, if it lacks any. */
  static boolean addFunctions(Connection operator) throws SQLException {
    boolean lacking = Installation.lacksFunctions(Access.on(operator));
    if (lacking) {
      Queries.inTransaction(
          operator,
          () -> {
            run(operator, List.of("reopen.sql"));
            run(operator, FORMAT);
            return Queries.run(operator, "SELECT pmesh.new_epoch()");
          });
    }
    return lacking;
  }

  /** Gives the schema back the triggers and grants that a restore left out. */
  static void repair(Connection operator) throws SQLException {
    Access access = Access.on(operator);
    if (access.run(FINISHED).isEmpty()) {
      throw new SQLException(
          "the schema pmesh is from a restore that has not ended: wait for it, or run DROP SCHEMA pmesh CASCADE and restore again",
          "55000");
    }
    Roles.createGroups(operator);
    boolean unwatched = !access.run(UNWATCHED).isEmpty();
    if (unwatched || !access.run(UNGRANTED).isEmpty()) {
      boolean formatOne = access.run("SELECT version FROM pmesh.state").equals(List.of("1"));
      Queries.inTransaction(
          operator,
          () -> {
            if (formatOne) {
              leaveFormatOne(operator);
            } else {
              run(operator, List.of("reopen.sql"));
              run(operator, FORMAT);
            }
            run(operator, unwatched ? List.of("unseen.sql") : List.of());
            return Queries.run(operator, "SELECT pmesh.new_epoch()");
          });
    }
    run(operator, List.of("always.sql", "reloaded.sql"));
    for (String grant : Queries.run(operator, LOST_GRANTS)) {
      Queries.run(operator, grant);
    }
    for (List<String> some :
        Lists.partition(
            Queries.run(operator, MISSING_PASSPORTS), Enrolment.TABLES_PER_TRANSACTION)) {
      Closing.impatiently(operator, String.join(";", some));
    }
    Triggers.complete(operator);
  }

  @CanIgnoreReturnValue
  private static List<String> leaveFormatOne(Connection operator) throws SQLException {
    run(operator, List.of("reopen.sql", "format-1-tables.sql"));
    run(operator, FORMAT);
    run(operator, List.of("format-1-guards.sql"));
    return Queries.run(
        operator,
        "INSERT INTO pmesh.state SELECT ?, name, migrated FROM pmesh.state",
        Installation.VERSION);
  }

  private static void run(Connection operator, List<String> scripts) throws SQLException {
    for (String script : scripts) {
      Queries.run(
          operator,
          Queries.resource(Scripts.class, script).replace(STEP, Dependencies.stepAsFunction()));
    }
  }
}
