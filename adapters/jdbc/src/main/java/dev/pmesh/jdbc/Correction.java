package dev.pmesh.jdbc;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.jdbc.internal.guard.plan.Tombstones;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Control;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.RestoreToken;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Declassifier;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Lowers labels that were stored wrongly. This is a declassification: it applies one of the
 * policy's declassifiers, which the owners of the removed categories have approved for the
 * enforcer's service, and its record is durable before any label changes. The policy's sources
 * still apply.
 */
public final class Correction {
  private final Gate gate;
  private final Connection operator;
  private final String declassifier;

  /** Corrects through an operator's connection, which is in auto-commit mode. */
  public Correction(Enforcer enforcer, Connection operator, String declassifier) {
    this.gate = enforcer.gate();
    this.operator = operator;
    this.declassifier = declassifier;
  }

  /** Labels in one column of one table. Its {@code where} takes one array of keys. */
  private record Place(String table, String column, String where) {}

  /**
   * Corrects the rows whose first key column has one of some values, with the tombstones of their
   * keys, and counts the labels changed.
   */
  public long rows(String table, List<String> keys) throws SQLException {
    return correct(table, keys.toArray(String[]::new));
  }

  /**
   * Corrects all of a table: its rows, its tombstones, its high-water label, and the label that a
   * restore put on all its rows. Counts the labels changed.
   */
  public long table(String table) throws SQLException {
    return correct(table, null);
  }

  private long correct(String name, String @Nullable [] keys) throws SQLException {
    Access access = Access.on(operator);
    Installation installation = Installation.read(access);
    Declassifier approved = approved(name);
    new RestoreToken(Control.of(gate), installation.name()).verify(access);
    Table table = Rereading.untilSteady(operator, () -> find(Installation.read(access), name));
    new HighWater(Control.of(gate), installation.name())
        .raise(access, Map.of(table.key(), approved.apply(Label.PUBLIC)));
    return Locks.briefly(
        operator,
        () -> {
          // Nothing may join a label between the census and the update.
          Queries.run(operator, "LOCK TABLE " + table.relation().sqlName());
          Queries.run(operator, "SET LOCAL pmesh.relabelling = on");
          Declarations.add(operator, Declarations.Kind.CORRECTION, Map.of(name, Label.PUBLIC));
          long changed = 0;
          for (Place place : places(table, keys != null)) {
            changed += correct(name, place, keys, approved);
          }
          // Another's may rely on a label that has just been lowered.
          Declarations.end(operator, table.id());
          if (keys == null) {
            // Guards cache the high-water label and the floor.
            Queries.run(operator, "SELECT pmesh.new_epoch()");
          }
          return changed;
        });
  }

  private long correct(String table, Place place, String @Nullable [] keys, Declassifier approved)
      throws SQLException {
    String census = "SELECT %2$s, count(*) FROM %1$s WHERE %3$s GROUP BY 1";
    Map<String, String> lowered = new HashMap<>();
    List<Label> labels = new ArrayList<>();
    long count = 0;
    for (Map.Entry<String, Long> kind :
        Queries.list(
            operator,
            census.formatted(place.table, place.column, place.where),
            row -> Map.entry(row.getString(1), row.getLong(2)),
            (Object) keys)) {
      StoredLabel stored = StoredLabel.parse(kind.getKey());
      if (!approved.apply(stored.label()).covers(stored.label())) {
        UnaryOperator<Label> lower =
            step -> approved.apply(step).covers(step) ? step : approved.apply(step);
        lowered.put(kind.getKey(), StoredLabel.changeSteps(kind.getKey(), lower));
        labels.add(stored.label());
        count += kind.getValue();
      }
    }
    if (count > 0) {
      record(table, Label.joinAll(labels), count, approved);
      String update =
          "UPDATE %1$s SET %2$s = pmesh_new FROM unnest(?::text[], ?::text[]) m (pmesh_old, pmesh_new)"
              + " WHERE %2$s = pmesh_old AND %3$s";
      Queries.run(
          operator,
          update.formatted(place.table, place.column, place.where),
          lowered.keySet().toArray(String[]::new),
          lowered.values().toArray(String[]::new),
          keys);
    }
    return count;
  }

  private void record(String table, Label label, long count, Declassifier approved) {
    gate.record(
        new AuditEvent(
            AuditEvent.Kind.CORRECTION,
            label,
            table,
            declassifier,
            approved.rule(),
            gate.policy().version(),
            gate.self().name(),
            List.of(),
            count));
    // The policy may have changed while the record was written.
    if (!approved(table).apply(label).equals(approved.apply(label))) {
      throw gate.refuse(RefusedException.Reason.STALE_POLICY).await();
    }
  }

  private Declassifier approved(String table) {
    Policy policy = gate.policy();
    String service = gate.self().name();
    return policy
        .declassifier(declassifier)
        .filter(found -> found.usableBy(service))
        .orElseThrow(
            () ->
                gate.reject(table, declassifier, "declassifiers/" + declassifier, service).await());
  }

  private static List<Place> places(Table table, boolean byKey) throws SQLException {
    Relation relation = table.relation();
    String all = "?::text[] IS NULL";
    if (!byKey) {
      String own = all + " AND id = " + table.id();
      return List.of(
          new Place(relation.sqlName(), StoredLabel.COLUMN, all),
          new Place(
              "pmesh.tombstones", "label", all + " AND tbl IN (%1$d, -%1$d)".formatted(table.id())),
          new Place("pmesh.tables", "floor", own),
          new Place("pmesh.tables", "doubt", own),
          new Place("pmesh.tables", "high_water", own));
    }
    Column key =
        relation.columns().stream()
            .filter(column -> relation.primaryKey().indexOf(column.name()) == 0)
            .findFirst()
            .orElseThrow(() -> new SQLException(table.name() + " has no primary key", "42P10"));
    // Without its length, to which a cast would cut a longer key.
    String type = key.type().replaceAll("\\(.*\\)", "").replaceAll("^character$", "bpchar");
    String listed = Sql.quote(key.name()) + " = ANY (?::text[]::" + type + "[])";
    // A read of a row joins the tombstone of its key.
    String buried =
        "EXISTS (SELECT FROM %s r WHERE r.%s AND %s)"
            .formatted(relation.sqlName(), listed, new Tombstones(table).isOf("r"));
    return List.of(
        new Place(relation.sqlName(), StoredLabel.COLUMN, listed),
        new Place("pmesh.tombstones g", "label", buried));
  }

  private Table find(Installation installation, String name) throws SQLException {
    String query =
        "SELECT nspname, relname FROM pmesh.tables JOIN pg_class c ON c.oid = rel"
            + " JOIN pg_namespace n ON n.oid = relnamespace WHERE pmesh.name_of(rel) = ?";
    List<String> found =
        Queries.list(operator, query, row -> List.of(row.getString(1), row.getString(2)), name)
            .stream()
            .findFirst()
            .orElseThrow(() -> new SQLException("no enrolled table is named " + name, "42P01"));
    return new Schema(installation)
        .find(Access.on(operator), found.get(0), found.get(1))
        .orElseThrow();
  }
}
