package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.GuardRole;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.replication.LogSequenceNumber;

/**
 * Holds a connection to a standby back until it shows every commit that the primary has
 * acknowledged.
 *
 * <p>A position in the log proves that only if both have the same log. A standby whose primary was
 * rolled back is ahead of it, on a history of its own. So the standby must also have a random token
 * that this run of the primary committed.
 */
public final class Replay {
  private static final long POLL_NANOS = 500_000;

  /**
   * For the primary: how far a standby must replay ('' if it does not follow), a token, a snapshot.
   */
  public static final String POSITION =
      "SELECT coalesce(pmesh.at(?), pmesh.position_for(?)::text, ''),"
          + " (SELECT id || '/' || token FROM pmesh.tokens ORDER BY id DESC LIMIT 1), pg_current_snapshot()::text";

  private static final String REACHED = "SELECT 1 WHERE pg_last_wal_replay_lsn() >= ?::pg_lsn";
  public static final String HAS_TOKEN =
      "SELECT 1 FROM pmesh.tokens, string_to_array(?, '/') given"
          + " WHERE id = given[1]::bigint AND token = given[2]::uuid";

  /**
   * With no commit, a primary flushes only whole pages. A standby cannot replay the record that the
   * last one cuts in two, until this has sent the rest.
   */
  private static final String FLUSH =
      "SELECT set_config('synchronous_commit', 'local', true), pg_logical_emit_message(true, 'pmesh', ''::text)";

  private static final int PAGE_BYTES = 8192;

  private final Connection physical;
  private final Transaction transaction;
  private @Nullable String name;

  /** The run of the primary whose history the standby is known to share. */
  private String followed = "";

  /** What the primary showed before the last query. */
  private String shown = "";

  private record Position(String lsn, String token, String snapshot) {}

  Replay(Connection physical, Transaction transaction) {
    this.physical = physical;
    this.transaction = transaction;
  }

  /**
   * Call before each query. The wait stays outside a transaction that has yet to take its snapshot,
   * which would otherwise be from before it. If that has begun, it is begun again afterwards.
   */
  void await(Access primary, Schema schema) throws SQLException {
    boolean alone = transaction.isAbsent();
    transaction.beforeItsSnapshot(
        () ->
            mayWander() && !alone && transaction.isUntouched()
                ? transaction.unsaved(
                    () ->
                        GuardRole.beforeNextTransaction(
                            physical, () -> catchUp(primary, schema, true)))
                : catchUp(primary, schema, false));
  }

  /** Whether a pooler may give each transaction to another standby. */
  boolean mayWander() {
    return GuardRole.isPooled(physical);
  }

  private boolean catchUp(Access primary, Schema schema, boolean pinned) throws SQLException {
    if (name == null || mayWander()) {
      name = Queries.run(physical, "SHOW cluster_name").get(0);
    }
    Position position =
        primary
            .list(
                POSITION,
                row -> new Position(row.getString(1), row.getString(2), row.getString(3)),
                schema.stamp(),
                name)
            .get(0);
    if (!position.lsn.isEmpty()
        && LogSequenceNumber.valueOf(position.lsn).asLong() % PAGE_BYTES == 0) {
      primary.run(FLUSH);
    }
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(primary.timeoutSeconds());
    while (position.lsn.isEmpty() || !hasReached(position, pinned)) {
      if (position.lsn.isEmpty() || System.nanoTime() - deadline >= 0) {
        throw new SQLException("the standby " + name + " is behind the primary", "57P03");
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    String run = schema.stamp().substring(schema.stamp().indexOf('/'));
    if (!run.equals(followed) || mayWander()) {
      List<String> found = Queries.run(physical, HAS_TOKEN, position.token);
      if (found.isEmpty()) {
        throw new SQLException(
            "the standby " + name + " has diverged from the primary: rebuild it from that",
            "57P03");
      }
      followed = run;
    }
    shown = position.snapshot;
    return true;
  }

  /** After a conflict, replay waits for the end of each transaction that had a snapshot then. */
  private boolean hasReached(Position position, boolean pinned) throws SQLException {
    boolean reached = !Queries.run(physical, REACHED, position.lsn).isEmpty();
    if (pinned) {
      GuardRole.letGo(physical);
    }
    return reached;
  }

  /** Call after each query that followed {@link #await}. See {@link Overtaking}. */
  void awaitPrimary(Access primary, Schema schema) throws SQLException {
    String newer = Queries.run(physical, Overtaking.NEWER, shown).get(0);
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(primary.timeoutSeconds());
    while (!newer.equals(Overtaking.NONE)
        && primary.run(Overtaking.SHOWN, newer, schema.stamp()).isEmpty()) {
      if (System.nanoTime() - deadline >= 0) {
        throw new SQLException(
            "the standby "
                + name
                + " has commits that still wait for a confirmation on the primary",
            "57P03");
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}
