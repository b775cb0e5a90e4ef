package dev.pmesh.tidewell.report;

import dev.pmesh.checker.Findings;
import dev.pmesh.tidewell.judge.Answer;
import dev.pmesh.tidewell.meter.Readings;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunOptions;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one machine measured and found. The shares of all machines make a {@link Result}.
 *
 * @param start the run's second 0, in microseconds since 1970
 * @param cpu microseconds by kind of process, for the whole run
 * @param cpuByWindow the same for each named window
 * @param drained whether this machine's consumers had reached the ends of their topics
 * @param problems what went wrong with the run itself, such as a process that died unasked
 * @param usage null in a share of release 0.2
 */
public record Share(
    int format,
    int host,
    long start,
    Outline outline,
    Readings readings,
    Findings findings,
    Map<String, Long> cpu,
    Map<String, Map<String, Long>> cpuByWindow,
    List<Answer> changes,
    List<Injection> faults,
    long rowsLoaded,
    boolean drained,
    List<String> problems,
    @Nullable Usage usage) {
  public static final int FORMAT = 1;

  /** After a window's name in {@code cpuByWindow}: the ticks of the whole machine. */
  public static final String MACHINE = "/machine";

  /** What was run. It is the same on every machine. */
  public record Outline(
      String workload,
      RunOptions options,
      double seconds,
      Map<String, Workload.Span> windows,
      Map<String, Integer> sizes,
      Map<String, String> topicsByConsumer,
      List<String> sinks) {

    public static Outline of(Workload workload, Plan plan) {
      Map<String, Integer> sizes = new LinkedHashMap<>();
      sizes.put("machines", plan.hosts());
      sizes.put("services", workload.services().size());
      sizes.put("instances", plan.instances().size());
      sizes.put("members", workload.members().count());
      sizes.put("kafka_clusters", plan.queues().size());
      sizes.put(
          "partitions",
          workload.topics().values().stream().mapToInt(Workload.Topic::partitions).sum());
      sizes.put("shards", plan.shards().size());
      sizes.put("warehouse_tables", workload.warehouse().tables().size());
      sizes.put("warehouse_rows", workload.warehouse().rows());
      return new Outline(
          workload.name(),
          plan.options(),
          workload.duration(),
          workload.windows(),
          sizes,
          workload.flows(Flow.Consumer.class).stream()
              .collect(Collectors.toMap(Flow::name, Flow.Consumer::topic)),
          List.copyOf(workload.sinkPurposes().keySet()));
    }
  }

  /**
   * One fault of the timeline, as far as it fell on this machine.
   *
   * @param hit the processes that it was injected into
   * @param undoneAt the second of the run at which it was really over, which can be later than
   *     planned
   * @param notInjected why some or all of it could not be injected
   */
  public record Injection(
      String fault, List<String> hit, double undoneAt, List<String> notInjected) {}
}
