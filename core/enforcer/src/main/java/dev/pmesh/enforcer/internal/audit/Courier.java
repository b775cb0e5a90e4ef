package dev.pmesh.enforcer.internal.audit;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.audit.wire.AppendRequest;
import dev.pmesh.protocol.audit.wire.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cells and wardens for each batch, so that only a few batches pay for finding one of
 * them slow.
 */
final class Courier {
  private static final long DETOUR_NANOS = SECONDS.toNanos(5);

  /** Bounds the connections of an enforcer in a fleet with many cells. */
  private static final int MAX_CELLS = 3;

  /** From this size the messages cost less than the records, and repair would cost more. */
  private static final int RECORDS_WORTH_THREE_MESSAGES = 64;

  private final AuditEnvironment environment;
  private final Spare spare;
  private @Nullable Cell detour;
  private long detourEndsNanos;

  Courier(AuditEnvironment environment) {
    this.environment = environment;
    this.spare = new Spare(environment.nanos());
  }

  CompletableFuture<?> deliver(
      AppendRequest request, Supplier<List<Cell>> known, long deadlineNanos) {
    List<Cell> cells = route(known.get());
    Batch batch = request.getBatch();
    boolean small = batch.hasEvents() && batch.getCount() < RECORDS_WORTH_THREE_MESSAGES;
    return Delivery.start(
            environment,
            request,
            cells,
            () -> route(known.get()),
            small ? spare : null,
            deadlineNanos)
        .thenAccept(
            cell -> {
              if (!cell.equals(cells.get(0))) {
                startDetour(cell);
              }
            });
  }

  private synchronized List<Cell> route(List<Cell> known) {
    List<Cell> cells = new ArrayList<>(known.subList(0, Math.min(MAX_CELLS, known.size())));
    if (detour != null && detourEndsNanos - environment.nanos() > 0 && cells.remove(detour)) {
      cells.add(0, detour);
    }
    return cells;
  }

  private synchronized void startDetour(Cell cell) {
    detour = cell;
    detourEndsNanos = environment.nanos() + DETOUR_NANOS;
  }
}
