package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.jdbc.Pruning;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh sql prune}. */
@Command(
    name = "prune",
    description = {
      "Remove the tombstones of deleted rows, and have the whole table carry what they held.",
      "The table is locked meanwhile."
    })
public final class PruneCommand implements Subcommand {
  @Parameters(paramLabel = "TABLE", description = "As the policy names it.")
  private String table;

  @Option(
      names = "--category",
      paramLabel = "NAME",
      split = ",",
      description = "One that every read of the table may carry, besides those of its source.")
  private List<String> categories = List.of();

  @Mixin private DatabaseOptions database;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  @Override
  public Integer call() throws SQLException {
    Policy policy = control.policy();
    Label named = policy.label(categories);
    try (Connection operator = database.connect(control)) {
      Qualifier own = Qualifier.database(Installation.read(Access.on(operator)).name());
      Label tolerated = named.join(policy.source(own, table).orElse(Label.PUBLIC));
      long count = Pruning.prune(operator, table, tolerated);
      output.result(Map.of("pruned", count), "Tombstones removed from " + table + ": " + count);
    }
    return OK;
  }
}
