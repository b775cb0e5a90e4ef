package dev.pmesh.jdbc.internal.guard.plan;

import com.google.common.base.Suppliers;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A query of one key, as one statement that gives its labels too. That has exactly one row, with
 * two more columns: the label of the key's row, which is null if there is none, and the rest.
 */
public final class Lookup {
  private final Footprint footprint;
  private final Sql usual;
  private final Supplier<Sql> marked;

  /** A mere hint: whether the table has had a delete. Both statements are right either way. */
  private boolean seemsMarked;

  private Lookup(Analysis analysis, Footprint footprint) {
    this.footprint = footprint;
    this.usual = render(analysis, false);
    this.marked = Suppliers.memoize(() -> render(analysis, true));
  }

  /** Null for any other query. */
  static @Nullable Lookup of(Analysis analysis, Footprint footprint) {
    if (!analysis.lookup()
        || analysis.kind() != Analysis.Kind.SELECT
        || analysis.outputs().size() + 2 > Limits.COLUMNS
        || analysis.outputs().contains(StoredLabel.COLUMN)) {
      return null;
    }
    Lookup lookup = new Lookup(analysis, footprint);
    return lookup.usual.parameters().size() < Limits.PARAMETERS / 2 ? lookup : null;
  }

  public Sql sql() {
    return seemsMarked ? marked.get() : usual;
  }

  private Sql render(Analysis analysis, boolean looksFirst) {
    Input input = footprint.inputs().get(0);
    KeyRange key = Objects.requireNonNull(input.range());
    Tombstones tombstones = new Tombstones(input.table());
    Sql own = Sql.of(analysis.scans().get(0).alias() + "." + StoredLabel.COLUMN);

    return Sql.concat(
        "WITH q AS (",
        analysis.render(Rewrite.appending(own)),
        ") SELECT q.*, coalesce(" + footprint.check() + ", ",
        looksFirst
            ? Sql.concat("CASE WHEN ", tombstones.nothingBeyond(key), " THEN '-' END, ")
            : "",
        tombstones.beyond(key, "q." + StoredLabel.COLUMN + " IS NOT NULL"),
        ") AS pmesh_beyond FROM (SELECT) one LEFT JOIN q ON true");
  }

  public RowLabels labels(@Nullable String own, String beyond) {
    RowLabels labels = new RowLabels(footprint);
    if (own != null) {
      labels.add(0, StoredLabel.parse(own));
    }
    if (!beyond.equals("-")) {
      seemsMarked = true;
      labels.add(0, StoredLabel.parse(beyond));
    }
    return labels;
  }
}
