package dev.pmesh.tidewell.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.report.Measures.Spread;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;

/**
 * Where a run's time went, from the {@link Usage} of its machines. Every list of names has the
 * slowest first.
 *
 * @param windows by name, and the whole run under {@link Readings#WHOLE}
 */
public record Breakdown(Limit limit, List<Phase> phases, Map<String, Window> windows) {
  /** How a figure spreads over machines. */
  public record Range(double half, double ninety, double most) {
    static Range of(DoubleStream figures) {
      double[] sorted = figures.sorted().toArray();
      int last = sorted.length - 1;
      return new Range(
          sorted[(int) Math.ceil(last * 0.5)], sorted[(int) Math.ceil(last * 0.9)], sorted[last]);
    }
  }

  /** The seconds that machines took for a part of the run. */
  public record Phase(String name, int machines, Range seconds, String last) {}

  /** One span of the run. */
  public record Window(
      double seconds,
      Measures measures,
      Spread commonest,
      Spread pause,
      List<Role> roles,
      List<ThreadUse> threads,
      List<Shard> shards,
      List<Queue> queues,
      List<Group> consumers,
      List<Machine> machines) {

    /** Lookups that standbys ran, which includes any that had to be repeated. */
    @JsonProperty
    public long standbyReads() {
      return shards.stream().mapToLong(Shard::standbyReads).sum();
    }
  }

  /** The machines that run the same kinds of process, with the shares of their time by state. */
  public record Role(String name, int machines, Map<String, Range> time) {}

  /** The threads of one name on all machines. */
  public record ThreadUse(
      String name, long count, double runningCores, double waitingCores, double turnsPerRequest) {}

  /** Its backends are those of the copy that had most. */
  public record Shard(
      int number,
      Spread read,
      Spread write,
      int leastBackends,
      int mostBackends,
      long connections,
      long standbyConnections,
      long standbyReads,
      PrimaryLoad primary) {}

  /** One Kafka cluster. */
  public record Queue(String name, Spread emit) {}

  /**
   * A consumer group.
   *
   * @param toSink of the first event of each batch
   * @param unread the events that it had not reached when the run was stopped
   */
  public record Group(String name, long batches, Spread batch, Spread toSink, long unread) {}

  /** The wait of calls is that for this machine's instances, until their handlers start. */
  public record Machine(
      String name, String role, double waitingCores, double withheld, double idle, Spread call) {}

  /** Empty for shares from before machines measured their usage. */
  public static Optional<Breakdown> of(List<Share> shares) {
    return shares.stream().allMatch(share -> share.usage() != null)
        ? Optional.of(new Breakdowns(shares).all())
        : Optional.empty();
  }

  /** The named window with the highest rate, or the whole run if there is none. */
  public String busiest() {
    return windows.entrySet().stream()
        .filter(window -> !window.getKey().equals(Readings.WHOLE) && window.getValue().seconds > 0)
        .max(
            Comparator.comparingDouble(
                w -> w.getValue().measures.requests().offered() / w.getValue().seconds))
        .map(Map.Entry::getKey)
        .orElse(Readings.WHOLE);
  }
}
