package dev.pmesh.tidewell.report;

import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.google.common.collect.ImmutableList;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.meter.Figures;
import dev.pmesh.tidewell.meter.Wait;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The figures of the whole run or of one window. */
public record Measures(
    Requests requests,
    Events events,
    Queries queries,
    long blocks,
    long declassifications,
    Work work,
    Stores stores,
    Spread hop,
    Cpu cpu,
    Load load) {

  /**
   * Member requests. One that was refused or late counts in the percentiles as infinitely slow.
   *
   * @param allowed those that did not end in a block
   * @param prompt those completed within 250 ms with no optional step lost to a failure
   * @param audited those that met a block or a declassification
   * @param cpuUs the CPU time of all processes, for each request that was due
   */
  public record Requests(
      long offered,
      long allowed,
      long completed,
      long refused,
      long late,
      long degraded,
      long prompt,
      long audited,
      @JsonSerialize(using = Unbounded.class) double p50Ms,
      @JsonSerialize(using = Unbounded.class) double p99Ms,
      @JsonSerialize(using = Unbounded.class) double p999Ms,
      double completedP99Ms,
      double auditedP99Ms,
      double cpuUs,
      double generatorLagP99Ms) {}

  /** Events, timed from the emit to the end of each batch that consumed them. */
  public record Events(long emitted, long consumed, double p50Ms, double p99Ms, double cpuUs) {}

  /** Warehouse queries, timed over those that completed. */
  public record Queries(long sent, long completed, long blocked, double p99Ms) {}

  /** The work that was done, to compare one side of a benchmark with the other. */
  public record Work(long calls, long rowsRead, long rowsWritten, long deliveries) {}

  /** The waits for each kind of store, from a sample. It shows where slow requests waited. */
  public record Stores(Spread emit, Spread read, Spread write, Spread audit) {}

  /** The median and the p99 of some waits. */
  public record Spread(double p50Ms, double p99Ms) {}

  /** CPU seconds by kind of process, and the part that went into recording for the checker. */
  public record Cpu(Map<String, Double> seconds, double recorderShare, double recorderNsAnEntry) {
    /** The kind under which the JIT compilers of all processes are counted. */
    public static final String COMPILERS = "compilers";

    /** The part of all CPU time that went into compiling. */
    public double compilersShare() {
      double all = seconds.values().stream().mapToDouble(Double::doubleValue).sum();
      return all == 0 ? 0 : seconds.getOrDefault(COMPILERS, 0.0) / all;
    }
  }

  /** The shares of the machines' cores that were idle, and that their hosts kept from them. */
  public record Load(double idle, double withheld) {
    public static final String ALL = "all";
    public static final String IDLE = "idle";
    public static final String WITHHELD = "withheld";
    public static final String COMPUTING = "computing";
    public static final String KERNEL = "kernel";
    public static final String DISK = "disk";
    static final ImmutableList<String> STATES =
        ImmutableList.of(COMPUTING, KERNEL, DISK, WITHHELD, IDLE);

    static Load of(Map<String, Long> ticks) {
      long all = ticks.getOrDefault(ALL, 0L);
      return new Load(
          ratio(ticks.getOrDefault(IDLE, 0L), all), ratio(ticks.getOrDefault(WITHHELD, 0L), all));
    }
  }

  /** Some windows of some machines, taken together. */
  public static Measures of(List<Share> shares, List<String> windows) {
    List<Figures> figures = new ArrayList<>();
    Map<String, Long> cpu = new HashMap<>();
    Map<String, Long> ticks = new HashMap<>();
    for (Share share : shares) {
      for (String name : windows) {
        figures.add(share.readings().windows().getOrDefault(name, Figures.NONE));
        add(cpu, share.cpuByWindow().getOrDefault(name, Map.of()));
        add(ticks, share.cpuByWindow().getOrDefault(name + Share.MACHINE, Map.of()));
      }
    }
    return of(Figures.sum(figures), cpu, ticks);
  }

  /** The whole run. */
  static Measures of(List<Share> shares, Figures whole) {
    Map<String, Long> cpu = new HashMap<>();
    Map<String, Long> ticks = new HashMap<>();
    for (Share share : shares) {
      add(cpu, share.cpu());
      add(ticks, share.cpuByWindow().getOrDefault(Share.MACHINE, Map.of()));
    }
    return of(whole, cpu, ticks);
  }

  private static void add(Map<String, Long> sums, Map<String, Long> more) {
    more.forEach((key, amount) -> sums.merge(key, amount, Long::sum));
  }

  static Measures of(Figures f, Map<String, Long> cpuMicros, Map<String, Long> ticks) {
    long cpu = cpuMicros.values().stream().mapToLong(Long::longValue).sum();
    Map<String, Double> cpuSeconds = new TreeMap<>();
    cpuMicros.forEach((kind, micros) -> cpuSeconds.put(kind, micros / 1e6));
    long allowed = allowed(f);
    Histogram waits = f.histogram(Wait.REQUEST);
    return new Measures(
        new Requests(
            f.count(Count.OFFERED),
            allowed,
            f.count(Count.COMPLETED),
            f.count(Count.REFUSED),
            f.count(Count.LATE),
            f.count(Count.DEGRADED),
            f.count(Count.PROMPT),
            f.count(Count.AUDITED),
            percentile(waits, allowed, 50),
            percentile(waits, allowed, 99),
            percentile(waits, allowed, 99.9),
            percentile(f, Wait.REQUEST, 99),
            percentile(f, Wait.AUDITED_REQUEST, 99),
            ratio(cpu, f.count(Count.OFFERED)),
            percentile(f, Wait.GENERATOR_LAG, 99)),
        new Events(
            f.count(Count.EMITTED),
            f.count(Count.CONSUMED),
            percentile(f, Wait.EMIT_TO_SINK, 50),
            percentile(f, Wait.EMIT_TO_SINK, 99),
            ratio(cpu, f.count(Count.EMITTED))),
        new Queries(
            f.count(Count.QUERIES),
            f.count(Count.QUERIES_COMPLETED),
            f.count(Count.QUERIES_BLOCKED),
            percentile(f, Wait.QUERY, 99)),
        f.count(Count.BLOCKS),
        f.count(Count.DECLASSIFICATIONS),
        new Work(
            f.count(Count.CALLS),
            f.count(Count.ROWS_READ),
            f.count(Count.ROWS_WRITTEN),
            f.count(Count.DELIVERIES)),
        new Stores(
            spread(f, Wait.EMIT),
            spread(f, Wait.READ),
            spread(f, Wait.WRITE),
            spread(f, Wait.AUDIT)),
        spread(f, Wait.HOP),
        new Cpu(
            cpuSeconds,
            ratio(f.count(Count.RECORDER_NANOS), cpu * 1000),
            ratio(f.count(Count.RECORDER_NANOS), f.count(Count.RECORDED))),
        Load.of(ticks));
  }

  static long allowed(Figures figures) {
    return figures.count(Count.OFFERED) - figures.count(Count.BLOCKED);
  }

  /** A percentile in milliseconds over all requests, of which only those completed have a wait. */
  static double percentile(Histogram completed, long all, double percent) {
    double rank = Math.ceil(all * percent / 100 - 1e-9);
    if (rank > completed.getTotalCount()) {
      return Double.POSITIVE_INFINITY;
    }
    return all == 0
        ? 0
        : completed.getValueAtPercentile(100 * rank / completed.getTotalCount()) / 1e3;
  }

  private static double percentile(Figures figures, Wait wait, double percent) {
    return figures.histogram(wait).getValueAtPercentile(percent) / 1e3;
  }

  static Spread spread(Figures figures, Wait wait) {
    return new Spread(percentile(figures, wait, 50), percentile(figures, wait, 99));
  }

  private static double ratio(long part, long whole) {
    return whole == 0 ? 0 : (double) part / whole;
  }
}
