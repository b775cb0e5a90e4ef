package dev.pmesh.jdbc.store;

import dev.pmesh.policy.Policy;
import dev.pmesh.sql.UntraceableException;
import java.util.Collection;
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
  /** The refusal for the first call that the policy does not allow. */
  public static Optional<UntraceableException> refusal(Collection<Call> calls, Policy policy) {
    for (Call call : calls) {
      if (!policy.isPure(call.function)) {
        return Optional.of(UntraceableException.impure(call.function, call.caller));
      }
    }
    return Optional.empty();
  }
}
