package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import dev.pmesh.jdbc.internal.store.Reactions.ForeignKey;
import dev.pmesh.jdbc.internal.store.Reactions.Trigger;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Analyzer;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Vocabulary;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Follows what a statement sets off, through triggers and foreign keys, to a fixed point. It finds
 * the tables that are written where the statement labels no row, and what has a say in each. See
 * journal/ordinary-sql.md.
 */
public final class Effects {
  /** The last of the flaws that {@code relation.sql} looks for. */
  private static final String ROW_SECURITY = "it has row security";

  private static final String NAMED =
      """
      SELECT nspname, relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace, CAST(? AS name[]) given
      WHERE relname = ANY (given) AND relkind IN ('r', 'p', 'v', 'm', 'f') AND relpersistence <> 't'
        AND (nspname NOT IN ('pmesh', 'information_schema') OR nspname = ANY (given)) ORDER BY 1, 2""";

  /**
   * Columns that have a say in a write.
   *
   * @param anyRow false if only those of a row whose own label is seen to, so that just their
   *     sources count
   */
  public record Source(Table table, Set<String> columns, boolean anyRow) {}

  /** How a table is written, from the least to the most that this can tell. */
  public enum Manner {
    /** Cascades delete rows, and the server lists them. */
    LISTED,
    /** Only cascades write it. */
    CASCADE,
    ANY
  }

  /** {@code own} is whether the statement itself labels these rows. */
  private record Event(Table table, Kind kind, Set<String> columns, boolean own) {}

  private final Schema schema;
  private final Access access;
  private final Analyzer analyzer;
  private final Consumer<Table> met;
  private final Set<Event> seen = new HashSet<>();
  private final Map<Table, Reactions> reactions = new HashMap<>();
  private final Map<Trigger, Routine> routines = new HashMap<>();
  private final Map<Table, Manner> written = new LinkedHashMap<>();
  private final Map<Table, Set<Source>> deciders = new HashMap<>();
  private final Set<Source> early = new LinkedHashSet<>();
  private final SetMultimap<Table, Source> beforeRows = LinkedHashMultimap.create();

  /** Those that the statement itself writes, and leaves to be labelled whole. */
  private final Set<Table> unlabelled = new LinkedHashSet<>();

  private final Set<Source> all = new LinkedHashSet<>();
  private final Set<Table> views = new LinkedHashSet<>();
  private final Set<Call> calls = new LinkedHashSet<>();
  private final Set<Firing> firings = new LinkedHashSet<>();
  private final SetMultimap<Table, String> assigned = LinkedHashMultimap.create();
  private boolean needsPath;
  private boolean pastRowSecurity;
  private boolean confined = true;

  /** Tells of each table and view that it meets, also if it then fails. */
  public Effects(Schema schema, Access access, Analyzer analyzer, Consumer<Table> met) {
    this.schema = schema;
    this.access = access;
    this.analyzer = analyzer;
    this.met = met;
  }

  /** For an operator's statement, which may use the tables that have row security of their own. */
  public Effects pastRowSecurity() {
    pastRowSecurity = true;
    return this;
  }

  /**
   * Throws an {@code UntraceableException} for what cannot be followed.
   *
   * @param labelled whether the statement labels the rows that it changes so
   */
  public void follow(Change change, boolean labelled) throws SQLException {
    Table table = table(change.table().schema(), change.table().name());
    Set<String> columns = Set.copyOf(change.columns());
    if (labelled) {
      happen(new Event(table, change.kind(), columns, true));
    } else {
      unlabelled.add(table);
      write(table, change.kind(), columns, Manner.ANY, List.of());
    }
  }

  public Map<Table, Manner> written() {
    return written;
  }

  /** What has a say in one of those, besides the statement's own inputs. */
  public List<Source> deciders(Table table) {
    return closure(deciders.getOrDefault(table, Set.of()));
  }

  /** What triggers give a say in the statement's own rows. */
  public List<Source> early() {
    Set<Source> first = new LinkedHashSet<>(early);
    unlabelled.forEach(table -> first.addAll(beforeRows.get(table)));
    return closure(first);
  }

  /** All that is read, and so all that an error can tell of. */
  public Set<Source> all() {
    return all;
  }

  public Set<Table> views() {
    return views;
  }

  /** What the policy must name as pure. */
  public Set<Call> calls() {
    return calls;
  }

  public List<Firing> firings() {
    return List.copyOf(firings);
  }

  /** The columns that may be set in those of a table's rows that the statement does not label. */
  public Set<String> assigned(Table table) {
    return Set.copyOf(assigned.get(table));
  }

  public boolean runsTriggers() {
    return !routines.isEmpty();
  }

  /** Whether its triggers need {@code public} on the search path. */
  public boolean needsPath() {
    return needsPath;
  }

  /** Whether at most it computes columns of the rows that are inserted or updated, from those. */
  public boolean isConfined() {
    return confined && !needsPath && written.isEmpty() && all.stream().noneMatch(Source::anyRow);
  }

  /** A trigger may read what another has just written. */
  private List<Source> closure(Set<Source> first) {
    return ImmutableList.copyOf(
        Traverser.<Source>forGraph(
                source -> source.anyRow ? deciders.getOrDefault(source.table, Set.of()) : Set.of())
            .breadthFirst(first));
  }

  private void write(
      Table table, Kind kind, Set<String> columns, Manner manner, Collection<Source> causes)
      throws SQLException {
    Relation relation = table.relation();
    if (relation.unwritable() != null) {
      throw UntraceableException.unsupported(
          "writing " + table.name() + " (" + relation.unwritable() + ")");
    }
    // The labels of rows that go or move, and of the keys that they take, have nowhere else to go.
    boolean losesLabels =
        switch (kind) {
          case DELETE -> manner != Manner.LISTED;
          case UPDATE -> !Collections.disjoint(columns, relation.primaryKey());
          default ->
              !relation.primaryKey().isEmpty()
                  && relation.keyDefaults().values().stream()
                      .noneMatch(Relation.Default::isVolatile);
        };
    note(table, manner, causes);
    if (losesLabels) {
      note(table, manner, List.of(source(table, Set.of(), true)));
    }
    if (kind == Kind.UPDATE) {
      assigned.putAll(table, withDerived(table, columns));
    }
    calls.addAll(table.calls());
    happen(new Event(table, kind, columns, false));
  }

  private void note(Table table, Manner manner, Collection<Source> causes) {
    written.merge(table, manner, (a, b) -> a.compareTo(b) > 0 ? a : b);
    deciders.computeIfAbsent(table, first -> new LinkedHashSet<>()).addAll(causes);
  }

  private void happen(Event event) throws SQLException {
    Table table = event.table;
    if (!table.setsOff() || !seen.add(event)) {
      return;
    }
    Reactions known = reactions.get(table);
    if (known == null) {
      known = Reactions.of(access, table);
      reactions.put(table, known);
    }
    Set<String> set = withDerived(table, event.columns);
    Set<String> changed = new HashSet<>(set);
    for (Trigger trigger : known.triggers()) {
      if (trigger.firesOn(event.kind, set)) {
        changed.addAll(fire(trigger, event).set(table.relation()));
      }
    }
    for (ForeignKey key : event.kind == Kind.INSERT ? List.<ForeignKey>of() : known.keys()) {
      if (event.kind == Kind.DELETE
          || !Collections.disjoint(key.referenced(), withDerived(table, changed))) {
        cascade(key, event);
      }
    }
    if (event.kind == Kind.UPDATE && table.prints().size() > 1) {
      // A row that moves to another partition is deleted and inserted.
      for (Trigger trigger : known.triggers()) {
        for (Kind step : List.of(Kind.DELETE, Kind.INSERT)) {
          if (trigger.isForEachRow() && trigger.firesOn(step, set)) {
            var unused = fire(trigger, new Event(table, step, set, event.own));
          }
        }
      }
    }
  }

  private void cascade(ForeignKey key, Event event) throws SQLException {
    String action = event.kind == Kind.DELETE ? key.onDelete() : key.onUpdate();
    if (action.equals("a") || action.equals("r")) {
      return;
    }
    Table child = table(key.schema(), key.table());
    List<Source> causes = new ArrayList<>(List.of(source(child, key.columns(), false)));
    if (!event.own || !event.table.relation().primaryKey().containsAll(key.referenced())) {
      causes.add(source(event.table, key.referenced(), true));
    }
    if (event.kind == Kind.DELETE && action.equals("c")) {
      boolean listed = child.listsDeletes() && key.whole();
      write(child, Kind.DELETE, Set.of(), listed ? Manner.LISTED : Manner.CASCADE, causes);
    } else {
      write(child, Kind.UPDATE, Set.copyOf(key.columns()), Manner.CASCADE, causes);
    }
  }

  private Routine fire(Trigger trigger, Event event) throws SQLException {
    Table table = event.table;
    Routine routine = routines.get(trigger);
    if (routine == null) {
      routine = trigger.read(schema.purity(), access, table);
      routines.put(trigger, routine);
    }
    Set<String> columns = new HashSet<>(routine.read(table.relation()));
    columns.addAll(trigger.tested());
    for (String name : trigger.transitions()) {
      columns.addAll(routine.columnsOf(name, table.relation()));
    }
    List<Firing.Touch> touches = new ArrayList<>();
    List<Source> read = reads(routine, trigger, table, touches);
    Set<String> sets = trigger.precedesRow() ? routine.set(table.relation()) : Set.of();
    if (!event.own && event.kind == Kind.UPDATE) {
      assigned.putAll(table, sets);
    }
    if (routine.namesOwnObjects || !read.isEmpty() || !routine.writes.isEmpty()) {
      usePath();
    }
    read.add(source(table, columns, false));
    confined &= trigger.isForEachRow() && event.kind != Kind.DELETE;
    if (trigger.precedesRow()) {
      if (!routine.keepsRow(table.relation(), event.kind)) {
        read.add(source(table, columns, true));
        note(table, Manner.ANY, read);
      }
      if (event.own) {
        early.addAll(read);
      } else {
        beforeRows.putAll(table, read);
        note(table, Manner.LISTED, read);
      }
    }
    if (!event.own) {
      read.add(source(table, columns, true));
    }
    for (Routine.Write write : routine.writes) {
      for (Table target : targets(write)) {
        boolean shifts =
            write.spreads()
                || (write.beforeRow() >= 0 && !linesUp(write.beforeRow(), table, target));
        if (write.positional() && (shifts || !target.labelIsLast())) {
          throw trigger.refusal(table, "name the columns of its insert into " + target.name());
        }
        write(target, write.kind(), write.columns(), Manner.ANY, read);
        touches.addAll(routine.touches(target, table.relation(), trigger.transitions()));
      }
    }
    boolean readsRows = !columns.isEmpty() || !trigger.transitions().isEmpty();
    firings.add(new Firing(table, event.own, readsRows, sets, List.copyOf(touches)));
    return routine;
  }

  /** Whether some values and a whole row of one table fill just the other's own columns. */
  private static boolean linesUp(int values, Table from, Table to) {
    return from.labelIsLast()
        && values + from.relation().columns().size() == to.relation().columns().size();
  }

  /** The statement is parsed under that path too, and may then find other operators. */
  private void usePath() throws SQLException {
    Optional<String> flaw =
        needsPath ? Optional.empty() : schema.purity().ofOperators(access, Vocabulary.OPERATORS);
    if (flaw.isPresent()) {
      throw UntraceableException.unsupported("a trigger beside this operator", flaw.get());
    }
    needsPath = true;
  }

  private List<Source> reads(
      Routine routine, Trigger trigger, Table own, List<Firing.Touch> touches) throws SQLException {
    List<Source> read = new ArrayList<>();
    for (List<String> name : named(routine.relations)) {
      Table table = table(name.get(0), name.get(1));
      Relation relation = table.relation();
      if (relation.definition() == null) {
        read.add(source(table, routine.columnsOf(relation.name(), relation), true));
        touches.addAll(routine.touches(table, own.relation(), trigger.transitions()));
        continue;
      }
      Analysis query = analyzer.analyze("SELECT FROM " + relation.sqlName());
      for (Scan scan : query.scans()) {
        Table behind = table(scan.table().schema(), scan.table().name());
        read.add(source(behind, scan.columns(), true));
        touches.add(new Firing.Touch(behind, false, Set.of()));
      }
      for (Relation view : query.views()) {
        views.add(table(view.schema(), view.name()));
      }
      query.pureFunctions().forEach(f -> calls.add(new Call(f, "the view " + table.name(), null)));
      usePath();
    }
    return read;
  }

  private List<Table> targets(Routine.Write write) throws SQLException {
    List<String> dotted = write.table();
    List<Table> targets = new ArrayList<>();
    for (List<String> name : named(Set.copyOf(dotted))) {
      if (dotted.size() == 1 || name.equals(dotted.subList(dotted.size() - 2, dotted.size()))) {
        targets.add(table(name.get(0), name.get(1)));
      }
    }
    return targets;
  }

  /** In any schema, as a function may have a search path of its own. */
  private List<List<String>> named(Set<String> names) throws SQLException {
    return access.list(
        NAMED,
        row -> List.of(row.getString(1), row.getString(2)),
        (Object) names.toArray(String[]::new));
  }

  private Table table(String in, String name) throws SQLException {
    Table table =
        schema
            .find(access, in, name)
            .orElseThrow(() -> new SQLException("a table is gone", Database.STALE));
    met.accept(table);
    String flaw = table.relation().unreadable();
    if (flaw != null && !(pastRowSecurity && flaw.equals(ROW_SECURITY))) {
      throw UntraceableException.unsupported(table.name() + " (" + flaw + ")");
    }
    return table;
  }

  private Source source(Table table, Collection<String> named, boolean anyRow) {
    Set<String> columns = new TreeSet<>();
    for (Column column : table.relation().columns()) {
      if (named.contains(column.name())) {
        columns.add(column.name());
        columns.addAll(column.derivedFrom());
      }
    }
    calls.addAll(table.calls(columns));
    Source source = new Source(table, columns, anyRow);
    all.add(source);
    return source;
  }

  private static Set<String> withDerived(Table table, Set<String> set) {
    Set<String> columns = new HashSet<>(set);
    table.relation().columns().stream()
        .filter(column -> !column.derivedFrom().isEmpty())
        .forEach(column -> columns.add(column.name()));
    return columns;
  }
}
