package dev.pmesh.cli.control;

import dev.pmesh.cli.kafka.BrokerOptions;
import dev.pmesh.cli.sql.Databases;
import dev.pmesh.jdbc.StandbyCheck;
import dev.pmesh.kafka.admin.BrokerCheck;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.ClusterStatus;
import java.nio.file.Path;
import java.util.ArrayList;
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
      "Show versions held, leases, who delays a fence, and stores that are not whole.",
      "Exits 1 if anything is amiss."
    })
public final class StatusCommand extends AdminCommand {
  @Mixin private Databases databases;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "Examine this Kafka cluster, and not the local ones. May be repeated.")
  private List<String> queues = new ArrayList<>();

  @Option(
      names = "--operator",
      paramLabel = "DIR",
      description = "An operator's credentials for the stores, in place of the local cluster's.")
  private @Nullable Path operator;

  @Option(
      names = "--formats",
      description = "List who reads each format, and not only those that an upgrade would raise.")
  private boolean allFormats;

  @Override
  int run(AdminClient admin) {
    ClusterStatus status = ExpiryWarnings.withLocalDatabases(admin.status(), control);
    List<String> ofBrokers = brokerProblems();
    List<String> problems = new ArrayList<>(databaseProblems(admin));
    Map<String, Object> fields = Fields.of(status);
    fields.put("databaseProblems", List.copyOf(problems));
    fields.put("brokerProblems", ofBrokers);
    problems.addAll(ofBrokers);
    String below = problems.isEmpty() ? "" : "\n\n" + String.join("\n", problems);
    if (status.getObservingCount() > 0) {
      below += "\n\nOnly observing: " + String.join(", ", status.getObservingList());
    }
    below += FormatsText.of(status.getFormatsList(), allFormats);
    output.result(fields, StatusText.of(status) + below);
    return StatusText.healthy(status) && problems.isEmpty() ? OK : FAILED;
  }

  private List<String> brokerProblems() {
    List<String> examined =
        queues.isEmpty() && control.reachesLocal() ? new BrokerOptions().clusters(control) : queues;
    return examined.parallelStream().flatMap(queue -> problems(queue).stream()).toList();
  }

  private List<String> problems(String bootstrap) {
    try (Brokers brokers = Brokers.connect(operator(), bootstrap)) {
      return BrokerCheck.problems(brokers).stream()
          .map(problem -> "Kafka at " + bootstrap + ": " + problem)
          .toList();
    }
  }

  private Credentials operator() {
    return operator != null
        ? Credentials.load(operator)
        : control.cluster().credentials(Role.OPERATOR);
  }

  private List<String> databaseProblems(AdminClient admin) {
    List<String> examined =
        databases.given().isEmpty() && control.reachesLocal()
            ? Databases.local(control)
            : databases.given();
    return examined.parallelStream().flatMap(servers -> problems(servers, admin).stream()).toList();
  }

  private List<String> problems(String servers, AdminClient admin) {
    return Databases.examine(
            servers,
            this::operator,
            admin,
            (shard, primary) -> StandbyCheck.problem(primary).stream().toList())
        .stream()
        .map(problem -> "PostgreSQL at " + Databases.name(servers) + ": " + problem)
        .toList();
  }
}
