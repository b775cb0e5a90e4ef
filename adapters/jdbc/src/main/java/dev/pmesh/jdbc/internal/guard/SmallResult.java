package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.ReadPlan;
import dev.pmesh.sql.Analysis;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the few rows of a large aggregate whole. The server gives no parallel workers to a query
 * whose rows are asked for in portions, as the query engine does for all.
 */
final class SmallResult {
  private static final int MOST_ROWS = 4000;
  private static final int ROW_BYTES = 250;
  private static final Pattern ROWS = Pattern.compile(" rows=(\\d{1,9}) width=\\d+\\)$");

  private SmallResult() {}

  /** All rows, or null if they are to be fetched in portions. */
  static @Nullable ResultSet fetch(Runner runner, ReadPlan plan, Parameters parameters)
      throws SQLException {
    Boolean known = plan.seemsSmall;
    if (!(known != null ? known : isParallelAndSmall(runner, plan, parameters))) {
      plan.seemsSmall = false;
      return null;
    }
    Sql bounded =
        Sql.concat(
            "SELECT * FROM (SELECT *, count(*) OVER () AS pmesh_rows FROM (SELECT * FROM (",
            plan.streamed(),
            ") q LIMIT %d) q) q WHERE octet_length(ROW(q.*)::text) <= %d"
                .formatted(MOST_ROWS, ROW_BYTES));
    ResultSet rows = runner.query(bounded, false, parameters).getResultSet();
    boolean whole =
        rows.last()
            && rows.getRow() < MOST_ROWS
            && rows.getRow() == rows.getInt(rows.getMetaData().getColumnCount());
    rows.beforeFirst();
    plan.seemsSmall = whole;
    return whole ? rows : null;
  }

  private static boolean isParallelAndSmall(Runner runner, ReadPlan plan, Parameters parameters)
      throws SQLException {
    if (plan.analysis().kind() != Analysis.Kind.SELECT
        || plan.analysis().extensible()
        || plan.width() > ROW_BYTES
        || plan.footprint().inputs().stream().allMatch(input -> input.range() != null)) {
      return false;
    }
    ResultSet steps =
        runner.run(Sql.concat("EXPLAIN ", plan.streamed()), parameters).getResultSet();
    Matcher estimate = ROWS.matcher(Runner.text(steps));
    boolean parallel = steps.getString(1).contains("Gather");
    while (!parallel && steps.next()) {
      parallel = steps.getString(1).contains("Gather");
    }
    return parallel && estimate.find() && Integer.parseInt(estimate.group(1)) <= MOST_ROWS / 2;
  }
}
