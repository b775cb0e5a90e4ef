package dev.pmesh.cli.doctor;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.cli.control.ExpiryWarnings;
import dev.pmesh.cli.kafka.BrokerOptions;
import dev.pmesh.cli.kafka.TopicNames;
import dev.pmesh.cli.keyed.KeyedStores;
import dev.pmesh.cli.sql.Databases;
import dev.pmesh.cli.trino.LakeDoctor;
import dev.pmesh.cluster.TrinoPlan;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.jdbc.DatabaseCheck;
import dev.pmesh.jdbc.UnusableTables;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.KafkaDoctor;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.ClusterStatus;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh doctor}. A store that cannot be examined counts as a problem. */
@Command(
    name = "doctor",
    description =
        "Fail if data in Kafka, PostgreSQL, Redis or S3 can be read past the guard, or can lose its label, or if a database cannot commit.")
public final class DoctorCommand implements Subcommand {
  /** What is unusable is refused, and so safe: it is shown, but is no problem. */
  record Finding(String store, List<String> problems, List<String> unusable) {}

  @Option(
      names = "--as",
      paramLabel = "DIR",
      description =
          "Also try to read and write with these credentials, and no guard. May be repeated.")
  private List<Path> clients = new ArrayList<>();

  @Mixin private Databases databases;
  @Mixin private KeyedStores keyed;
  @Mixin private ControlOptions control;
  @Mixin private BrokerOptions kafka;
  @Mixin private Output output;

  @Override
  public Integer call() {
    Policy policy = control.policy();
    boolean named = kafka.given() || keyed.given() || !databases.given().isEmpty();
    List<Finding> findings = new ArrayList<>();
    if (kafka.given() || !named) {
      kafka.clusters(control).forEach(cluster -> findings.add(examineKafka(cluster, policy)));
    }
    (named ? databases.given() : Databases.local(control))
        .forEach(servers -> findings.add(examineDatabase(servers, policy)));
    keyed
        .examine(policy, !named)
        .forEach(it -> findings.add(new Finding(it.store(), it.problems(), it.conditions())));
    if (!named && control.local()) {
      TrinoPlan.of(control.cluster())
          .ifPresent(
              plan ->
                  findings.add(
                      new Finding(
                          "The lake", LakeDoctor.problems(control.cluster(), plan), List.of())));
    }
    findings.forEach(this::print);
    boolean sound = findings.stream().allMatch(finding -> finding.problems().isEmpty());
    return examineCertificates() && sound ? OK : FAILED;
  }

  /** Whether none has expired. */
  private boolean examineCertificates() {
    try (AdminClient admin = control.client(Role.ADMIN)) {
      ClusterStatus status = ExpiryWarnings.withLocalDatabases(admin.status(), control);
      ExpiryWarnings.of(status).forEach(output::note);
      return !ExpiryWarnings.anyExpired(status);
    }
  }

  private Finding examineKafka(String bootstrap, Policy policy) {
    List<String> problems = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    try (Brokers brokers = kafka.connect(control, bootstrap)) {
      KafkaDoctor doctor = new KafkaDoctor(brokers, policy);
      problems.addAll(doctor.problems());
      problems.addAll(TopicNames.problems(control, brokers.topics()));
      conditions.addAll(doctor.conditions());
      if (kafka.usesCertificates()) {
        plainClients(policy)
            .forEach(client -> problems.addAll(doctor.problemsFor(client, bootstrap)));
      }
    } catch (KafkaException e) {
      problems.add("cannot be examined: " + e.getMessage());
    }
    return new Finding("Kafka at " + bootstrap, problems, conditions);
  }

  /**
   * An admin has no enforcer and needs no ACL, so it shows what any stranger may do. A local
   * cluster also lends a service's certificate, which shows what a forgotten wrapper lets through.
   */
  private List<Credentials> plainClients(Policy policy) {
    List<Credentials> all = new ArrayList<>(List.of(control.credentials(Role.ADMIN)));
    clients.forEach(folder -> all.add(Credentials.load(folder)));
    if (control.reachesLocal()) {
      policy.destinations(Kind.SERVICE).stream()
          .filter(name -> !name.endsWith("*"))
          .findFirst()
          .ifPresent(
              name -> all.add(control.cluster().credentials(new Identity(Role.SERVICE, name))));
    }
    return all;
  }

  private Finding examineDatabase(String servers, Policy policy) {
    List<String> unusable = new ArrayList<>();
    try (AdminClient admin = control.client(Role.ADMIN)) {
      List<String> problems =
          Databases.examine(
              servers,
              () -> kafka.operator(control),
              admin,
              (shard, operator) -> {
                List<DataSource> unguarded =
                    plainClients(policy).stream()
                        .filter(
                            client ->
                                client.identity().role() == Role.SERVICE
                                    && !Databases.isUrl(servers))
                        .map(client -> shard.primary(Databases.source(servers, () -> client)))
                        .toList();
                List<String> found =
                    DatabaseCheck.problems(
                        operator, policy, unguarded, new RemoteRegistry(admin.registry()));
                unusable.addAll(UnusableTables.find(operator, policy));
                unusable.addAll(DatabaseCheck.limits(operator));
                return found;
              });
      return new Finding("PostgreSQL at " + Databases.name(servers), problems, unusable);
    }
  }

  private void print(Finding finding) {
    output.result(
        finding,
        finding.problems().isEmpty()
            ? finding.store() + ": only enforcers and operators can read labelled data"
            : finding.store() + ":\n  " + String.join("\n  ", finding.problems()));
    finding.unusable().forEach(table -> output.note(finding.store() + ": " + table));
  }
}
