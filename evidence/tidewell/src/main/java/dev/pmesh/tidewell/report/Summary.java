package dev.pmesh.tidewell.report;

import com.google.common.base.Joiner;
import dev.pmesh.checker.Report;
import dev.pmesh.checker.Traffic;
import dev.pmesh.tidewell.judge.Answer;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** A result as text for a terminal. */
public final class Summary {
  private static final int MOST_LINES = 12;

  private final StringBuilder text = new StringBuilder();
  private final Result result;

  private Summary(Result result) {
    this.result = result;
  }

  public static String of(Result result) {
    Summary summary = new Summary(result);
    summary.outline();
    summary.windows();
    summary.sinks();
    summary.timeline();
    summary.verdicts();
    return summary.text.toString();
  }

  private void outline() {
    Share.Outline run = result.run();
    line(
        "%s, %s: %.0f requests/s for %.0f s at scale %s",
        run.workload(),
        run.options().side().title(),
        run.options().rate(),
        run.seconds(),
        run.options().shaping().scale());
    line(
        "%s",
        run.sizes().entrySet().stream()
            .map(size -> size.getKey().replace('_', ' ') + " " + size.getValue())
            .collect(Collectors.joining(", ")));
  }

  private void windows() {
    String columns = "%-10s %9s %9s %8s %6s %8s %8s %8s %9s %9s";
    line("");
    line(
        columns,
        "window",
        "allowed",
        "completed",
        "refused",
        "late",
        "p50 ms",
        "p99 ms",
        "CPU us",
        "events",
        "to sink ms");
    window(columns, "whole run", result.whole());
    result.windows().forEach((name, measures) -> window(columns, name, measures));
    Measures whole = result.whole();
    line(
        "%d blocks and %d declassifications; %.1f%% of requests met one. %d of %d queries completed, %d blocked.",
        whole.blocks(),
        whole.declassifications(),
        100.0 * whole.requests().audited() / Math.max(1, whole.requests().offered()),
        whole.queries().completed(),
        whole.queries().sent(),
        whole.queries().blocked());
    result.failures().entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(3)
        .forEach(
            cause ->
                line("Failed %d times, warm-up included: %s", cause.getValue(), cause.getKey()));
  }

  private void window(String columns, String name, Measures measures) {
    Measures.Requests requests = measures.requests();
    line(
        columns,
        name,
        requests.allowed(),
        requests.completed(),
        requests.refused(),
        requests.late(),
        millis(requests.p50Ms()),
        millis(requests.p99Ms()),
        Math.round(requests.cpuUs()),
        measures.events().emitted(),
        millis(measures.events().p99Ms()));
  }

  private void sinks() {
    String columns = "%-22s %9s %9s  %s";
    line("");
    line(columns, "sink", "delivered", "blocked", "what the deliveries came from");
    result.sinks().entrySet().stream()
        .limit(MOST_LINES)
        .forEach(
            sink -> {
              Traffic traffic = sink.getValue();
              line(
                  columns,
                  sink.getKey(),
                  traffic.delivered(),
                  traffic.blocked(),
                  categories(traffic));
            });
  }

  private static String categories(Traffic traffic) {
    String commonest =
        traffic.categories().entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(6)
            .map(category -> category.getKey() + " " + category.getValue())
            .collect(Collectors.joining(", "));
    return traffic.categories().size() > 6 ? commonest + ", ..." : commonest;
  }

  private void timeline() {
    line("");
    if (!result.run().options().baseline()) {
      some(result.changes().stream().map(Summary::describe).toList());
    }
    some(result.faults().stream().filter(f -> !f.hit().isEmpty()).map(Summary::describe).toList());
    result.notInjected().forEach(fault -> line("NOT INJECTED %s", fault));
  }

  private void some(List<String> lines) {
    lines.stream().limit(MOST_LINES).forEach(one -> line("%s", one));
    if (lines.size() > MOST_LINES) {
      line("... and %d more, which --json lists", lines.size() - MOST_LINES);
    }
  }

  private static String describe(Share.Injection fault) {
    List<String> hit = fault.hit();
    return fault.fault()
        + " hit "
        + (hit.size() > 4 ? hit.size() + " processes" : String.join(", ", hit));
  }

  public static String describe(Answer answer) {
    return answer.change()
        + switch (answer.result()) {
          case ACKNOWLEDGED -> ": fenced in " + millis(answer.millis()) + " ms";
          case REJECTED -> ": rejected";
          case NONE -> ": no answer";
        };
  }

  private void verdicts() {
    line("");
    for (Report.Promise promise : result.promises()) {
      line(
          "%-6s %s (%d cases)",
          promise.kept() ? "kept" : "BROKEN", promise.name(), promise.cases());
    }
    Report.Violations found = result.violations();
    line(
        "forbidden %d, after the fence %d, weakened %d, lost %d, unaudited %d; needless blocks %d; backlog %d",
        found.forbidden(),
        found.afterFence(),
        found.weakened(),
        found.lost(),
        found.unaudited(),
        result.needlessBlocks(),
        result.backlog());
    if (!result.consent().isEmpty()) {
      line(
          "consent: %s",
          Joiner.on(", ").withKeyValueSeparator(" ").join(result.consent()).replace('_', ' '));
    }
    some(result.examples().stream().map(example -> "  " + example).toList());
    some(result.problems().stream().map(problem -> "PROBLEM " + problem).toList());
  }

  static String millis(double millis) {
    return Double.isFinite(millis) ? String.format(Locale.ROOT, "%.1f", millis) : "inf";
  }

  @SuppressWarnings("AnnotateFormatMethod") // Formats are also kept in variables.
  private void line(String format, Object... values) {
    text.append(String.format(Locale.ROOT, format, values).stripTrailing()).append('\n');
  }
}
