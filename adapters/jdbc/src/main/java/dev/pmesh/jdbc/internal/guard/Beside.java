package dev.pmesh.jdbc.internal.guard;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.jdbc.internal.guard.plan.Stop;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.GuardRole;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The spare connection, for work on the mesh's tables beside a caller's transaction. A command such
 * as VACUUM FULL may wait for the caller while this waits behind it, and the server cannot see that
 * cycle. So it waits in short turns, between which others get the connection, and looks for the
 * cycle itself.
 *
 * @param process the id of the caller's server process
 */
record Beside(Access spare, int process) implements Access {
  private static final String AWAITED =
      """
      SELECT 1 FROM pg_locks JOIN pg_class c ON c.oid = relation
      WHERE NOT granted AND locktype = 'relation' AND relnamespace = 'pmesh'::regnamespace
        AND ? = ANY (pg_blocking_pids(pid))
      """;

  @Override
  public int timeoutSeconds() {
    return spare.timeoutSeconds();
  }

  /** Throws {@link Stop#IN_THE_WAY} if only the end of the caller's transaction can help. */
  @Override
  public <T> T call(Task<T> task) throws SQLException {
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds());
    while (System.nanoTime() - end < 0) {
      try {
        return spare.call(idle -> briefly(idle, "lock_timeout", task));
      } catch (SQLException e) {
        Relabelling.throwUnlessLocked(e);
        if (!spare.run(AWAITED, process).isEmpty()) {
          throw Stop.IN_THE_WAY.exception();
        }
      }
      // A task may have asked for its lock without waiting.
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
    // The server's own error, which is labelled as any timeout is.
    return spare.call(idle -> briefly(idle, "statement_timeout", task));
  }

  private static <T> T briefly(Connection idle, String limit, Task<T> task) throws SQLException {
    return GuardRole.with(idle, limit, "250ms", () -> task.run(idle));
  }
}
