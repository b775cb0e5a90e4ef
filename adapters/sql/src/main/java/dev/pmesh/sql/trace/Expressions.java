package dev.pmesh.sql.trace;

import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Leaf;
import dev.pmesh.sql.syntax.Leaf.Role;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Vocabulary;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.jspecify.annotations.Nullable;

/** Binds the columns in expressions, and names result columns as PostgreSQL does. */
final class Expressions {
  private static final Set<String> SYSTEM_COLUMNS =
      Vocabulary.words("cmax cmin ctid tableoid xmax xmin");
  private static final Set<Clause> LISTS =
      Set.of(Clause.SELECT, Clause.GROUP_BY, Clause.WINDOW, Clause.ORDER_BY);

  private final Outline outline;
  private final Queries queries;
  private final IdentityHashMap<SqlNode, List<String>> subqueryColumns = new IdentityHashMap<>();

  /** A result column's name; a weak one gives way to the type of a cast around it. */
  private record Name(String text, boolean strong) {
    static final Name NONE = new Name("?column?", false);
  }

  Expressions(Outline outline, Queries queries) {
    this.outline = outline;
    this.queries = queries;
  }

  void bind(@Nullable SqlNode expression, Scope scope, Clause clause) {
    bind(expression, scope, clause, Set.of());
  }

  /** The same for a condition, with its {@linkplain Monotone#subqueries monotone subqueries}. */
  void bind(@Nullable SqlNode expression, Scope scope, Clause clause, Set<SqlNode> monotone) {
    Omissions omissions = queries.trace.omissions;
    // Not recursive, as a chain of operators is a deep tree.
    Deque<SqlNode> pending = new ArrayDeque<>();
    Operands operands = new Operands(queries);
    if (expression != null) {
      pending.push(expression);
    }
    while (!pending.isEmpty()) {
      SqlNode node = pending.pop();
      Leaf leaf = node instanceof SqlIdentifier ? outline.leaf(node) : function(node);
      if (leaf != null && outline.maySumUp(leaf)) {
        omissions.countSummary();
        if (!leaf.parts().isEmpty()) {
          queries.trace.groups.note(leaf, queries.trace.isOutermost());
        }
      }
      if (node instanceof SqlIdentifier) {
        reference(node, scope, clause, operands);
      } else if (node.isA(SqlKind.QUERY)) {
        int start = omissions.next();
        subqueryColumns.put(node, queries.bind(node, scope));
        operands.subquery(node);
        if (!monotone.contains(node)) {
          omissions.forbid(start);
        }
      } else if (node instanceof SqlNodeList list) {
        pushAll(list, pending);
      } else if (node instanceof SqlCall call) {
        operands.call(call);
        pushAll(call.getOperandList(), pending);
      } else if (!(node instanceof SqlLiteral)) {
        throw UntraceableException.unsupported(node.getKind().toString());
      }
    }
    if (expression != null && LISTS.contains(clause)) {
      (expression instanceof SqlNodeList list ? list : List.of(expression))
          .forEach(operands::spare);
    }
    operands.settle();
  }

  private static void pushAll(List<? extends @Nullable SqlNode> nodes, Deque<SqlNode> pending) {
    for (int i = nodes.size() - 1; i >= 0; i--) {
      SqlNode node = nodes.get(i);
      if (node != null) {
        pending.push(node);
      }
    }
  }

  private void reference(SqlNode name, Scope scope, Clause clause, Operands operands) {
    Leaf leaf = outline.bind(name);
    if (leaf.role() == Role.STAR) {
      if (leaf.parts().isEmpty()) {
        throw outline.template().tokens().errorAt(leaf.span().from());
      }
      wholeRow(scope.input(leaf.parts()), clause);
    } else if (leaf.role() == Role.NAME) {
      Field field = scope.findField(leaf.parts());
      if (field != null) {
        field.read(clause);
        operands.column(name, field);
        if (scope.reaches(field)) {
          outline.template().replace(leaf.span(), field.sql());
        } else {
          scope.clearWayTo(field);
        }
      } else if (leaf.parts().size() == 1 && scope.findInput(leaf.last()) != null) {
        wholeRow(scope.input(leaf.parts()), clause);
        // Bare, the name could also be taken for a hidden column of another table. CASE keeps the
        // star from being spread, and passes its name on to a result column.
        String row = "(CASE WHEN false THEN NULL ELSE " + Sql.quote(leaf.last()) + ".* END)";
        outline.template().replace(leaf.span(), row);
      } else if (SYSTEM_COLUMNS.contains(leaf.last())) {
        throw UntraceableException.unsupported("system column " + leaf.last());
      } else {
        throw queries.trace.unnestsFields
            ? UntraceableException.unnestedFields("the unknown column " + leaf)
            : UntraceableException.unknownColumn(leaf.toString());
      }
    }
  }

  private void wholeRow(Input input, Clause clause) {
    if (input.renamed()) {
      // Its fields would go by the aliases, where PostgreSQL's keep their own names.
      throw UntraceableException.unsupported("a whole row of a table with column aliases");
    }
    input.fields().forEach(field -> field.read(clause));
    Matches matches = queries.trace.matches;
    input.fields().forEach(field -> matches.withAnything(matches.of(field)));
    queries.trace.lineage.forget(input);
    if (input.use() != null) {
      input.use().enclose(true);
    } else if (input.alias().equals(Writes.EXCLUDED)) {
      // It has the hidden columns too, and no subquery can stand in for it.
      throw UntraceableException.unsupported("a whole row of EXCLUDED");
    }
  }

  /** The name of the result column for an expression that has been bound. */
  String name(SqlNode expression) {
    return nameOf(expression).text;
  }

  private Name nameOf(SqlNode node) {
    List<String> columns = subqueryColumns.get(node);
    if (columns != null) {
      return columns.isEmpty() ? Name.NONE : new Name(columns.get(0), true);
    }
    if (node instanceof SqlIdentifier) {
      return nameOf(outline.leaf(node));
    }
    if (node.getKind() == SqlKind.ROW) {
      return new Name("row", true);
    }
    if (node.getKind() == SqlKind.TIMES) {
      Name left = nameOf(((SqlCall) node).operand(0));
      Name right = left.strong ? Name.NONE : nameOf(((SqlCall) node).operand(1));
      return right.equals(Name.NONE) ? left : right;
    }
    Leaf function = function(node);
    if (function == null) {
      return isTimeZone(node) ? new Name("timezone", true) : Name.NONE;
    }
    return function.parts().equals(List.of("case"))
        ? caseName((SqlCall) node, function)
        : nameOf(function);
  }

  private Name caseName(SqlCall call, Leaf keyword) {
    // WHEN and THEN come in pairs; the operand of a simple CASE and ELSE are the odd ones.
    boolean simple = !outline.template().tokens().is(keyword.span().to(), "when");
    boolean hasElse = (call.operandCount() % 2 == 1) != simple;
    Name last = hasElse ? nameOf(call.operand(call.operandCount() - 1)) : Name.NONE;
    return last.strong ? last : new Name("case", false);
  }

  private boolean isTimeZone(SqlNode node) {
    return node.getKind() == SqlKind.PLUS
        && ((SqlCall) node).operand(0) instanceof SqlCall left
        && left.getKind() == SqlKind.PLUS
        && left.operand(0).getKind() != SqlKind.PLUS
        && left.operand(1) instanceof SqlIdentifier keyword
        && outline.template().tokens().is(outline.leaf(keyword).span().from(), "at", "time");
  }

  private static Name nameOf(Leaf leaf) {
    return leaf.parts().isEmpty() ? Name.NONE : new Name(leaf.last(), leaf.role() != Role.TYPE);
  }

  boolean isStar(SqlNode node) {
    return node instanceof SqlIdentifier && outline.leaf(node).role() == Role.STAR;
  }

  /** What is called, if the node is a call of one of the outline's functions. */
  @Nullable Leaf function(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator() instanceof SqlFunction function
        ? outline.leaf(Objects.requireNonNull(function.getSqlIdentifier()))
        : null;
  }
}
