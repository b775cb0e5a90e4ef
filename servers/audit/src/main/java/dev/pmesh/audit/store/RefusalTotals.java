package dev.pmesh.audit.store;

import java.util.HashMap;
import java.util.Map;

/** The refusals in the tallies stored since the start, by cause. */
final class RefusalTotals {
  private static final int MAX_CAUSES = 32;

  private final Map<String, Long> byCause = new HashMap<>();

  synchronized void add(CheckedBatch checked) {
    checked
        .refusals()
        .forEach(
            (cause, count) -> {
              boolean fits = byCause.size() < MAX_CAUSES || byCause.containsKey(cause);
              byCause.merge(fits ? cause : "other", Math.max(0, count), Long::sum);
            });
  }

  synchronized Map<String, Long> snapshot() {
    return Map.copyOf(byCause);
  }
}
