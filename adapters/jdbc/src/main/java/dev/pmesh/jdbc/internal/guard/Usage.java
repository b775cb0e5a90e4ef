package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.Access;
import java.sql.SQLException;
import java.util.List;

/**
 * What the server says that a transaction has done with one table or view.
 *
 * @param work its scans and changed rows. They stay counted when a function catches an error, which
 *     frees the locks. Negative if the server does not count.
 * @param defers whether one of its triggers may wait for the commit
 */
record Usage(
    String schema, String name, boolean locked, boolean lockedToWrite, long work, boolean defers) {
  private static final String QUERY =
      """
      WITH locks AS (
        SELECT relation oid, bool_or(mode NOT IN ('AccessShareLock', 'RowShareLock')) writes
        FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation' GROUP BY 1),
      counts AS (
        SELECT coalesce(indrelid, oid) oid, sum(pg_stat_get_xact_numscans(oid)
          + pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid)
          + pg_stat_get_xact_tuples_deleted(oid)) AS work
        FROM pg_class LEFT JOIN pg_index ON indexrelid = oid WHERE oid >= 16384 GROUP BY 1)
      SELECT nspname, relname, writes IS NOT NULL, writes IS TRUE,
        CASE WHEN current_setting('track_counts')::bool THEN coalesce(counts.work, 0) ELSE -1 END,
        EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgdeferrable AND NOT tgisinternal)
      FROM locks FULL JOIN counts USING (oid) JOIN pg_class c USING (oid)
      JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'v', 'm', 'f', 'p') AND nspname <> 'pmesh'
        AND (c.oid >= 16384 OR relname IN ('pg_largeobject', 'pg_statistic',
          'pg_prepared_statements', 'pg_cursors', 'pg_stat_activity'))
        AND (writes IS NOT NULL OR counts.work > 0 OR NOT current_setting('track_counts')::bool)""";

  static List<Usage> soFar(Access transaction) throws SQLException {
    return transaction.list(
        QUERY,
        row ->
            new Usage(
                row.getString(1),
                row.getString(2),
                row.getBoolean(3),
                row.getBoolean(4),
                row.getLong(5),
                row.getBoolean(6)));
  }

  /** A lock that was held before tells nothing, so all that are held count. */
  boolean mayBeReadSince(List<Usage> before) {
    return locked || isNewSince(before);
  }

  boolean mayBeWrittenSince(List<Usage> before) {
    return lockedToWrite && isNewSince(before);
  }

  private boolean isNewSince(List<Usage> before) {
    return work < 0 || !before.contains(this);
  }
}
