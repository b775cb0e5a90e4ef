package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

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
  private final Future<String> rollback;

  BrokenRollback(Site site) throws Exception {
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
                  return catchThrowableOfType(SQLException.class, matcher::rollback).getSQLState();
                }
              });
      holder = lock.get();
    }
    String end = "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE NOT granted";
    Site.patiently().until(() -> !site.admin(end).isEmpty());
  }

  /** Gives the code of the rollback's error. */
  String await() throws Exception {
    // Outside a zone, the thread would take the future's label into its next one.
    try (Scope zone = site.enter("matcher")) {
      return rollback.get();
    }
  }

  @Override
  public void close() throws SQLException {
    holder.close();
  }
}
