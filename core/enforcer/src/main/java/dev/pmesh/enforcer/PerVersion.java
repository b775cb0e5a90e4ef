package dev.pmesh.enforcer;

import dev.pmesh.policy.Policy;
import org.jspecify.annotations.Nullable;

/**
 * Something that is looked up once for each version of the policy. For adapters.
 *
 * <p>The JIT leaves out a branch that it has never seen taken, and throws away every method that
 * inlined it when it is. So all such caches share the one branch here, and each renewal of a lease
 * takes it. A process's first change of policy then costs it no compiled code.
 *
 * @param <T> what is looked up, which must be immutable
 * @param <E> what the look-up may throw
 */
public abstract class PerVersion<T, E extends Exception> {
  private static final long NO_VERSION = -1;

  private record Known<T>(long version, @Nullable T value) {}

  // Written without a lock: a record is safe to publish so, and any reader may look it up again.
  private Known<T> known = new Known<>(NO_VERSION, null);

  /** What a committed version of the policy says. */
  @SuppressWarnings("NullAway") // Only NO_VERSION has no value.
  public final T under(Policy policy) throws E {
    Known<T> last = known;
    return last.version == policy.version() ? last.value : refresh(policy);
  }

  /** May run more than once for a version, and on several threads at once. */
  protected abstract T lookUp(Policy policy) throws E;

  private T refresh(Policy policy) throws E {
    T value = lookUp(policy);
    known = new Known<>(policy.version(), value);
    return value;
  }

  final void forget() {
    known = new Known<>(NO_VERSION, null);
  }
}
