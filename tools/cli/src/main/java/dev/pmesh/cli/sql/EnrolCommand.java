package dev.pmesh.cli.sql;

import com.google.common.base.CharMatcher;
import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.TextFile;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.jdbc.DatabaseCheck;
import dev.pmesh.jdbc.Enrolment;
import dev.pmesh.jdbc.Enrolment.Enrolled;
import dev.pmesh.jdbc.Roles;
import dev.pmesh.jdbc.UnusableTables;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Set;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh sql enrol}. */
@Command(
    name = "enrol",
    description = {
      "Put a database's tables under the guard, with the rows that they have, and make its roles"
          + " follow the policy.",
      "Run it again after adding tables."
    })
public final class EnrolCommand implements Subcommand {
  @Parameters(paramLabel = "NAME", description = "A name that no other database or shard has.")
  private String name;

  @Option(
      names = "--service",
      paramLabel = "NAME",
      split = ",",
      description = "Also admit services that the policy covers only by a name with *.")
  private List<String> services = List.of();

  @Option(
      names = "--table",
      paramLabel = "TABLE",
      description = "Enrol only this table. Repeatable.")
  private Set<String> only = Set.of();

  @Option(
      names = "--login",
      paramLabel = "ROLE",
      description = "Let guards log in as this role of yours, beside the owner. Repeatable.")
  private List<String> logins = List.of();

  @Option(names = "--shut-out", paramLabel = "ROLE", description = "Undo that. Repeatable.")
  private List<String> formerLogins = List.of();

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "First run this DDL as the operator, in one transaction.")
  private @Nullable Path schema;

  @Mixin private DatabaseOptions database;
  @Mixin private ControlOptions control;
  @Mixin private Output output;

  private record Report(
      List<String> enrolled,
      List<String> withoutSource,
      List<String> shutOut,
      List<String> unusable,
      List<String> problems) {}

  @Override
  public Integer call() throws IOException, SQLException {
    Report report;
    try (AdminClient admin = control.client(Role.OPERATOR)) {
      Policy policy = admin.policy();
      report = enrol(database.primary(control), admin, policy);
    }
    report.withoutSource.forEach(
        table ->
            output.note(table + " has rows, which are blocked until the policy's sources list it"));
    report.shutOut.forEach(
        role -> output.note("shut out " + role + ": it is no service of the policy"));
    report.unusable.forEach(output::note);
    report.problems.forEach(problem -> output.note("warning: " + problem));
    output.result(report, "Tables enrolled in " + name + ": " + report.enrolled.size());
    return OK;
  }

  private Report enrol(DataSource primary, AdminClient admin, Policy policy)
      throws IOException, SQLException {
    Registry registry = new RemoteRegistry(admin.registry());
    try (Connection operator = primary.getConnection()) {
      if (schema != null) {
        run(schema, operator);
      }
      List<Enrolled> tables;
      try {
        tables = Enrolment.enrol(operator, name, primary::getConnection, registry, policy, only);
      } catch (IllegalArgumentException | SQLException e) {
        if (schema != null) {
          output.note(schema + " has run, so leave out --schema when you try again.");
        }
        throw e;
      }
      boolean nobodyIsErased =
          policy.rules().consent().names().isEmpty() || repeatErasures(operator);
      Policy followed;
      do {
        followed = admin.policy();
        Enrolment.followSinks(operator, registry, followed, nobodyIsErased);
      } while (followed.version() != admin.version());
      Roles.admit(operator, services);
      for (String login : logins) {
        Roles.admitLogin(operator, login);
      }
      for (String login : formerLogins) {
        Roles.shutOutLogin(operator, login);
      }
      return new Report(
          tables.stream().map(Enrolled::table).toList(),
          tables.stream()
              .filter(
                  table ->
                      table.hadRows()
                          && policy.source(Qualifier.database(name), table.table()).isEmpty())
              .map(Enrolled::table)
              .toList(),
          Roles.follow(operator, policy),
          UnusableTables.find(operator, policy),
          DatabaseCheck.problems(operator, policy, List.of(), registry));
    }
  }

  /** A restored dump needs an enrolment, and no vouch. True if nobody is erased. */
  private boolean repeatErasures(Connection operator) throws SQLException {
    if (control.credentials(Role.ADMIN).identity().role() != Role.ADMIN) {
      output.note("If these rows are from a dump, have an admin run: pmesh consent erase --again");
      return false;
    }
    try (Decisions admin = new Decisions(control)) {
      return !admin.repeatErasures(operator, output);
    }
  }

  private static void run(Path script, Connection operator) throws IOException, SQLException {
    // The driver sends all the statements before it lets the server commit any.
    try (Statement statement = operator.createStatement()) {
      statement.execute(
          CharMatcher.is('\uFEFF')
              .trimLeadingFrom(TextFile.read(script, ExplainCommand.MAX_SCHEMA_BYTES)));
    } catch (SQLException e) {
      throw new SQLException(script + ": " + e.getMessage(), e.getSQLState(), e);
    }
  }
}
