package dev.pmesh.audit.query;

import dev.pmesh.audit.store.Located;
import dev.pmesh.protocol.audit.wire.Batch;
import java.time.Duration;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Cuts a scan into pages. They end between milliseconds, so a time is all the cursor there is. */
final class Pager {
  private Pager() {}

  /**
   * Visits batches until the page is full or its time is up. If any are left, says how far it got.
   */
  static OptionalLong visit(
      Iterator<Located> batches, Duration budget, BooleanSupplier full, Consumer<Batch> visitor) {
    long startNanos = System.nanoTime();
    long covered = -1;
    while (batches.hasNext()) {
      Located next = batches.next();
      if (covered >= 0
          && next.timeMillis() != covered
          && (full.getAsBoolean() || System.nanoTime() - startNanos >= budget.toNanos())) {
        return OptionalLong.of(covered);
      }
      covered = next.timeMillis();
      visitor.accept(next.read());
    }
    return OptionalLong.empty();
  }
}
