package dev.pmesh.protocol.audit;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Adds tallies up in bounded memory. Flows past the bound are added to the uncounted. */
public final class TallySum {
  private final int maxFlows;

  /** The keys' own counts are zero. */
  private final Map<FlowCount, Long> flows = new LinkedHashMap<>();

  private final Map<String, Long> refusals = new HashMap<>();
  private long fromMillis = Long.MAX_VALUE;
  private long toMillis;
  private long policyVersion;
  private long uncounted;
  private long rollCall;
  private long firstVersion;

  /** Keeps at most {@code maxFlows} distinct flows. */
  public TallySum(int maxFlows) {
    this.maxFlows = maxFlows;
  }

  /** Adds one tally. */
  public void add(Tally tally) {
    fromMillis = Math.min(fromMillis, tally.fromMillis());
    toMillis = Math.max(toMillis, tally.toMillis());
    policyVersion = Math.max(policyVersion, tally.policyVersion());
    rollCall = Math.max(rollCall, tally.rollCall());
    firstVersion = Math.max(firstVersion, tally.firstVersion());
    uncounted += tally.uncounted();
    tally.refusals().forEach((cause, count) -> refusals.merge(cause, count, Long::sum));
    for (FlowCount flow : tally.flows()) {
      FlowCount key = flow.with(flow.outcome(), 0);
      if (flows.size() < maxFlows || flows.containsKey(key)) {
        flows.merge(key, flow.count(), Long::sum);
      } else {
        uncounted += flow.count();
      }
    }
  }

  /** The sum, spanning all that was added, under the newest policy version seen. */
  public Tally total() {
    List<FlowCount> counts =
        flows.entrySet().stream()
            .map(flow -> flow.getKey().with(flow.getKey().outcome(), flow.getValue()))
            .toList();
    return new Tally(
        fromMillis, toMillis, policyVersion, counts, uncounted, refusals, rollCall, firstVersion);
  }
}
