package dev.pmesh.tidewell.traffic;

import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload;

/** Walks the steps that a cause leads to, without running them, as if none were blocked. */
public final class Replay {
  private final Workload workload;
  private final Draws draws;

  /** Hears of what a replay meets. */
  public interface Visitor {
    /** One copy of a step. */
    void step(Step step, Cause cause, long seed);

    void join(Draws.Join join);
  }

  public Replay(Workload workload, Draws draws) {
    this.workload = workload;
    this.draws = draws;
  }

  public void walk(Cause cause, Visitor visitor) {
    Flow flow = workload.flows().get(cause.flow());
    if (flow instanceof Flow.Query query) {
      visitor.join(draws.join(query, cause));
    }
    walkBelow(flow.root(), cause, cause.seed(), visitor);
  }

  private static void walkBelow(Step parent, Cause cause, long parentSeed, Visitor visitor) {
    for (Step step : parent.steps()) {
      for (int copy = Draws.copies(step, parentSeed) - 1; copy >= 0; copy--) {
        long seed = Draws.seed(step, parentSeed, copy);
        visitor.step(step, cause, seed);
        walkBelow(step, cause, seed, visitor);
      }
    }
  }
}
