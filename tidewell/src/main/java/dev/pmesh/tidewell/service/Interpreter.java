package dev.pmesh.tidewell.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.pmesh.checker.Provenance;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.platform.Unit;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.workload.Rules;
import dev.pmesh.tidewell.workload.Step;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Runs steps without holding a thread while they wait. Its futures complete normally, with an
 * outcome, and on a worker.
 */
final class Interpreter {
  private static final CompletableFuture<Outcome> DONE = completedFuture(Outcome.OK);
  static final int TIME_ONE_IN = 16;

  /** Runs one copy of a step that leaves the process. It may complete on any thread. */
  interface Hop {
    CompletableFuture<Outcome> run(Step step, Work work, long seed);
  }

  private final Setting setting;
  private final Map<Step.Op, Hop> hops;

  Interpreter(Setting setting, Map<Step.Op, Hop> hops) {
    this.setting = setting;
    this.hops = hops;
  }

  /** Runs the steps below a call, in order, until one that is not optional fails. */
  CompletableFuture<Outcome> runBelow(Step parent, Work work, long seed) {
    return inOrder(parent.steps(), 0, work, seed);
  }

  private CompletableFuture<Outcome> inOrder(List<Step> steps, int next, Work work, long seed) {
    if (next == steps.size()) {
      return DONE;
    }
    return run(steps.get(next), work, seed)
        .thenCompose(
            o -> o == Outcome.OK ? inOrder(steps, next + 1, work, seed) : completedFuture(o));
  }

  private CompletableFuture<Outcome> run(Step step, Work work, long parentSeed) {
    CompletableFuture<Outcome> all = DONE;
    for (int copy = Draws.copies(step, parentSeed) - 1; copy >= 0; copy--) {
      all = both(all, runCopy(step, work, Draws.seed(step, parentSeed, copy)));
    }
    Function<Outcome, Outcome> settle = outcome -> settle(step, work, outcome);
    // Kafka's and the database's threads must not run the next step, which may block.
    boolean foreignThread =
        step.op() == Step.Op.EMIT || step.op() == Step.Op.READ || step.op() == Step.Op.WRITE;
    return foreignThread && !all.isDone()
        ? all.thenApplyAsync(settle, setting.workers())
        : all.thenApply(settle);
  }

  private static Outcome settle(Step step, Work work, Outcome outcome) {
    if (step.optional() && outcome == Outcome.FAILED) {
      work.markDegraded();
    }
    return step.optional() ? Outcome.OK : outcome;
  }

  private CompletableFuture<Outcome> runCopy(Step step, Work work, long seed) {
    return switch (step.op()) {
      case PAR ->
          step.steps().stream().map(s -> run(s, work, seed)).reduce(DONE, Interpreter::both);
      case DECLASSIFY -> declassify(step, work, seed);
      case EMIT -> sampled(Wait.EMIT, step, work, seed);
      case READ -> sampled(Wait.READ, step, work, seed);
      case WRITE -> sampled(Wait.WRITE, step, work, seed);
      default -> hop(step, work, seed);
    };
  }

  private CompletableFuture<Outcome> hop(Step step, Work work, long seed) {
    return Objects.requireNonNull(hops.get(step.op())).run(step, work, seed);
  }

  private CompletableFuture<Outcome> sampled(Wait wait, Step step, Work work, long seed) {
    if (seed % TIME_ONE_IN != 0) {
      return hop(step, work, seed);
    }
    long from = setting.now();
    return hop(step, work, seed)
        .whenComplete((o, e) -> setting.meter().time(work.second, wait, setting.now() - from));
  }

  @SuppressWarnings("ReferenceEquality") // Spares most steps a future.
  static CompletableFuture<Outcome> both(
      CompletableFuture<Outcome> one, CompletableFuture<Outcome> other) {
    return one == DONE ? other : one.thenCombine(other, Outcome::worse);
  }

  private CompletableFuture<Outcome> declassify(Step step, Work work, long seed) {
    Rules.Declassifier rule =
        Objects.requireNonNull(setting.workload().rules().declassifiers().get(step.to()));
    Provenance lowered =
        work.truth()
            .without(setting.truths().of(rule.remove()))
            .join(setting.truths().of(rule.add()));
    long from = setting.now();
    CompletableFuture<Unit> released = work.unit.declassify(step.to());
    // The mesh answers on a network thread, which must not run the steps.
    Executor next = released.isDone() ? Runnable::run : setting.workers();
    return released
        .thenComposeAsync(
            unit -> {
              setting.recorder().declassified(work, step.to(), from);
              return runBelow(step, work.lowered(unit, lowered), seed);
            },
            next)
        .exceptionallyAsync(
            error -> setting.recorder().declassificationFailed(work, step.to(), from, error), next);
  }
}
