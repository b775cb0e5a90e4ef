package dev.pmesh.sql.trace;

import dev.pmesh.sql.syntax.Leaf;
import dev.pmesh.sql.trace.Field.Origin;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/**
 * Tells {@link Matches} what one expression does with its columns and subqueries. Any use that it
 * does not know is a match with anything.
 */
final class Operands {
  private final Queries queries;
  private final Matches matches;
  private final IdentityHashMap<SqlNode, List<Set<Origin>>> open = new IdentityHashMap<>();
  private final List<SqlCall> calls = new ArrayList<>();

  Operands(Queries queries) {
    this.queries = queries;
    this.matches = queries.trace.matches;
  }

  void column(SqlNode name, Field field) {
    open.put(name, List.of(matches.of(field)));
  }

  void subquery(SqlNode query) {
    open.put(query, matches.of(query));
  }

  void call(SqlCall call) {
    calls.add(call);
  }

  /** For a plain column that is only listed, counted, grouped or sorted by. */
  void spare(SqlNode node) {
    if (node instanceof SqlIdentifier) {
      open.remove(node);
    }
  }

  /** Call once the whole expression is bound. */
  void settle() {
    Monotone forms = queries.monotone;
    for (SqlCall call : calls) {
      if (call.isA(SqlKind.BINARY_COMPARISON) || call.isA(Set.of(SqlKind.IN, SqlKind.NOT_IN))) {
        var unused = matches.compare(take(call.operand(0)), take(unquantified(call.operand(1))));
      } else if (forms.calls(call, "exists")) {
        call.getOperandList().forEach(open::remove);
      } else if (call.getKind() == SqlKind.IS_NULL
          || forms.calls(call, "count")
          || forms.calls(call, "over")) {
        call.getOperandList().forEach(operand -> spare(unpadded(operand)));
      }
    }
    open.values().forEach(row -> row.forEach(matches::withAnything));
  }

  private List<Set<Origin>> take(SqlNode node) {
    if (node.getKind() != SqlKind.ROW) {
      List<Set<Origin>> row = open.remove(node);
      return row == null ? List.of() : row;
    }
    return ((SqlCall) node)
        .getOperandList().stream()
            .map(each -> each instanceof SqlIdentifier ? take(each) : List.<Set<Origin>>of())
            .map(value -> value.isEmpty() ? Set.<Origin>of() : value.get(0))
            .toList();
  }

  private SqlNode unquantified(SqlNode node) {
    return queries.monotone.isQuantified(node, "any", "some", "all")
        ? ((SqlCall) node).operand(1)
        : node;
  }

  /** The outline of some calls has a filler before the first argument. */
  private SqlNode unpadded(SqlNode node) {
    return node.getKind() == SqlKind.PLUS
            && ((SqlCall) node).operand(0) instanceof SqlIdentifier filler
            && queries.outline.leaf(filler).role() == Leaf.Role.OPAQUE
        ? ((SqlCall) node).operand(1)
        : node;
  }
}
