package dev.pmesh.cli.control;

import dev.pmesh.cli.sql.Databases;
import dev.pmesh.jdbc.StandbyCheck;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.ClusterStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh status}. */
@Command(
    name = "status",
    description = {
      "Show versions held, leases, who delays a fence, and databases that cannot commit.",
      "Exits 1 if anything is amiss."
    })
public final class StatusCommand extends AdminCommand {
  @Mixin private Databases databases;

  @Option(
      names = "--operator",
      paramLabel = "DIR",
      description = "An operator's credentials for --database, in place of the local cluster's.")
  private @Nullable Path operator;

  @Override
  int run(AdminClient admin) {
    ClusterStatus status = admin.status();
    List<String> problems = databaseProblems(admin);
    Map<String, Object> fields = Fields.of(status);
    fields.put("databaseProblems", problems);
    String below = problems.isEmpty() ? "" : "\n\n" + String.join("\n", problems);
    output.result(fields, StatusText.of(status) + below);
    return StatusText.healthy(status) && problems.isEmpty() ? OK : FAILED;
  }

  private List<String> databaseProblems(AdminClient admin) {
    List<String> examined =
        databases.given().isEmpty() && control.reachesLocal()
            ? Databases.local(control)
            : databases.given();
    return examined.parallelStream().flatMap(servers -> problems(servers, admin).stream()).toList();
  }

  private List<String> problems(String servers, AdminClient admin) {
    Credentials credentials =
        operator != null
            ? Credentials.load(operator)
            : control.cluster().credentials(Role.OPERATOR);
    return Databases.examine(
            servers,
            credentials,
            admin,
            (shard, primary) -> StandbyCheck.problem(primary).stream().toList())
        .stream()
        .map(problem -> "PostgreSQL at " + servers + ": " + problem)
        .toList();
  }
}
