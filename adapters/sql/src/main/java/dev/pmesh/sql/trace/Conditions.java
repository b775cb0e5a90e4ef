package dev.pmesh.sql.trace;

import dev.pmesh.sql.KeyRange.AnyOf;
import dev.pmesh.sql.KeyRange.Between;
import dev.pmesh.sql.KeyRange.OneOf;
import dev.pmesh.sql.KeyRange.Values;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Leaf;
import dev.pmesh.sql.syntax.Leaf.Role;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.trace.Field.Origin;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlBetweenOperator;
import org.jspecify.annotations.Nullable;

/** Finds what a WHERE or ON condition says about the values of single columns. */
final class Conditions {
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
    int count = 0;
    Deque<SqlNode> pending = new ArrayDeque<>(Stream.ofNullable(condition).toList());
    while (!pending.isEmpty()) {
      if (pending.pop() instanceof SqlCall call && call.getKind() == SqlKind.AND) {
        pending.addAll(call.getOperandList());
      } else {
        count++;
      }
    }
    return count;
  }

  void equate(@Nullable Origin leader, @Nullable Origin follower) {
    if (leader != null && follower != null && filtered.test(follower.use())) {
      ranges.follow(leader, follower);
    }
  }

  private void compare(SqlNode left, SqlKind kind, SqlNode right) {
    Origin column = filteredColumn(left);
    KeyValues reader = column == null ? null : ranges.reader(outline, column.column());
    if (column == null || reader == null) {
      return;
    }
    Span span = reader.span(right);
    if (span == null) {
      equate(kind == SqlKind.EQUALS ? column(right) : null, column);
    } else if (tokens.is(span.from(), "any", "(") || tokens.is(span.from(), "some", "(")) {
      if (kind == SqlKind.EQUALS && tokens.partner(span.from() + 1) + 1 == span.to()) {
        any(column, reader, tokens.inside(span.from() + 1));
      }
    } else {
      List<Sql> value = reader.at(List.of(span));
      if (value != null && kind == SqlKind.EQUALS) {
        ranges.limit(column, new OneOf(value), reader.parameters);
      } else if (value != null) {
        boolean below = kind == SqlKind.GREATER_THAN || kind == SqlKind.GREATER_THAN_OR_EQUAL;
        boolean included = kind != SqlKind.GREATER_THAN && kind != SqlKind.LESS_THAN;
        ranges.bound(column, below, new KeyRanges.Edge(value.get(0), included, reader.parameters));
      }
    }
  }

  private void any(Origin column, KeyValues reader, Span array) {
    int open = array.from() + 1;
    boolean listed = tokens.is(open - 1, "array", "[") && tokens.partner(open) + 1 == array.to();
    List<Sql> values =
        reader.at(listed ? tokens.split(new Span(open + 1, array.to() - 1)) : List.of(array));
    if (values != null) {
      // The elements of ARRAY[...] find their type among themselves, so it is printed whole.
      ranges.limit(column, new AnyOf(outline.template().constant(array)), reader.parameters);
    }
  }

  private void in(SqlCall call) {
    if (call.operand(1) instanceof SqlNodeList list) {
      limit(call.operand(0), list, OneOf::new);
    }
  }

  private void between(SqlCall call) {
    if (!((SqlBetweenOperator) call.getOperator()).isNegated()) {
      limit(
          call.operand(0),
          call.getOperandList().subList(1, 3),
          ends -> new Between(ends.get(0), true, ends.get(1), true));
    }
  }

  private void limit(SqlNode left, List<SqlNode> nodes, Function<List<Sql>, Values> form) {
    Origin column = filteredColumn(left);
    KeyValues reader = column == null ? null : ranges.reader(outline, column.column());
    List<Sql> values = reader == null ? null : reader.of(nodes);
    if (column != null && reader != null && values != null) {
      ranges.limit(column, form.apply(values), reader.parameters);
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
}
