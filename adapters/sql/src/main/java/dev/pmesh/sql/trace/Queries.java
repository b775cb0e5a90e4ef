package dev.pmesh.sql.trace;

import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Leaf;
import dev.pmesh.sql.syntax.Outline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.apache.calcite.sql.SqlWithItem;
import org.jspecify.annotations.Nullable;

/** Binds the queries of one text: a statement, or the definition of a view. */
final class Queries {
  /** The outline has UNION for INTERSECT too. */
  private static final Set<SqlKind> SET_OPERATIONS = Set.of(SqlKind.UNION, SqlKind.EXCEPT);

  final Trace trace;
  final Outline outline;
  final Expressions expressions;
  final Monotone monotone;

  /** The one whose binding ended last, which is after that of its subqueries. */
  @Nullable Select lastSelect;

  Queries(Trace trace, Outline outline) {
    this.trace = trace;
    this.outline = outline;
    this.expressions = new Expressions(outline, this);
    this.monotone = new Monotone(outline, expressions);
  }

  /** Binds a query, and returns the names of its columns. */
  List<String> bind(SqlNode query, Scope scope) {
    int start = trace.omissions.next();
    int summaries = trace.omissions.summaries();
    trace.descend();
    List<String> columns = bind(query, List.of(), scope);
    trace.ascend();
    if (trace.isInQuery() && trace.omissions.summaries() > summaries) {
      trace.omissions.forbid(start);
    }
    return columns;
  }

  private List<String> bind(SqlNode query, List<SqlNode> order, Scope scope) {
    if (query instanceof SqlOrderBy ordered) {
      List<SqlNode> items = new ArrayList<>(ordered.orderList);
      items.addAll(order);
      return bindAs(query, ordered.query, items, scope);
    }
    if (query instanceof SqlWith with) {
      return bindAs(query, with.body, order, define(with, scope));
    }
    if (query instanceof SqlSelect select) {
      Select binder = new Select(this, scope);
      List<String> columns = binder.bind(select, order);
      lastSelect = binder;
      trace.columns.select(binder, columns.size());
      trace.matches.give(
          query,
          IntStream.range(0, columns.size())
              .mapToObj(binder::field)
              .map(trace.matches::of)
              .toList());
      return columns;
    }
    List<String> columns =
        switch (query.getKind()) {
          case UNION, EXCEPT -> setOperation(query, scope, null, List.of());
          case VALUES -> values((SqlCall) query, scope);
          default -> throw UntraceableException.grammar("a query was expected");
        };
    // The name under which PostgreSQL knows, and prints, the rows of VALUES.
    Scope rows = scope.with(new Namespace().add(Input.derived("*VALUES*", columns)));
    List<Set<Field.Origin>> origins = trace.columns.last();
    order.forEach(item -> new Select(this, rows).orderItem(item, columns));
    trace.columns.resume(origins);
    return columns;
  }

  private List<String> bindAs(SqlNode query, SqlNode body, List<SqlNode> order, Scope scope) {
    List<String> columns = bind(body, order, scope);
    trace.matches.give(query, trace.matches.of(body));
    return columns;
  }

  /** Binds a WITH clause, and returns the scope in which its tables are known. */
  Scope define(SqlWith with, Scope outer) {
    Scope scope = outer.with(new Namespace());
    List<SqlWithItem> items = with.withList.stream().map(SqlWithItem.class::cast).toList();
    boolean recursive = items.get(0).recursive.booleanValue();
    if (recursive) {
      // All are in scope from the start, so none may be mistaken for a table or an outer CTE.
      items.forEach(item -> scope.define(name(item.name), names(item.columnList)));
    }
    for (SqlWithItem item : items) {
      List<String> given = names(item.columnList);
      int start = trace.omissions.next();
      List<String> columns =
          recursive && item.query.isA(SET_OPERATIONS)
              ? setOperation(item.query, scope, name(item.name), given)
              : bind(item.query, scope);
      Omissions.Feed feed = scope.define(name(item.name), renamed(columns, given)).feed();
      trace.omissions.define(feed, start);
      trace.lineage.define(feed, item.query, this);
    }
    return scope;
  }

  /** Binds the arms; later ones may refer to {@code self}, whose columns the first one names. */
  private List<String> setOperation(
      SqlNode query, Scope scope, @Nullable String self, List<String> given) {
    Deque<SqlCall> operations = new ArrayDeque<>();
    SqlNode first = query;
    while (first.isA(SET_OPERATIONS)) {
      operations.push((SqlCall) first);
      first = ((SqlCall) first).operand(0);
    }
    List<String> columns = bind(first, scope);
    if (self != null) {
      scope.define(self, renamed(columns, given));
    }
    boolean subtracted = false;
    for (SqlCall operation : operations) {
      int start = trace.omissions.next();
      List<Set<Field.Origin>> earlier = trace.columns.last();
      if (bind(operation.operand(1), scope).size() != columns.size()) {
        throw UntraceableException.syntax(
            "each arm of a set operation must have the same number of columns");
      }
      trace.columns.combine(earlier);
      trace.matches.give(
          operation,
          trace.matches.compare(
              trace.matches.of(operation.<SqlNode>operand(0)),
              trace.matches.of(operation.<SqlNode>operand(1))));
      // An INTERSECT that follows belongs to what is subtracted.
      subtracted |= operation.getKind() == SqlKind.EXCEPT;
      if (subtracted) {
        trace.omissions.forbid(start);
      }
    }
    return columns;
  }

  private List<String> values(SqlCall values, Scope scope) {
    trace.listsRows = true;
    for (SqlNode row : values.getOperandList()) {
      expressions.bind(row, scope, Clause.SELECT);
      if (((SqlCall) row).getOperandList().stream().anyMatch(expressions::isStar)) {
        throw UntraceableException.unsupported("* in VALUES");
      }
    }
    int width = values.<SqlCall>operand(0).operandCount();
    trace.columns.values(width);
    return IntStream.rangeClosed(1, width).mapToObj(i -> "column" + i).toList();
  }

  /** Binds a WHERE clause, which filters the rows of all the scope's own tables. */
  void where(@Nullable SqlNode condition, Scope scope) {
    if (condition != null) {
      expressions.bind(condition, scope, Clause.WHERE, monotone.subqueries(condition));
      new Conditions(outline, trace.ranges, scope, scope.names::holds).read(condition);
    }
  }

  /** A name that the statement declares, such as an alias. */
  String name(SqlNode node) {
    Leaf leaf = outline.bind(node);
    if (leaf.role() != Leaf.Role.NAME || leaf.parts().size() != 1) {
      throw outline.template().tokens().errorAt(leaf.span().from());
    }
    return leaf.last();
  }

  List<String> names(@Nullable List<SqlNode> nodes) {
    return nodes == null ? List.of() : nodes.stream().map(this::name).toList();
  }

  /** The columns, with the first ones given new names. */
  static List<String> renamed(List<String> columns, List<String> given) {
    if (given.size() > columns.size()) {
      throw UntraceableException.syntax("there are more column names than columns");
    }
    List<String> names = new ArrayList<>(given);
    names.addAll(columns.subList(given.size(), columns.size()));
    return names;
  }
}
