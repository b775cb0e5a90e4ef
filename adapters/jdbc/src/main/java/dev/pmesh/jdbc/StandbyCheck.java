package dev.pmesh.jdbc;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.jdbc.internal.store.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Finds out whether a primary's standbys hold up its commits, or miss them. */
public final class StandbyCheck {
  private static final int PATIENCE_SECONDS = 3;
  private static final Duration COPY_PATIENCE = Duration.ofSeconds(8);

  private static final String AWAITED =
      """
      SELECT current_setting('synchronous_standby_names'),
        EXISTS (SELECT FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum'))
      WHERE current_setting('synchronous_standby_names') <> ''
      """;

  /** It has log that the primary lacks, so it seems to have every commit before it gets any. */
  private static final String DIVERGED =
      """
      SELECT 'the standby ' || application_name || ' is ahead of the primary, which must have been'
        || ' rolled back, and confirms commits that it never gets: it may have the only copy'
        || ' of the lost ones, so promote it, or save its data before you rebuild it'
      FROM pg_stat_replication WHERE flush_lsn > pg_current_wal_insert_lsn()
      """;

  /** Two standbys are expected where a keeper has set the term. */
  private static final String MISSING_COPY =
      """
      SELECT 'the next failure may stop this shard, as its standbys are '
        || current_setting('synchronous_standby_names') || ' and '
        || coalesce('only ' || min(application_name), 'neither')
        || ' is streaming: start the missing copy, on an empty folder if its data is lost'
      FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming'
      HAVING count(*) < 2 AND current_setting('pmesh.term', true) <> ''
        AND current_setting('synchronous_standby_names') LIKE 'ANY %'
      """;

  /** Either of two standbys confirms a commit, and one streams on after its keeper has died. */
  private static final String UNFIT_COPY =
      """
      SELECT 'the next failure may stop this shard, as ' || why FROM (
        SELECT 'the standby ' || application_name || ' confirms no commits: see to its machine'
        FROM pg_stat_replication WHERE sync_state = 'quorum' AND flush_lsn < ?::pg_lsn
        UNION ALL SELECT 'the keeper of ' || substring(application_name FROM ': (.*)')
          || ' does not answer or has yet to catch up: start it if it is down'
        FROM pg_stat_activity WHERE usename = 'postgres' AND application_name ~ '^keeper misses: .'
      ) found (why) WHERE current_setting('pmesh.term', true) <> ''
      """;

  /** It changes no table, but its commit is in the log and waits like any other. */
  private static final String COMMIT = "SELECT pg_logical_emit_message(true, 'pmesh', '')";

  private record Awaited(String names, boolean connected) {}

  private StandbyCheck() {}

  /**
   * The cause and the cure, if it does.
   *
   * @param operator a superuser's connection to the primary, in auto-commit mode
   */
  public static Optional<String> problem(Connection operator) throws SQLException {
    for (String query : List.of(DIVERGED, MISSING_COPY)) {
      List<String> found = Queries.run(operator, query);
      if (!found.isEmpty()) {
        return Optional.of(found.get(0));
      }
    }
    List<Awaited> awaited =
        Queries.list(operator, AWAITED, row -> new Awaited(row.getString(1), row.getBoolean(2)));
    if (awaited.isEmpty() || (awaited.get(0).connected && commits(operator))) {
      return unfitCopy(operator);
    }
    return Optional.of(
        ("every write hangs, as the synchronous standby %s %s: start it. If it is lost and the"
                + " primary has all the data, rebuild it or take it out of"
                + " synchronous_standby_names")
            .formatted(
                awaited.get(0).names,
                awaited.get(0).connected
                    ? "has confirmed no commit in " + PATIENCE_SECONDS + " s"
                    : "is not streaming"));
  }

  private static Optional<String> unfitCopy(Connection operator) throws SQLException {
    String position = Queries.run(operator, "SELECT pg_current_wal_flush_lsn()").get(0);
    long end = System.nanoTime() + COPY_PATIENCE.toNanos();
    while (true) {
      Optional<String> found = Queries.run(operator, UNFIT_COPY, position).stream().findFirst();
      if (found.isEmpty() || System.nanoTime() - end > 0) {
        return found;
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
    }
  }

  /** A standby that is frozen or cut off counts as connected for a minute. */
  private static boolean commits(Connection operator) throws SQLException {
    try (Statement statement = operator.createStatement()) {
      statement.setQueryTimeout(PATIENCE_SECONDS);
      statement.execute(COMMIT);
      Queries.requireReplicated(statement.getWarnings());
      return true;
    } catch (SQLException e) {
      if (!Queries.OUTCOME_UNKNOWN.equals(e.getSQLState())) {
        throw e;
      }
      return false;
    }
  }
}
