package dev.pmesh.tidewell.meter;

import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The whole run, its named windows and its seconds. Time starts again after each period. */
final class Windows {
  private static final int HOUR = 3600;

  private final Window whole = new Window(new Span(0, Double.POSITIVE_INFINITY), 3);
  private final Map<String, Window> named = new LinkedHashMap<>();

  /** For each second, the windows that reach into it. The last entry serves all later seconds. */
  private final Window[][] near;

  private final List<Window> seconds = new ArrayList<>();
  private final Map<String, Map<String, Window>> byRoute = new ConcurrentHashMap<>();
  private final Map<String, Map<String, Window>> byPart = new ConcurrentHashMap<>();
  private final double period;

  Windows(Workload workload, boolean eachSecond, double period) {
    this.period = period;
    workload.windows().forEach((name, span) -> named.put(name, new Window(span, 3)));
    near = new Window[(int) Math.min(workload.duration(), HOUR) + 1][];
    Arrays.setAll(
        near, second -> reaching(second, second + 1 < near.length ? second + 1 : Double.MAX_VALUE));
    for (int second = 0; eachSecond && second < Math.min(workload.duration(), HOUR); second++) {
      seconds.add(new Window(new Span(second, second + 1), 2));
    }
  }

  private Window[] reaching(double from, double to) {
    return Stream.concat(Stream.of(whole), named.values().stream())
        .filter(window -> window.span.from() < to && window.span.to() > from)
        .toArray(Window[]::new);
  }

  private Window[] near(double second) {
    return near[Math.min((int) second, near.length - 1)];
  }

  void add(double second, Count count, long amount) {
    double at = withinPeriod(second);
    for (Window window : near(at)) {
      if (window.span.contains(at)) {
        window.add(count, amount);
      }
    }
    if (at >= 0 && at < seconds.size()) {
      seconds.get((int) at).add(count, amount);
    }
  }

  void add(double second, Wait wait, long micros) {
    double at = withinPeriod(second);
    for (Window window : near(at)) {
      if (window.span.contains(at)) {
        window.add(wait, micros);
      }
    }
    if (wait == Wait.REQUEST && at >= 0 && at < seconds.size()) {
      seconds.get((int) at).add(wait, micros);
    }
  }

  void addToRoute(double second, String route, long micros) {
    add(byRoute.computeIfAbsent(route, name -> windowsFor(name, 3)), second, Wait.REQUEST, micros);
  }

  /** There are many parts, and one digit keeps a machine's share small. */
  void addToPart(double second, String part, Wait wait, long micros) {
    add(byPart.computeIfAbsent(part, name -> windowsFor(name, 1)), second, wait, micros);
  }

  private void add(Map<String, Window> own, double second, Wait wait, long micros) {
    double at = withinPeriod(second);
    for (Window window : own.values()) {
      if (window.span.contains(at)) {
        window.add(wait, micros);
      }
    }
  }

  private Map<String, Window> windowsFor(String subject, int digits) {
    Map<String, Window> own = new LinkedHashMap<>();
    own.put(Readings.WHOLE + Readings.ROUTE + subject, new Window(whole.span, digits));
    named.forEach(
        (name, w) -> own.put(name + Readings.ROUTE + subject, new Window(w.span, digits)));
    return own;
  }

  private double withinPeriod(double second) {
    return second - Math.floor(second / period) * period;
  }

  Readings readings(Map<String, Long> failures) {
    Map<String, Figures> windows = new LinkedHashMap<>();
    named.forEach((name, window) -> windows.put(name, window.figures()));
    byRoute.values().forEach(own -> own.forEach((name, w) -> windows.put(name, w.figures())));
    Map<Integer, Figures> bySecond = new TreeMap<>();
    seconds.forEach(window -> bySecond.put((int) window.span.from(), window.figures()));
    Map<String, Figures> parts = new TreeMap<>();
    byPart.values().forEach(own -> own.forEach((name, w) -> parts.put(name, w.figures())));
    return new Readings(whole.figures(), windows, bySecond, failures, parts);
  }
}
