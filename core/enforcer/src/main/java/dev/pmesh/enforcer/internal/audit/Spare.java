package dev.pmesh.enforcer.internal.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the warden that small batches do without. While all are well every writer spares its
 * cell's last, so that more batches share each sync of the other two.
 */
final class Spare {
  /** So that the spare has a connection and warm code when it is needed, and all get retried. */
  private static final long LONGEST_SPARING_NANOS = SECONDS.toNanos(2);

  private @Nullable Member laggard;
  private long sparingEndsNanos;

  Spare(long nowNanos) {
    sparingEndsNanos = nowNanos;
  }

  /** Null if this batch should go to all. */
  synchronized @Nullable Member choose(Cell cell, long nowNanos) {
    if (nowNanos - sparingEndsNanos >= 0) {
      sparingEndsNanos = nowNanos + LONGEST_SPARING_NANOS;
      return null;
    }
    List<Member> wardens = cell.wardens();
    if (wardens.size() <= Delivery.COPIES) {
      return null;
    }
    return laggard != null && wardens.contains(laggard) ? laggard : wardens.get(Delivery.COPIES);
  }

  /** A batch became durable without this warden. Null says that all three answered promptly. */
  synchronized void lagged(@Nullable Member warden) {
    laggard = warden;
  }
}
