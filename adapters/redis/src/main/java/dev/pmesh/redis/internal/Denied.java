package dev.pmesh.redis.internal;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.adapter.Decision;

/** Carries a denial to the client's adapter, which shows it once it has settled. */
final class Denied extends RuntimeException {
  final transient Denial denial;

  Denied(Denial denial) {
    super(null, null, false, false);
    this.denial = denial;
  }

  /** Unlike {@link Decision#orThrow} it never waits, so an event loop may call it. */
  @CanIgnoreReturnValue
  static <T> T unless(Decision<T> decision) {
    Denial denial = decision.denial();
    if (denial != null) {
      throw new Denied(denial);
    }
    return decision.orThrow();
  }
}
