package dev.pmesh.sql.trace;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Change;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.Write;
import dev.pmesh.sql.Write.OnConflict;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.jspecify.annotations.Nullable;

/**
 * Binds INSERT, UPDATE and DELETE. Calcite knows none of ON CONFLICT, RETURNING, UPDATE FROM and
 * DELETE USING, so the clauses are found here and each is parsed as a part of a query.
 */
final class Writes {
  static final String EXCLUDED = "excluded";

  private final Queries queries;
  private final Template template;
  private final Tokens tokens;
  private final Scope outer;
  private final int last;
  private final ColumnValues values;
  private final Set<String> written = new LinkedHashSet<>();
  private final Map<String, Sql> newKey = new HashMap<>();
  private boolean changesKey;
  private boolean computesKey;
  private OnConflict onConflict = OnConflict.FAIL;
  private boolean onKey;
  private boolean conflictFilter;
  private List<String> outputs = List.of();
  private @Nullable Select returned;
  private @Nullable InsertedRows rows;

  /** Takes the token after the statement. */
  Writes(Queries queries, Scope outer, int last) {
    this.last = last;
    this.queries = queries;
    this.template = queries.outline.template();
    this.tokens = template.tokens();
    this.outer = outer;
    this.values = new ColumnValues(tokens);
  }

  /** Binds the statement, whose keyword is at {@code verb}. Ask once its ranges are settled. */
  Supplier<Write> bind(int verb) {
    Kind kind = Objects.requireNonNull(kindAt(tokens, verb));
    int from = verb + 1;
    int end = tokens.find(new Span(from, last), "returning");
    return kind == Kind.INSERT ? insert(tokens.expect(from, "into"), end) : change(kind, from, end);
  }

  /** Null unless one of the three starts there. */
  static @Nullable Kind kindAt(Tokens tokens, int at) {
    return tokens.is(at, "insert")
        ? Kind.INSERT
        : tokens.is(at, "update") ? Kind.UPDATE : tokens.is(at, "delete") ? Kind.DELETE : null;
  }

  List<String> outputs() {
    return outputs;
  }

  /**
   * For an insert from one query of WITH alone, notes which columns it has as they are from the
   * rows of that query's write.
   *
   * @param names those of that query's columns
   */
  void copyFrom(Writes earlier, List<String> names) {
    Select select = rows == null ? null : rows.select();
    if (rows == null || select == null || earlier.returned == null || select.inputs().size() != 1) {
      return;
    }
    for (int i = 0; i < rows.columns().size(); i++) {
      Field field = select.field(i);
      Field.Origin source =
          field == null || field.origin() != null || Collections.frequency(names, field.name()) != 1
              ? null
              : earlier.returned.origin(names.indexOf(field.name()));
      if (source != null) {
        queries.trace.ranges.copy(source, rows.columns().get(i));
      }
    }
  }

  private Supplier<Write> change(Kind kind, int from, int end) {
    boolean update = kind == Kind.UPDATE;
    Target target = Target.read(queries, update ? from : tokens.expect(from, "from"), false);
    TableUse use = queries.trace.use(target.table(), target.alias(), true);
    Namespace names = namespace(target, use);
    int where = tokens.find(new Span(target.end(), end), "where");
    int others = tokens.find(new Span(target.end(), where), update ? "from" : "using");
    if (others < where) {
      names.add(
          new From(queries, outer)
              .bind(parse("SELECT 1 FROM ", new Span(others + 1, where)).getFrom()));
    }
    Scope scope = outer.with(names);
    if (update) {
      assignments(target, use, new Span(tokens.expect(target.end(), "set"), others), scope);
    } else if (others != target.end()) {
      throw tokens.errorAt(target.end());
    } else {
      queries.trace.changes.add(new Change(target.table(), Kind.DELETE, List.of()));
    }
    if (tokens.is(where, "where", "current", "of")) {
      throw UntraceableException.unsupported("WHERE CURRENT OF");
    }
    if (where < end) {
      queries.where(expression(new Span(where + 1, end)), scope);
    }
    boolean flat = others == where && isFlat(0);
    if (flat) {
      template.append(where - 1, Writes.entries(update ? " FROM " : " USING "));
    }
    filter(use, where, end);
    boolean returning = returning(end, scope);
    return () ->
        new Write(
            target.table(),
            use.alias,
            List.copyOf(written),
            values.all(),
            values.constants(),
            values.proposed(),
            values.selected(),
            changesKey,
            computesKey ? null : Map.copyOf(newKey),
            OnConflict.FAIL,
            false,
            false,
            returning,
            flat,
            false,
            null);
  }

  private Supplier<Write> insert(int from, int end) {
    Target target = Target.read(queries, from, true);
    int conflict = tokens.find(new Span(target.end(), end), "on", "conflict");
    InsertedRows rows = InsertedRows.bind(queries, outer, target, conflict, values);
    this.rows = rows;
    written.addAll(rows.columns());
    queries.trace.changes.add(new Change(target.table(), Kind.INSERT, rows.columns()));
    TableUse inserted = new TableUse(-1, target.table(), target.alias(), false);
    rows.limitKeys(queries, target, inserted);
    rows.noteSelected(queries, target, values);
    Scope scope = outer;
    if (conflict < last) {
      // ON CONFLICT and RETURNING both read the table.
      TableUse use = queries.trace.use(target.table(), target.alias(), true);
      scope = outer.with(namespace(target, use));
      if (conflict < end) {
        int verb = tokens.find(new Span(conflict, end), "do");
        onKey = arbiter(target, use, new Span(conflict + 2, verb), scope);
        onConflict = conflictAction(target, use, new Span(verb, end));
      }
      KeyRange keys = rows.keys();
      if (keys != null && (onKey || conflict == end)) {
        keys.bounds()
            .forEach(
                b ->
                    queries.trace.ranges.limit(
                        new Field.Origin(use, target.column(b.column())),
                        b.values(),
                        keys.parameters()));
      }
    }
    boolean returning = returning(end, scope);
    boolean flat = rows.single() && isFlat(1) && !tokens.hasParameter(new Span(conflict, last));
    // A given key stays free if its row meets another in some other index.
    boolean mayMiss = rows.guessable() && onConflict != OnConflict.FAIL && !onKey;
    return () ->
        new Write(
            target.table(),
            Sql.quote(target.alias()),
            List.copyOf(written),
            values.all(),
            values.constants(),
            values.proposed(),
            values.selected(),
            changesKey,
            computesKey ? null : Map.copyOf(newKey),
            onConflict,
            onKey,
            conflictFilter,
            returning,
            flat,
            rows.chosen() || mayMiss,
            rows.keys() != null
                ? rows.keys()
                : rows.guessable() ? rows.computed() : queries.trace.ranges.of(inserted));
  }

  /** Whether all clauses before RETURNING have only so many queries, and one row gives one row. */
  private boolean isFlat(int ownQueries) {
    return queries.trace.queries() == ownQueries && !queries.outline.regroupsRows();
  }

  static Template.Piece entries(String keyword) {
    return (rewrite, out) -> {
      Sql entries = rewrite.entries();
      if (entries != null) {
        out.add(keyword).add(entries);
      }
    };
  }

  /** Binds what ON CONFLICT names, and says whether only the primary key can decide a conflict. */
  private boolean arbiter(Target target, TableUse use, Span span, Scope scope) {
    Relation table = target.table();
    if (tokens.is(span.from(), "(")) {
      Set<String> columns = new HashSet<>();
      boolean plain = tokens.partner(span.from()) + 1 == span.to();
      for (Span element : tokens.split(tokens.inside(span.from()))) {
        int at = element.from();
        if (at + 1 == element.to()) {
          columns.add(target.column(tokens.name(at)).name());
          template.quote(at);
        } else if (tokens.is(element.to() - 1, ")")) {
          plain = false;
          queries.expressions.bind(expression(element), scope, Clause.ON_CONFLICT);
        } else {
          throw UntraceableException.unsupported("a collation or operator class in ON CONFLICT");
        }
      }
      int rest = tokens.partner(span.from()) + 1;
      if (rest < span.to()) {
        Span predicate = new Span(tokens.expect(rest, "where"), span.to());
        queries.expressions.bind(expression(predicate), scope, Clause.ON_CONFLICT);
      }
      columns.forEach(column -> use.read(column, Clause.ON_CONFLICT));
      if (plain) {
        return columns.equals(Set.copyOf(table.primaryKey()));
      }
    } else if (!span.isEmpty()) {
      int name = tokens.expect(span.from(), "on", "constraint");
      template.quote(name);
      tokens.expect(name + 1, "do");
    }
    // Any unique index may be the one.
    table.primaryKey().forEach(column -> use.read(column, Clause.ON_CONFLICT));
    table.uniqueColumns().forEach(column -> use.read(column, Clause.ON_CONFLICT));
    return table.uniqueColumns().isEmpty() && !table.primaryKey().isEmpty();
  }

  private OnConflict conflictAction(Target target, TableUse use, Span span) {
    if (tokens.is(span.from(), "do", "nothing") && span.from() + 2 == span.to()) {
      return OnConflict.DO_NOTHING;
    }
    if (target.alias().equals(EXCLUDED)) {
      throw UntraceableException.unsupported("an upsert into excluded", "give the table an alias");
    }
    Input excluded = Input.derived(EXCLUDED, target.table().columnNames());
    Scope scope = outer.with(namespace(target, use).add(excluded));
    int where = tokens.find(span, "where");
    assignments(
        target, use, new Span(tokens.expect(span.from(), "do", "update", "set"), where), scope);
    conflictFilter = where < span.to();
    if (conflictFilter) {
      queries.expressions.bind(
          expression(new Span(where + 1, span.to())), scope, Clause.ON_CONFLICT);
    }
    filter(use, where, span.to());
    return OnConflict.DO_UPDATE;
  }

  void assignments(Target target, TableUse use, Span span, Scope scope) {
    if (span.isEmpty()) {
      throw tokens.errorAt(span.from());
    }
    List<String> assigned = new ArrayList<>();
    for (Span assignment : tokens.split(span)) {
      int at = assignment.from();
      List<String> columns;
      if (tokens.is(at, "(")) {
        columns = columnList(target, at);
      } else {
        columns = List.of(target.column(tokens.name(at)).name());
        template.quote(at);
      }
      int equals = tokens.partner(at) + 1;
      for (;
          tokens.is(equals, "[") && tokens.get(at).isName();
          equals = tokens.partner(equals) + 1) {
        // The rest of the column's value stays.
        use.read(columns.get(0), Clause.SET);
        subscript(new Span(equals + 1, tokens.partner(equals)), scope);
      }
      if (tokens.is(equals, ".")) {
        throw UntraceableException.unsupported("writing a field of a composite value");
      }
      Span value = new Span(tokens.expect(equals, "="), assignment.to());
      queries.expressions.bind(expression(value), scope, Clause.SET);
      assigned.addAll(columns);
      columns.forEach(column -> values.add(column, value));
      if (!Collections.disjoint(columns, target.table().primaryKey())) {
        changesKey = true;
        computesKey |= equals != at + 1 || !noteNewKey(target, columns.get(0), value);
      }
    }
    written.addAll(assigned);
    queries.trace.changes.add(new Change(target.table(), Kind.UPDATE, List.copyOf(assigned)));
    template.append(
        span.to() - 1,
        (rewrite, out) ->
            rewrite
                .updated()
                .forEach(
                    extra -> out.add(", " + Sql.quote(extra.column()) + " = ").add(extra.value())));
  }

  /** Gives false if the value is computed. */
  private boolean noteNewKey(Target target, String column, Span value) {
    KeyValues reader = queries.trace.ranges.reader(queries.outline, target.column(column));
    List<Sql> constant = reader == null ? null : reader.at(List.of(value));
    if (constant != null) {
      newKey.put(column, constant.get(0));
      return true;
    }
    int at = value.from();
    if (at + 1 == value.to()) {
      return tokens.get(at).isName()
          && tokens.get(at).text().equals(column)
          && !tokens.is(at, "default");
    }
    if (at + 3 != value.to() || !tokens.get(at).isName() || !tokens.is(at + 1, ".")) {
      return false;
    }
    String row = tokens.get(at).text();
    return tokens.get(at + 2).text().equals(column)
        && (row.equals(target.alias()) || (onKey && row.equals(EXCLUDED)));
  }

  private void subscript(Span span, Scope scope) {
    int colon = tokens.find(span, ":");
    for (Span bound : List.of(new Span(span.from(), colon), new Span(colon + 1, span.to()))) {
      if (bound.from() < bound.to()) {
        queries.expressions.bind(expression(bound), scope, Clause.SET);
      }
    }
  }

  private List<String> columnList(Target target, int open) {
    List<String> columns =
        tokens.names(open).stream().map(name -> target.column(name).name()).toList();
    tokens.split(tokens.inside(open)).forEach(name -> template.quote(name.from()));
    return columns;
  }

  /**
   * Makes room for the guard's row filter in a WHERE clause, which is absent if it is at the end.
   */
  private void filter(TableUse use, int where, int end) {
    if (where < end) {
      template.append(where, (rewrite, out) -> out.add(" ("));
    }
    template.append(
        end - 1,
        (rewrite, out) -> {
          Sql filter = use.filter(rewrite);
          out.add(where < end ? ")" : "");
          if (filter != null) {
            out.add(where < end ? " AND (" : " WHERE (").add(filter).add(")");
          }
        });
  }

  @CanIgnoreReturnValue
  boolean returning(int at, Scope scope) {
    boolean own = at < last;
    if (own) {
      queries.trace.ranges.targetRewritten();
      for (Input input : scope.names.inputs.values()) {
        TableUse use = input.use();
        if (use != null && use.target) {
          use.place = Scan.Place.RETURNED;
        }
      }
      returned = new Select(queries, scope);
      outputs = returned.list(list(new Span(at + 1, last)), Clause.RETURNING);
    }
    template.append(
        last - 1,
        (rewrite, out) -> {
          List<Sql> extra = rewrite.appended();
          out.add(extra.isEmpty() ? "" : own ? ", " : " RETURNING ").join(", ", extra);
        });
    return own;
  }

  static Namespace namespace(Target target, TableUse use) {
    return new Namespace().add(Input.table(target.alias(), target.table().columnNames(), use));
  }

  SqlNode expression(Span span) {
    List<SqlNode> items = list(span);
    if (items.size() != 1) {
      throw tokens.errorAt(tokens.find(span, ","));
    }
    return items.get(0);
  }

  private List<SqlNode> list(Span span) {
    return parse("SELECT ", span).getSelectList();
  }

  /** Any clause that the caller does not bind leaves its names unbound, and so is refused. */
  SqlSelect parse(String before, Span span) {
    if (queries.outline.parse(before, span, "").query() instanceof SqlSelect select) {
      return select;
    }
    throw tokens.errorAt(span.from());
  }
}
