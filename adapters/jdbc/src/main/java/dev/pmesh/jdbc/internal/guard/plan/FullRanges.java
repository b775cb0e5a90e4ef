package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import java.util.stream.Collectors;

/**
 * A {@linkplain ReadPlan#isKeyed keyed} query that returns its rows' labels. If it has a row for
 * each key, and its tables have no tombstones and no risen floor, a probe could find no more.
 */
public final class FullRanges {
  /** After a miss, which costs a round trip, so many runs go without. */
  private static final int REST = 32;

  private final boolean fits;
  private final Sql sql;

  /** A mere hint, so races do no harm. */
  private int rest;

  FullRanges(ReadPlan plan) {
    this.fits = plan.width() < Limits.COLUMNS / 2;
    String unmarked =
        plan.footprint().inputs().stream()
            .map(input -> "pmesh.never_deleted(" + input.table().id() + ")")
            .distinct()
            .collect(Collectors.joining(" AND "));
    String labels =
        plan.analysis().scans().stream()
            .map(scan -> scan.alias() + "." + StoredLabel.COLUMN)
            .collect(Collectors.joining(", "));
    String column =
        "coalesce(%s, CASE WHEN (SELECT %s) THEN array_to_string(ARRAY[%s], ';') END) AS pmesh_labels";
    this.sql =
        plan.analysis()
            .render(
                Rewrite.appending(
                    Sql.of(column.formatted(plan.footprint().check(), unmarked, labels))));
  }

  /** Whether it is worth a try in this run. */
  boolean isDue() {
    if (rest > 0) {
      rest--;
      return false;
    }
    return fits;
  }

  public Sql sql() {
    return sql;
  }

  public void noteMissIf(boolean missed) {
    if (missed) {
      rest = REST;
    }
  }
}
