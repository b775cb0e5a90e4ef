package dev.pmesh.audit.report;

import dev.pmesh.audit.query.FlowReport;
import java.util.List;
import java.util.Map;

/**
 * What a set of flow counts may be missing.
 *
 * @param enforcers how many enforcers reported at all
 * @param uncounted transfers that were checked, but did not fit a table of flows
 * @param unreached wardens that did not answer, with the cause
 */
public record Blindness(
    int enforcers, List<Gap> gaps, long uncounted, Map<String, String> unreached) {

  /** A time for which one enforcer's counts are missing. */
  public record Gap(String service, String enforcer, String from, String to) {}

  /** Takes them from a report. */
  public static Blindness of(FlowReport report) {
    return new Blindness(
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
        report.completeness().unreached());
  }
}
