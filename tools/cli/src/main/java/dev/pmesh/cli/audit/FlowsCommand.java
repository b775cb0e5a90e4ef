package dev.pmesh.cli.audit;

import dev.pmesh.audit.query.FlowReport;
import dev.pmesh.audit.report.FlowsView;
import dev.pmesh.audit.report.Moments;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh audit flows}. */
@Command(
    name = "flows",
    description = {
      "List where data went, and where it was blocked, from the enforcers' counts.",
      "Also shows what a policy in shadow would have decided otherwise, and marks gaps."
    })
public final class FlowsCommand implements Subcommand {
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Parameters(
      arity = "0..1",
      paramLabel = "CATEGORY",
      description = "Only this category and those below it.")
  private @Nullable String category;

  @Option(
      names = "--destination",
      paramLabel = "NAME",
      description = "Only flows to this destination.")
  private @Nullable String destination;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      defaultValue = "1h",
      converter = Moment.class,
      description = "From this time on: " + Moment.FORMS + " (default: ${DEFAULT-VALUE}).")
  private Instant since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      defaultValue = "0s",
      converter = Moment.class,
      description = "Before this time (default: now).")
  private Instant until;

  @Override
  public Integer call() {
    Moments.requireSpan(since, until);
    try (AuditSession session = AuditSession.open(control)) {
      FlowReport report = session.reader().flows(since, until);
      FlowsView view =
          FlowsView.of(report, session.names(output, category != null), category, destination);
      output.result(view, FlowText.flows(view));
      return AuditSession.exitCode(report.completeness(), output);
    }
  }
}
