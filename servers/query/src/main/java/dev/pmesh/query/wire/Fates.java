package dev.pmesh.query.wire;

import dev.pmesh.jdbc.ResultWithheldException;
import dev.pmesh.jdbc.internal.guard.Deadline;
import java.sql.SQLException;

/**
 * The errors after which a write may stand. They tell of no row, and neither a block nor a refusal
 * may take their place, since those say that nothing has changed.
 */
public final class Fates {
  private Fates() {}

  public static boolean mayHaveCommitted(SQLException error) {
    return ResultWithheldException.STATE.equals(error.getSQLState())
        || Deadline.isOutcomeUnknown(error);
  }

  /** A message for such an error that needs no check. */
  public static String text(String state) {
    return state.equals(ResultWithheldException.STATE)
        ? "the write was committed, but its result is withheld"
        : "the database did not confirm the outcome, so a write may or may not have been committed";
  }
}
