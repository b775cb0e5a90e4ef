package dev.pmesh.protocol.internal.lease;

import java.util.concurrent.TimeUnit;

/**
 * Rule 10: the numbers that enforcers and the roots must agree on. See
 * journal/cosigned-reserves.md.
 */
public final class Panels {
  /** The signers of a panel. */
  public static final int SIZE = 6;

  /** So many must sign a slice. */
  public static final int QUORUM = 3;

  /** Once so many are clear, the rest are no quorum. */
  public static final int BLOCKING = SIZE - QUORUM + 1;

  /** How long a signature lasts. */
  public static final long SLICE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The version of the format of leases that has panels. */
  static final int FORMAT = 2;

  /** The version in which signers renounce the panels of lost holders. */
  public static final int RENOUNCING_FORMAT = 3;

  /** No message between two enforcers is larger. */
  public static final int LARGEST_MESSAGE_BYTES = 2 * KeptNotices.MOST_BYTES;

  private Panels() {}
}
