package dev.pmesh.tidewell.traffic;

import java.util.List;

/**
 * What a piece of work is for. With the workload, it fixes every draw that the work makes.
 *
 * @param flow the id of the request kind, consumer or query
 * @param origin the seed of the request or query; for a batch, that of its first record
 * @param batch every actor of a batch that has {@code each} steps, or else none
 */
public record Cause(int flow, long origin, int actor, int target, List<Integer> batch) {
  /** The seed that the flow's steps derive theirs from. */
  public long seed() {
    return Seeds.mix(origin, flow);
  }

  /** The cause of a batch that starts with a record of this cause. */
  public Cause consumedBy(int consumer, List<Integer> actors) {
    return new Cause(consumer, origin, actor, target, actors);
  }
}
