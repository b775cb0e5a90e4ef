package dev.pmesh.cli.sql;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.jdbc.Correction;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh sql correct}. */
@Command(
    name = "correct",
    description = {
      "Lower labels that were stored wrongly, with a declassifier that the owners have approved.",
      "The table is locked meanwhile, and the audit gets a record first."
    })
public final class CorrectCommand implements Subcommand {
  @Parameters(paramLabel = "TABLE", description = "As the policy names it.")
  private String table;

  @Option(
      names = "--declassifier",
      required = true,
      paramLabel = "NAME",
      description = "What to apply.")
  private String declassifier;

  @ArgGroup(multiplicity = "1")
  private Rows rows;

  @ArgGroup(multiplicity = "1")
  private User user;

  @Mixin private DatabaseOptions database;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  static final class Rows {
    @Option(
        names = "--key",
        paramLabel = "KEY",
        description = "A row's first key column. Repeatable.")
    private @Nullable List<String> keys;

    @Option(names = "--all", description = "All rows and tombstones, and the table's own labels.")
    boolean all;
  }

  static final class User {
    @Option(
        names = "--as",
        paramLabel = "SERVICE",
        description = "A service of the local cluster that may use it.")
    private String service;

    @Option(
        names = "--service-credentials",
        paramLabel = "DIR",
        description = "Or such a service's credentials.")
    private @Nullable Path credentials;
  }

  @Override
  public Integer call() throws SQLException {
    Path credentials =
        user.credentials != null
            ? user.credentials
            : control.cluster().credentials(new Identity(Role.SERVICE, user.service)).dir();
    try (Connection operator = database.connect(control);
        Enforcer enforcer = Enforcer.connect(credentials, control.addresses())) {
      Correction correction = new Correction(enforcer, operator, declassifier);
      long count = rows.keys == null ? correction.table(table) : correction.rows(table, rows.keys);
      output.result(Map.of("corrected", count), "Labels corrected in " + table + ": " + count);
    }
    return OK;
  }
}
