package dev.pmesh.audit.query;

import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.audit.wire.Reporter;
import java.time.Instant;
import java.util.List;

/**
 * Where data went in a span of time, by the enforcers' own counts.
 *
 * @param total the sum of the tallies that end in the span
 * @param reporters the enforcers that sent them
 * @param gaps the times for which an enforcer's counts are missing
 * @param keptFromMillis older tallies may be past retention
 */
public record FlowReport(
    Tally total,
    List<Reporter> reporters,
    List<Gap> gaps,
    long keptFromMillis,
    Completeness completeness) {

  /** How many enforcers seem to be running, but have not answered a roll call. */
  public long awaited(long rollCall, long nowMillis) {
    return reporters.stream()
        .filter(one -> !one.getSawLast() && one.hasRollCall() && one.getRollCall() < rollCall)
        .filter(one -> nowMillis - one.getSpans(one.getSpansCount() - 1) < Coverage.SILENCE_MILLIS)
        .count();
  }

  /** A time in which one enforcer may have carried flows that were never reported. */
  public record Gap(String service, String enforcer, Instant from, Instant to) {}
}
