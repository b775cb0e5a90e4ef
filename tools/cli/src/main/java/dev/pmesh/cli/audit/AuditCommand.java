package dev.pmesh.cli.audit;

import dev.pmesh.audit.query.Completeness;
import dev.pmesh.audit.report.RecordView;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.policy.Policy;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code pmesh audit}. */
@Command(
    name = "audit",
    subcommands = {ExportCommand.class, FlowsCommand.class},
    description = {
      "List blocks and declassifications, newest first.",
      "Takes an auditor. Exit code 3 means that some warden did not answer."
    })
public final class AuditCommand implements Subcommand {
  private static final int MAX_LIMIT = 100_000;

  @Spec private CommandSpec command;
  @Mixin private ControlOptions control;
  @Mixin private Filters filters;
  @Mixin private Output output;

  @Option(
      names = "--limit",
      paramLabel = "N",
      defaultValue = "50",
      description = "The most records to list (default: ${DEFAULT-VALUE}).")
  private int limit;

  @Override
  public Integer call() {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new ParameterException(
          command.commandLine(),
          "--limit must be from 1 to " + MAX_LIMIT + "; 'pmesh audit export' has no limit");
    }
    try (AuditSession session = AuditSession.open(control)) {
      Policy names = session.names(output, filters.needsNames());
      List<RecordView> found = new ArrayList<>();
      Completeness completeness =
          session
              .reader()
              .search(
                  filters.search(names).newestFirst(true).pageSize(limit + 1),
                  next -> found.add(RecordView.of(next, names)) && found.size() <= limit);
      print(found.subList(0, Math.min(limit, found.size())));
      if (found.isEmpty()) {
        filters.misspelling(names).ifPresent(hint -> output.note("Is it misspelt? " + hint + "."));
      } else if (found.size() > limit) {
        output.note("There are older records: raise --limit, or use 'pmesh audit export'.");
      }
      return AuditSession.exitCode(completeness, output);
    }
  }

  private void print(List<RecordView> records) {
    if (records.isEmpty()) {
      output.note("No record matches.");
    } else if (output.json()) {
      records.forEach(view -> output.result(view, ""));
    } else {
      Table table = new Table().row("TIME", "ID", "KIND", "FROM", "TO", "LABEL");
      for (RecordView view : records) {
        String label =
            view.kind().equals("consent") ? "" : FlowText.label(view.categories(), view.purposes());
        table.row(view.time(), view.id(), view.kind(), view.source(), view.destination(), label);
      }
      output.out().println(table);
    }
  }
}
