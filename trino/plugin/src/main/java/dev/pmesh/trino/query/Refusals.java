package dev.pmesh.trino.query;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;

/** The errors by which the plug-in stops a statement. None holds a member's data. */
public final class Refusals {
  private Refusals() {}

  public static TrinoException untraceable(String cause) {
    return new TrinoException(
        StandardErrorCode.NOT_SUPPORTED, "refused: the statement cannot be traced: " + cause);
  }

  /** A block, or a refusal that is worth another try. */
  public static TrinoException of(FlowException outcome) {
    return new TrinoException(
        outcome instanceof BlockedException
            ? StandardErrorCode.PERMISSION_DENIED
            : StandardErrorCode.QUERY_REJECTED,
        outcome.getMessage(),
        outcome);
  }

  public static TrinoException forNow(String cause) {
    return new TrinoException(StandardErrorCode.QUERY_REJECTED, "refused: " + cause);
  }
}
