package dev.pmesh.enforcer.internal.trial;

import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.audit.Tally;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The audit as a trial's checks see it. It answers at once, and keeps the latest record of each
 * flow until the real audit has it, however long that takes.
 */
public final class Findings implements AuditSink {
  private static final int MOST_WAITING = 4096;
  private static final AuditId NOT_YET = new AuditId(0, 0);

  private record Flow(String source, String destination, String rule, @Nullable Label label) {}

  private final Map<Flow, AuditEvent> waiting = new ConcurrentHashMap<>();
  private final LongAdder dropped = new LongAdder();

  /** Nothing else is recorded: a trial blocks nothing, and no enforcer trusts what it lowers. */
  @Override
  public CompletableFuture<AuditId> append(AuditEvent event) {
    if (event.kind() == AuditEvent.Kind.OBSERVED && event.policyVersion() > 0) {
      var flow = new Flow(event.source(), event.destination(), event.rule(), event.label());
      if (waiting.size() < MOST_WAITING || waiting.containsKey(flow)) {
        waiting.put(flow, event);
      } else {
        dropped.increment();
      }
    }
    return CompletableFuture.completedFuture(NOT_YET);
  }

  /** Tries all that wait. The result completes when each has been stored or has failed. */
  public CompletableFuture<?> sendTo(AuditSink audit) {
    return CompletableFuture.allOf(
        List.copyOf(waiting.entrySet()).stream()
            .map(
                one ->
                    audit
                        .append(one.getValue())
                        .handle(
                            (id, failure) ->
                                failure == null && waiting.remove(one.getKey(), one.getValue())))
            .toArray(CompletableFuture<?>[]::new));
  }

  public int waiting() {
    return waiting.size();
  }

  /** How many found no room. */
  public long dropped() {
    return dropped.sum();
  }

  @Override
  public void report(Tally tally) {
    // The search for earlier copies trusts counts of flows to be complete, and these are not.
  }

  @Override
  public void close() {
    // Its reporter makes the last attempt.
  }
}
