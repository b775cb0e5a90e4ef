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

/** What two clusters that took {@link Turns} measured. */
public record SideBySide(List<Comparison> windows, List<Side> sides) {
  /**
   * One of the two.
   *
   * @param restingCores the CPU that it used during the other side's turns
   */
  public record Side(
      String name, boolean sound, double restingCores, @Nullable Capacity capacity, Result result) {

    static Side of(Share share, Turns turns, @Nullable Staircase stairs, double batchingMillis) {
      Result result = Result.of(List.of(share));
      List<String> rests = turns.parts(Turns.RESTING);
      double cpu =
          Measures.of(List.of(share), rests).cpu().seconds().values().stream()
              .reduce(0.0, Double::sum);
      return new Side(
          result.run().options().baseline() ? "baseline" : "guarded",
          result.sound(),
          cpu / (rests.size() * turns.seconds()),
          stairs == null ? null : Capacity.of(stairs, result, batchingMillis),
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

  /**
   * Compares the second share with the first.
   *
   * @param stairs the steps after the turns, if there were any
   * @param batchingMillis the longest that any consumer waits to fill a batch
   */
  public static SideBySide of(
      Turns turns, List<Share> shares, @Nullable Staircase stairs, double batchingMillis) {
    return new SideBySide(
        turns.windows().stream()
            .filter(window -> !turns.parts(window).isEmpty())
            .map(window -> Comparison.of(window, turns.parts(window), shares.get(0), shares.get(1)))
            .toList(),
        shares.stream().map(share -> Side.of(share, turns, stairs, batchingMillis)).toList());
  }

  public boolean sound() {
    return sides.stream().allMatch(Side::sound);
  }

  public String describe(Turns turns) {
    List<String> parts = turns.windows().stream().flatMap(w -> turns.parts(w).stream()).toList();
    StringBuilder text = new StringBuilder();
    windows.forEach(w -> text.append(w.describe(sides.get(0).name, sides.get(1).name)));
    sides.forEach(side -> text.append(side.describe(parts)));
    return text.toString();
  }
}
