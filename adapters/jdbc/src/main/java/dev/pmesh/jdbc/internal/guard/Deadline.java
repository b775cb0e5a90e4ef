package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Transfer;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.protocol.HolderClock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** What becomes of the transfers that a commit keeps in flight until its deadline. */
public final class Deadline {
  /** After so long, a write that commits by itself has locked all its rows, or can only fail. */
  public static final Duration OF_SELF_COMMIT = SelfCommit.LIFE;

  private Deadline() {}

  /** A commit whose outcome is unknown stays in flight until its deadline, or for so long. */
  static void close(List<Transfer> transfers, long mostNanos) {
    long lingerNanos =
        mostNanos == 0
            ? 0
            : Math.min(
                mostNanos,
                transfers.stream()
                    .mapToLong(t -> t.deadlineNanos() - HolderClock.nanos())
                    .max()
                    .orElse(0));
    if (lingerNanos > 0) {
      CompletableFuture.delayedExecutor(lingerNanos, TimeUnit.NANOSECONDS)
          .execute(() -> transfers.forEach(Transfer::close));
    } else {
      transfers.forEach(Transfer::close);
    }
  }

  /** Whether a commit that ends in this error may have taken effect. */
  public static boolean isOutcomeUnknown(SQLException e) {
    String state = String.valueOf(e.getSQLState());
    return state.startsWith("08")
        || state.startsWith("57P")
        || state.equals(Queries.OUTCOME_UNKNOWN);
  }
}
