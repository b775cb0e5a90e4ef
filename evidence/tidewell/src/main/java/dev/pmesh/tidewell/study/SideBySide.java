package dev.pmesh.tidewell.study;

import dev.pmesh.tidewell.report.Measures;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.report.Share;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the clusters that took {@link Turns} measured.
 *
 * @param windows the second side against the first
 * @param peerWindows the third side against the first, if there was one
 */
public record SideBySide(List<Comparison> windows, List<Comparison> peerWindows, List<Side> sides) {
  /**
   * One of them.
   *
   * @param restingCores the CPU that it used during another side's turns
   */
  public record Side(
      String name, boolean sound, double restingCores, @Nullable Capacity capacity, Result result) {

    static Side of(List<Share> shares, Schedule schedule) {
      Result result = Result.of(shares);
      double cpu =
          Measures.of(shares, schedule.rests()).cpu().seconds().values().stream()
              .reduce(0.0, Double::sum);
      Staircase stairs = schedule.stairs();
      return new Side(
          result.run().options().side().title(),
          result.sound(),
          cpu / (schedule.rests().size() * schedule.seconds()),
          stairs == null ? null : Capacity.of(stairs, result, schedule.batchingMillis()),
          result);
    }

    String describe(List<String> parts) {
      Map<String, Measures> all = result.windows();
      return String.format(
          Locale.ROOT,
          "%s: %.2f cores at rest; p99 of each turn %s\n%s%s",
          name,
          restingCores,
          parts.stream()
              .map(part -> Objects.requireNonNull(all.get(part)).requests().p99Ms())
              .map(p99 -> String.format(Locale.ROOT, "%.0f", p99))
              .collect(Collectors.joining(" ")),
          capacity == null ? "" : capacity.describe(),
          sound ? "" : "BROKEN: the run had problems or did not keep the promises\n");
    }
  }

  /** Compares each other side with the first. */
  public static SideBySide of(List<TurnsShare> machines) {
    Schedule schedule = machines.get(0).schedule();
    List<List<Share>> sides = TurnsShare.bySide(machines);
    return new SideBySide(
        compare(schedule, sides.get(0), sides.get(1)),
        sides.size() > 2 ? compare(schedule, sides.get(0), sides.get(2)) : List.of(),
        sides.stream().map(shares -> Side.of(shares, schedule)).toList());
  }

  private static List<Comparison> compare(
      Schedule schedule, List<Share> first, List<Share> second) {
    return schedule.windows().entrySet().stream()
        .map(window -> Comparison.of(window.getKey(), window.getValue(), first, second))
        .toList();
  }

  public boolean sound() {
    return sides.stream().allMatch(Side::sound);
  }

  public String describe(Schedule schedule) {
    List<String> parts =
        schedule.windows().values().stream().flatMap(w -> Schedule.names(w).stream()).toList();
    StringBuilder text = new StringBuilder();
    windows.forEach(w -> text.append(w.describe(sides.get(0).name, sides.get(1).name)));
    peerWindows.forEach(w -> text.append(w.describe(sides.get(0).name, sides.get(2).name)));
    sides.forEach(side -> text.append(side.describe(parts)));
    return text.toString();
  }
}
