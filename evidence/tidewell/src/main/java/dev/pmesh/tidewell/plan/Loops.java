package dev.pmesh.tidewell.plan;

import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How many event loops an instance needs at the run's highest rate, alike on all sides. One is
 * cheapest, as its calls share wake-ups and packets, but requests queue at a full one.
 */
public final class Loops {
  /** By the costs below. A loop batches more as it gets busy, and is then about half full. */
  private static final double BUSY_MICROS_A_SECOND = 1_000_000;

  private static final int MOST = 8;

  // What each takes of a loop, roughly, on a machine that is busy enough for it to matter.
  private static final double SERVING_MICROS = 100;
  private static final double CALLING_MICROS = 80;
  private static final double OTHER_STEP_MICROS = 15;

  private final Workload workload;
  private final Plan plan;
  private final Map<String, Double> microsASecond = new HashMap<>();

  public Loops(Workload workload, Plan plan) {
    this.workload = workload;
    this.plan = plan;
    double rate = plan.arrivals(workload).peakRate() * plan.generatorHosts().size();
    List<Flow.Request> requests = workload.flows(Flow.Request.class);
    double weights = requests.stream().mapToDouble(Flow.Request::weight).sum();
    requests.forEach(kind -> serve(kind.root(), rate * kind.weight() / weights));
  }

  public int of(String service) {
    double each = microsASecond.getOrDefault(service, 0.0) / plan.addresses(service).size();
    return (int) Math.min(MOST, 1 + (long) (each / BUSY_MICROS_A_SECOND));
  }

  private void serve(Step call, double rate) {
    int declared = Objects.requireNonNull(workload.services().get(call.to())).cpuMicros();
    microsASecond.merge(call.to(), rate * (SERVING_MICROS + declared), Double::sum);
    call.steps().forEach(step -> run(step, call.to(), rate));
  }

  private void run(Step step, String service, double parentRate) {
    double rate = parentRate * step.chance() * step.copies();
    if (step.op() == Step.Op.CALL) {
      microsASecond.merge(service, rate * CALLING_MICROS, Double::sum);
      serve(step, rate);
    } else {
      microsASecond.merge(service, rate * OTHER_STEP_MICROS, Double::sum);
      step.steps().forEach(inner -> run(inner, service, rate));
    }
  }
}
