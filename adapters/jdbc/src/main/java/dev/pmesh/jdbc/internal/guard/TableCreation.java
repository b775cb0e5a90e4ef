package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.check.Clearance;
import dev.pmesh.jdbc.internal.guard.check.Readers;
import dev.pmesh.jdbc.internal.guard.check.TableChecks;
import dev.pmesh.jdbc.internal.guard.plan.CapturedRows;
import dev.pmesh.jdbc.internal.guard.plan.CopyRecords;
import dev.pmesh.jdbc.internal.guard.plan.Entry;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.RowLabels;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.guard.plan.Strangers;
import dev.pmesh.jdbc.internal.store.ChangeCapture;
import dev.pmesh.jdbc.internal.store.Copies;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** CREATE TABLE AS. The new table is enrolled at once, under the label of the whole query. */
record TableCreation(Session session, Plans plans, Plan plan, Entry entry) {

  Outcome run() throws SQLException {
    if (!session.transaction().isAbsent()) {
      throw Facade.unsupported("CREATE TABLE AS inside a transaction");
    }
    Relation created = Objects.requireNonNull(plan.analysis().created());
    Gate gate = session.readers().gate();
    Runner runner = session.runner();
    Parameters parameters = entry.values();
    Target table = store(session, plans, created);
    RowLabels rows = session.probe(plan.footprint(), parameters);
    Clearance inputs = clearance(rows);
    Label before = inputs.check(gate.zone());
    TableChecks checks = new TableChecks(gate, table);
    Label read = checks.send().join(before);
    if (!checks.mayHold(gate.policy(), read)) {
      List<AuditEvent.Entry> parts = new ArrayList<>(gate.zone().trail());
      parts.addAll(inputs.parts());
      checks.requireHeld(read, plan.footprint().origin(), parts);
    }
    inputs.countInto(table);
    boolean marks = haveStrangers(table, rows);
    Label label = marks ? checks.marked(read) : read;
    ChangeCapture capture = plans.schema().capture();
    capture.refresh(session.access());
    if (capture.takesAllTables()) {
      String sink = capture.sinkOf(created.displayName());
      session.transaction().holdings().add(gate, new CapturedRows(sink, table.name(), null, label));
    }
    String text = StoredLabel.textOfCopy(label);
    return session
        .transaction()
        .atomically(
            () -> {
              session.transaction().limitIdling();
              Answer both = session.probed(statement(created), plan, parameters, text);
              RowLabels copied = both.inputs();
              Clearance after = clearance(copied);
              if (!label.covers(after.check(gate.zone()))
                  || (!marks && haveStrangers(table, copied))) {
                throw Stop.INPUT_ROSE.exception();
              }
              Sql adopt = Sql.of("SELECT pmesh.adopt(?::text::regclass, ?::text)", -1, -2);
              String key =
                  Runner.text(
                      runner.run(adopt, parameters, created.sqlName(), text).getResultSet());
              var unused =
                  Copies.note(
                      session.own(), created, Copies.Kind.CREATE, CopyRecords.links(plan, created));
              HighWater highWater = session.database().highWater(plans.schema());
              highWater.register(Map.of(key, label));
              highWater.noteMeanings(session.own(), label.anonymous());
              session.transaction().created(table, label);
              after.deliver();
              return Outcome.count(both.count());
            });
  }

  static Target store(Session session, Plans plans, Relation created) {
    String name = Qualifier.database(plans.schema().database()).name(created.displayName());
    return session.readers().gate().target(name).asStore();
  }

  private Sql statement(Relation created) {
    String columns =
        created.columnNames().stream().map(Sql::quote).collect(Collectors.joining(", "));
    // The label goes by name and not by position, as a function may give more columns than it says.
    return Sql.builder()
        .add("CREATE TABLE " + created.sqlName() + (columns.isEmpty() ? "" : " (" + columns + ")"))
        .add(Sql.of(" AS SELECT q.*, ?::text COLLATE \"C\" AS " + StoredLabel.COLUMN, -1))
        .add(" FROM (")
        .add(plan.bare())
        .add(") q")
        .build();
  }

  private boolean haveStrangers(Target table, RowLabels rows) throws SQLException {
    Readers readers = session.readers();
    return Strangers.areInCopy(
        readers.gate().policy(), plan, entry, table, rows, readers.attribution());
  }

  private Clearance clearance(RowLabels rows) {
    return new Clearance(session.readers(), plan.footprint(), rows);
  }
}
