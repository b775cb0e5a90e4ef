package dev.pmesh.tidewell.report;

import static dev.pmesh.tidewell.report.Columns.number;

import com.google.common.collect.Iterables;
import dev.pmesh.tidewell.meter.Part;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.report.Breakdown.Window;
import dev.pmesh.tidewell.report.Measures.Spread;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A {@link Breakdown} as tables: the waits of all windows, and all else for one of them. */
public final class BreakdownText {
  private static final int SLOWEST = 5;
  private static final int THREADS = 14;

  private BreakdownText() {}

  public static String of(Breakdown all, String name) {
    Window window = Objects.requireNonNull(all.windows().get(name));
    Limit limit = all.limit();
    return "\nWhere the time went. A pair is the median and the p99, in ms.\n"
        + waits(all)
        + "The limit of %s: round trips in a row %d, computing %d us.\n"
            .formatted(limit.request(), limit.roundTrips(), limit.computingMicros())
        + phases(all)
        + "\nIn %s, at %.0f requests a second:\n".formatted(title(name), rate(window))
        + roles(window)
        + threads(window)
        + shards(window)
        + "Standbys ran %d lookups, for %d rows read.\n"
            .formatted(window.standbyReads(), window.measures().work().rowsRead())
        + primaries(window)
        + queues(window)
        + consumers(window)
        + machines(window);
  }

  static String title(String window) {
    return window.equals(Readings.WHOLE) ? "the whole run" : window;
  }

  static double rate(Window window) {
    return window.seconds() == 0 ? 0 : window.measures().requests().offered() / window.seconds();
  }

  private static Columns waits(Breakdown all) {
    Columns table =
        new Columns(
            "window",
            "rate",
            "done %",
            "prompt %",
            "request",
            all.limit().request(),
            "emit",
            "read",
            "write",
            "call",
            "to sink",
            "pause",
            "standby %");
    all.windows()
        .forEach(
            (name, window) -> {
              Measures m = window.measures();
              Measures.Requests requests = m.requests();
              table.row(
                  title(name),
                  Math.round(rate(window)),
                  percent(requests.completed(), requests.allowed()),
                  percent(requests.prompt(), requests.allowed()),
                  pair(new Spread(requests.p50Ms(), requests.p99Ms())),
                  pair(window.commonest()),
                  pair(m.stores().emit()),
                  pair(m.stores().read()),
                  pair(m.stores().write()),
                  pair(m.hop()),
                  pair(new Spread(m.events().p50Ms(), m.events().p99Ms())),
                  pair(window.pause()),
                  percent(window.standbyReads(), m.work().rowsRead()));
            });
    return table;
  }

  private static Columns phases(Breakdown all) {
    Columns table =
        new Columns("phase, in seconds", "machines", "half", "90%", "last", "which was");
    for (Breakdown.Phase phase : all.phases()) {
      Breakdown.Range took = phase.seconds();
      table.row(
          phase.name(),
          phase.machines(),
          number(took.half()),
          number(took.ninety()),
          number(took.most()),
          phase.last());
    }
    return table;
  }

  private static Columns roles(Window window) {
    Columns table =
        new Columns(
            Stream.concat(
                    Stream.of("% of time: half; 90%; most", "machines"),
                    Measures.Load.STATES.stream())
                .toArray());
    for (Breakdown.Role role : window.roles()) {
      Stream<String> shares =
          role.time().values().stream()
              .map(
                  r ->
                      "%.0f; %.0f; %.0f"
                          .formatted(100 * r.half(), 100 * r.ninety(), 100 * r.most()));
      table.row(Stream.concat(Stream.of(role.name(), "" + role.machines()), shares).toArray());
    }
    return table;
  }

  private static Columns threads(Window window) {
    Columns table =
        new Columns("threads", "count", "cores running", "waiting for a core", "turns a request");
    for (Breakdown.ThreadUse use : Iterables.limit(window.threads(), THREADS)) {
      table.row(
          use.name(),
          use.count(),
          number(use.runningCores()),
          number(use.waitingCores()),
          number(use.turnsPerRequest()));
    }
    List<Breakdown.ThreadUse> all = window.threads();
    table.row(
        "all",
        all.stream().mapToLong(Breakdown.ThreadUse::count).sum(),
        number(all.stream().mapToDouble(Breakdown.ThreadUse::runningCores).sum()),
        number(all.stream().mapToDouble(Breakdown.ThreadUse::waitingCores).sum()),
        number(all.stream().mapToDouble(Breakdown.ThreadUse::turnsPerRequest).sum()));
    return table;
  }

  private static Columns shards(Window window) {
    Columns table =
        new Columns(
            "slowest shards",
            "read",
            "write",
            "backends",
            "new connections",
            "to standbys",
            "standby reads");
    for (Breakdown.Shard shard : Iterables.limit(window.shards(), SLOWEST)) {
      table.row(
          Part.SHARD.key(shard.number()),
          pair(shard.read()),
          pair(shard.write()),
          shard.leastBackends() + " to " + shard.mostBackends(),
          shard.connections(),
          shard.standbyConnections(),
          shard.standbyReads());
    }
    return table;
  }

  private static Columns primaries(Window window) {
    Columns table =
        new Columns("their primaries", "writes/s", "log MB/s", "page images/s", "busy backends");
    double seconds = Math.max(1, window.seconds());
    for (Breakdown.Shard shard : Iterables.limit(window.shards(), SLOWEST)) {
      PrimaryLoad load = shard.primary();
      table.row(
          Part.SHARD.key(shard.number()),
          number(load.writes() / seconds),
          number(load.logBytes() / 1e6 / seconds),
          number(load.pageImages() / seconds),
          load.busy().entrySet().stream()
              .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
              .limit(4)
              .map(wait -> wait.getKey() + " " + number(wait.getValue() / seconds))
              .collect(Collectors.joining(", ")));
    }
    return table;
  }

  private static Columns queues(Window window) {
    Columns table = new Columns("slowest queues", "emit");
    Iterables.limit(window.queues(), SLOWEST)
        .forEach(queue -> table.row(queue.name(), pair(queue.emit())));
    return table;
  }

  private static Columns consumers(Window window) {
    Columns table =
        new Columns("slowest consumers", "batches", "a batch", "to sink", "unread at the end");
    for (Breakdown.Group group : Iterables.limit(window.consumers(), SLOWEST)) {
      table.row(
          group.name(), group.batches(), pair(group.batch()), pair(group.toSink()), group.unread());
    }
    return table;
  }

  private static Columns machines(Window window) {
    Columns table =
        new Columns(
            "slowest machines", "role", "waiting for a core", "withheld %", "idle %", "call");
    for (Breakdown.Machine machine : Iterables.limit(window.machines(), SLOWEST)) {
      table.row(
          machine.name(),
          machine.role(),
          number(machine.waitingCores()),
          Math.round(100 * machine.withheld()),
          Math.round(100 * machine.idle()),
          pair(machine.call()));
    }
    return table;
  }

  private static String pair(Spread spread) {
    return spread.p99Ms() == 0 ? "-" : number(spread.p50Ms()) + "; " + number(spread.p99Ms());
  }

  private static String percent(long part, long all) {
    return all == 0 ? "-" : String.format(Locale.ROOT, "%.2f", 100.0 * part / all);
  }
}
