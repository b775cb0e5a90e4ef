package dev.pmesh.jdbc;

import com.google.common.collect.Lists;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Call;
import dev.pmesh.jdbc.internal.store.Effects;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Policy;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.UntraceableException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;

/** Finds the tables and views that a guard would refuse, by the guard's own rules. */
public final class UnusableTables {
  private static final int TABLES_PER_QUERY = 500;

  /** A partition is reported only if a view names it. */
  private static final String NAMES =
      """
      SELECT nspname, array_agg(relname::text) FROM pg_class c
      JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'p', 'v', 'm', 'f')
        AND (NOT relispartition OR EXISTS (SELECT FROM pmesh.views_on(c.oid)))
        AND nspname !~ '^(pg_|information_schema$|pmesh$)'
        AND NOT EXISTS (SELECT FROM pg_depend
          WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e')
        AND relname NOT IN %s
      GROUP BY 1
      """
          .formatted(Enrolment.MIGRATION_HISTORIES);

  private final Policy policy;
  private final Access access;
  private final Schema schema;
  private final Map<List<String>, Table> tables = new HashMap<>();
  private final TreeSet<String> found = new TreeSet<>();

  private UnusableTables(Policy policy, Access access) throws SQLException {
    this.policy = policy;
    this.access = access;
    this.schema = new Schema(Installation.read(access));
  }

  /**
   * One sentence for each limit, with its cause. None if the database is not enrolled.
   *
   * @param operator an operator's connection in auto-commit mode
   */
  public static List<String> find(Connection operator, Policy policy) throws SQLException {
    Access access = Access.on(operator);
    try {
      Installation.read(access);
    } catch (SQLException e) {
      if (!"55000".equals(e.getSQLState())) {
        throw e;
      }
      return List.of();
    }
    Scripts.catchUp(operator);
    return Rereading.untilSteady(
        operator,
        () ->
            Queries.inTransaction(
                operator,
                () -> {
                  // Names are printed as a guard sees them.
                  access.run("SET LOCAL search_path = pg_catalog");
                  return new UnusableTables(policy, access).examine(operator);
                }));
  }

  private List<String> examine(Connection operator) throws SQLException {
    for (Map.Entry<String, List<String>> names :
        Queries.list(
            operator,
            NAMES,
            row -> Map.entry(row.getString(1), List.of((String[]) row.getArray(2).getArray())))) {
      for (List<String> some : Lists.partition(names.getValue(), TABLES_PER_QUERY)) {
        for (Table table : schema.fetch(access, names.getKey(), some)) {
          tables.put(List.of(names.getKey(), table.relation().name()), table);
        }
      }
    }
    for (Table table : tables.values()) {
      examine(table);
    }
    List<String> all = new ArrayList<>();
    impure(schema.dependencies().ofDatabase(access))
        .ifPresent(cause -> all.add("no table can be used: " + cause));
    all.addAll(found);
    return all;
  }

  private void examine(Table table) throws SQLException {
    Relation relation = table.relation();
    boolean view = relation.definition() != null;
    Optional<String> unreadable =
        relation.unreadable() != null
            ? Optional.of(relation.unreadable())
            : impure(table.calls(List.of()));
    if (view && unreadable.isEmpty()) {
      unreadable = untraceable(relation);
    }
    if (unreadable.isPresent()) {
      found.add(table.name() + " cannot be used: " + unreadable.get());
      return;
    }
    for (String column : table.extendedColumns()) {
      found.add(table.name() + "." + column + " cannot be used: it has a type from an extension");
    }
    if (view) {
      return;
    }
    Optional<String> impure = impure(table.calls());
    Optional<String> unwritable = Optional.ofNullable(relation.unwritable()).or(() -> impure);
    if (unwritable.isPresent()) {
      found.add(table.name() + " cannot be written: " + unwritable.get());
      return;
    }
    for (Kind kind :
        table.setsOff() ? List.of(Kind.INSERT, Kind.UPDATE, Kind.DELETE) : List.<Kind>of()) {
      untraceable(new Change(relation, kind, relation.columnNames()))
          .ifPresent(cause -> found.add(table.name() + " takes no " + kind + ": " + cause));
    }
  }

  private Optional<String> untraceable(Change change) throws SQLException {
    Effects effects = new Effects(schema, access, analyzer(), table -> {});
    try {
      effects.follow(change, true);
      return impure(List.copyOf(effects.calls()));
    } catch (UntraceableException e) {
      return Optional.ofNullable(e.getMessage());
    }
  }

  private Analyzer analyzer() {
    return new Analyzer(
        (in, name) ->
            table(Objects.requireNonNullElse(in, Relation.DEFAULT_SCHEMA), name)
                .map(Table::relation),
        policy::isPure);
  }

  private Optional<String> untraceable(Relation view) throws SQLException {
    try {
      Analysis analysis = analyzer().analyze("SELECT FROM " + view.sqlName());
      List<Call> calls = new ArrayList<>();
      for (Scan scan : analysis.scans()) {
        table(scan.table().schema(), scan.table().name())
            .ifPresent(table -> calls.addAll(table.calls(scan.columns())));
      }
      analysis.pureFunctions().forEach(name -> calls.add(new Call(name, "the view", null)));
      return impure(calls);
    } catch (UntraceableException e) {
      return Optional.ofNullable(e.getMessage());
    }
  }

  private Optional<Table> table(String schema, String name) {
    return Optional.ofNullable(tables.get(List.of(schema, name)));
  }

  private Optional<String> impure(List<Call> calls) throws SQLException {
    return schema.refusal(access, calls, policy).map(Throwable::getMessage);
  }
}
