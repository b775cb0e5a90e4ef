package dev.pmesh.sql.trace;

import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.LabelColumn;
import dev.pmesh.sql.syntax.Leaf;
import dev.pmesh.sql.syntax.Lexer;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.TypeName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class From {
  private final Queries queries;
  private final Trace trace;
  private final Outline outline;
  private final Scope outer;

  From(Queries queries, Scope outer) {
    this.queries = queries;
    this.trace = queries.trace;
    this.outline = queries.outline;
    this.outer = outer;
  }

  Namespace bind(@Nullable SqlNode from) {
    boolean none = from instanceof SqlIdentifier && outline.leaf(from).role() == Leaf.Role.NOTHING;
    return from == null || none ? new Namespace() : bind(from, outer);
  }

  /** Binds a chain of joins; {@code lateral} is what a LATERAL item at its start would see. */
  private Namespace bind(SqlNode from, Scope lateral) {
    Deque<SqlJoin> joins = new ArrayDeque<>();
    SqlNode first = from;
    while (first instanceof SqlJoin join) {
      joins.push(join);
      first = join.getLeft();
    }
    Namespace done = new Namespace();
    int leftStart = trace.omissions.next();
    Namespace left = new Namespace().add(item(first, lateral));
    for (SqlJoin join : joins) {
      int rightStart = trace.omissions.next();
      // Calcite gives a comma the precedence of JOIN, but it binds more loosely.
      if (join.getJoinType() == JoinType.COMMA) {
        done.add(left);
        leftStart = rightStart;
        left = bind(join.getRight(), lateral.with(done));
      } else {
        join(join, left, bind(join.getRight(), lateral.with(done).with(left)));
        // Where an optional side lacks a row, the result has one with nulls.
        trace.omissions.forbid(
            join.getJoinType().generatesNullsOnLeft() ? leftStart : rightStart,
            join.getJoinType().generatesNullsOnRight() ? trace.omissions.next() : rightStart);
      }
    }
    return done.add(left);
  }

  /** Joins {@code right} into {@code left}. */
  private void join(SqlJoin join, Namespace left, Namespace right) {
    Predicate<TableUse> filtered =
        switch (join.getJoinType()) {
          case INNER, CROSS -> left::holds;
          case LEFT -> right::holds;
          case RIGHT -> use -> left.holds(use) && !right.holds(use);
          default -> use -> false;
        };
    boolean inner = join.getJoinType() == JoinType.INNER || join.getJoinType() == JoinType.CROSS;
    if (!inner) {
      trace.outerJoin();
    }
    Scope scope = outer.with(left);
    Conditions conditions = new Conditions(outline, trace.ranges, scope, filtered);
    SqlNode condition = join.getCondition();
    List<String> shared = List.of();
    if (join.isNatural()) {
      shared =
          left.fields.stream()
              .map(Field::name)
              .filter(n -> Namespace.find(right.fields, n) != null)
              .toList();
    } else if (condition instanceof SqlNodeList using) {
      shared = queries.names(using);
    } else if (condition == null && join.getJoinType() != JoinType.CROSS) {
      throw UntraceableException.grammar("JOIN needs ON or USING");
    }
    List<Field> fromLeft = take(left, shared);
    List<Field> fromRight = take(right, shared);
    left.add(right);
    for (int i = 0; i < shared.size(); i++) {
      conditions.equate(fromLeft.get(i).compared(), fromRight.get(i).compared());
      conditions.equate(fromRight.get(i).compared(), fromLeft.get(i).compared());
      left.fields.add(i, merge(join.getJoinType(), fromLeft.get(i), fromRight.get(i)));
      trace.matches.merge(left.fields.get(i), fromLeft.get(i), fromRight.get(i));
    }
    if (join.isNatural()) {
      left.encloseTables();
    } else if (condition != null && shared.isEmpty()) {
      Set<SqlNode> monotone = inner ? queries.monotone.subqueries(condition) : Set.of();
      queries.expressions.bind(condition, scope, Clause.JOIN, monotone);
      conditions.read(condition);
    }
  }

  private static List<Field> take(Namespace side, List<String> names) {
    List<Field> taken = new ArrayList<>();
    for (String name : names) {
      Field field = Namespace.find(side.fields, name);
      if (field == null) {
        throw UntraceableException.unknownColumn(name);
      }
      field.read(Clause.JOIN);
      side.fields.remove(field);
      taken.add(field);
    }
    return taken;
  }

  /** The column that USING makes of two. It has their common type, and is compared in that. */
  private Field merge(JoinType type, Field left, Field right) {
    Field kept = type == JoinType.RIGHT ? right : left;
    Field other = type == JoinType.RIGHT ? left : right;
    String either = "COALESCE(" + kept.sql() + ", " + other.sql() + ")";
    Field.Origin own = type == JoinType.FULL ? null : kept.compared();
    Field.Origin theirs = other.compared();
    if (own == null || theirs == null || !trace.ranges.mergeAlike(own.column(), theirs.column())) {
      return new Field(
          kept.name(), either, null, type == JoinType.FULL ? null : kept.origin(), true);
    }
    boolean same = own.column().type().equals(theirs.column().type());
    if (!same) {
      trace.ranges.mergedWithOtherSize(own);
    }
    return new Field(kept.name(), same ? kept.sql() : either, null, own, false);
  }

  private Input item(SqlNode item, Scope lateral) {
    trace.countInput();
    SqlNode source = item;
    String alias = null;
    List<String> given = List.of();
    if (item.getKind() == SqlKind.AS) {
      List<SqlNode> operands = ((SqlCall) item).getOperandList();
      source = operands.get(0);
      alias = queries.name(operands.get(1));
      given = queries.names(operands.subList(2, operands.size()));
    }
    Scope visible = source.getKind() == SqlKind.LATERAL ? lateral : outer;
    while (source.getKind() == SqlKind.LATERAL || source.getKind() == SqlKind.COLLECTION_TABLE) {
      source = ((SqlCall) source).operand(0);
    }
    if (source instanceof SqlIdentifier) {
      return named(outline.bind(source), alias, given);
    }
    Leaf function = queries.expressions.function(source);
    if (function != null && !function.parts().isEmpty()) {
      queries.expressions.bind(source, lateral, Clause.JOIN);
      String name = alias == null || alias.isEmpty() ? function.last() : alias;
      List<String> known = functionColumns((SqlCall) source, function, name);
      boolean unnests = function.last().equals("unnest");
      boolean plain =
          unnests
              && ((SqlCall) source)
                  .getOperandList().stream().allMatch(a -> isPlainArray(a, lateral));
      trace.unnestsFields |= unnests && !plain;
      trace.listsRows |= !plain && !isCalendar(function);
      // A function that gives a composite has more columns than can be told here.
      Input input =
          Input.function(name, given.size() > known.size() ? given : Queries.renamed(known, given));
      if (!plain) {
        trace.widthChecks.put(input, new WidthCheck(outline.template(), function.span(), input));
      }
      return input;
    }
    Input rows =
        Input.derived(
            alias == null ? "" : alias, Queries.renamed(queries.bind(source, visible), given));
    return trace.lineage.note(rows, source, queries, Lineage.IN_SAME_TEXT);
  }

  /** Whether it is a series whose step is written as an interval, and so one of times. */
  private boolean isCalendar(Leaf function) {
    Tokens tokens = outline.template().tokens();
    int end = tokens.partner(function.span().to());
    return function.last().equals("generate_series")
        && (tokens.is(end - 2, "::", "interval") || tokens.is(end - 3, ",", "interval"));
  }

  /** Whether it is a column whose elements are of a built-in type, and so have no fields. */
  private boolean isPlainArray(SqlNode argument, Scope scope) {
    Leaf name = argument instanceof SqlIdentifier ? outline.leaf(argument) : null;
    Field field =
        name != null && name.role() == Leaf.Role.NAME ? scope.findField(name.parts()) : null;
    Field.Origin origin = field == null ? null : field.origin();
    TypeName type = origin == null ? null : TypeName.of(origin.column().type());
    return type != null && type.builtIn() && type.array();
  }

  private List<String> functionColumns(SqlCall call, Leaf function, String alias) {
    List<String> columns = new ArrayList<>();
    if (function.last().matches("jsonb?_each(_text)?")) {
      columns.addAll(List.of("key", "value"));
    } else if (function.last().matches("jsonb?_array_elements(_text)?")) {
      columns.add("value");
    } else if (function.last().equals("unnest") && call.operandCount() > 1) {
      columns.addAll(Collections.nCopies(call.operandCount(), "unnest"));
      // This form is part of the grammar, and only without a schema.
      outline.template().replace(function.span(), "unnest");
    } else {
      columns.add(alias);
    }
    Tokens tokens = outline.template().tokens();
    if (tokens.is(tokens.partner(function.span().to()) + 1, "with", "ordinality")) {
      columns.add("ordinality");
    }
    return columns;
  }

  private Input named(Leaf name, @Nullable String written, List<String> given) {
    if (name.role() != Leaf.Role.NAME) {
      throw outline.template().tokens().errorAt(name.span().from());
    }
    String alias = written == null ? name.last() : written;
    Scope.CommonTable common = name.parts().size() == 1 ? outer.commonTable(name.last()) : null;
    if (common != null) {
      trace.omissions.add(common.feed());
      Input rows = Input.derived(alias, Queries.renamed(common.columns(), given));
      return trace.lineage.use(common.feed(), rows, outline, name.span().from());
    }
    if (written == null) {
      outline
          .template()
          .append(name.span().to() - 1, (rewrite, out) -> out.add(" AS " + Sql.quote(alias)));
    }
    Relation relation = trace.relation(name.parts());
    if (relation.definition() != null) {
      return view(relation, relation.definition(), name.span(), alias, given);
    }
    TableUse use = trace.use(relation, alias, false);
    use.token = name.span().from();
    if (!given.isEmpty()) {
      use.enclose(true);
    }
    outline.template().replace(name.span(), use::print);
    int after = name.span().to();
    outline
        .template()
        .append(
            written == null ? after - 1 : outline.template().tokens().skip(after, "as"),
            use::printEnd);
    return Input.table(alias, Queries.renamed(relation.columnNames(), given), use);
  }

  /** Spells a view out, so that what runs is what was traced, and row filters reach its tables. */
  private Input view(
      Relation view, String definition, Span name, String alias, List<String> given) {
    trace.views.add(view);
    Outline inner =
        trace.outline(
            LabelColumn.leaveOut(new Lexer(definition, Lexer.Dialect.NATIVE).nextStatement()));
    Template body = inner.template();
    Span all = new Span(0, body.tokens().size());
    List<String> own;
    Queries binder = new Queries(trace, inner);
    SqlNode query;
    try {
      query = inner.parse("", all, "").query();
      own = binder.bind(query, Scope.empty());
    } catch (UntraceableException e) {
      throw trace.named(e).inView(view.displayName());
    }
    List<String> columns = Queries.renamed(own, view.columnNames());
    String names = columns.stream().map(Sql::quote).collect(Collectors.joining(", "));
    boolean renames = !columns.equals(own);
    outline
        .template()
        .replace(
            name,
            (rewrite, out) -> {
              body.print(all, rewrite, out.add(renames ? "(SELECT * FROM (" : "("));
              out.add(renames ? ") AS v (" + names + "))" : ")");
            });
    Input rows = Input.view(alias, Queries.renamed(columns, given), view, !given.isEmpty());
    return trace.lineage.note(rows, query, binder, name.from());
  }
}
