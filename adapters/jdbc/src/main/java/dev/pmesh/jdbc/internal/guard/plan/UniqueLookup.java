package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query for one value of a unique index. If it finds a row, no other could have had a say, so it
 * gives that row's labels in one more column. If not, any row may once have had the value.
 */
public record UniqueLookup(Sql sql, List<KeyRange.Parameter> keys) {

  /** Null for any other query. */
  static @Nullable UniqueLookup of(Analysis analysis, Footprint footprint) {
    if (!analysis.extensible()
        || analysis.kind() != Analysis.Kind.SELECT
        || analysis.locking()
        || analysis.scans().size() != 1
        || analysis.scans().get(0).range() != null
        || analysis.outputs().size() >= Limits.COLUMNS / 2) {
      return null;
    }
    Scan scan = analysis.scans().get(0);
    Table table = footprint.inputs().get(0).table();
    for (List<String> index : table.uniqueKeys()) {
      List<KeyRange> values =
          index.stream()
              .map(scan.limits()::get)
              .filter(limit -> limit != null && Leftovers.hasOneValue(limit.bounds().get(0)))
              .toList();
      if (values.size() == index.size()) {
        Sql labels =
            Sql.concat(
                "coalesce(" + footprint.check() + ", " + scan.alias() + "." + StoredLabel.COLUMN,
                " || ',' || ",
                table.relation().primaryKey().isEmpty()
                    ? footprint.inputs().get(0).floor()
                    : new Tombstones(table).beyond(scan.alias()),
                ") AS pmesh_labels");
        return new UniqueLookup(
            analysis.render(Rewrite.appending(labels)),
            values.stream().flatMap(value -> value.parameters().stream()).toList());
      }
    }
    return null;
  }

  boolean holdsFor(Parameters parameters) {
    return keys.stream().allMatch(parameters::fits);
  }
}
