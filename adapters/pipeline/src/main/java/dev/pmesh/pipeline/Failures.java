package dev.pmesh.pipeline;

import dev.pmesh.jdbc.internal.store.Queries;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.SQLTransientException;
import org.jspecify.annotations.Nullable;

/** The client's own errors. None holds data, and after each nothing was written, but the last. */
final class Failures {
  private Failures() {}

  /** For work whose consumer has gone back, or has lost the partition. */
  static final class Unwanted extends SQLException {
    private static final long serialVersionUID = 1;

    Unwanted() {
      super("the consumer has given up the input that asked for this write", "57014");
    }
  }

  static SQLException late() {
    return new SQLTimeoutException(
        "the database did not answer within the client's timeout", "57014");
  }

  static SQLException overload() {
    return new SQLTransientException("too many statements wait for the database", "53000");
  }

  static SQLException closed() {
    return new SQLException("the client is closed", "08003");
  }

  static SQLException unknown(@Nullable String state) {
    return new SQLException(
        "the write was not confirmed (SQL state " + state + "), and may yet take effect",
        Queries.OUTCOME_UNKNOWN);
  }
}
