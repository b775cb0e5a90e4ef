package dev.pmesh.jdbc;

import com.google.common.collect.Lists;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Dependencies;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Makes the schema {@code pmesh}, or brings it up to date. */
final class Scripts {
  /** A migration runs them too, so they replace functions and keep the tables that are there. */
  private static final List<String> FORMAT =
      List.of(
          "labels.sql",
          "parts.sql",
          "members.sql",
          "tombstones.sql",
          "epoch.sql",
          "row-security.sql",
          "unguarded.sql",
          "sweeps.sql",
          "arrivals.sql",
          "catalog.sql",
          "own.sql",
          "returns.sql",
          "positions.sql",
          "departures.sql",
          "bypass.sql",
          "fills.sql",
          "shapes.sql",
          "retyping.sql",
          "layouts.sql",
          "effects.sql",
          "changes.sql",
          "printing.sql",
          "logging.sql",
          "migrations.sql",
          "restores.sql",
          "restored.sql",
          "copies.sql",
          "earlier-releases.sql",
          "grants.sql");

  /** Stands in a script for the query that guards send as text. */
  private static final String STEP = "{dependencies.sql}";

  /** A dump has the keys after all rows. */
  private static final String FINISHED =
      """
      SELECT 1 FROM pg_constraint WHERE contype = 'p' AND conrelid IN (
        SELECT to_regclass('pmesh.' || name) FROM unnest('{meanings,tables,tokens,tombstones}'::text[]) name)
      HAVING count(*) = 4""";

  private static final String FOREIGN_OWNER =
      "SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'pmesh' AND NOT pg_has_role(nspowner, 'USAGE')";

  /** All of the schema keeps one owner, whoever brings it up to date. */
  private static final String BECOME_OWNER =
      "SELECT set_config('role', pg_get_userbyid(nspowner), true) FROM pg_namespace WHERE nspname = 'pmesh'";

  /** What {@code grants.sql} does for them, without its lock on the tombstones. */
  private static final String SHARE_COPIES =
      "REVOKE ALL ON FUNCTION pmesh.note_copy FROM PUBLIC;"
          + " SELECT pmesh.let_in(name) FROM pmesh.admitted JOIN pg_roles ON rolname = name";

  private static final String EARLIER = "SELECT 1 WHERE to_regclass('pmesh.installation') IS NULL";

  private static final String CHANGED =
      "SELECT rel::oid FROM pmesh.tables WHERE pmesh.changed_unseen(rel) OR pmesh.was_switched_off(rel)"
          + " OR pmesh.was_unhooked(rel) OR pmesh.unexplained(rel) <> '{}' OR EXISTS (SELECT FROM pmesh.misfits(rel))";

  /** Its row could then not be changed, as it has no key. */
  private static final String IS_PUBLISHED =
      """
      SELECT 1 FROM pg_publication, pg_class c
      WHERE puballtables AND c.oid = 'pmesh.installation'::regclass AND relreplident <> 'f'""";

  private static final String OPEN_TABLES = "SELECT pmesh.ajar()::oid";

  private static final String GRANTS =
      """
      SELECT 'SELECT, INSERT, UPDATE, DELETE ON ' || rel
      FROM pmesh.tables JOIN pg_class c ON c.oid = rel""";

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
          return Queries.run(
              operator, "INSERT INTO pmesh.installation VALUES (?, ?)", Installation.VERSION, name);
        });
    run(operator, List.of("events.sql"));
  }

  /**
   * Migrates an earlier format, and gives back the triggers and grants that a restore left out.
   * Earlier guards stop at a migration's first commit, and present ones start at its last. It locks
   * each table in between, so the transactions of the two never overlap.
   */
  static void repair(Connection operator) throws SQLException {
    Access access = Access.on(operator);
    for (String owner : access.run(FOREIGN_OWNER)) {
      throw new SQLException(owner + " enrolled this database: connect as that role", "42501");
    }
    boolean migrating = Installation.hasEarlierVersion(access);
    if (access.run(FINISHED).isEmpty()) {
      throw new SQLException(
          "the schema pmesh is from a restore that has not ended: wait for it, or run DROP SCHEMA pmesh CASCADE and restore again",
          "55000");
    }
    Roles.stopInheritance(operator);
    boolean earlier = !access.run(EARLIER).isEmpty();
    if (migrating || earlier || !Installation.isWhole(access)) {
      Locks.briefly(
          operator,
          () -> {
            run(operator, List.of("reopen.sql"));
            Queries.run(operator, BECOME_OWNER);
            run(operator, earlier ? List.of("earlier-formats.sql") : List.of());
            run(operator, FORMAT);
            return Queries.run(operator, "SELECT pmesh.new_epoch()");
          });
    } else if (Installation.lacksCopies(access)) {
      Locks.briefly(
          operator,
          () -> {
            Queries.run(operator, "SET LOCAL pmesh.busy = on;" + BECOME_OWNER);
            run(operator, List.of("arrivals.sql", "copies.sql"));
            return Queries.run(operator, SHARE_COPIES);
          });
    }
    run(operator, List.of("events.sql"));
    catchUp(operator);
    if (!access.run(IS_PUBLISHED).isEmpty()) {
      Locks.briefly(
          operator,
          "SET LOCAL pmesh.busy = on; ALTER TABLE pmesh.installation REPLICA IDENTITY FULL");
    }
    run(operator, List.of("reloaded.sql"));
    Roles.share(operator, GRANTS + (Roles.admitGuardRole(operator) ? "" : " WHERE relacl IS NULL"));
    for (List<String> some :
        Lists.partition(
            Queries.run(operator, MISSING_PASSPORTS), Enrolment.TABLES_PER_TRANSACTION)) {
      Locks.briefly(operator, String.join(";", some));
    }
    for (String table : Queries.run(operator, OPEN_TABLES)) {
      Locks.briefly(operator, "SELECT pmesh.close_table(" + table + ")");
    }
    Triggers.complete(operator);
    Queries.run(operator, "UPDATE pmesh.installation SET version = ?", Installation.VERSION);
  }

  /** Follows every migration that no guard has met yet. */
  static void catchUp(Connection operator) throws SQLException {
    for (List<String> some :
        Lists.partition(Queries.run(operator, CHANGED), Enrolment.TABLES_PER_TRANSACTION)) {
      Locks.briefly(operator, "SELECT pmesh.catch_up('{" + String.join(",", some) + "}')");
    }
    // The doctor comes while a standby is down, and a later call would do the same again.
    Queries.run(
        operator,
        "SELECT set_config('synchronous_commit', 'local', true) WHERE ?;"
            + Queries.resource(Scripts.class, "catch-up.sql"),
        operator.getAutoCommit());
  }

  private static void run(Connection operator, List<String> scripts) throws SQLException {
    for (String script : scripts) {
      Queries.run(
          operator,
          Queries.resource(Scripts.class, script)
              .replace(STEP, Dependencies.stepAsFunction())
              .replace("{quiet-log.sql}", GuardRole.QUIET_LOG)
              .replace("{strangers}", StoredLabel.STRANGERS));
    }
  }
}
