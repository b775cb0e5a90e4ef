package dev.pmesh.cli.control;

import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.admin.CellRetirement;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh control retire-cell}. */
@Command(
    name = "retire-cell",
    description = "Move a cell's enforcers and audit records elsewhere. Safe to run again.")
public final class RetireCellCommand extends AdminCommand {
  record Result(String cell, String heir) {}

  @Parameters(paramLabel = "CELL", description = "The cell to retire.")
  private String cell;

  @Option(
      names = "--into",
      required = true,
      paramLabel = "CELL",
      description = "The cell that takes its audit records.")
  private String heir;

  @Override
  int run(AdminClient admin) {
    new CellRetirement(admin, cell, heir).run(output::note);
    output.result(new Result(cell, heir), cell + " is retired, and its wardens can be stopped.");
    return OK;
  }
}
