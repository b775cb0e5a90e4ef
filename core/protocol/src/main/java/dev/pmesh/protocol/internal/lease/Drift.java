package dev.pmesh.protocol.internal.lease;

/** The allowance for clocks that run at different rates: 1%, twenty times what NTP may slew. */
public final class Drift {
  private static final long PARTS = 100;

  private Drift() {}

  static long shorten(long nanos) {
    return nanos - nanos / PARTS;
  }

  public static long lengthen(long nanos) {
    return nanos + nanos / PARTS;
  }
}
