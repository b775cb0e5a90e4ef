package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A {@linkplain ReadPlan#isKeyed keyed} query that returns its rows' labels. If it has a row for
 * each key, and its tables have no tombstones and no risen floor, a probe could find no more.
 */
final class FullRanges {
  /** After a miss, which costs a round trip, so many runs go without. */
  private static final int REST = 32;

  private final ReadPlan plan;
  private final Sql sql;

  /** A mere hint, so races do no harm. */
  private int rest;

  FullRanges(ReadPlan plan) {
    this.plan = plan;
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

  /** Null if it is not worth a try. */
  @Nullable Sql sql() {
    if (rest > 0) {
      rest--;
      return null;
    }
    return plan.width() < Limits.COLUMNS / 2 ? sql : null;
  }

  /** Adds the labels that the rows came with, and rewinds them. Gives whether those are all. */
  boolean read(ResultSet rows, long keys, RowLabels labels) throws SQLException {
    Set<@Nullable String> lists = new HashSet<>();
    long count = 0;
    for (; rows.next(); count++) {
      lists.add(rows.getString(plan.width() + 1));
    }
    rows.beforeFirst();
    if (count != keys || lists.contains(null)) {
      rest = REST;
      return false;
    }
    lists.forEach(labels::addList);
    return true;
  }
}
