package dev.pmesh.pipeline;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.internal.guard.Guard;
import dev.pmesh.jdbc.internal.guard.PipedRun;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.Login;
import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * Sends the guard's {@link PipedRun}s through pipes, and all else through its connections.
 *
 * @param everPiped statements that will most likely suit a pipe again, once the guard has caught up
 */
record GuardedSender(
    GuardedDataSource source,
    Guard guard,
    Primary primary,
    Copies copies,
    Pool pool,
    Set<String> everPiped)
    implements Sender {
  private static final int MOST_REMEMBERED = 4096;

  void notePiped(String sql) {
    if (!everPiped.contains(sql) && everPiped.size() < MOST_REMEMBERED) {
      everPiped.add(sql);
    }
  }

  record Source(Guard guard) implements Primary.Source {
    @Override
    public Login logIn(@Nullable Login last) throws SQLException {
      return Login.guarded(guard.database(), last);
    }

    /** Without keepers, a new connection is when a guard looks for a rollback. */
    @Override
    public boolean routeLasts() {
      Database.Current current = guard.database().current();
      return current != null && current.lease() != null;
    }

    @Override
    public void noteAbandonedCommit() {
      guard.database().noteAbandonedCommit();
    }

    @Override
    public long policyVersion() {
      return guard.gate().lastPolicy().version();
    }
  }

  @Override
  public <T> CompletionStage<T> send(Statement<T> statement) {
    Reply<T> reply = new Reply<>(guard.gate().zone());
    new GuardedCall<>(this, statement, reply).start();
    return reply.stage;
  }

  @Override
  public <T extends @Nullable Object> CompletionStage<T> lend(
      SqlClient.Task<T> task, long deadline) {
    Reply<T> reply = new Reply<>(guard.gate().zone());
    pool.run(
        () -> {
          try (Scope scope = reply.zone().bind()) {
            pool.lend(task, deadline, reply::give, reply::fail);
          }
        },
        reply::fail);
    return reply.stage;
  }

  @Override
  public void close() {
    Loop.run(primary::close);
    pool.close();
    source.close();
  }
}
