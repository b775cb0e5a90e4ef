package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.jdbc.Closing;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code pmesh sql close}. */
@Command(
    name = "close",
    description = {
      "Have an upgraded database turn away clients with no guard, or with an earlier one.",
      "It refuses while one is connected. Each table is locked for a moment."
    })
public final class CloseCommand implements Subcommand {
  @Mixin private DatabaseOptions database;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws SQLException {
    try (Connection operator = database.connect(control)) {
      Closing.close(operator);
    }
    output.result(Map.of("closed", true), "The database now answers only guards and operators");
    return OK;
  }
}
