package dev.pmesh.jdbc;

import dev.pmesh.enforcer.FlowException;
import java.sql.SQLNonTransientException;

/**
 * A write has been committed, and since then the policy has tightened or the lease has run out, so
 * its result cannot be read. Do not run the write again.
 */
public final class ResultWithheldException extends SQLNonTransientException {
  /** Its SQLSTATE, also from the query engine. */
  public static final String STATE = "PM100";

  /**
   * The block or refusal is not the cause, since callers take those to mean that nothing changed.
   */
  public ResultWithheldException(FlowException denial) {
    super("the write was committed, but its result is withheld: " + denial.getMessage(), STATE);
  }
}
