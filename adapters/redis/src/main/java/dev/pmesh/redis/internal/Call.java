package dev.pmesh.redis.internal;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Zone;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One command of the application's, from its check until its reply is shown. */
class Call {
  /** Null if the command neither takes nor gives data. */
  final @Nullable Zone zone;

  /** What goes to the server if the call needs no script. */
  byte @Nullable [][] direct;

  /** Whether its caller has given up, after a timeout for example. Any thread may ask. */
  BooleanSupplier givenUp = () -> false;

  private @Nullable Object outcome;
  private @Nullable Consumer<Call> listener;

  Call(@Nullable Zone zone, byte @Nullable [][] direct) {
    this.zone = zone;
    this.direct = direct;
  }

  /** One that the guard answers itself. */
  static Call answered(Object reply) {
    Call call = new Call(null, null);
    call.finish(reply);
    return call;
  }

  /** Set it before the call is dispatched. */
  final void whenFinished(Consumer<Call> next) {
    listener = next;
  }

  /** Takes a reply that has not been checked, or an exception. */
  final void finish(Object unchecked) {
    outcome = unchecked;
    if (listener != null) {
      listener.accept(this);
    }
  }

  final boolean isFinished() {
    return outcome != null;
  }

  /**
   * Checks the reply by the policy of this moment, and raises the zone. Gives what the application
   * may see, or else a {@link Denied} or another exception.
   */
  final Object deliver() {
    Object unchecked = requireNonNull(outcome);
    try {
      return unchecked instanceof Throwable ? unchecked : check(unchecked);
    } catch (RuntimeException e) {
      return e;
    }
  }

  Object check(Object reply) {
    return reply;
  }
}
