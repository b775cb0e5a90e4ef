package dev.pmesh.jdbc;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Future;

/**
 * A rollback of a write to note 1 that a faith chose, whose connection is ended before the row has
 * that label. Nobody can write to the notes until this is closed.
 */
final class BrokenRollback implements AutoCloseable {
  final Connection holder;
  private final Site site;
  private final Future<?> rollback;

  /** Takes the code of the error that the rollback must end with. */
  BrokenRollback(Site site, String state) throws Exception {
    this.site = site;
    Connection matcher = site.connection("matcher");
    matcher.setAutoCommit(false);
    try (Scope scope = site.enter("matcher")) {
      Site.run(matcher, "UPDATE notes SET n = 1 WHERE id = 1");
      Site.run(matcher, "SELECT faith FROM members WHERE id = 1");
      // It gets the table at the rollback, and so holds up the second transaction.
      Future<Connection> lock = site.waiting(() -> site.lock("LOCK notes IN SHARE MODE"));
      rollback =
          site.inBackground(
              () -> {
                try (Scope same = scope.zone().bind()) {
                  OnDatabase.assertFails(state, matcher::rollback);
                  return true;
                }
              });
      holder = lock.get();
    }
    String end = "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE NOT granted";
    Site.patiently().until(() -> !site.admin(end).isEmpty());
  }

  void await() throws Exception {
    // Outside a zone, the thread would take the future's label into its next one.
    try (Scope zone = site.enter("matcher")) {
      rollback.get();
    }
  }

  @Override
  public void close() throws SQLException {
    holder.close();
  }
}
