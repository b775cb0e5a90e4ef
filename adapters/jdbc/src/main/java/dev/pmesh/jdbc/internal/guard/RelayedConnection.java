package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.GuardedConnection;
import dev.pmesh.policy.Label;
import java.sql.SQLException;
import java.time.Duration;

/** A guarded connection as the query engine sees it, which runs transactions for others. */
public interface RelayedConnection extends GuardedConnection {
  /**
   * Says whether the transaction will end without a pause, as one of the guard's own does. If so,
   * the server ends it should this process freeze after a write. Lasts until the next call.
   */
  void setBrief(boolean brief) throws SQLException;

  /** The same for any other transaction that has written: the server ends it after this pause. */
  void setLongestRest(Duration rest);

  /**
   * Limits the keys that are fetched for one write. A transaction with a larger write cannot be
   * committed once its label has risen.
   */
  void setMostKeyBytes(long bytes);

  /**
   * Has the server parse a statement, and do nothing else with it, also in a failed transaction.
   */
  void requireSyntax(String sql) throws SQLException;

  /**
   * Calls {@code pmesh.change_own} with a list in JSON, outside any transaction.
   *
   * @param label that of the names in it
   */
  void changeOwnTables(String changes, Label label) throws SQLException;
}
