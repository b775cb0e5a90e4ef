package dev.pmesh.cli.control;

import dev.pmesh.audit.report.Moments;
import dev.pmesh.cli.audit.Moment;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.ObservedReport;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pmesh policy observed}. */
@Command(
    name = "observed",
    description = {
      "Show what would break if the destinations that only observe enforced, and what would cure it.",
      "Exits 1 if anything would, or if the answer is incomplete."
    })
public final class ObservedCommand extends AdminCommand {
  @Option(
      names = "--since",
      paramLabel = "TIME",
      defaultValue = "24h",
      converter = Moment.class,
      description = "From this time on: " + Moment.FORMS + " (default: ${DEFAULT-VALUE}).")
  private Instant since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = Moment.class,
      description = "Before this time (default: now).")
  private @Nullable Instant until;

  @Override
  int run(AdminClient admin) {
    Moments.requireSpan(since, until);
    ObservedReport report = admin.observed(since, until);
    output.result(Fields.of(report), text(report));
    report.getDoubtsList().forEach(output::note);
    return report.getFindingsCount() + report.getDoubtsCount() == 0 ? OK : FAILED;
  }

  private String text(ObservedReport report) {
    if (report.getObservingCount() == 0) {
      return "Every destination enforces version " + report.getVersion() + ".";
    }
    List<String> lines = new ArrayList<>();
    lines.add("Only observing: " + String.join(", ", report.getObservingList()));
    lines.add(
        "Flows since %s that enforcing version %d would break: %d"
            .formatted(Moments.format(since), report.getVersion(), report.getFindingsCount()));
    report.getFindingsList().forEach(finding -> add(finding, lines));
    return String.join("\n", lines);
  }

  private static void add(ObservedReport.Finding finding, List<String> lines) {
    lines.add(
        "\n%s -> %s: %s"
            .formatted(finding.getSource(), finding.getDestination(), finding.getReason()));
    lines.add(
        "  %slast recorded %s (pmesh why %s)"
            .formatted(
                finding.getTransfers() == 0 ? "" : "transfers: " + finding.getTransfers() + ", ",
                Moments.format(Instant.ofEpochMilli(finding.getLastMillis())),
                finding.getAuditId()));
    for (ObservedReport.Origin origin : finding.getEnteredList()) {
      lines.add(
          "  " + origin.getCategory() + " came from " + String.join(", ", origin.getThroughList()));
    }
    for (ObservedReport.Line line : finding.getLinesList()) {
      lines.add(
          line.getReplaces() == 0
              ? "  Add to " + line.getSection() + ":"
              : "  In place of line " + line.getReplaces() + ":");
      lines.add("    " + line.getText());
    }
    if (!finding.getAdvice().isEmpty()) {
      lines.add("  " + finding.getAdvice());
    }
  }
}
