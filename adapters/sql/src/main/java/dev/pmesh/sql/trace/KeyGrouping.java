package dev.pmesh.sql.trace;

import dev.pmesh.sql.syntax.Outline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Grouping by a table's key lets a query use its other columns, but not through a subquery. So when
 * the table is read through one, this groups by those columns too, which changes no group.
 *
 * @param fields gives the column that an item of GROUP BY stands for
 */
record KeyGrouping(Outline outline, Scope scope, Function<SqlNode, @Nullable Field> fields) {
  static final Set<SqlKind> GROUPINGS =
      Set.of(SqlKind.ROLLUP, SqlKind.CUBE, SqlKind.GROUPING_SETS, SqlKind.ROW);

  void widen(List<SqlNode> items) {
    // A column that is in only some of the grouping sets must stay null in the others.
    Set<Field.Origin> named = new HashSet<>();
    items.forEach(item -> collect(item, named));
    List<Field.Origin> keys = new ArrayList<>();
    for (SqlNode item : items) {
      Field.Origin origin = origin(item);
      if (origin == null || !origin.use().table.primaryKey().contains(origin.column().name())) {
        continue;
      }
      keys.add(origin);
      TableUse use = origin.use();
      long covered = keys.stream().filter(key -> key.use() == use).distinct().count();
      if (covered == use.table.primaryKey().size()) {
        append(item, use, named);
      }
    }
  }

  private void append(SqlNode item, TableUse use, Set<Field.Origin> named) {
    List<Field> others =
        scope.names.fields.stream()
            .filter(f -> f.origin() != null && f.origin().use() == use)
            .filter(f -> !named.contains(f.origin()))
            .toList();
    outline
        .template()
        .append(
            outline.leaf(item).span().to() - 1,
            (rewrite, out) -> {
              if (use.isSubquery(rewrite)) {
                others.stream()
                    .filter(KeyGrouping::isUsedAfterGrouping)
                    .forEach(f -> out.add(", " + f.sql()));
              }
            });
  }

  private void collect(SqlNode item, Set<Field.Origin> named) {
    Field.Origin origin = origin(item);
    if (origin != null) {
      named.add(origin);
    } else if (GROUPINGS.contains(item.getKind())) {
      ((SqlCall) item).getOperandList().forEach(member -> collect(member, named));
    }
  }

  private Field.@Nullable Origin origin(SqlNode item) {
    Field field = fields.apply(item);
    return field == null ? null : field.origin();
  }

  private static boolean isUsedAfterGrouping(Field field) {
    Field.Origin origin = field.origin();
    return origin != null
        && !origin.column().type().equals("json") // which has no equality
        && origin.use().scan().columns().contains(origin.column().name());
  }
}
