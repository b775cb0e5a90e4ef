package dev.pmesh.protocol.audit;

import java.util.concurrent.TimeUnit;

/** What writers and wardens agree a batch may be. */
public final class BatchLimits {
  /** The most events in a batch. */
  public static final int MAX_EVENTS = 4096;

  /** A writer adds nothing more to a body of this size. */
  public static final int TARGET_BYTES = 256 << 10;

  /** A warden refuses a larger body. */
  public static final int MAX_BYTES = 1 << 20;

  /** Two copies confirm a batch only if both were asked for and made within this time. */
  public static final long CONFIRM_NANOS = TimeUnit.SECONDS.toNanos(5);

  private BatchLimits() {}
}
