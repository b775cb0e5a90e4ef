package dev.pmesh.tidewell.plan;

import com.google.common.math.IntMath;
import dev.pmesh.tidewell.traffic.Arrivals;
import dev.pmesh.tidewell.workload.Workload;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Where everything of a run listens. It follows from the workload and the topology alone, so each
 * machine works it out by itself, and only {@code host} and {@code clock} differ between them.
 *
 * @param queues the bootstrap addresses of each Kafka cluster
 * @param shards the addresses of each database shard's replicas
 * @param tables for each table outside the warehouse, its shards: see {@link TableSpread}
 * @param engines the addresses of the query engine's nodes
 */
public record Plan(
    RunOptions options,
    int host,
    int hosts,
    RunClock clock,
    List<Instance> instances,
    List<String> control,
    List<String> queues,
    List<List<String>> shards,
    Map<String, List<Integer>> tables,
    List<String> engines,
    List<Rewind> rewinds) {
  /** A fault that an instance inflicts on itself: its consumer goes back by some seconds. */
  public record Rewind(String instance, String consumer, double at, double by) {}

  /** One process of a service. */
  public record Instance(String service, int index, int host, String hostName, int port) {
    public String name() {
      return name(service, index);
    }

    /** The dot keeps it apart from the names of the cluster's nodes. */
    static String name(String service, int index) {
      return service + "." + index;
    }
  }

  public List<String> addresses(String service) {
    return instances.stream()
        .filter(instance -> instance.service().equals(service))
        .map(instance -> instance.hostName() + ":" + instance.port())
        .toList();
  }

  public Spread spread() {
    return new Spread(queues.size());
  }

  /** The shard that has a member's row. */
  public int shardOf(String table, int member) {
    List<Integer> slots = Objects.requireNonNull(tables.get(table));
    return slots.get(member % slots.size());
  }

  /** The shards that a table spreads over. */
  public List<Integer> shardsOf(String table) {
    return Objects.requireNonNull(tables.get(table)).stream().distinct().toList();
  }

  /** A join needs all its tables in one place, so these first shards each have every table. */
  public int warehouseShards() {
    return warehouseShards(shards.size());
  }

  static int warehouseShards(int shards) {
    return IntMath.divide(shards, 16, RoundingMode.CEILING);
  }

  /** The engine's nodes are dealt out over the warehouse's shards. */
  public List<String> enginesOf(int shard) {
    return IntStream.range(0, engines.size())
        .filter(i -> warehouseShardOf(i) == shard)
        .mapToObj(engines::get)
        .toList();
  }

  public static String engineName(int number) {
    return "query.engine-" + number;
  }

  public int warehouseShardOf(long key) {
    return Math.floorMod(key, warehouseShards());
  }

  /** The machines that send load, which are those with instances: the stores keep their cores. */
  public List<Integer> generatorHosts() {
    return instances.stream().map(Instance::host).distinct().sorted().toList();
  }

  /** The run's schedule, with a generator for each of {@link #generatorHosts}. */
  public Arrivals arrivals(Workload workload) {
    return new Arrivals(workload, options.rate(), options.warmup(), generatorHosts().size());
  }
}
