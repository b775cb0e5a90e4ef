package dev.pmesh.tidewell.plan;

import dev.pmesh.tidewell.workload.Shaping;
import dev.pmesh.tidewell.workload.WorkloadException;

/**
 * What the user chose for a run. Every machine of a run must be given the same.
 *
 * @param rate the base rate, in member requests a second
 * @param baseline whether to run without the mesh
 * @param peer whether the peer then takes its place
 * @param warmup seconds of unmeasured traffic before the run
 * @param drain the most seconds that consumers get to catch up after it
 * @param pin whether to keep each small instance on one core
 */
public record RunOptions(
    double rate,
    Shaping shaping,
    boolean baseline,
    boolean peer,
    double warmup,
    double drain,
    boolean pin) {
  public RunOptions {
    if (!(rate > 0 && rate <= 1e7)) {
      throw new WorkloadException("the rate must be above 0 and at most 10000000, not " + rate);
    }
    if (!(warmup >= 0 && warmup <= 3600 && drain >= 0 && drain <= 3600)) {
      throw new WorkloadException("the warm-up and the drain must each be 0 to 3600 seconds");
    }
  }

  public RunOptions(double rate, Shaping shaping, boolean baseline, double warmup, double drain) {
    this(rate, shaping, baseline, false, warmup, drain, false);
  }

  /** The same options, for a file whose times are as they should be. */
  public RunOptions unsqueezed() {
    return new RunOptions(rate, shaping.unsqueezed(), baseline, peer, warmup, drain, pin);
  }

  public RunOptions as(Side side) {
    return new RunOptions(
        rate, shaping, side != Side.GUARDED, side == Side.PEER, warmup, drain, pin);
  }

  public Side side() {
    return peer ? Side.PEER : baseline ? Side.BASELINE : Side.GUARDED;
  }
}
