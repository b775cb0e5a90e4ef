package dev.pmesh.kafka.internal.call;

import com.google.common.base.Throwables;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;

/** A handler returned, but something that it sent was not stored, or its work was not done. */
public final class Lost extends RuntimeException {
  Lost(Exception cause) {
    super("an output of the handler was not stored: " + cause, cause);
  }

  /** Whether a failure says that Kafka will never take a record as it is. */
  public static boolean isUnsendable(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof RecordTooLargeException
                    || cause instanceof RecordBatchTooLargeException
                    || cause instanceof InvalidRecordException
                    || cause instanceof InvalidTimestampException);
  }
}
