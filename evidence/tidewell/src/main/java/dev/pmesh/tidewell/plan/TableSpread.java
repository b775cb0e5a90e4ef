package dev.pmesh.tidewell.plan;

import com.google.common.math.IntMath;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Deals the tables' rows to shards, so that each shard gets the same load and each table is on only
 * a few. The tables lie end to end along the shards, each as long as its load. They lie there
 * twice, with half of their rows each time, so that none is on one shard alone.
 */
final class TableSpread {
  private static final int SLOTS = 128;

  /** A write's cost in reads. A row of a batch shares its commit, and costs about one read. */
  private static final double WRITE = 3;

  /** From this many shards on, the warehouse's are its alone. */
  private static final int PLENTY = 8;

  private final Map<String, Double> rowLoads = new LinkedHashMap<>();
  private final Map<String, Double> events = new HashMap<>();

  TableSpread(Workload workload) {
    // A table that nothing uses still needs a place.
    workload.tables().keySet().forEach(table -> rowLoads.put(table, 1e-6));
    List<Flow.Request> requests = workload.flows(Flow.Request.class);
    double weights = requests.stream().mapToDouble(Flow.Request::weight).sum();
    requests.forEach(request -> add(request.root(), request.weight() / weights, 1));
    workload.flows(Flow.Query.class).forEach(query -> add(query.root(), query.perRequest(), 1));
    for (Flow.Consumer consumer : workload.flows(Flow.Consumer.class)) {
      double batches = events.getOrDefault(consumer.topic(), 0.0) / consumer.batch();
      add(consumer.root(), batches, consumer.batch());
    }
  }

  private void add(Step step, double parentRuns, int batch) {
    double runs = parentRuns * step.chance() * step.copies();
    if (step.op() == Step.Op.EMIT) {
      events.merge(step.to(), runs, Double::sum);
    } else if (step.op() == Step.Op.READ || step.op() == Step.Op.WRITE) {
      double first = step.op() == Step.Op.WRITE ? WRITE : 1;
      double others = step.key() == Step.Key.EACH ? batch - 1 : 0;
      rowLoads.merge(step.to(), runs * (first + others), Double::sum);
    }
    step.steps().forEach(below -> add(below, runs, batch));
  }

  /** Each table's work for one request, in reads. */
  Map<String, Double> loads() {
    return rowLoads;
  }

  /** For each table, the shard of each remainder of a member's number. */
  Map<String, List<Integer>> over(int shards) {
    int first = shards >= PLENTY ? Plan.warehouseShards(shards) : 0;
    double total = rowLoads.values().stream().mapToDouble(Double::doubleValue).sum();
    Map<String, List<Integer>> slots = new LinkedHashMap<>();
    int[] dealt = dealRound(shards - first);
    double end = 0;
    for (Map.Entry<String, Double> table : rowLoads.entrySet()) {
      double from = end;
      double length = table.getValue() / total;
      end += length;
      slots.put(
          table.getKey(),
          IntStream.range(0, SLOTS)
              .mapToDouble(slot -> (slot % 2 + from + length * (slot + 0.5) / SLOTS) / 2)
              .mapToObj(place -> first + dealt[(int) (place * dealt.length)])
              .toList());
    }
    return slots;
  }

  /**
   * The shard at each place. Three neighbours share a machine, so their places lie a sixth of the
   * way apart, which is a third of one laying. A machine then has three different tables.
   */
  private static int[] dealRound(int shards) {
    int stride = Math.max(1, shards / 6);
    while (IntMath.gcd(stride, shards) > 1) {
      stride++;
    }
    int[] dealt = new int[shards];
    for (int shard = 0; shard < shards; shard++) {
      dealt[shard * stride % shards] = shard;
    }
    return dealt;
  }
}
