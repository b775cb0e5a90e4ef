package dev.pmesh.enforcer;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A check that did not allow a transfer. Nobody may learn of a block before its record is durable,
 * so the outcome comes later, and is a refusal if the record could not be stored.
 */
public final class Denial {
  private final CompletableFuture<FlowException> settled;

  Denial(CompletableFuture<FlowException> settled) {
    this.settled = settled;
  }

  /** For an adapter's own refusal, which waits for no record. */
  public static Denial of(RefusedException refusal) {
    return new Denial(CompletableFuture.completedFuture(refusal));
  }

  /** Always completes normally, maybe on a network thread: dependents must not block. */
  public CompletableFuture<FlowException> settled() {
    return settled;
  }

  /** Returns if there is no denial, and otherwise waits for its outcome and throws that. */
  public static void requireNone(@Nullable Denial denial) {
    if (denial != null) {
      throw denial.await();
    }
  }

  /** Waits for the outcome, for the caller to throw. */
  public FlowException await() {
    return settled.join();
  }
}
