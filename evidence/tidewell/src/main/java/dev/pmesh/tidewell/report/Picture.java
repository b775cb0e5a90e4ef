package dev.pmesh.tidewell.report;

import static dev.pmesh.tidewell.report.Columns.number;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.math.IntMath;
import com.google.common.primitives.Doubles;
import com.google.common.xml.XmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import dev.pmesh.tidewell.report.Breakdown.Window;
import dev.pmesh.tidewell.report.Measures.Spread;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** A {@link Breakdown} as one SVG picture: the run second by second, and below it one window. */
public final class Picture {
  private static final int WIDTH = 1000;
  private static final int MARGIN = 20;
  private static final int COLUMN = (WIDTH - 3 * MARGIN) / 2;
  private static final int NAMES = 185;
  private static final int BAR = COLUMN - NAMES - 85;
  private static final int ROW = 18;
  private static final int MOST_ROWS = 7;
  private static final int PLOT = 140;
  private static final int DECADES = 4;
  private static final ImmutableList<String> COLOURS =
      ImmutableList.of("#1f6fb2", "#e69f00", "#009e73", "#d55e00", "#d9d9d9");

  private record Bar(String name, List<Double> parts, String figures) {}

  private final StringBuilder svg = new StringBuilder();

  private Picture() {}

  public static String of(Result result, Breakdown all, String name) {
    Picture picture = new Picture();
    Window window = Objects.requireNonNull(all.windows().get(name));
    Share.Outline run = result.run();
    picture.heading(
        MARGIN,
        28,
        "%s, %s. Instances: %d. Machines: %d."
            .formatted(
                run.workload(),
                run.options().side().title(),
                run.sizes().get("instances"),
                run.sizes().get("machines")));
    picture.seconds(result, 56);
    int y = 56 + PLOT + 62;
    picture.heading(
        MARGIN,
        y,
        "In %s, at %.0f requests a second"
            .formatted(BreakdownText.title(name), BreakdownText.rate(window)));
    y = picture.waitsAndMachines(window, y + 28);
    y = picture.threadsAndSlowest(window, y + 24);
    return format(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %1$d %2$d' width='%1$d' font-family='sans-serif' font-size='11'>\n<rect width='100%%' height='100%%' fill='white'/>\n%3$s</svg>\n",
        WIDTH, y, picture.svg);
  }

  private void seconds(Result result, int top) {
    text(
        MARGIN,
        top,
        "start",
        "The p99 of each second's requests, in ms. Red where over 1% failed.");
    int left = MARGIN + 40;
    int bottom = top + 22 + PLOT;
    double each = (WIDTH - MARGIN - left) / Math.ceil(result.run().seconds());
    for (int decade = 0; decade <= DECADES; decade++) {
      double y = bottom - (double) decade * PLOT / DECADES;
      box(left, y, WIDTH - MARGIN - left, 0.5, COLOURS.get(4));
      text(left - 4, y + 4, "end", "" + IntMath.pow(10, decade));
    }
    for (Result.Second second : result.seconds()) {
      double height = PLOT * Doubles.constrainToRange(Math.log10(second.p99Ms()) / DECADES, 0, 1);
      box(
          left + second.second() * each,
          bottom - height,
          each * 0.85,
          height,
          COLOURS.get(Double.isFinite(second.p99Ms()) ? 0 : 3));
    }
    result
        .run()
        .windows()
        .forEach(
            (name, span) -> {
              box(
                  left + span.from() * each,
                  bottom + 3,
                  Math.max(0, (span.to() - span.from()) * each - 2),
                  2,
                  "black");
              text(left + span.from() * each, bottom + 17, "start", name);
            });
  }

  private int waitsAndMachines(Window window, int top) {
    Measures m = window.measures();
    List<Bar> waits =
        List.of(
            waits("the commonest request", window.commonest()),
            waits("an emit", m.stores().emit()),
            waits("a read", m.stores().read()),
            waits("a write", m.stores().write()),
            waits("a call, until its handler", m.hop()),
            waits("a collector's pause", window.pause()));
    List<Bar> roles =
        window.roles().stream()
            .map(
                role ->
                    new Bar(
                        role.name(),
                        role.time().values().stream().map(Breakdown.Range::half).toList(),
                        "of " + role.machines()))
            .toList();
    return Math.max(
        bars(MARGIN, top, "Waits, in ms", List.of("median", "p99"), waits),
        bars(COLUMN + 2 * MARGIN, top, "The median machine's time", Measures.Load.STATES, roles));
  }

  private int threadsAndSlowest(Window window, int top) {
    List<Bar> threads =
        window.threads().stream()
            .map(
                t ->
                    new Bar(
                        t.name(),
                        List.of(t.runningCores(), t.waitingCores()),
                        number(t.runningCores()) + "; " + number(t.waitingCores())))
            .toList();
    List<Bar> slowest = new ArrayList<>();
    window.shards().stream()
        .limit(3)
        .forEach(
            s ->
                slowest.add(
                    s.read().p99Ms() > s.write().p99Ms()
                        ? waits("reads of shard " + s.number(), s.read())
                        : waits("writes of shard " + s.number(), s.write())));
    window.queues().stream()
        .limit(2)
        .forEach(q -> slowest.add(waits("emits to " + q.name(), q.emit())));
    window.consumers().stream()
        .limit(2)
        .forEach(g -> slowest.add(waits("batches of " + g.name(), g.batch())));
    return Math.max(
        bars(MARGIN, top, "Threads, in cores", List.of("running", "waiting for a core"), threads),
        bars(COLUMN + 2 * MARGIN, top, "The slowest, in ms", List.of("median", "p99"), slowest));
  }

  private static Bar waits(String name, Spread spread) {
    return new Bar(
        name,
        List.of(spread.p50Ms(), spread.p99Ms() - spread.p50Ms()),
        number(spread.p50Ms()) + "; " + number(spread.p99Ms()));
  }

  /** Returns where they end. */
  private int bars(int left, int top, String title, List<String> legend, List<Bar> all) {
    heading(left, top, title);
    double x = left;
    for (int i = 0; i < legend.size(); i++) {
      box(x, top + 9, 9, 9, COLOURS.get(i));
      text(x + 13, top + 17, "start", legend.get(i));
      x += 28 + 6.5 * legend.get(i).length();
    }
    List<Bar> bars = all.subList(0, Math.min(all.size(), MOST_ROWS));
    double longest =
        bars.stream()
            .mapToDouble(bar -> bar.parts.stream().reduce(1e-9, Double::sum))
            .max()
            .orElse(1);
    int y = top + 28;
    for (Bar bar : bars) {
      text(left + NAMES - 6, y + 10, "end", Ascii.truncate(bar.name, 28, "..."));
      x = left + NAMES;
      for (int i = 0; i < bar.parts.size(); i++) {
        double width = BAR * bar.parts.get(i) / longest;
        box(x, y, width, ROW - 5, COLOURS.get(i));
        x += width;
      }
      text(x + 5, y + 10, "start", bar.figures);
      y += ROW;
    }
    return y + 6;
  }

  private void box(double x, double y, double width, double height, String colour) {
    svg.append(
        format(
            "<rect x='%.1f' y='%.1f' width='%.1f' height='%.1f' fill='%s'/>\n",
            x, y, width, height, colour));
  }

  private void heading(int x, int y, String words) {
    svg.append(
        format(
            "<text x='%d' y='%d' font-size='13' font-weight='bold'>%s</text>\n",
            x, y, XmlEscapers.xmlContentEscaper().escape(words)));
  }

  private void text(double x, double y, String anchor, String words) {
    svg.append(
        format(
            "<text x='%.1f' y='%.1f' text-anchor='%s'>%s</text>\n",
            x, y, anchor, XmlEscapers.xmlContentEscaper().escape(words)));
  }

  @FormatMethod
  private static String format(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
