package dev.pmesh.tidewell.report;

import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload;
import java.util.Collections;
import java.util.Comparator;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * The least that the commonest request must wait for: what its likely steps do one after another.
 * The member's own round trip is left out, since a generator prefers its own machine.
 */
public record Limit(String request, int roundTrips, int computingMicros) {
  public static Limit of(Workload workload) {
    Flow.Request commonest =
        Collections.max(
            workload.flows(Flow.Request.class), Comparator.comparingDouble(Flow.Request::weight));
    Step root = commonest.root();
    return new Limit(
        commonest.name(),
        longest(root, Limit::roundTrips) - 1,
        longest(
            root,
            step ->
                step.op() == Step.Op.CALL
                    ? Objects.requireNonNull(workload.services().get(step.to())).cpuMicros()
                    : 0));
  }

  /** What must be durable also goes to a second copy and back. */
  private static int roundTrips(Step step) {
    return switch (step.op()) {
      case PAR, DELIVER -> 0;
      case CALL, READ -> 1;
      case WRITE, EMIT, DECLASSIFY -> 2;
    };
  }

  private static int longest(Step step, ToIntFunction<Step> own) {
    IntStream below =
        step.steps().stream().filter(s -> s.chance() > 0.5).mapToInt(s -> longest(s, own));
    return own.applyAsInt(step) + (step.op() == Step.Op.PAR ? below.max().orElse(0) : below.sum());
  }
}
