package dev.pmesh.enforcer;

import dev.pmesh.enforcer.internal.audit.ExitNames;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditSink;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.FlowCount.Outcome;
import dev.pmesh.protocol.audit.FlowReplay;
import dev.pmesh.protocol.audit.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Reports counts of flows and refusals, and judges the flows under a shadow candidate. */
final class Tallies {
  private static final long IDLE_REPORT_MILLIS = 20_000;

  private final FlowCounter flows = new FlowCounter();
  private final Map<RefusedException.Reason, LongAdder> refusals = new ConcurrentHashMap<>();
  private final Target self;
  private final Lease lease;
  private final AuditSink audit;
  private final Vitals vitals;
  private long fromMillis = System.currentTimeMillis();
  private long answered = Lease.NO_ROLL_CALL;

  Tallies(Target self, Lease lease, AuditSink audit) {
    this.self = self;
    this.lease = lease;
    this.audit = audit;
    this.vitals = new Vitals(lease);
    // The first call also takes the system properties, before any request can set one.
    ExitNames.admit(self.name());
  }

  FlowCounter flows() {
    return flows;
  }

  Vitals vitals() {
    return vitals;
  }

  void refused(RefusedException.Reason reason) {
    refusals.computeIfAbsent(reason, first -> new LongAdder()).increment();
  }

  /** Sends what was counted. An idle enforcer reports seldom, unless it is called or stops. */
  synchronized void report(boolean last) {
    // Read first: an answer holds all that was counted before the call was heard.
    long rollCall = lease.rollCall();
    Policy policy = lease.held().policy();
    List<FlowCount> counts = flowCounts(policy);
    Map<String, Long> refused = new HashMap<>();
    refusals.forEach(
        (reason, count) ->
            refused.put(
                reason.name().toLowerCase(Locale.ROOT), vitals.add(reason, count.sumThenReset())));
    refused.values().removeIf(count -> count == 0);
    long uncounted = flows.collectUncounted();
    long now = Math.max(fromMillis, System.currentTimeMillis());
    boolean idle = counts.isEmpty() && refused.isEmpty() && uncounted == 0;
    if (last || !idle || rollCall != answered || now - fromMillis >= IDLE_REPORT_MILLIS) {
      audit.report(
          new Tally(
              fromMillis,
              now,
              policy.version(),
              counts,
              uncounted,
              refused,
              Math.max(0, rollCall),
              lease.firstVersion()));
      answered = rollCall;
      fromMillis = now;
    }
  }

  private List<FlowCount> flowCounts(Policy policy) {
    Policy candidate = lease.candidate();
    List<FlowCount> counts = new ArrayList<>();
    Set<String> disguised = new HashSet<>();
    for (FlowCounter.Counted counted : flows.collect()) {
      vitals.add(counted.flow());
      FlowCount flow = ExitNames.veil(counted.flow().namedBy(policy), policy);
      String to = flow.destination();
      Kind declared = policy.destination(to).kind();
      boolean keeps =
          counted.role() == Target.Role.STORE
              || (counted.role() == Target.Role.PEER
                  && flow.outcome().tookPlace()
                  && !policy.destination(to).stateless());
      if (keeps && !declared.isStore() && disguised.add(to)) {
        counts.add(new FlowCount(to, to, Label.PUBLIC, Outcome.LISTED, 1));
      }
      if (flow.outcome() == Outcome.ALLOWED
          && counted.role() == Target.Role.ANY
          && !to.equals(self.name())
          && declared == Kind.SERVICE) {
        continue; // The receiver counts what really arrived.
      }
      counts.add(flow);
      if (candidate != null) {
        FlowReplay shadow = new FlowReplay(policy.compiled(), candidate);
        if (shadow.breaks(flow).isPresent()) {
          counts.add(flow.with(Outcome.SHADOW_BLOCKED, flow.count()));
        } else if (shadow.opens(flow).isPresent()) {
          counts.add(flow.with(Outcome.SHADOW_ALLOWED, flow.count()));
        }
      }
    }
    return counts;
  }
}
