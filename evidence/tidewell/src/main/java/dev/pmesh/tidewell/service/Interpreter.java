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
import java.util.function.Supplier;

/**
 * Runs steps without holding a thread while they wait. Its futures complete normally, with an
 * outcome. No step blocks, so the next one starts on whichever thread ended the last: the event
 * loop, or one of Kafka's or the database's.
 */
@SuppressWarnings("ReferenceEquality") // See DONE.
final class Interpreter {
  /** The outcome of a step that did not wait. Steps that give this very future cost no stage. */
  static final CompletableFuture<Outcome> DONE = completedFuture(Outcome.OK);

  static final int TIME_ONE_IN = 16;

  /** Runs one copy of a step that leaves the process. It may complete on any thread. */
  interface Hop {
    CompletableFuture<Outcome> run(Step step, Work work, long seed);
  }

  private final Setting setting;
  private final Emits emits;
  private final Map<Step.Op, Hop> hops;

  Interpreter(Setting setting, Emits emits, Map<Step.Op, Hop> hops) {
    this.setting = setting;
    this.emits = emits;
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
    CompletableFuture<Outcome> step = run(steps.get(next), work, seed);
    return next + 1 == steps.size() ? step : then(step, () -> inOrder(steps, next + 1, work, seed));
  }

  /** Goes on with the rest if the first ends well. */
  static CompletableFuture<Outcome> then(
      CompletableFuture<Outcome> first, Supplier<CompletableFuture<Outcome>> rest) {
    return first == DONE
        ? rest.get()
        : first.thenCompose(o -> o == Outcome.OK ? rest.get() : completedFuture(o));
  }

  private CompletableFuture<Outcome> run(Step step, Work work, long parentSeed) {
    CompletableFuture<Outcome> all =
        step.op() == Step.Op.EMIT
            ? emits.runCopies(step, work, parentSeed)
            : runCopies(step, work, parentSeed);
    return step.optional() && all != DONE ? all.thenCompose(o -> swallow(work, o)) : all;
  }

  private CompletableFuture<Outcome> runCopies(Step step, Work work, long parentSeed) {
    CompletableFuture<Outcome> all = DONE;
    for (int copy = Draws.copies(step, parentSeed) - 1; copy >= 0; copy--) {
      all = both(all, runCopy(step, work, Draws.seed(step, parentSeed, copy)));
    }
    return all;
  }

  private CompletableFuture<Outcome> swallow(Work work, Outcome outcome) {
    if (outcome == Outcome.FAILED) {
      work.markDegraded();
    }
    // The audit answers on a thread of the enforcer's, which a slow file must not hold up.
    return outcome == Outcome.BLOCKED
        ? CompletableFuture.supplyAsync(() -> Outcome.OK, setting.loop().executor())
        : DONE;
  }

  private CompletableFuture<Outcome> runCopy(Step step, Work work, long seed) {
    return switch (step.op()) {
      case PAR ->
          step.steps().stream().map(s -> run(s, work, seed)).reduce(DONE, Interpreter::both);
      case DECLASSIFY -> declassify(step, work, seed);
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

  static CompletableFuture<Outcome> both(
      CompletableFuture<Outcome> one, CompletableFuture<Outcome> other) {
    if (one == DONE || other == DONE) {
      return one == DONE ? other : one;
    }
    return one.thenCombine(other, Outcome::worse);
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
    // As after a block, the steps leave the enforcer's thread.
    Executor next = released.isDone() ? Runnable::run : setting.loop().executor();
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
