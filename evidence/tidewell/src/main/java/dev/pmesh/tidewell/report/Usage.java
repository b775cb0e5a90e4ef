package dev.pmesh.tidewell.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one machine did with its time. Windows go by their names, and the whole run by {@link
 * Readings#WHOLE}.
 *
 * @param role the kinds of process that it ran
 * @param phases the seconds that each took, in their order
 * @param threads by window, and then by the kind of process and the threads' name
 * @param copies by window, its database servers
 */
public record Usage(
    String machine,
    String role,
    Map<String, Double> phases,
    Map<String, Map<String, Threads>> threads,
    Map<String, List<Copy>> copies,
    Limit limit) {

  /**
   * Some threads during a span.
   *
   * @param waitingNanos how long they were ready, with no core
   * @param turns how often they were put on a core
   */
  public record Threads(long count, long runningNanos, long waitingNanos, long turns) {
    public Threads plus(Threads other) {
      return new Threads(
          count + other.count,
          runningNanos + other.runningNanos,
          waitingNanos + other.waitingNanos,
          turns + other.turns);
    }
  }

  /**
   * One server of a shard during a span, by its own statistics.
   *
   * @param connections those that it took, of which {@code standbyConnections} as a standby
   * @param standbyReads its lookups in the workload's tables while it was a standby
   * @param asPrimary null in a share from before that was measured
   */
  public record Copy(
      int shard,
      int leastBackends,
      int mostBackends,
      long connections,
      long standbyConnections,
      long standbyReads,
      @Nullable PrimaryLoad asPrimary) {}
}
