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
        EXISTS (SELECT FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum')),
        current_setting('pmesh.term', true) <> '', pg_current_wal_flush_lsn()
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

  /** Keepers of earlier releases let ALTER SYSTEM change the list. */
  private static final String ALTERED =
      """
      SELECT 'a failover can lose confirmed commits, as synchronous_standby_names is not what the'
        || ' keeper set: run ALTER SYSTEM RESET synchronous_standby_names and pg_reload_conf()'
      WHERE current_setting('pmesh.term', true) <> ''
        AND current_setting('synchronous_standby_names') !~ '^ANY 1 [(]"[^"]+", "[^"]+"[)]$'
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
      """;

  /** Either of two standbys confirms a commit, and one streams on after its keeper has died. */
  private static final String UNFIT_COPY =
      """
      SELECT 'the next failure may stop this shard, as ' || why FROM (
        SELECT 'the standby ' || application_name
          || CASE WHEN flush_lsn <= probe THEN ' confirms no commits'
            ELSE ' does not replay its log, or is far behind' END || ': see to its machine'
        FROM pg_stat_replication, CAST(? AS pg_lsn) probe
        WHERE sync_state = 'quorum' AND least(flush_lsn, replay_lsn) <= probe
        UNION ALL SELECT 'the keeper of ' || substring(application_name FROM ': (.*)')
          || ' does not answer or has yet to catch up, or its server is frozen: start it if it is down'
        FROM pg_stat_activity WHERE usename = 'postgres' AND application_name ~ '^keeper misses: .'
      ) found (why) WHERE current_setting('pmesh.term', true) <> ''
      """;

  /** It changes no table, but its commit is in the log and waits like any other. */
  private static final String COMMIT = "SELECT pg_logical_emit_message(true, 'pmesh', '')";

  private record Awaited(String names, boolean connected, boolean kept, String position) {}

  private StandbyCheck() {}

  /**
   * The cause and the cure, if it does.
   *
   * @param operator an operator's connection to the primary, in auto-commit mode
   */
  public static Optional<String> problem(Connection operator) throws SQLException {
    for (String query : List.of(DIVERGED, ALTERED, MISSING_COPY)) {
      List<String> found = Queries.run(operator, query);
      if (!found.isEmpty()) {
        return Optional.of(found.get(0));
      }
    }
    List<Awaited> rows =
        Queries.list(
            operator,
            AWAITED,
            row ->
                new Awaited(
                    row.getString(1), row.getBoolean(2), row.getBoolean(3), row.getString(4)));
    if (rows.isEmpty()) {
      return Optional.empty();
    }
    Awaited awaited = rows.get(0);
    if (awaited.connected && commits(operator)) {
      return unfitCopy(operator, awaited.position);
    }
    String symptom =
        awaited.connected
            ? "has confirmed no commit in " + PATIENCE_SECONDS + " s"
            : "is not streaming";
    String cure =
        awaited.kept
            ? "see to the standbys' machines and the network. Writes go on once either is back"
            : "start it. If it is lost and the primary has all the data, rebuild it or take it out of synchronous_standby_names";
    return Optional.of(
        "every write hangs, as the synchronous standby %s %s: %s"
            .formatted(awaited.names, symptom, cure));
  }

  /** Each standby must get beyond a position from before the check's own commit. */
  private static Optional<String> unfitCopy(Connection operator, String position)
      throws SQLException {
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
