package dev.pmesh.tidewell.study;

import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.google.common.collect.Iterables;
import com.google.common.math.Stats;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.report.Share;
import dev.pmesh.tidewell.report.Unbounded;
import dev.pmesh.tidewell.study.Schedule.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/**
 * One window of two sides that took turns. Each figure is over all of a side's turns together, so a
 * stall in one turn counts as it would in one long run.
 */
public record Comparison(String window, List<Line> lines) {
  /**
   * One figure.
   *
   * @param error two standard errors of the ratio, from leaving out one pair of turns at a time
   */
  public record Line(
      String figure,
      @JsonSerialize(using = Unbounded.class) double first,
      @JsonSerialize(using = Unbounded.class) double second,
      @JsonSerialize(using = Unbounded.class) double ratio,
      @JsonSerialize(using = Unbounded.class) double error) {}

  /** Some parts of both sides, as a whole and then without each part. */
  private record Pools(Pool first, Pool second, List<Pools> lacking) {
    static Pools of(List<Share> first, List<Share> second, List<Part> parts) {
      return new Pools(
          Pool.of(first, parts),
          Pool.of(second, parts),
          parts.parallelStream()
              .map(gone -> parts.stream().filter(part -> !part.equals(gone)).toList())
              .map(some -> new Pools(Pool.of(first, some), Pool.of(second, some), List.of()))
              .toList());
    }

    double ratio(Figure figure) {
      return figure.value().applyAsDouble(second) / figure.value().applyAsDouble(first);
    }

    Line line(Figure figure) {
      Stats ratios = Stats.of(lacking.stream().mapToDouble(pools -> pools.ratio(figure)));
      return new Line(
          figure.name(),
          figure.value().applyAsDouble(first),
          figure.value().applyAsDouble(second),
          ratio(figure),
          2 * Math.sqrt((lacking.size() - 1) * ratios.populationVariance()));
    }
  }

  static Comparison of(String window, List<Part> parts, List<Share> first, List<Share> second) {
    Pools pools = Pools.of(first, second, parts);
    List<Line> lines = new ArrayList<>();
    Figure.OF_THE_TAX.forEach(figure -> lines.add(pools.line(figure)));
    Figure.OF_STEPS.forEach(figure -> lines.add(pools.line(figure)));
    Set<String> kinds = new TreeSet<>();
    Iterables.concat(first, second).forEach(share -> kinds.addAll(share.cpu().keySet()));
    for (String kind : kinds) {
      lines.add(pools.line(Figure.cpuOf(kind)));
    }
    for (String route : routes(second, parts.get(0).name())) {
      List<Part> own =
          parts.stream()
              .map(part -> new Part(part.name() + Readings.ROUTE + route, part.rest(), 0))
              .toList();
      lines.add(Pools.of(first, second, own).line(routeFigure(route)));
    }
    lines.removeIf(line -> line.first == 0 && line.second == 0);
    return new Comparison(window, lines);
  }

  private static Figure routeFigure(String route) {
    return Figure.measured("p99 of " + route + ", ms", m -> m.requests().completedP99Ms());
  }

  private static Set<String> routes(List<Share> shares, String part) {
    Set<String> routes = new TreeSet<>();
    String prefix = part + Readings.ROUTE;
    shares.stream()
        .flatMap(share -> share.readings().windows().keySet().stream())
        .filter(name -> name.startsWith(prefix))
        .forEach(name -> routes.add(name.substring(prefix.length())));
    return routes;
  }

  String describe(String first, String second) {
    StringBuilder text =
        new StringBuilder("%-30s %10s %10s %6s\n".formatted(window, first, second, "ratio"));
    for (Line l : lines) {
      text.append(String.format(Locale.ROOT, "%-30s %10.2f %10.2f", l.figure, l.first, l.second));
      text.append(
          Double.isFinite(l.ratio)
              ? String.format(Locale.ROOT, " %6.3f +-%.3f\n", l.ratio, l.error)
              : "\n");
    }
    if (lines.stream()
        .anyMatch(l -> l.figure.startsWith(Figure.SAME_WORK) && Math.abs(l.ratio - 1) > 0.01)) {
      text.append(
          "The work differs by over 1%, since blocks save some. Also run with --allow-all.\n");
    }
    return text.toString();
  }
}
