package dev.pmesh.audit.report;

import dev.pmesh.audit.query.FlowReport;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a set of flow counts may be missing.
 *
 * @param enforcers how many enforcers reported at all
 * @param uncounted transfers that were checked, but did not fit a table of flows
 * @param unreached wardens that did not answer, with the cause
 * @param reportedUntil later transfers may not have been reported yet
 * @param retainedFrom set if the span begins before the oldest counts that are sure to be kept
 * @param olderEnforcers how many are of a release that counts no copies within a database
 */
public record FlowGaps(
    int enforcers,
    List<Gap> gaps,
    long uncounted,
    Map<String, String> unreached,
    @Nullable String reportedUntil,
    @Nullable String retainedFrom,
    long olderEnforcers) {

  /** A time for which one enforcer's counts are missing. */
  public record Gap(String service, String enforcer, String from, String to) {}

  /** Takes them from a report. */
  public static FlowGaps of(FlowReport report) {
    return new FlowGaps(
        report.reporters().size(),
        report.gaps().stream()
            .map(
                g ->
                    new Gap(
                        g.service(),
                        g.enforcer(),
                        Moments.format(g.from()),
                        Moments.format(g.to())))
            .toList(),
        report.total().uncounted(),
        report.completeness().unreached(),
        report.reportedUntil().map(Moments::format).orElse(null),
        report.keptFromMillis() > 0
            ? Moments.format(Instant.ofEpochMilli(report.keptFromMillis()))
            : null,
        report.reporters().stream().filter(reporter -> !reporter.hasRollCall()).count());
  }
}
