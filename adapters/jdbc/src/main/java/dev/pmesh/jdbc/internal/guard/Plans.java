package dev.pmesh.jdbc.internal.guard;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Origin;
import dev.pmesh.jdbc.internal.guard.plan.Footprint;
import dev.pmesh.jdbc.internal.guard.plan.IndirectWrites;
import dev.pmesh.jdbc.internal.guard.plan.Input;
import dev.pmesh.jdbc.internal.guard.plan.Plan;
import dev.pmesh.jdbc.internal.guard.plan.ReadPlan;
import dev.pmesh.jdbc.internal.guard.plan.WritePlan;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Call;
import dev.pmesh.jdbc.internal.store.Effects;
import dev.pmesh.jdbc.internal.store.LockLabels;
import dev.pmesh.jdbc.internal.store.Recent;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.Write;
import dev.pmesh.sql.schema.HiddenTables;
import dev.pmesh.sql.schema.SchemaQuery;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The statements analysed under one schema. A plan holds no decision, so it outlives policies. */
final class Plans {
  /** Put before a statement, it gives a plan that uses no key ranges. */
  static final String UNKEYED = "/* pmesh: unkeyed */ ";

  private static final Set<Analysis.Kind> CONTROL =
      EnumSet.range(Analysis.Kind.BEGIN, Analysis.Kind.SAVEPOINT);

  private static final int CACHE_BYTES = 16 << 20;
  private static final int SHORT = 250;
  private static final int BYTES_PER_PLAN = 2_000;
  private static final int BYTES_PER_CHARACTER = 40;

  private final Gate gate;
  private final Schema schema;
  private final String stamp;
  private final LockLabels locks;
  private final Cache<String, Cached> plans =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CACHE_BYTES)
          .<String, Cached>weigher(
              (sql, plan) -> BYTES_PER_PLAN + BYTES_PER_CHARACTER * Math.min(sql.length(), 1 << 24))
          .build();

  private final Recent<String, Cached> recent =
      new Recent<>(plans::getIfPresent, (sql, plan) -> sql.length() <= SHORT);

  /** A plan, and the functions that a policy must name as pure for it to run. */
  private record Cached(Plan plan, List<Call> calls) {}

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

  /** Call before turning a statement down unsent: only the server can tell that a plan is stale. */
  void requireFresh(Access primary, List<Table> relations) throws SQLException {
    primary.run("SELECT " + schema.fingerprints().check(schema.stamp(), relations));
  }

  /** The {@linkplain Footprint#check check} for a probe on the connection itself. */
  String check(List<Table> relations) {
    return schema.fingerprints().check(stamp, relations);
  }

  /** As {@link #cached}, for a caller that will not run it. */
  @Nullable Plan peek(String sql) {
    Cached entry = recent.get(sql);
    return entry == null ? null : entry.plan;
  }

  /** Null also if the policy no longer allows it, in which case {@link #analyze} says why. */
  @Nullable Plan cached(String sql) {
    Cached entry = recent.get(sql);
    return entry == null || refusal(entry.calls).isPresent() ? null : use(sql, entry);
  }

  /** Counts the functions that a plan relies on, so that a policy which drops one can be tried. */
  private Plan use(String sql, Cached entry) {
    if (!sql.startsWith(UNKEYED)) {
      count(entry.calls, entry.plan.footprint().origin());
    }
    return entry.plan;
  }

  private void count(List<Call> calls, String where) {
    if (!calls.isEmpty()) {
      List<String> functions = calls.stream().map(Call::function).toList();
      gate.count(
          new Origin(gate.self().name(), functions),
          gate.target(where),
          Label.PUBLIC,
          FlowCount.Outcome.CALLED);
    }
  }

  private Optional<UntraceableException> refusal(List<Call> calls) {
    return calls.isEmpty() ? Optional.empty() : Call.refusal(calls, gate.policy());
  }

  /** Refuses calls that the policy does not allow, or is wrong to allow. */
  void requirePure(Access access, List<Call> calls) throws SQLException {
    requireListed(access, calls);
    count(calls, "a parameter's type");
  }

  private void requireListed(Access access, List<Call> calls) throws SQLException {
    if (!calls.isEmpty()) {
      Optional<UntraceableException> refusal = schema.refusal(access, calls, gate.policy());
      if (refusal.isPresent()) {
        throw refusal.get();
      }
    }
  }

  /** Tells of each table and view that it meets, also if it then fails. */
  Plan analyze(String sql, Access access, Consumer<Table> met) throws SQLException {
    Analysis analysis;
    Analyzer analyzer =
        new Analyzer(new Lookups(schema, access, met), name -> gate.policy().isPure(name));
    try {
      analysis = analyzer.analyze(sql);
    } catch (Lookups.Failed e) {
      throw e.cause;
    } catch (UntraceableException e) {
      Optional<SchemaQuery> query = Analyzer.aboutTheSchema(sql);
      if (query.isEmpty()) {
        throw e.isUnparsed() && parses(sql, access) ? e.ofValidSql() : e;
      }
      analysis = SchemaQueries.admit(query.get(), access);
    }
    Effects effects = new Effects(schema, access, analyzer, met);
    try {
      for (Change change : analysis.changes()) {
        effects.follow(change, analysis.write() != null);
      }
    } catch (Lookups.Failed e) {
      throw e.cause;
    }
    // A probe would miss the labels of rows that have gone or changed behind the statement's back.
    Set<String> read = analysis.tables();
    if (sql.startsWith(UNKEYED)
        || effects.written().keySet().stream().anyMatch(t -> read.contains(t.name()))) {
      analysis = analysis.withoutRanges();
    }
    Cached entry = plan(analysis, effects, access);
    plans.put(sql, entry);
    return use(sql, entry);
  }

  /** For a query about the schema that has a plan already. */
  Plan without(HiddenTables hidden, String sql, Access access) throws SQLException {
    String key = hidden + "\0" + sql;
    Cached entry = plans.getIfPresent(key);
    if (entry == null) {
      SchemaQuery query = Analyzer.aboutTheSchema(sql).orElseThrow().without(hidden);
      Analyzer analyzer = new Analyzer(new Lookups(schema, access, table -> {}));
      Effects none = new Effects(schema, access, analyzer, table -> {});
      entry = plan(SchemaQueries.admit(query, access), none, access);
      plans.put(key, entry);
    }
    return entry.plan;
  }

  private Cached plan(Analysis analysis, Effects effects, Access access) throws SQLException {
    List<Input> inputs = new ArrayList<>();
    int target = -1;
    for (Scan scan : analysis.scans()) {
      boolean probed = !scan.target() || !onlyInserts(analysis);
      target = scan.target() ? inputs.size() : target;
      inputs.add(input(table(access, scan.table()), scan.columns(), scan.range(), probed));
    }
    for (Effects.Source source : effects.early()) {
      if (!source.anyRow() && target >= 0 && source.table() == inputs.get(target).table()) {
        inputs.set(target, inputs.get(target).with(source.columns()));
      } else if (source.anyRow() || !source.columns().isEmpty()) {
        inputs.add(input(source));
      }
    }
    List<Table> views = new ArrayList<>(effects.views());
    for (Relation view : analysis.views()) {
      views.add(table(access, view));
    }
    Write write = analysis.write();
    Input whole = write == null ? null : whole(access, write.table());
    Table written = whole == null ? null : whole.table();
    List<Call> calls = calls(analysis, effects, inputs, views, written, access);
    requireListed(access, calls);
    Set<Table> changed = new LinkedHashSet<>(effects.written().keySet());
    Optional.ofNullable(written).ifPresent(changed::add);
    Set<Table> relations = new LinkedHashSet<>(Footprint.relations(inputs, views));
    relations.addAll(changed);
    effects.all().forEach(source -> relations.add(source.table()));
    boolean ownCode =
        schema.runsOwnCode(calls)
            || effects.runsTriggers()
            || changed.stream().anyMatch(Table::hasOwnTypes);
    String check = schema.fingerprints().check(stamp, relations, !changed.isEmpty(), ownCode);
    Footprint footprint = new Footprint(inputs, views, List.copyOf(relations), check);
    Plan plan;
    if (analysis.kind() == Analysis.Kind.COMPOUND) {
      plan =
          new Plan(
              analysis, footprint, IndirectWrites.of(analysis, footprint, effects, this::input));
    } else if (whole != null) {
      IndirectWrites indirect = IndirectWrites.of(analysis, footprint, effects, this::input);
      Footprint triggered = effects.runsTriggers() ? indirect.footprint() : null;
      plan =
          new WritePlan(
              analysis,
              footprint,
              whole,
              target,
              triggered,
              effects.isConfined() ? null : indirect);
    } else {
      plan = new ReadPlan(analysis, footprint);
    }
    return new Cached(plan, calls);
  }

  /** Only the server knows all of its grammar. */
  private static boolean parses(String sql, Access access) throws SQLException {
    try {
      access.run(Analyzer.syntaxCheck(sql));
      return true;
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).matches("42...|0A000")) {
        throw e;
      }
      return false;
    }
  }

  private List<Call> calls(
      Analysis analysis,
      Effects effects,
      List<Input> inputs,
      List<Table> views,
      @Nullable Table written,
      Access access)
      throws SQLException {
    if (CONTROL.contains(analysis.kind())) {
      return List.of();
    }
    Set<Call> calls = new LinkedHashSet<>(schema.dependencies().ofDatabase(access));
    calls.addAll(effects.calls());
    inputs.forEach(input -> calls.addAll(input.table().calls(input.columns())));
    views.forEach(view -> calls.addAll(view.calls(List.of())));
    if (written != null) {
      calls.addAll(written.calls());
    }
    for (String function : analysis.pureFunctions()) {
      calls.add(new Call(function, "the statement", null));
      calls.addAll(schema.dependencies().ofSignature(access, function));
    }
    return List.copyOf(calls);
  }

  /** All rows and columns of a table. */
  Input whole(Access access, Relation relation) throws SQLException {
    return input(table(access, relation), relation.columnNames(), null, true);
  }

  private Input input(Effects.Source source) {
    return input(source.table(), source.columns(), null, source.anyRow());
  }

  private Input input(
      Table table, Collection<String> columns, @Nullable KeyRange range, boolean probed) {
    return new Input(table, gate.target(table.qualifiedName()).asStore(), columns, range, probed);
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
