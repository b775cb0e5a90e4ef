package dev.pmesh.jdbc;

import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Control;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.OwedSearches;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.internal.link.OpenTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Takes the mesh out of a database again. That is a declassification of all that it holds. */
public final class Unenrolment {
  /** Guards then refuse the database, and no label rises any more. */
  private static final String STOP_GUARDS =
      "REVOKE SELECT ON pmesh.state FROM PUBLIC; SELECT pmesh.new_epoch(); LOCK pmesh.tables IN SHARE MODE;"
          + " SELECT pmesh.bring(rel, floor || ',' || doubt) FROM pmesh.tables";

  private static final String IN_THE_WAY =
      """
      SELECT pg_describe_object(classid, objid, objsubid) FROM pmesh.tables
      JOIN pg_attribute ON attrelid = rel AND attname = 'pmesh_label'
      JOIN pg_depend ON (refclassid, refobjid, refobjsubid, deptype) = ('pg_class'::regclass, attrelid, attnum, 'n')""";

  /** Nothing would check their labels, and they would keep their row security with no policy. */
  private static final String STRAYS = "SELECT pmesh.name_of(pmesh.strays())";

  private Unenrolment() {}

  /**
   * Removes all that enrolment added, and keeps the rows. The control plane keeps each table's
   * high-water label, for the next enrolment. It goes on if it is run again after a failure.
   *
   * @param operator an operator's connection in auto-commit mode
   * @param audit makes a record durable, or throws
   * @return the tables that were enrolled. If the database is not, nothing is audited
   * @throws SQLException with nothing changed, unless the policy lets each table's label go to the
   *     sink {@code unguarded:DATABASE.TABLE}
   */
  public static List<String> unenrol(
      Connection operator, Registry registry, Policy policy, String who, Consumer<AuditEvent> audit)
      throws SQLException {
    Access access = Access.on(operator);
    if (!Installation.exists(access)) {
      return List.of();
    }
    Scripts.repair(operator);
    Installation found = Installation.read(access);
    for (String stray : access.run(STRAYS)) {
      throw new SQLException(
          stray + " has labels, and is not enrolled: run 'pmesh sql enrol' first, or drop it",
          "55000");
    }
    List<String> obstacles = access.run(IN_THE_WAY);
    if (!obstacles.isEmpty()) {
      throw new SQLException(
          obstacles.get(0) + " uses the column pmesh_label: make it anew without", "2BP01");
    }
    Label label = approvedLabel(new OpenTables(operator, found, policy));
    audit.accept(
        new AuditEvent(
                AuditEvent.Kind.DECISION,
                label,
                who,
                found.name(),
                "unenrolled the database, whose rows lose their labels",
                policy.version(),
                "",
                List.of(),
                1)
            .namedBy(policy));

    Locks.briefly(operator, STOP_GUARDS);
    OpenTables tables = new OpenTables(operator, found, policy);
    if (!label.covers(approvedLabel(tables))) {
      throw new SQLException("a label rose meanwhile: run the command again", "40001");
    }
    Control control = new Control(registry, () -> policy);
    new HighWater(control, found.name()).registerAll(access);
    new OwedSearches(control, found.name()).registerAll(access);
    for (String rights : access.run(Enrolment.OPEN_SCHEMAS)) {
      access.run("SELECT pmesh.share(?, false)", rights);
    }
    List<OpenTables.Entry> all = tables.all();
    for (OpenTables.Entry table : all) {
      Locks.briefly(operator, "SELECT pmesh.release(" + table.oid() + ")");
    }
    OpenTables.noteClosed(registry, found.name(), Set.of());
    Locks.briefly(operator, "SET LOCAL pmesh.busy = on; DROP SCHEMA pmesh CASCADE");
    return all.stream().map(OpenTables.Entry::name).toList();
  }

  /**
   * States that a database no longer exists, so that no fence waits for its open tables.
   *
   * @param audit makes a record durable, or throws
   */
  public static void noteGone(
      String database, Registry registry, Policy policy, String who, Consumer<AuditEvent> audit)
      throws SQLException {
    Map<String, Label> noted = registry.labels(OpenTable.prefixOf(database));
    if (noted.isEmpty()) {
      throw new SQLException("no database named " + database + " has had an open table", "3D000");
    }
    audit.accept(
        new AuditEvent(
                AuditEvent.Kind.DECISION,
                Label.joinAll(noted.values()),
                who,
                database,
                "stated that the database is gone, with its open tables",
                policy.version(),
                "",
                List.of(),
                1)
            .namedBy(policy));
    OpenTables.noteClosed(registry, database, Set.of());
  }

  private static Label approvedLabel(OpenTables tables) throws SQLException {
    List<Label> labels = new ArrayList<>();
    for (OpenTables.Entry table : tables.all()) {
      Optional<String> objection = tables.toRelease(table);
      if (objection.isPresent()) {
        throw new SQLException(objection.get(), "42501");
      }
      labels.add(tables.label(table));
    }
    return Label.joinAll(labels);
  }
}
