package dev.pmesh.tidewell.store;

import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.traffic.Arrivals;
import dev.pmesh.tidewell.traffic.Cause;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.traffic.Replay;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one shard that a run can touch, found by replaying its schedule. Loading only these
 * makes the cost of a start follow the length of the run, and not the number of members.
 */
final class NeededRows implements Replay.Visitor {
  /** In place of a shard's number. */
  static final int ALL = -1;

  /**
   * A table on a shard. A member's row has one place, so such tables are listed for {@link #ALL}.
   */
  record Part(String table, int shard) {}

  private final Plan plan;
  private final int shard;
  private final Draws draws;
  private final Replay replay;
  private final Map<String, List<Flow.Consumer>> consumers;
  private final Map<Integer, List<Step>> decidedByOthers = new HashMap<>();
  private final Map<Part, RoaringBitmap> rows = new HashMap<>();
  private final Deque<Flow.Consumer> reached = new ArrayDeque<>();
  private final BitSet seen = new BitSet();

  private NeededRows(Workload workload, Plan plan, int shard) {
    this.plan = plan;
    this.shard = shard;
    this.draws = new Draws(workload);
    this.replay = new Replay(workload, draws);
    this.consumers =
        workload.flows(Flow.Consumer.class).stream()
            .collect(Collectors.groupingBy(Flow.Consumer::topic));
    for (Flow consumer : workload.flows(Flow.Consumer.class)) {
      decidedByOthers.put(
          consumer.id(), consumer.root().tree().filter(s -> s.key() == Step.Key.EACH).toList());
    }
  }

  /** For each table, the members whose rows are needed. */
  static Map<String, RoaringBitmap> of(Workload workload, Plan plan, int shard) {
    Map<String, RoaringBitmap> rows = new HashMap<>();
    replay(workload, plan, shard).forEach((part, members) -> rows.put(part.table, members));
    return rows;
  }

  static Map<Part, RoaringBitmap> ofAll(Workload workload, Plan plan) {
    return replay(workload, plan, ALL);
  }

  private static Map<Part, RoaringBitmap> replay(Workload workload, Plan plan, int shard) {
    Arrivals arrivals = plan.arrivals(workload);
    Map<Part, RoaringBitmap> all = new HashMap<>();
    IntStream.range(0, arrivals.generators())
        .parallel()
        .forEach(
            generator -> {
              NeededRows part = new NeededRows(workload, plan, shard);
              arrivals.forEach(generator, arrival -> part.follow(arrival.cause()));
              synchronized (all) {
                part.rows.forEach(
                    (t, some) -> all.computeIfAbsent(t, k -> new RoaringBitmap()).or(some));
              }
            });
    return all;
  }

  /** Any event may turn out to be the first of a batch, so each is replayed as one. */
  private void follow(Cause cause) {
    seen.clear();
    replay.walk(cause, this);
    while (!reached.isEmpty()) {
      Flow.Consumer consumer = reached.removeFirst();
      replay.walk(cause.consumedBy(consumer.id(), List.of()), this);
      // Whether these run is drawn by the batch's first event, which may be another one.
      for (Step step : decidedByOthers.getOrDefault(consumer.id(), List.of())) {
        step(step, cause, 0);
      }
    }
  }

  @Override
  public void step(Step step, Cause cause, long seed) {
    if (step.op() == Step.Op.EMIT) {
      for (Flow.Consumer consumer : consumers.getOrDefault(step.to(), List.of())) {
        if (!seen.get(consumer.id())) {
          seen.set(consumer.id());
          reached.add(consumer);
        }
      }
    } else if (step.op() == Step.Op.READ
        || (step.op() == Step.Op.WRITE && step.key() != Step.Key.NEW)) {
      for (int member : draws.members(step, cause, seed)) {
        if (shard == ALL || plan.shardOf(step.to(), member) == shard) {
          table(step.to(), ALL).add(member);
        }
      }
    }
  }

  @Override
  public void join(Draws.Join join) {
    int its = plan.warehouseShardOf(join.seed());
    if (shard == ALL || its == shard) {
      join.tables()
          .forEach(
              t -> table(t.name(), its).add((long) join.firstMember(), join.lastMember() + 1L));
    }
  }

  private RoaringBitmap table(String name, int on) {
    return rows.computeIfAbsent(new Part(name, on), unused -> new RoaringBitmap());
  }
}
