package dev.pmesh.cli.sql;

import com.google.common.collect.Maps;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.cluster.RunCommand;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.jdbc.Loader;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh sql write}. */
@Command(
    name = "write",
    description = {
      "Declare a label, run a program that writes past the guard under it, and exit with its code.",
      "The audit gets a record first. The program gets the database in PGHOST and the like, and"
          + " the declaration in PGOPTIONS."
    },
    footer = "%nFor example: pmesh sql write --table cities --public -- psql -f cities.sql")
public final class WriteCommand implements Subcommand {
  @Option(
      names = "--table",
      paramLabel = "TABLE",
      description = "A table that it writes. Repeatable. With --public, the default is all.")
  private List<String> tables = List.of();

  @ArgGroup(multiplicity = "1")
  private Declared declared;

  @Option(
      names = "--only-rows",
      description =
          "State that it is no secret which rows are written. Only they gain the label, and not"
              + " every read of their table.")
  private boolean onlyRows;

  @Parameters(
      arity = "1..*",
      paramLabel = "COMMAND",
      description = "The program and its arguments, after --.")
  private List<String> command;

  @Mixin private DatabaseOptions database;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  static final class Declared {
    @Option(
        names = "--category",
        paramLabel = "NAME",
        description = "A category of anything that the writes depend on. Repeatable.")
    private List<String> categories = List.of();

    @Option(names = "--public", description = "They depend on nothing labelled.")
    boolean isPublic;
  }

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (tables.isEmpty() && !declared.isPublic) {
      throw new IllegalArgumentException("name each table that gains the label with --table");
    }
    try (Connection operator = database.connect(control);
        Decisions admin = new Decisions(control)) {
      ProcessBuilder program = new ProcessBuilder(command).inheritIO();
      program.environment().putAll(database.environment(control, operator));
      Loader loader = declare(operator, admin);
      String option = "-c " + Loader.SETTING + "=" + loader.declaration();
      program.environment().merge("PGOPTIONS", option, (given, own) -> given + " " + own);
      int code = RunCommand.run(program);
      try {
        loader.end();
      } catch (SQLException e) {
        // As after a restore. The declaration still ends with this connection.
        output.note("Columns that it rewrote stay refused: " + e.getMessage());
      } catch (RefusedException e) {
        output.note(
            "What it wrote stands, but until a service next writes, a rollback of it can pass for"
                + " a crash: "
                + e.getMessage());
      }
      return code;
    }
  }

  private Loader declare(Connection operator, Decisions admin) throws SQLException {
    Policy policy = admin.policy();
    Label label = policy.label(declared.categories);
    Loader loader = new Loader(operator, admin.registry(), policy, admin.who(), admin::record);
    Map<String, Label> labels =
        Maps.toMap(tables.isEmpty() ? loader.tables() : tables, table -> label);
    if (onlyRows) {
      loader.declareRows(labels);
    } else {
      loader.declare(labels);
    }
    output.note("Declared (audit id " + admin.firstId() + ")");
    return loader;
  }
}
