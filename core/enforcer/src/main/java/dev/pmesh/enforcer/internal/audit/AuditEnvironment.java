package dev.pmesh.enforcer.internal.audit;

import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The clock, timers and network of an {@link AuditWriter}, real or simulated. */
public interface AuditEnvironment {
  /** A monotonic clock that goes on while the host is suspended, as a late copy must not count. */
  long nanos();

  /** The wall clock, which dates the records. */
  long millis();

  /** The cells known now, the home cell first. May be empty. */
  List<Cell> cells();

  /** Where counts can go without a new connection. Empty while that is still being settled. */
  default List<Cell> cellsForCounts() {
    return cells();
  }

  /** How much longer the wardens want the next counts held back. */
  default long countsPauseNanos() {
    return 0;
  }

  /** Runs a task later, never inside this call, and returns a way to cancel it. */
  Runnable schedule(Runnable task, long delayNanos);

  /** Runs a task soon, where it holds up no other batch if it takes long or blocks. */
  default void runAside(Runnable task) {
    schedule(task, 0);
  }

  /**
   * Sends a batch to one warden. The result must complete in bounded time, and may complete
   * normally only if that warden has synced the batch to its disk.
   */
  CompletableFuture<?> send(Member warden, AppendRequest request);
}
