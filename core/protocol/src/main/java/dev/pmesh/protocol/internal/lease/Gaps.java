package dev.pmesh.protocol.internal.lease;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** The editions that a signer has lately installed and cannot hand over, as they are too large. */
final class Gaps {
  /** By then each enforcer that lacks one is short of grants, and has asked for a slice. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** No asker can hold a signer back for longer. */
  private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(60);

  private record Gap(long before, long after, long atNanos) {}

  private final Deque<Gap> fresh = new ArrayDeque<>();
  private Gap newest = new Gap(0, 0, 0);

  void add(long before, long after, long now) {
    forgetOld(now);
    newest = new Gap(before, after, now);
    fresh.add(newest);
  }

  /** The newest edition that the signer may yet say it is clear for. */
  long heldBack(long now) {
    forgetOld(now);
    return fresh.isEmpty() ? Long.MAX_VALUE : fresh.element().before;
  }

  private void forgetOld(long now) {
    while (!fresh.isEmpty() && now - fresh.element().atNanos >= GRACE_NANOS) {
      fresh.remove();
    }
  }

  boolean haveOneAfter(long edition, long now) {
    return newest.after > edition && now - newest.atNanos < LONGEST_NANOS;
  }
}
