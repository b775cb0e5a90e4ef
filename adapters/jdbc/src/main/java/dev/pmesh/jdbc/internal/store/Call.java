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
 * @param past null unless it has already run, and filled that column
 */
public record Call(
    String function, String caller, @Nullable String defaultOf, @Nullable Past past) {
  /**
   * What is known of a call that filled a column.
   *
   * @param functions as {@code pmesh.record_of} gave them then. The list is empty for a built-in
   *     one, and where there is no record.
   * @param source for a call before enrolment, the source with which a policy says what it read
   */
  public record Past(String functions, @Nullable String source) {}

  public Call(String function, String caller, @Nullable String defaultOf) {
    this(function, caller, defaultOf, null);
  }

  /** Whether it must be pure. It need not if the policy says what its results hold. */
  boolean matters(Policy policy) {
    return past == null || past.source == null || policy.source(past.source).isEmpty();
  }

  /** The refusal for a call that the policy does not allow: the same one, in whatever order. */
  public static Optional<UntraceableException> refusal(Collection<Call> calls, Policy policy) {
    return calls.stream()
        .filter(call -> call.matters(policy) && !policy.isPure(call.function))
        .min(Comparator.comparing(Call::function).thenComparing(Call::caller))
        .map(call -> UntraceableException.impure(call.function, call.caller));
  }
}
