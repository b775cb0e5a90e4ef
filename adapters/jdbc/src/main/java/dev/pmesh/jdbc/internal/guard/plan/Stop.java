package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.internal.store.Database;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import org.jspecify.annotations.Nullable;

/** Why the guard stopped a statement that may well succeed if it is run again. */
public enum Stop {
  STALE(Database.STALE, "the schema or the server changed"),
  LATE("PM002", "the lease on the policy ran out before the commit"),

  INPUT_ROSE("PM004", "the label of an input rose meanwhile"),
  IN_THE_WAY("PM005", "an operator's command is waiting for this transaction");

  private final String state;
  private final String text;

  Stop(String state, String text) {
    this.state = state;
    this.text = text;
  }

  public static @Nullable Stop of(SQLException e) {
    for (Stop stop : values()) {
      if (stop.state.equals(e.getSQLState())) {
        return stop;
      }
    }
    return null;
  }

  /** An expression with which the server stops a statement for this reason. */
  public String call() {
    return "pmesh.fail('" + state + "')";
  }

  public SQLException exception() {
    return new SQLException(text, state);
  }

  /** For the caller, with the code on which frameworks retry a transaction. */
  public SQLException giveUp() {
    return new SQLTransactionRollbackException(text + ": run the transaction again", "40001");
  }
}
