package dev.pmesh.tidewell.study;

import dev.pmesh.tidewell.report.Measures;
import dev.pmesh.tidewell.report.Result;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The highest rate at which 99.9% of allowed requests finish within 250 ms with no growing backlog.
 *
 * @param rate the highest that held, or 0 if none did
 * @param unbroken the highest that held with all below it, or 0 if the first did not
 * @param sound whether the run went as planned and, overloaded or not, kept the promises
 * @param failures how often each cause made a step fail, warm-up included
 */
public record Capacity(
    String side,
    boolean baseline,
    double rate,
    double unbroken,
    boolean sound,
    List<Step> steps,
    Map<String, Long> failures) {
  private static final double PROMPT_SHARE = 0.999;

  /** A consumer that keeps up hands on its events within its batching wait and this much more. */
  private static final double BACKLOG_MILLIS = 2000;

  /** One rate of the staircase. */
  public record Step(double rate, boolean held, double promptShare, Measures measures) {
    String describe() {
      return String.format(
          Locale.ROOT,
          "%8.0f %-4s %8.3f %7.1f %7.1f %8.0f %7.0f %6.1f %6.1f\n",
          rate,
          held ? "yes" : "no",
          100 * promptShare,
          measures.requests().p50Ms(),
          measures.requests().p99Ms(),
          measures.events().p99Ms(),
          measures.requests().cpuUs(),
          100 * measures.load().idle(),
          100 * measures.load().withheld());
    }
  }

  /**
   * Judges each step of a run.
   *
   * @param batchingMillis the longest that any consumer waits to fill a batch
   */
  public static Capacity of(Staircase stairs, Result result, double batchingMillis) {
    List<Step> steps = new ArrayList<>();
    for (double rate : stairs.rates()) {
      Measures m = Objects.requireNonNull(result.windows().get(Staircase.window(steps.size())));
      double prompt = (double) m.requests().prompt() / Math.max(1, m.requests().allowed());
      boolean held =
          prompt >= PROMPT_SHARE && m.events().p99Ms() <= batchingMillis + BACKLOG_MILLIS;
      steps.add(new Step(rate, held, prompt, m));
    }
    return new Capacity(
        result.run().options().side().title(),
        result.run().options().baseline(),
        steps.stream().filter(Step::held).mapToDouble(Step::rate).max().orElse(0),
        steps.stream().takeWhile(Step::held).mapToDouble(Step::rate).max().orElse(0),
        result.sound(),
        steps,
        result.failures());
  }

  /** The longest that any of a workload's consumers waits to fill a batch. */
  public static int batchingMillis(Workload workload) {
    return workload.flows(Flow.Consumer.class).stream()
        .mapToInt(Flow.Consumer::maxWaitMillis)
        .max()
        .orElse(0);
  }

  public String describe() {
    return "    rate held %<250 ms  p50 ms  p99 ms  sink ms  CPU us idle % host %\n"
        + steps.stream().map(Step::describe).collect(Collectors.joining())
        + String.format(Locale.ROOT, "%s capacity: %.0f requests/s\n", side, rate)
        + (steps.get(steps.size() - 1).held() ? "No limit was found: raise --to.\n" : "")
        + (unbroken < rate ? "A lower step did not hold, so something stalled there.\n" : "")
        + (sound ? "" : "BROKEN: the run had problems or did not keep the promises\n");
  }
}
