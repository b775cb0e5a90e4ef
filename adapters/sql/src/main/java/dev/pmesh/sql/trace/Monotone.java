package dev.pmesh.sql.trace;

import dev.pmesh.sql.syntax.Leaf;
import dev.pmesh.sql.syntax.Outline;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** The forms of condition that fewer rows can make false, but never true. */
record Monotone(Outline outline, Expressions expressions) {

  /** The subqueries of EXISTS, IN and ANY that only AND and OR lead to. */
  Set<SqlNode> subqueries(SqlNode condition) {
    Set<SqlNode> found = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<SqlNode> pending = new ArrayDeque<>(List.of(condition));
    while (!pending.isEmpty()) {
      if (!(pending.pop() instanceof SqlCall call)) {
        continue;
      }
      if (call.getKind() == SqlKind.AND || call.getKind() == SqlKind.OR) {
        pending.addAll(call.getOperandList());
      } else if (call.getKind() == SqlKind.IN) {
        found.add(call.operand(1));
      } else if (calls(call, "exists")) {
        found.addAll(call.getOperandList());
      } else if (comparesWithAny(call)) {
        found.add(call.<SqlCall>operand(1).operand(1));
      }
    }
    return found;
  }

  /** Whether it asks only that a count reach a constant. */
  boolean isLeastCount(SqlNode condition) {
    return condition instanceof SqlCall call
        && call.isA(Set.of(SqlKind.GREATER_THAN, SqlKind.GREATER_THAN_OR_EQUAL))
        && calls(call.operand(0), "count")
        && call.operand(1) instanceof SqlIdentifier least
        && outline.leaf(least).role() == Leaf.Role.CONSTANT;
  }

  /** Calcite and PostgreSQL group a chain of comparisons differently. */
  private boolean comparesWithAny(SqlCall call) {
    return call.isA(SqlKind.BINARY_COMPARISON)
        && !call.operand(0).isA(SqlKind.BINARY_COMPARISON)
        && isQuantified(call.operand(1), "any", "some");
  }

  boolean isQuantified(SqlNode node, String... words) {
    return node instanceof SqlCall call
        && call.getKind() == SqlKind.TIMES
        && call.operand(0) instanceof SqlIdentifier quantifier
        && Stream.of(words).anyMatch(word -> begins(outline.leaf(quantifier), word));
  }

  boolean calls(SqlNode node, String word) {
    Leaf function = expressions.function(node);
    return function != null && begins(function, word);
  }

  private boolean begins(Leaf leaf, String word) {
    return outline.template().tokens().is(leaf.span().from(), word, "(");
  }
}
