package dev.pmesh.spring;

import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.OperatorSessions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A pool that closes its guard, which is no bean so that nothing can be given it by mistake. */
final class GuardedPool extends HikariDataSource {
  private final GuardedDataSource guard;
  private volatile @Nullable Loan loan;

  private record Loan(Thread thread, Supplier<OperatorSessions> sessions) {}

  GuardedPool(GuardedDataSource guard) {
    this.guard = guard;
    setDataSource(guard);
  }

  /**
   * Gives this thread an operator's connections, for a tool whose data source cannot be replaced.
   */
  void lend(Supplier<OperatorSessions> sessions) {
    loan = new Loan(Thread.currentThread(), sessions);
  }

  void stopLending() {
    loan = null;
  }

  @Override
  public Connection getConnection() throws SQLException {
    Loan now = loan;
    return now != null && now.thread.equals(Thread.currentThread())
        ? now.sessions.get().connect()
        : super.getConnection();
  }

  @Override
  public void close() {
    try (guard) {
      super.close();
    }
  }
}
