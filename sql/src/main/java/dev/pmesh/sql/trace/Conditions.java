package dev.pmesh.sql.trace;

import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange.AnyOf;
import dev.pmesh.sql.KeyRange.Between;
import dev.pmesh.sql.KeyRange.OneOf;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Leaf;
import dev.pmesh.sql.syntax.Leaf.Role;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Token;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.TypeName;
import dev.pmesh.sql.syntax.Vocabulary;
import dev.pmesh.sql.trace.Field.Origin;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.jspecify.annotations.Nullable;

/** Finds what a WHERE or ON condition says about the values of single columns. */
final class Conditions {
  private static final Set<String> EXACT_OPERATORS =
      Vocabulary.words("- * / % || << >> & | ~ -> ->> #> #>>");

  private final Outline outline;
  private final Tokens tokens;
  private final KeyRanges ranges;
  private final Scope scope;
  private final Predicate<TableUse> filtered;

  /**
   * Prepares to read conditions.
   *
   * @param filtered the tables whose rows are dropped when the condition fails: not those of an
   *     outer query, nor the preserved side of an outer join
   */
  Conditions(Outline outline, KeyRanges ranges, Scope scope, Predicate<TableUse> filtered) {
    this.outline = outline;
    this.tokens = outline.template().tokens();
    this.ranges = ranges;
    this.scope = scope;
    this.filtered = filtered;
  }

  void read(SqlNode condition) {
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(condition));
    while (!pending.isEmpty()) {
      if (pending.pop() instanceof SqlCall call) {
        switch (call.getKind()) {
          case AND -> pending.addAll(call.getOperandList());
          case EQUALS, LESS_THAN, LESS_THAN_OR_EQUAL, GREATER_THAN, GREATER_THAN_OR_EQUAL -> {
            compare(call.operand(0), call.getKind(), call.operand(1));
            compare(call.operand(1), call.getKind().reverse(), call.operand(0));
          }
          case IN -> in(call);
          case BETWEEN -> between(call);
          default -> {}
        }
      }
    }
  }

  /** The number of conditions that AND joins. */
  static int count(@Nullable SqlNode condition) {
    if (condition instanceof SqlCall call && call.getKind() == SqlKind.AND) {
      return call.getOperandList().stream().mapToInt(Conditions::count).sum();
    }
    return condition == null ? 0 : 1;
  }

  void equate(@Nullable Origin leader, @Nullable Origin follower) {
    if (leader != null && follower != null && filtered.test(follower.use())) {
      ranges.follow(leader, follower);
    }
  }

  private void compare(SqlNode left, SqlKind kind, SqlNode right) {
    Origin column = filteredColumn(left);
    if (column == null) {
      return;
    }
    Span span = constantSpan(outline, right, column.column());
    if (span == null) {
      equate(kind == SqlKind.EQUALS ? column(right) : null, column);
    } else if (tokens.is(span.from(), "any") || tokens.is(span.from(), "some")) {
      Span array = tokens.inside(span.from() + 1);
      if (kind == SqlKind.EQUALS && array.to() + 1 == span.to()) {
        ranges.limit(column, new AnyOf(outline.template().constant(array)));
      }
    } else if (!tokens.is(span.from(), "all")) {
      Sql value = outline.template().constant(span);
      switch (kind) {
        case EQUALS -> oneOf(column, List.of(right));
        case LESS_THAN, LESS_THAN_OR_EQUAL ->
            ranges.bound(column, false, value, kind != SqlKind.LESS_THAN);
        default -> ranges.bound(column, true, value, kind != SqlKind.GREATER_THAN);
      }
    }
  }

  private void in(SqlCall call) {
    Origin column = filteredColumn(call.operand(0));
    if (column != null && call.operand(1) instanceof SqlNodeList list) {
      oneOf(column, list);
    }
  }

  private void oneOf(Origin column, List<SqlNode> nodes) {
    List<Sql> values = constants(outline, nodes, column.column());
    if (values != null && nodes.stream().noneMatch(node -> blurs(node, column.column()))) {
      ranges.limit(column, new OneOf(values));
    }
  }

  /**
   * Whether a constant may have a type under which it could equal several of the column's values.
   */
  private boolean blurs(SqlNode constant, Column column) {
    Span span = Objects.requireNonNull(constantSpan(outline, constant, column));
    for (int i = span.from(); i < span.to(); i++) {
      if (mayGiveAFloat(i, span)) {
        return true;
      }
      if (tokens.get(i).isName()) {
        TypeName type = TypeName.read(tokens, i);
        // Another column's domain may stand for any type.
        boolean foreign =
            !type.builtIn()
                && (tokens.is(i - 1, "::")
                    || tokens.is(i - 1, "as")
                    || tokens.get(type.end()).type() == Token.Type.STRING)
                && !type.name().equals(Trace.typeName(column));
        if (foreign || (type.builtIn() && column.isBlurredBy(type.name()))) {
          return true;
        }
      }
    }
    return false;
  }

  /** As {@code 2 ^ 53} does, and a plus sign before a literal or a parameter without a type. */
  private boolean mayGiveAFloat(int at, Span constant) {
    if (tokens.is(at, "+")) {
      return at == constant.from()
          || tokens.is(at - 1, "(")
          || tokens.get(at - 1).type() == Token.Type.OPERATOR;
    }
    Token token = tokens.get(at);
    return token.type() == Token.Type.OPERATOR && !EXACT_OPERATORS.contains(token.text());
  }

  private void between(SqlCall call) {
    Origin column = filteredColumn(call.operand(0));
    List<Sql> ends =
        column == null
            ? null
            : constants(outline, call.getOperandList().subList(1, 3), column.column());
    if (column != null && ends != null && !((SqlBetweenOperator) call.getOperator()).isNegated()) {
      ranges.limit(column, new Between(ends.get(0), true, ends.get(1), true));
    }
  }

  private @Nullable Origin filteredColumn(SqlNode node) {
    Origin column = column(node);
    return column != null && filtered.test(column.use()) ? column : null;
  }

  private @Nullable Origin column(SqlNode node) {
    Leaf leaf = node instanceof SqlIdentifier ? outline.leaf(node) : null;
    Field field = leaf != null && leaf.role() == Role.NAME ? scope.findField(leaf.parts()) : null;
    return field == null ? null : field.compared();
  }

  /** A column's values as SQL, or null unless all are made of literals and parameters. */
  static @Nullable List<Sql> constants(Outline outline, List<SqlNode> nodes, Column column) {
    List<Sql> values = new ArrayList<>();
    for (SqlNode node : nodes) {
      Span span = constantSpan(outline, node, column);
      if (span == null) {
        return null;
      }
      values.add(outline.template().constant(span));
    }
    return List.copyOf(values);
  }

  private static @Nullable Span constantSpan(Outline outline, SqlNode expression, Column column) {
    int from = Integer.MAX_VALUE;
    int to = 0;
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(expression));
    while (!pending.isEmpty()) {
      SqlNode node = pending.pop();
      Leaf leaf = node instanceof SqlIdentifier ? outline.leaf(node) : null;
      if (leaf != null && (leaf.role() == Role.CONSTANT || leaf.role() == Role.TYPE)) {
        from = Math.min(from, leaf.span().from());
        to = Math.max(to, leaf.span().to());
      } else if (node.getKind() == SqlKind.PLUS || node.getKind() == SqlKind.TIMES) {
        pending.addAll(((SqlCall) node).getOperandList());
      } else {
        return null;
      }
    }
    boolean plainText = from + 1 == to && column.type().matches("text|(var)?char.*");
    // The tree has no parentheses, so take in those that open or close between the leaves.
    Span leaves = new Span(from, to);
    for (int i = leaves.from(); i < leaves.to(); i++) {
      int partner = outline.template().tokens().partner(i);
      from = Math.min(from, partner);
      to = Math.max(to, partner + 1);
      if (!plainText && outline.template().tokens().get(i).mayReadTheClock()) {
        return null;
      }
    }
    return new Span(from, to);
  }
}
