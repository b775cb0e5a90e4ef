package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A query of one key, as one statement that gives its labels too. That has exactly one row, with
 * two more columns: the label of the key's row, which is null if there is none, and the rest.
 */
final class Lookup {
  private Lookup() {}

  /** Null for any other query. */
  static @Nullable Sql sql(Analysis analysis, Footprint footprint) {
    if (!analysis.lookup()
        || analysis.kind() != Analysis.Kind.SELECT
        || analysis.outputs().size() + 2 > Limits.COLUMNS
        || analysis.outputs().contains(StoredLabel.COLUMN)) {
      return null;
    }
    Input input = footprint.inputs().get(0);
    Sql own = Sql.of(analysis.scans().get(0).alias() + "." + StoredLabel.COLUMN);

    Sql sql =
        Sql.concat(
            "WITH q AS (",
            analysis.render(Rewrite.appending(own)),
            ") SELECT q.*, coalesce(" + footprint.check() + ", ",
            new Tombstones(input.table())
                .beyond(
                    Objects.requireNonNull(input.range()),
                    "q." + StoredLabel.COLUMN + " IS NOT NULL"),
            ") AS pmesh_beyond FROM (SELECT) one LEFT JOIN q ON true");
    return sql.parameters().size() <= Limits.PARAMETERS ? sql : null;
  }

  static RowLabels labels(Footprint footprint, @Nullable String own, String beyond) {
    RowLabels labels = new RowLabels(footprint);
    if (own != null) {
      labels.add(0, StoredLabel.parse(own));
    }
    if (!beyond.equals("-")) {
      labels.add(0, StoredLabel.parse(beyond));
    }
    return labels;
  }
}
