package dev.pmesh.tidewell.traffic;

import java.util.SplittableRandom;

/**
 * Derives every draw of a run from the workload's seed. A draw depends only on where it stands in
 * its request, so the baseline, the guarded run and a replay all make the same ones.
 */
public final class Seeds {
  private Seeds() {}

  /** An independent seed for each pair of values. */
  public static long mix(long seed, long salt) {
    long scrambled = new SplittableRandom(seed).nextLong();
    return new SplittableRandom(scrambled + salt).nextLong();
  }

  public static long mix(long seed, String salt) {
    return mix(seed, salt.hashCode());
  }

  /** A uniform value from 0 up to 1. */
  public static double unit(long seed, long salt) {
    return (mix(seed, salt) >>> 11) * 0x1p-53;
  }

  /** A uniform value from 0 up to the bound. */
  public static int below(long seed, long salt, int bound) {
    return Math.floorMod(mix(seed, salt), bound);
  }
}
