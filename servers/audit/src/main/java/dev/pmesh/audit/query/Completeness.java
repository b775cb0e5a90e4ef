package dev.pmesh.audit.query;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableSortedMap;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Whether an answer can be trusted to hold everything.
 *
 * @param unreached the wardens that did not answer, each with the cause, and the roots if they
 *     could not confirm which cells there are
 */
public record Completeness(Map<String, String> unreached) {
  /** Every warden answered. */
  public static final Completeness FULL = new Completeness(Map.of());

  /** Copies the map. */
  public Completeness {
    unreached = ImmutableSortedMap.copyOf(unreached);
  }

  /** True if every warden of every cell answered. */
  public boolean complete() {
    return unreached.isEmpty();
  }

  /** Whether each confirmed record of these cells is on a warden that answered. It is on two. */
  public boolean hasAllOf(List<Cell> cells) {
    return cells.stream()
        .allMatch(
            cell ->
                cell.wardens().stream().map(Member::name).filter(unreached::containsKey).count()
                    <= 1);
  }

  /** The completeness of two answers taken together. */
  public Completeness and(Completeness other) {
    Map<String, String> both = new HashMap<>(unreached);
    both.putAll(other.unreached);
    return new Completeness(both);
  }

  @Override
  public String toString() {
    return complete()
        ? "complete"
        : unreached.entrySet().stream()
            .map(warden -> warden.getKey() + " (" + warden.getValue() + ")")
            .collect(joining(", ", "incomplete, with no answer from ", ""));
  }
}
