package dev.pmesh.tidewell.report;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import dev.pmesh.checker.Findings;
import dev.pmesh.tidewell.meter.Figures;
import dev.pmesh.tidewell.meter.Part;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.report.Breakdown.Range;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Adds the machines' shares up to a {@link Breakdown}. */
final class Breakdowns {
  private final List<Share> shares;
  private final Share.Outline run;
  private final Readings readings;
  private final Map<String, Long> unread;

  Breakdowns(List<Share> shares) {
    this.shares = shares;
    this.run = shares.get(0).outline();
    this.readings = Readings.sum(shares.stream().map(Share::readings).toList());
    this.unread =
        Findings.merge(shares.stream().map(Share::findings).toList())
            .unread(run.topicsByConsumer());
  }

  Breakdown all() {
    Map<String, Breakdown.Window> windows = new LinkedHashMap<>();
    windows.put(Readings.WHOLE, window(Readings.WHOLE, run.seconds()));
    run.windows()
        .forEach(
            (name, span) ->
                windows.put(
                    name,
                    window(name, Math.max(0, Math.min(span.to(), run.seconds()) - span.from()))));
    return new Breakdown(usage(shares.get(0)).limit(), phases(), windows);
  }

  private List<Breakdown.Phase> phases() {
    List<Breakdown.Phase> phases = new ArrayList<>();
    for (String name : Phases.ALL) {
      List<Usage> some =
          shares.stream().map(Breakdowns::usage).filter(u -> u.phases().containsKey(name)).toList();
      ToDoubleFunction<Usage> seconds = usage -> usage.phases().getOrDefault(name, 0.0);
      some.stream()
          .max(comparingDouble(seconds))
          .ifPresent(
              last ->
                  phases.add(
                      new Breakdown.Phase(
                          name,
                          some.size(),
                          Range.of(some.stream().mapToDouble(seconds)),
                          last.machine())));
    }
    return phases;
  }

  private Breakdown.Window window(String name, double seconds) {
    Measures measures =
        name.equals(Readings.WHOLE)
            ? Measures.of(shares, readings.whole())
            : Measures.of(shares, List.of(name));
    String commonest = name + Readings.ROUTE + usage(shares.get(0)).limit().request();
    double nanos = Math.max(1, seconds * 1e9);
    return new Breakdown.Window(
        seconds,
        measures,
        Measures.spread(readings.in(commonest), Wait.REQUEST),
        Measures.spread(readings.in(name), Wait.PAUSE),
        roles(name),
        threads(name, nanos, Math.max(1, measures.requests().offered())),
        slowestFirst(
            IntStream.range(0, run.sizes().getOrDefault("shards", 0))
                .mapToObj(shard -> shard(name, shard)),
            s -> Math.max(s.read().p99Ms(), s.write().p99Ms())),
        slowestFirst(
            IntStream.range(0, run.sizes().getOrDefault("kafka_clusters", 0))
                .mapToObj(Part.QUEUE::key)
                .map(
                    key ->
                        new Breakdown.Queue(
                            key, Measures.spread(readings.of(key, name), Wait.EMIT))),
            queue -> queue.emit().p99Ms()),
        slowestFirst(
            run.topicsByConsumer().keySet().stream()
                .sorted()
                .map(consumer -> group(name, consumer)),
            g -> g.unread() * 1e9 + g.toSink().p99Ms()),
        slowestFirst(
            shares.stream().map(share -> machine(name, share, nanos)),
            Breakdown.Machine::waitingCores));
  }

  private List<Breakdown.Role> roles(String window) {
    List<Breakdown.Role> roles = new ArrayList<>();
    shares.stream()
        .collect(groupingBy(share -> usage(share).role(), TreeMap::new, toList()))
        .forEach(
            (role, some) ->
                roles.add(
                    new Breakdown.Role(
                        role,
                        some.size(),
                        Maps.toMap(
                            Measures.Load.STATES,
                            state ->
                                Range.of(
                                    some.stream()
                                        .mapToDouble(share -> share(share, window, state)))))));
    return roles;
  }

  private static double share(Share share, String window, String state) {
    Map<String, Long> ticks = share.cpuByWindow().getOrDefault(window + Share.MACHINE, Map.of());
    // The older key for idle time includes the wait for a disk.
    long disk = state.equals(Measures.Load.IDLE) ? ticks.getOrDefault(Measures.Load.DISK, 0L) : 0;
    return (double) (ticks.getOrDefault(state, 0L) - disk)
        / Math.max(1, ticks.getOrDefault(Measures.Load.ALL, 0L));
  }

  private List<Breakdown.ThreadUse> threads(String window, double nanos, long requests) {
    Map<String, Usage.Threads> sums = new TreeMap<>();
    shares.forEach(
        share ->
            threads(share, window)
                .forEach((name, some) -> sums.merge(name, some, Usage.Threads::plus)));
    List<Breakdown.ThreadUse> all = new ArrayList<>();
    sums.forEach(
        (name, t) ->
            all.add(
                new Breakdown.ThreadUse(
                    name,
                    t.count(),
                    t.runningNanos() / nanos,
                    t.waitingNanos() / nanos,
                    (double) t.turns() / requests)));
    return slowestFirst(all.stream(), use -> use.runningCores() + use.waitingCores());
  }

  private Breakdown.Shard shard(String window, int number) {
    List<Usage.Copy> copies =
        shares.stream()
            .flatMap(share -> usage(share).copies().getOrDefault(window, List.of()).stream())
            .filter(copy -> copy.shard() == number)
            .toList();
    Usage.Copy fullest =
        copies.stream()
            .max(Comparator.comparingInt(Usage.Copy::mostBackends))
            .orElse(new Usage.Copy(number, 0, 0, 0, 0, 0, null));
    Figures figures = readings.of(Part.SHARD.key(number), window);
    return new Breakdown.Shard(
        number,
        Measures.spread(figures, Wait.READ),
        Measures.spread(figures, Wait.WRITE),
        fullest.leastBackends(),
        fullest.mostBackends(),
        copies.stream().mapToLong(Usage.Copy::connections).sum(),
        copies.stream().mapToLong(Usage.Copy::standbyConnections).sum(),
        copies.stream().mapToLong(Usage.Copy::standbyReads).sum(),
        copies.stream()
            .map(Usage.Copy::asPrimary)
            .filter(Objects::nonNull)
            .reduce(PrimaryLoad.NONE, PrimaryLoad::plus));
  }

  private Breakdown.Group group(String window, String consumer) {
    Figures figures = readings.of(Part.CONSUMER.key(consumer), window);
    return new Breakdown.Group(
        consumer,
        figures.histogram(Wait.BATCH).getTotalCount(),
        Measures.spread(figures, Wait.BATCH),
        Measures.spread(figures, Wait.EMIT_TO_SINK),
        unread.getOrDefault(consumer, 0L));
  }

  private static Breakdown.Machine machine(String window, Share share, double nanos) {
    return new Breakdown.Machine(
        usage(share).machine(),
        usage(share).role(),
        threads(share, window).values().stream().mapToLong(Usage.Threads::waitingNanos).sum()
            / nanos,
        share(share, window, Measures.Load.WITHHELD),
        share(share, window, Measures.Load.IDLE),
        Measures.spread(share.readings().in(window), Wait.HOP));
  }

  private static Map<String, Usage.Threads> threads(Share share, String window) {
    return usage(share).threads().getOrDefault(window, Map.of());
  }

  private static Usage usage(Share share) {
    return Objects.requireNonNull(share.usage());
  }

  private static <T> List<T> slowestFirst(Stream<T> all, ToDoubleFunction<T> slowness) {
    return all.sorted(comparingDouble(slowness).reversed()).toList();
  }
}
