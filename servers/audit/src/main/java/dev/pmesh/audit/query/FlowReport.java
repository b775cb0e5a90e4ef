package dev.pmesh.audit.query;

import dev.pmesh.protocol.audit.Tally;
import dev.pmesh.protocol.audit.wire.Reporter;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Where data went in a span of time, by the enforcers' own counts.
 *
 * @param total the sum of the tallies that end in the span
 * @param reporters the enforcers that sent them
 * @param gaps the times for which an enforcer's counts are missing
 * @param keptFromMillis older tallies of the span may be past retention; zero if it has none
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
        .filter(one -> nowMillis - end(one) < Coverage.SILENCE_MILLIS)
        .count();
  }

  /** The time up to which all enforcers that have not stopped have reported, if there are any. */
  public Optional<Instant> reportedUntil() {
    return reporters.stream()
        .filter(one -> !one.getSawLast())
        .map(one -> Instant.ofEpochMilli(end(one)))
        .min(Comparator.naturalOrder());
  }

  private static long end(Reporter reporter) {
    return reporter.getSpans(reporter.getSpansCount() - 1);
  }

  /** A time in which one enforcer may have carried flows that were never reported. */
  public record Gap(String service, String enforcer, Instant from, Instant to) {}
}
