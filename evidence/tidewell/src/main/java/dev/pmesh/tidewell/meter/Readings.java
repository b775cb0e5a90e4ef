package dev.pmesh.tidewell.meter;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What one or more processes measured.
 *
 * @param windows the workload's named windows
 * @param seconds each second of the run, from the generators
 * @param failures how often each cause made a step fail, warm-up included
 * @param parts by a window's name, {@link #ROUTE} and a {@link Part#key}
 */
public record Readings(
    Figures whole,
    Map<String, Figures> windows,
    Map<Integer, Figures> seconds,
    Map<String, Long> failures,
    Map<String, Figures> parts) {
  /** Joins a window's name to a kind of request, to name the waits of that kind alone. */
  public static final String ROUTE = "/";

  /** Stands for the whole run among the names of windows. */
  public static final String WHOLE = "";

  public Readings {
    parts = Objects.requireNonNullElse(parts, Map.of());
  }

  public Figures in(String window) {
    return window.equals(WHOLE) ? whole : windows.getOrDefault(window, Figures.NONE);
  }

  public Figures of(String part, String window) {
    return parts.getOrDefault(window + ROUTE + part, Figures.NONE);
  }

  public static Readings sum(List<Readings> all) {
    Map<String, Long> failures = new TreeMap<>();
    all.forEach(
        one -> one.failures.forEach((cause, count) -> failures.merge(cause, count, Long::sum)));
    return new Readings(
        Figures.sum(all.stream().map(Readings::whole).toList()),
        sum(all, Readings::windows),
        sum(all, Readings::seconds),
        failures,
        sum(all, Readings::parts));
  }

  private static <K> Map<K, Figures> sum(
      List<Readings> all, Function<Readings, Map<K, Figures>> figures) {
    Map<K, List<Figures>> byKey = new TreeMap<>();
    all.forEach(
        one ->
            figures
                .apply(one)
                .forEach(
                    (key, some) ->
                        byKey.computeIfAbsent(key, first -> new ArrayList<>()).add(some)));
    return new TreeMap<>(Maps.transformValues(byKey, Figures::sum));
  }
}
