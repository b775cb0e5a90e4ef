package dev.pmesh.enforcer;

import com.google.common.base.Throwables;
import org.jspecify.annotations.Nullable;

/** A transfer did not happen. Its message never depends on the data, so it may go anywhere. */
public abstract sealed class FlowException extends RuntimeException
    permits BlockedException, RefusedException {

  FlowException(String message, boolean stackTrace) {
    super(message, null, true, stackTrace);
  }

  /** The block or refusal among the causes of a failure, if there is one. */
  public static @Nullable FlowException behind(Throwable failure) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof FlowException outcome) {
        return outcome;
      }
    }
    return null;
  }
}
