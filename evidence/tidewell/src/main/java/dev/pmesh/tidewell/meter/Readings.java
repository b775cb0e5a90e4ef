package dev.pmesh.tidewell.meter;

import java.util.Map;
import java.util.TreeMap;

/**
 * What one or more processes measured.
 *
 * @param windows the workload's named windows
 * @param seconds each second of the run, from the generators
 * @param failures how often each cause made a step fail, warm-up included
 */
public record Readings(
    Figures whole,
    Map<String, Figures> windows,
    Map<Integer, Figures> seconds,
    Map<String, Long> failures) {
  /** Joins a window's name to a kind of request, to name the waits of that kind alone. */
  public static final String ROUTE = "/";

  public static final Readings NONE = new Readings(Figures.NONE, Map.of(), Map.of(), Map.of());

  public Readings plus(Readings other) {
    Readings sum =
        new Readings(
            whole.plus(other.whole),
            new TreeMap<>(windows),
            new TreeMap<>(seconds),
            new TreeMap<>(failures));
    other.windows.forEach((name, figures) -> sum.windows.merge(name, figures, Figures::plus));
    other.seconds.forEach((second, figures) -> sum.seconds.merge(second, figures, Figures::plus));
    other.failures.forEach((cause, count) -> sum.failures.merge(cause, count, Long::sum));
    return sum;
  }
}
