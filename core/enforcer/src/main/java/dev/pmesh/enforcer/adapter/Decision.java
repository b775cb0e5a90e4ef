package dev.pmesh.enforcer.adapter;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import org.jspecify.annotations.Nullable;

/**
 * The result of a check. Only an allowed one holds what the transfer needs in order to go on.
 *
 * @param <T> that, such as the seal of a write
 */
public sealed interface Decision<T> {
  /** The transfer may go ahead. That includes one which the policy only observes. */
  record Allowed<T>(T value) implements Decision<T> {
    @SuppressWarnings("NullAway") // Void has no other value.
    private static final Allowed<Void> EMPTY = new Allowed<>(null);

    @Override
    public @Nullable Denial denial() {
      return null;
    }

    @Override
    public T orThrow() {
      return value;
    }
  }

  /**
   * The policy forbids it. Show that to nobody before the denial has {@linkplain Denial#settled
   * settled}, which it does as a refusal if the audit cannot take its record.
   */
  record Blocked<T>(Denial denial) implements Decision<T> {
    @Override
    public T orThrow() {
      throw denial.await();
    }
  }

  /** It could not be checked, and may be tried again. */
  record Refused<T>(RefusedException cause) implements Decision<T> {
    @Override
    public Denial denial() {
      return Denial.of(cause);
    }

    @Override
    public T orThrow() {
      throw cause;
    }
  }

  /** Null if it is allowed. For code that must not wait, and treats the other two alike. */
  @Nullable Denial denial();

  /**
   * The value of an allowed one.
   *
   * @throws FlowException otherwise, for a block once its record is durable
   */
  @CanIgnoreReturnValue
  T orThrow();

  /** That of a check which gives nothing but its denial, if any. */
  static Decision<Void> of(@Nullable Denial denial) {
    return denial == null ? Allowed.EMPTY : denied(denial);
  }

  /** A block or a refusal, whichever the denial is by now. */
  static <T> Decision<T> denied(Denial denial) {
    return denial.settled().getNow(null) instanceof RefusedException refusal
        ? new Refused<>(refusal)
        : new Blocked<>(denial);
  }
}
