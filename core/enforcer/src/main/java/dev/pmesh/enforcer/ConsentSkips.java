package dev.pmesh.enforcer;

import dev.pmesh.enforcer.adapter.Item;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import dev.pmesh.protocol.audit.OffsetSets;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The items of a log that members' choices keep from a reader. Those of one screening share an
 * audit record, which has their offsets and their number. For one thread.
 */
final class ConsentSkips {
  /** A record covers at most so many offsets, since it may need a bit for each. */
  private static final int SPAN = 4096;

  private record Cause(
      GuardedStore store, String log, long base, Target target, String rule, long version) {}

  private static final class Range {
    final Denial denial = new Denial(new CompletableFuture<>());
    Label categories = Label.PUBLIC;
    final BitSet offsets = new BitSet();
  }

  private final Gate gate;
  private final Map<Cause, Range> open = new LinkedHashMap<>();

  ConsentSkips(Gate gate) {
    this.gate = gate;
  }

  /** For a label that the target does not allow. Gives null unless consent alone blocks it. */
  @Nullable Denial tryAdd(Policy policy, Label label, Target to, GuardedStore store, Item item) {
    boolean byConsent =
        to.allows(policy, label.apartFromConsent()) && !to.letsThrough(policy, label);
    Item.Position position = byConsent ? item.position() : null;
    if (position == null) {
      return null;
    }
    String rule = to.under(policy).rule(label);
    int index = Math.floorMod(position.offset(), SPAN);
    Range range =
        open.computeIfAbsent(
            new Cause(store, position.log(), position.offset() - index, to, rule, policy.version()),
            first -> new Range());
    range.categories = range.categories.join(label.withoutSubjects());
    range.offsets.set(index);
    gate.count(store.origin, to, label, Outcome.BLOCKED);
    return range.denial;
  }

  /** Gives the ranges to the audit, for its next flush. No denial settles before. */
  void close() {
    open.forEach(this::audit);
    open.clear();
  }

  private void audit(Cause cause, Range range) {
    Denials denials = gate.denials();
    var event =
        new AuditEvent(
            AuditEvent.Kind.BLOCK,
            range.categories,
            cause.store.name(),
            cause.target.name(),
            cause.rule,
            cause.version,
            OffsetSets.reference(cause.log, cause.base, range.offsets),
            List.of(new AuditEvent.Entry(cause.store.name(), range.categories)),
            range.offsets.cardinality());
    var unused =
        denials
            .audit()
            .gather(denials.named(event))
            .handle(
                (id, failure) ->
                    range
                        .denial
                        .settled()
                        .complete(
                            failure == null
                                ? new BlockedException(id)
                                : denials.refusal(RefusedException.Reason.NO_AUDIT)));
  }
}
