package dev.pmesh.protocol.audit;

import java.util.List;
import java.util.Map;

/**
 * One enforcer's counts for one span of time. Its spans adjoin, so that a missing one shows as a
 * gap.
 *
 * @param uncounted transfers that did not fit the enforcer's bounded table of flows
 * @param refusals how many transfers were refused, by cause
 * @param rollCall the newest roll call that the enforcer had heard when it took these counts
 * @param firstVersion the first policy that the enforcer held, or zero if that is not known
 */
public record Tally(
    long fromMillis,
    long toMillis,
    long policyVersion,
    List<FlowCount> flows,
    long uncounted,
    Map<String, Long> refusals,
    long rollCall,
    long firstVersion) {

  /** Copies the collections. */
  public Tally {
    flows = List.copyOf(flows);
    refusals = Map.copyOf(refusals);
  }

  /** Counts that do not say which policy the enforcer began with. */
  public Tally(
      long fromMillis,
      long toMillis,
      long policyVersion,
      List<FlowCount> flows,
      long uncounted,
      Map<String, Long> refusals,
      long rollCall) {
    this(fromMillis, toMillis, policyVersion, flows, uncounted, refusals, rollCall, 0);
  }

  /** Counts from before any roll call. */
  public Tally(
      long fromMillis,
      long toMillis,
      long policyVersion,
      List<FlowCount> flows,
      long uncounted,
      Map<String, Long> refusals) {
    this(fromMillis, toMillis, policyVersion, flows, uncounted, refusals, 0);
  }
}
