package dev.pmesh.promisecheck.judge;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What the judge found: violations with a few examples of each, counts, and measured figures. */
public final class Verdict {
  /** What can be broken. */
  public enum Promise {
    CHECKED_DELIVERY,
    FENCE,
    WITHDRAWALS_ARE_FENCED,
    LABELS_NEVER_WEAKEN,
    FULL_AUDIT,
    STRANGERS_GET_NOTHING,
    ALLOWED_FLOWS_ARRIVE,
    STALLS_END,
    TRANSACTIONS_ARE_ATOMIC,
    ONE_FAILURE_IS_NO_OUTAGE,
    HISTORY_IS_KEPT,
    RECORDS_ARE_KEPT,
    OUTCOMES_ARE_TRUE,
    OVERLOAD_IS_SHED,
    RUN_IS_SOUND
  }

  private static final int EXAMPLES = 8;

  private final Map<Promise, Long> broken = new EnumMap<>(Promise.class);
  private final SortedMap<String, Long> counts = new TreeMap<>();
  private final List<String> examples = new ArrayList<>();
  private final List<String> figures = new ArrayList<>();

  void require(boolean kept, Promise promise, Supplier<String> evidence) {
    if (!kept && broken.merge(promise, 1L, Long::sum) <= EXAMPLES) {
      examples.add(promise + ": " + evidence.get());
    }
  }

  void tally(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  void figure(String line) {
    figures.add(line);
  }

  /** How often each broken promise was broken. */
  public Map<Promise, Long> violations() {
    return broken;
  }

  public long count(String what) {
    return counts.getOrDefault(what, 0L);
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>();
    counts.forEach((what, count) -> lines.add("%,12d  %s".formatted(count, what)));
    lines.addAll(figures);
    lines.addAll(examples);
    lines.add(broken.isEmpty() ? "No violation." : "VIOLATIONS: " + broken);
    return String.join("\n", lines);
  }
}
