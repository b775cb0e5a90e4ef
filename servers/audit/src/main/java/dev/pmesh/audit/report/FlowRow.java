package dev.pmesh.audit.report;

import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.FlowCount;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A flow's count, with its label in words.
 *
 * @param purposes null unless the label declares what the data was collected for
 * @param outcome allowed, blocked, shadow_blocked or shadow_allowed; in a replay also declassified,
 *     derived for the whole result of a join, or called for a statement's functions
 * @param unlabelled whether it was blocked with no valid label, so that its categories are unknown
 */
public record FlowRow(
    String source,
    String destination,
    List<String> categories,
    @Nullable List<String> purposes,
    String outcome,
    long count,
    boolean unlabelled) {

  static FlowRow of(FlowCount flow, Policy policy) {
    Policy names = flow.canBeNamedBy(policy) ? policy : Policy.EMPTY;
    return new FlowRow(
        flow.source(),
        flow.destination(),
        names.categories(flow.label()),
        names.purposes(flow.label()).orElse(null),
        flow.outcome().shown().name().toLowerCase(Locale.ROOT),
        flow.count(),
        flow.outcome() == FlowCount.Outcome.UNSOURCED
            || flow.outcome() == FlowCount.Outcome.REJECTED);
  }
}
