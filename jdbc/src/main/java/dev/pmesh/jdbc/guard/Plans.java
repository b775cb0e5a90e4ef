package dev.pmesh.jdbc.guard;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.jdbc.store.Access;
import dev.pmesh.jdbc.store.LockLabels;
import dev.pmesh.jdbc.store.Recent;
import dev.pmesh.jdbc.store.Schema;
import dev.pmesh.jdbc.store.Table;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.Write;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The statements analysed under one schema. A plan holds no decision, so it outlives policies. */
final class Plans {
  /** Put before a statement, it gives a plan that uses no key ranges. */
  static final String UNKEYED = "/* pmesh: unkeyed */ ";

  private static final int CACHE_BYTES = 16 << 20;
  private static final int SHORT = 250;
  private static final int BYTES_PER_PLAN = 2_000;
  private static final int BYTES_PER_CHARACTER = 40;

  private final Gate gate;
  private final Schema schema;
  private final String stamp;
  private final LockLabels locks;
  private final Cache<String, Plan> plans =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_BYTES)
          .<String, Plan>weigher(
              (sql, plan) -> BYTES_PER_PLAN + BYTES_PER_CHARACTER * Math.min(sql.length(), 1 << 24))
          .build();

  private final Recent<String, Plan> recent =
      new Recent<>(plans::getIfPresent, (sql, plan) -> sql.length() <= SHORT);

  Plans(Gate gate, Schema schema, String stamp) {
    this.gate = gate;
    this.schema = schema;
    this.stamp = stamp;
    this.locks = new LockLabels(schema);
  }

  static void loadAnalyzer() {
    List<Column> columns = List.of(new Column("id", "bigint"));
    Relation table = Relation.table(Relation.DEFAULT_SCHEMA, "t", columns, List.of("id"));
    Analyzer analyzer = new Analyzer((in, name) -> Optional.of(table));
    analyzer.analyze("SELECT id FROM t WHERE id = ?").render(Rewrite.NONE);
    analyzer
        .analyze("INSERT INTO t (id) VALUES (?) ON CONFLICT (id) DO UPDATE SET id = abs(t.id)")
        .render(Rewrite.NONE);
  }

  Schema schema() {
    return schema;
  }

  LockLabels locks() {
    return locks;
  }

  String stamp() {
    return stamp;
  }

  @Nullable Plan cached(String sql) {
    return recent.get(sql);
  }

  Plan analyze(String sql, Access access) throws SQLException {
    Analysis analysis;
    try {
      analysis = new Analyzer(new Lookups(schema, access)).analyze(sql);
    } catch (Lookups.Failed e) {
      throw e.cause;
    } catch (UntraceableException e) {
      analysis = SchemaQueries.admit(Analyzer.aboutTheSchema(sql).orElseThrow(() -> e), access);
    }
    if (analysis.skipsLocked()) {
      // Its result shows which rows others have locked, and a lock has no label.
      throw UntraceableException.unsupported("SKIP LOCKED");
    }
    if (sql.startsWith(UNKEYED)) {
      analysis = analysis.withoutRanges();
    }
    List<Input> inputs = new ArrayList<>();
    int target = -1;
    for (Scan scan : analysis.scans()) {
      boolean probed = !scan.target() || !onlyInserts(analysis);
      target = scan.target() ? inputs.size() : target;
      inputs.add(input(table(access, scan.table()), scan.columns(), scan.range(), probed));
    }
    List<Table> views = new ArrayList<>();
    for (Relation view : analysis.views()) {
      views.add(table(access, view));
    }
    Footprint footprint = new Footprint(inputs, views, stamp);
    Write write = analysis.write();
    Plan plan =
        write == null
            ? new ReadPlan(analysis, footprint, stamp)
            : new WritePlan(analysis, footprint, stamp, whole(access, write.table()), target);
    plans.put(sql, plan);
    return plan;
  }

  /** All rows and columns of a table. */
  Input whole(Access access, Relation relation) throws SQLException {
    return input(table(access, relation), relation.columnNames(), null, true);
  }

  private Input input(
      Table table, Collection<String> columns, @Nullable KeyRange range, boolean probed) {
    return new Input(table, gate.target(table.name()), columns, range, probed);
  }

  private static boolean onlyInserts(Analysis analysis) {
    return analysis.kind() == Analysis.Kind.INSERT
        && Objects.requireNonNull(analysis.write()).onConflict() == Write.OnConflict.FAIL;
  }

  private Table table(Access access, Relation relation) throws SQLException {
    return schema
        .find(access, relation.schema(), relation.name())
        .orElseThrow(() -> new SQLException(relation.displayName() + " is gone", "42P01"));
  }
}
