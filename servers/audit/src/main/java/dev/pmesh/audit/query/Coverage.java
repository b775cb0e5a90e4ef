package dev.pmesh.audit.query;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.pmesh.protocol.audit.wire.Afterlife;
import dev.pmesh.protocol.audit.wire.Batch;
import dev.pmesh.protocol.audit.wire.Counts;
import dev.pmesh.protocol.audit.wire.LastReport;
import dev.pmesh.protocol.audit.wire.Reporter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/** For which times each enforcer's counts are at hand, and so for which they are missing. */
final class Coverage {
  /** An enforcer reports well within this time, so a shorter silence at the end is no gap. */
  static final long SILENCE_MILLIS = Duration.ofSeconds(60).toMillis();

  private static final class Seen {
    final String service;
    final RangeSet<Long> spans = TreeRangeSet.create();
    boolean first;
    boolean last;
    boolean coarse;
    long rollCall;
    long uncounted;
    long firstVersion;
    int afterlife;

    Seen(String service) {
      this.service = service;
    }

    boolean hasEnded() {
      return last || afterlife == Afterlife.AFTERLIFE_OVER_VALUE;
    }

    boolean isSilentAt(long millis) {
      return !hasEnded() && millis - spans.span().upperEndpoint() > SILENCE_MILLIS;
    }
  }

  private final Map<Long, Seen> enforcers = new HashMap<>();

  void add(Batch batch, Counts counts) {
    Reporter.Builder reporter =
        Reporter.newBuilder()
            .setService(batch.getWriter())
            .setIncarnation(batch.getIncarnation())
            // A wall clock that was set back makes a span end before it starts.
            .addSpans(Math.min(counts.getFromMillis(), counts.getToMillis()))
            .addSpans(counts.getToMillis())
            .setSawFirst(batch.getFirstSequence() == 0)
            .setSawLast(counts.getLast())
            .setFirstVersion(counts.getFirstVersion())
            .setAfterlifeValue(counts.getAfterlifeValue())
            .setUncounted(counts.getUncounted());
    if (counts.hasRollCall()) {
      reporter.setRollCall(counts.getRollCall());
    }
    add(reporter.build());
  }

  void add(Reporter reporter) {
    Seen seen =
        enforcers.computeIfAbsent(reporter.getIncarnation(), id -> new Seen(reporter.getService()));
    for (int i = 0; i + 1 < reporter.getSpansCount(); i += 2) {
      seen.spans.add(Range.closed(reporter.getSpans(i), reporter.getSpans(i + 1)));
    }
    seen.first |= reporter.getSawFirst();
    seen.last |= reporter.getSawLast();
    seen.coarse |= !reporter.hasRollCall();
    seen.rollCall = Math.max(seen.rollCall, reporter.getRollCall());
    seen.firstVersion = Math.max(seen.firstVersion, reporter.getFirstVersion());
    seen.afterlife = Math.max(seen.afterlife, reporter.getAfterlifeValue());
    seen.uncounted += reporter.getUncounted();
  }

  List<LastReport> lastReports() {
    List<LastReport> reports = new ArrayList<>();
    enforcers.forEach(
        (incarnation, seen) ->
            reports.add(
                LastReport.newBuilder()
                    .setService(seen.service)
                    .setIncarnation(incarnation)
                    .setToMillis(seen.spans.span().upperEndpoint())
                    .setEnded(seen.hasEnded())
                    .build()));
    return reports;
  }

  List<Reporter> reporters() {
    List<Reporter> reporters = new ArrayList<>();
    enforcers.forEach(
        (incarnation, seen) -> {
          Reporter.Builder reporter =
              Reporter.newBuilder()
                  .setService(seen.service)
                  .setIncarnation(incarnation)
                  .setSawFirst(seen.first)
                  .setSawLast(seen.last)
                  .setFirstVersion(seen.firstVersion)
                  .setAfterlifeValue(seen.afterlife)
                  .setUncounted(seen.uncounted);
          if (!seen.coarse) {
            reporter.setRollCall(seen.rollCall);
          }
          seen.spans
              .asRanges()
              .forEach(
                  span -> reporter.addSpans(span.lowerEndpoint()).addSpans(span.upperEndpoint()));
          reporters.add(reporter.build());
        });
    return reporters;
  }

  /**
   * The times within a span at which an enforcer may have run without its counts being here.
   *
   * @param silent the last reports of the enforcers that fell silent before the span
   * @param later the reports after the span, which tell of enforcers that have none within it
   */
  List<FlowReport.Gap> gaps(
      long fromMillis, long toMillis, List<LastReport> silent, Coverage later) {
    List<FlowReport.Gap> gaps = new ArrayList<>();
    for (LastReport last : silent) {
      long incarnation = last.getIncarnation();
      if (!enforcers.containsKey(incarnation)
          && !later.enforcers.containsKey(incarnation)
          && toMillis - last.getToMillis() > SILENCE_MILLIS) {
        gaps.add(gap(incarnation, last.getService(), fromMillis, toMillis));
      }
    }
    later.enforcers.forEach(
        (incarnation, seen) -> {
          long began = seen.first ? seen.spans.span().lowerEndpoint() : 0;
          if (!enforcers.containsKey(incarnation) && toMillis - began > SILENCE_MILLIS) {
            gaps.add(gap(incarnation, seen.service, Math.max(fromMillis, began), toMillis));
          }
        });
    enforcers.forEach(
        (incarnation, seen) -> {
          Range<Long> known = seen.spans.span();
          long from = seen.first ? Math.max(fromMillis, known.lowerEndpoint()) : fromMillis;
          long to = seen.isSilentAt(toMillis) ? toMillis : known.upperEndpoint();
          Range<Long> alive = Range.closed(from, Math.max(from, to));
          for (Range<Long> hole : seen.spans.complement().subRangeSet(alive).asRanges()) {
            gaps.add(gap(incarnation, seen.service, hole.lowerEndpoint(), hole.upperEndpoint()));
          }
        });
    gaps.sort(Comparator.comparing(FlowReport.Gap::from).thenComparing(FlowReport.Gap::service));
    return gaps;
  }

  private static FlowReport.Gap gap(
      long incarnation, String service, long fromMillis, long toMillis) {
    return new FlowReport.Gap(
        service,
        HexFormat.of().toHexDigits(incarnation),
        Instant.ofEpochMilli(fromMillis),
        Instant.ofEpochMilli(toMillis));
  }
}
