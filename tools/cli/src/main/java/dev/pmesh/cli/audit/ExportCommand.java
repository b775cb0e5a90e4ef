package dev.pmesh.cli.audit;

import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.report.Export;
import dev.pmesh.audit.report.RecordView;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.policy.Policy;
import java.io.IOException;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh audit export}. */
@Command(
    name = "export",
    description = {
      "Write all matching records, oldest first, as JSON Lines or CSV.",
      "Takes an auditor. Exit code 3 means that some warden did not answer."
    })
public final class ExportCommand implements Subcommand {
  @Mixin private ControlOptions control;
  @Mixin private Filters filters;
  @Mixin private Output output;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      defaultValue = "jsonl",
      description = "jsonl or csv (default: ${DEFAULT-VALUE}).")
  private Export format;

  @Override
  public Integer call() throws IOException {
    try (AuditSession session = AuditSession.open(control)) {
      Policy names = session.names(output, filters.needsNames());
      Consumer<RecordView> rows = (output.json() ? Export.JSONL : format).to(output.out());
      Completeness completeness =
          session
              .reader()
              .search(
                  filters.search(names).pageSize(20_000),
                  next -> {
                    rows.accept(RecordView.of(next, names));
                    return !output.out().checkError();
                  });

      return AuditSession.exitCode(completeness, output);
    }
  }
}
