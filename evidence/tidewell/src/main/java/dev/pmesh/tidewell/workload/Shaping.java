package dev.pmesh.tidewell.workload;

/**
 * How a workload file is fitted to one run.
 *
 * @param scale multiplies instances, partitions, members and warehouse rows
 * @param seconds the length that all times are squeezed to, or 0 for the file's own
 * @param faults whether the timeline's faults happen
 * @param allowAll whether every category allows every purpose, so that nothing is blocked
 * @param consent whether ads and training need consent, from which some have withdrawn and more do
 */
public record Shaping(
    double scale, double seconds, boolean faults, boolean allowAll, boolean consent) {
  /** The file as it is written. */
  public static final Shaping NONE = new Shaping(1, 0, true, false);

  public Shaping {
    if (!(scale > 0 && scale <= 1000)) {
      throw new WorkloadException("the scale must be above 0 and at most 1000, not " + scale);
    }
    if (!(seconds >= 0 && seconds <= 86_400)) {
      throw new WorkloadException("the length must be at most a day, and not negative: " + seconds);
    }
  }

  public Shaping(double scale, double seconds, boolean faults, boolean allowAll) {
    this(scale, seconds, faults, allowAll, false);
  }

  public Shaping unsqueezed() {
    return new Shaping(scale, 0, faults, allowAll, consent);
  }

  int scaled(int size) {
    return (int) Math.min(Integer.MAX_VALUE, Math.max(1, Math.round(size * scale)));
  }
}
