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
  private static final String IF_OLDER =
      "CASE WHEN pg_catalog.age(%s.xmin) OPERATOR(pg_catalog.>) pg_catalog.age(?::pg_catalog.text::pg_catalog.xid8::pg_catalog.xid) THEN %s END AS %s";

  private final Footprint footprint;
  private final Sql usual;
  private final Supplier<Sql> marked;
  private final Supplier<Sql> onStandby;

  /** A mere hint: whether the table has had a delete. Both statements are right either way. */
  private boolean seemsMarked;

  private Lookup(Analysis analysis, Footprint footprint) {
    this.footprint = footprint;
    String alias = analysis.scans().get(0).alias();
    String label = alias + "." + StoredLabel.COLUMN;
    this.usual = render(analysis, Sql.of(label), false);
    this.marked = Suppliers.memoize(() -> render(analysis, Sql.of(label), true));
    this.onStandby =
        Suppliers.memoize(
            () ->
                render(
                    analysis,
                    Sql.of(IF_OLDER.formatted(alias, label, StoredLabel.COLUMN), -1),
                    false));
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

  /**
   * The same, with a transaction's id as its parameter -1. The row's label is also null unless an
   * earlier transaction wrote that row.
   */
  public Sql onStandby() {
    return onStandby.get();
  }

  private Sql render(Analysis analysis, Sql own, boolean looksFirst) {
    Input input = footprint.inputs().get(0);
    KeyRange key = Objects.requireNonNull(input.range());
    Tombstones tombstones = new Tombstones(input.table());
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
