package dev.pmesh.kafka.internal.call;

import com.google.common.base.Throwables;
import org.apache.kafka.common.errors.TransactionAbortableException;

/** A transaction was aborted, since its records lack the label of the zone that commits it. */
public final class Outgrown extends TransactionAbortableException {
  public Outgrown() {
    super(
        "the transaction was aborted, because its commit depends on data whose label its records lack."
            + " Send them again in the zone that commits, or read before you send");
  }

  public static boolean isBehind(Throwable failure) {
    return Throwables.getCausalChain(failure).stream().anyMatch(Outgrown.class::isInstance);
  }
}
