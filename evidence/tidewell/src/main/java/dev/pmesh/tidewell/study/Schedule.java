package dev.pmesh.tidewell.study;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to read the shares of sides that took {@link Turns}.
 *
 * @param windows the parts into which the turns cut each of the workload's windows
 * @param rests the windows that measure a side while the next one has its turn
 * @param seconds the measured length of a turn
 * @param stairs the steps after the turns, if there were any
 * @param batchingMillis the longest that any consumer waits to fill a batch
 */
public record Schedule(
    Map<String, List<Part>> windows,
    List<String> rests,
    double seconds,
    @Nullable Staircase stairs,
    double batchingMillis) {

  /**
   * What one turn has of a window.
   *
   * @param rest the rest that goes with this turn
   * @param share how much of the turn it is, and so how much of the rest's CPU it bears
   */
  public record Part(String name, String rest, double share) {}

  static List<String> names(List<Part> parts) {
    return parts.stream().map(Part::name).toList();
  }
}
