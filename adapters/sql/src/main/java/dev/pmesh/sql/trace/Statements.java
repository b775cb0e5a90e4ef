package dev.pmesh.sql.trace;

import com.google.common.base.Ascii;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Analysis.Kind;
import dev.pmesh.sql.Catalog;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.Write;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.jspecify.annotations.Nullable;

/** Tells what kind of statement some tokens are, and has it bound. */
public final class Statements {
  private static final Set<String> TRANSACTION_WORDS =
      Vocabulary.words(
          """
          transaction work isolation level serializable repeatable read committed uncommitted write
          only not deferrable ,
          """);
  // Not ANALYZE, which runs the query and reports true row counts and times.
  private static final Set<String> EXPLAIN_WORDS =
      Vocabulary.words("costs format text json yaml xml verbose on off true false ,");

  private static final List<String> AFTER_WHERE =
      List.of(
          "window",
          "order",
          "limit",
          "offset",
          "fetch",
          "for update",
          "for no",
          "for share",
          "for key",
          "for read");

  private final Trace trace;
  private final Outline outline;
  private final Template template;
  private final Tokens tokens;
  private final Queries queries;
  private Span printed;
  private List<String> outputs = List.of();
  private @Nullable Supplier<Write> pendingWrite;
  private @Nullable Relation created;
  private boolean extensible;
  private boolean oneList;

  /** How many conditions the WHERE clause joins, if nothing else can drop a row. */
  private int conditions = -1;

  private Statements(Catalog catalog, Predicate<String> pure, List<Token> text) {
    trace = new Trace(catalog, pure);
    outline = trace.outline(text);
    template = outline.template();
    tokens = template.tokens();
    queries = new Queries(trace, outline);
    printed = new Span(0, tokens.size());
  }

  public static Analysis analyze(Catalog catalog, Predicate<String> pure, List<Token> text) {
    Statements statement = new Statements(catalog, pure, text);
    try {
      return statement.finish(statement.bind());
    } catch (UntraceableException e) {
      throw statement.trace.named(e);
    }
  }

  private Kind bind() {
    if (tokens.get(0).type() != Token.Type.WORD && !tokens.is(0, "(")) {
      throw tokens.errorAt(0);
    }
    return switch (tokens.get(0).text()) {
      case "select", "values", "table", "(", "with", "insert", "update", "delete", "merge" ->
          data();
      case "create" -> createTableAs();
      case "explain" -> explain();
      case "begin", "start" -> transaction(Kind.BEGIN);
      case "commit", "end" -> transaction(Kind.COMMIT);
      case "savepoint", "release" -> savepoint(1);
      case "rollback", "abort" -> {
        int at = tokens.skip(tokens.skip(1, "work"), "transaction");
        yield tokens.is(at, "to") ? savepoint(at + 1) : transaction(Kind.ROLLBACK);
      }
      case "set", "reset" -> setting();
      default -> throw refused(0, 1);
    };
  }

  private Kind data() {
    int start = tokens.afterWith();
    Compound compound = new Compound(queries);
    if (compound.isOne()) {
      outputs = compound.bind();
      return Kind.COMPOUND;
    }
    Kind kind = Writes.kindAt(tokens, start);
    if (kind == null) {
      query(printed);
      return Kind.SELECT;
    }
    Scope scope = Scope.empty();
    if (start > 0) {
      scope =
          queries.define(
              (SqlWith) outline.parse("", new Span(0, start), "SELECT 1").query(), scope);
    }
    Writes writes = new Writes(queries, scope, tokens.size());
    pendingWrite = writes.bind(start);
    outputs = writes.outputs();
    return kind;
  }

  /** Gives whether it is one SELECT. */
  @CanIgnoreReturnValue
  private boolean query(Span span) {
    Outline.Parsed parsed = outline.parse("", span, "");
    outputs = queries.bind(parsed.query(), Scope.empty());
    boolean plainRows =
        Lineage.isUngrouped(parsed.query())
            && !outline.regroupsRows()
            && !outputs.isEmpty()
            && parsed.selectListEnd() > 0;
    extensible =
        plainRows && trace.queries() == 1 && trace.uses.stream().noneMatch(TableUse::enclosed);
    if (extensible && parsed.query() instanceof SqlSelect unlimited) {
      conditions = Conditions.count(unlimited.getWhere());
    }
    if (plainRows) {
      trace.lineage.settle(Objects.requireNonNull(queries.lastSelect));
      template.append(
          parsed.selectListEnd() - 1,
          (rewrite, out) -> rewrite.appended().forEach(column -> out.add(", ").add(column)));
    } else {
      trace.groups.settle(parsed, outputs.size(), queries);
    }
    oneList =
        Lineage.body(parsed.query()) instanceof SqlSelect
            && !outputs.isEmpty()
            && parsed.selectListEnd() > 0;
    if (oneList) {
      template.append(
          parsed.selectListEnd() - 1,
          (rewrite, out) -> rewrite.constants().forEach(column -> out.add(", ").add(column)));
    }
    if (extensible
        && trace.locking()
        && trace.uses.size() == 1
        && trace.innerJoinsOfTables()
        && tokens.is(span.from(), "select")) {
      trace.uses.get(0).filterIn(template, condition(new Span(parsed.selectListEnd(), span.to())));
    }
    return InsertedRows.isPlainSelect(parsed.query());
  }

  /** The condition of WHERE among the clauses from FROM on, or else the empty place for one. */
  private Span condition(Span clauses) {
    int end = clauses.to();
    for (String next : AFTER_WHERE) {
      end = tokens.find(new Span(clauses.from(), end), next.split(" ", -1));
    }
    return new Span(Math.min(tokens.find(new Span(clauses.from(), end), "where") + 1, end), end);
  }

  private Kind createTableAs() {
    if (!tokens.is(1, "table") || tokens.is(2, "if", "not")) {
      throw refused(0, tokens.is(1, "table") ? 5 : 2);
    }
    List<String> name = tokens.dotted(2);
    int at = tokens.afterDotted(2);
    int as = tokens.is(at, "(") ? tokens.partner(at) + 1 : at;
    if (!tokens.is(as, "as") || name.size() > 2) {
      throw UntraceableException.unsupported("CREATE TABLE, other than plain CREATE TABLE AS,");
    }
    int end = tokens.size();
    if (tokens.is(end - 3, "with", "no", "data")) {
      throw refused(end - 3, end);
    }
    printed = new Span(as + 1, tokens.is(end - 2, "with", "data") ? end - 2 : end);
    boolean plain = query(printed);
    List<String> columns = Queries.renamed(outputs, as > at ? tokens.names(at) : List.of());
    trace.columns.write(columns);
    if (plain) {
      trace.ranges.copy(Objects.requireNonNull(queries.lastSelect), columns, tokens);
    }
    created =
        Relation.table(
            name.size() == 2 ? name.get(0) : Relation.DEFAULT_SCHEMA,
            name.get(name.size() - 1),
            columns.stream().map(column -> new Column(column, "unknown")).toList(),
            List.of());
    return Kind.CREATE_TABLE_AS;
  }

  private Kind explain() {
    boolean options = tokens.is(1, "(") && !tokens.is(2, "select");
    if (options) {
      requireWords(tokens.inside(1), EXPLAIN_WORDS);
    }
    int start = options ? tokens.partner(1) + 1 : tokens.skip(1, "verbose");
    if (!Set.of("select", "with", "values", "(").contains(tokens.get(start).text())) {
      throw refused(0, start + 1);
    }
    queries.bind(outline.parse("", new Span(start, tokens.size()), "").query(), Scope.empty());
    if (!options || showsCosts(tokens.inside(1))) {
      // Costs follow from a table's size on disk, to which every column adds.
      trace.uses.forEach(use -> use.table.columnNames().forEach(c -> use.read(c, Clause.SELECT)));
    }
    outputs = List.of("QUERY PLAN");
    return Kind.EXPLAIN;
  }

  private boolean showsCosts(Span options) {
    boolean costs = true;
    for (int i = options.from(); i < options.to(); i++) {
      costs =
          tokens.is(i, "costs") ? !tokens.is(i + 1, "off") && !tokens.is(i + 1, "false") : costs;
    }
    return costs;
  }

  private Kind transaction(Kind kind) {
    requireWords(new Span(1, tokens.size()), TRANSACTION_WORDS);
    return kind;
  }

  private Kind savepoint(int from) {
    int name = from + 1 < tokens.size() ? tokens.skip(from, "savepoint") : from;
    template.quote(name);
    requireWords(new Span(name + 1, tokens.size()), Set.of());
    return Kind.SAVEPOINT;
  }

  private void requireWords(Span span, Set<String> allowed) {
    for (int i = span.from(); i < span.to(); i++) {
      String word = tokens.get(i).text();
      if (!allowed.contains(word) || !tokens.is(i, word)) {
        throw tokens.get(i).isName() ? refused(0, i + 1) : tokens.errorAt(i);
      }
    }
  }

  private Kind setting() {
    int name = tokens.is(1, "local") ? 2 : tokens.skip(1, "session");
    Token value = tokens.get(name + 2);
    boolean plain =
        tokens.is(0, "reset")
            ? tokens.size() == 2
            : tokens.size() == name + 3
                && (tokens.is(name + 1, "=") || tokens.is(name + 1, "to"))
                && (value.type() == Token.Type.NUMBER || value.isText() || value.is("default"));
    if (!plain || !Vocabulary.TIMEOUTS.contains(tokens.get(name).text())) {
      throw refusedSetting();
    }
    return Kind.SETTING;
  }

  private UntraceableException refusedSetting() {
    int name = tokens.skip(tokens.skip(1, "session"), "local");
    return tokens.is(name, "time", "zone") || tokens.is(name, "timezone")
        ? UntraceableException.unsupported(
            "SET TIME ZONE", "call GuardedConnection.setTimeZone each time you borrow a connection")
        : refused(0, 1);
  }

  private UntraceableException refused(int from, int to) {
    return UntraceableException.unsupported(Ascii.toUpperCase(tokens.text(new Span(from, to))));
  }

  /** Each key column takes one condition to pin it, so with no more there is no filter. */
  private boolean isLookup(Scan scan) {
    KeyRange range = scan.range();
    return range != null
        && range.isSingleRow(scan.table())
        && range.bounds().size() == conditions
        && !trace.locking();
  }

  private Analysis finish(Kind kind) {
    trace.verify();
    trace.ranges.settle();
    Write write = pendingWrite == null ? null : pendingWrite.get();
    boolean plainInsert =
        kind == Kind.INSERT && write != null && write.onConflict() == Write.OnConflict.FAIL;
    boolean reads =
        !trace.views.isEmpty() || trace.uses.stream().anyMatch(use -> !use.target || !plainInsert);
    if (trace.advancesSequence() && reads) {
      // How far the sequence moved would tell anyone how many rows the statement met.
      throw UntraceableException.unsupported(
          "nextval in a statement that reads a table", "ask for the value in a query of its own");
    }
    if (kind == Kind.SELECT || kind == Kind.EXPLAIN) {
      template.shareParameters();
    }
    List<Scan> scans = new ArrayList<>();
    ListMultimap<TableUse, Scan.Tie> ties = trace.ranges.ties(trace.columns.ties());
    Set<Omissions.Feed> whole = trace.omissions.settle();
    for (TableUse use : trace.uses) {
      boolean omissible =
          !whole.contains(use.feed) && (!trace.locking() || use.isFilteredInWhere());
      scans.add(
          kind == Kind.EXPLAIN
              ? use.finish(null, omissible, Map.of(), List.of(), trace.matches.of(use))
              : use.finish(
                  trace.ranges.of(use),
                  omissible,
                  trace.ranges.limitsOf(use),
                  List.copyOf(ties.get(use)),
                  trace.matches.of(use)));
    }
    boolean keyJoined =
        extensible && trace.innerJoinsOfTables() && trace.ranges.joinedOnKeys(trace.uses);
    // Copied, so that the analysis does not keep the binder's state alive.
    Template text = template;
    Span span = printed;
    return new Analysis(
        kind,
        List.copyOf(scans),
        List.copyOf(trace.views),
        trace.pureFunctions(),
        write,
        List.copyOf(trace.changes),
        created,
        List.copyOf(outputs),
        tokens.parameterCount(),
        trace.locking(),
        trace.skipsLocked(),
        trace.advisory(),
        tokens.mayReadTheClock(),
        trace.listsRows,
        extensible,
        oneList,
        keyJoined,
        keyJoined && scans.size() == 1 && isLookup(scans.get(0)),
        rewrite -> {
          Sql.Builder out = Sql.builder();
          text.print(span, rewrite, out);
          return out.build();
        });
  }
}
