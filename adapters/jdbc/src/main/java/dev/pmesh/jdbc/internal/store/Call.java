package dev.pmesh.jdbc.internal.store;

import dev.pmesh.policy.Policy;
import dev.pmesh.sql.UntraceableException;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A function outside the vocabulary of statements that the server may run on a statement's behalf.
 * It could read any table, so the statement runs only while the policy names it as pure.
 *
 * @param function as a policy names it
 * @param caller what leads to it, in words
 * @param defaultOf the column that it has filled or is the default of, or null. If there is one, it
 *     bears only on reads of that column, and on writes.
 */
public record Call(String function, String caller, @Nullable String defaultOf) {
  /** The refusal for a call that the policy does not allow: the same one, in whatever order. */
  public static Optional<UntraceableException> refusal(Collection<Call> calls, Policy policy) {
    return calls.stream()
        .filter(call -> !policy.isPure(call.function))
        .min(Comparator.comparing(Call::function).thenComparing(Call::caller))
        .map(call -> UntraceableException.impure(call.function, call.caller));
  }
}
