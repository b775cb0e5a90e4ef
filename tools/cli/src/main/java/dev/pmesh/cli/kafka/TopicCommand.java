package dev.pmesh.cli.kafka;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.enforcer.internal.audit.AuditClient;
import dev.pmesh.enforcer.link.RemoteRegistry;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.TopicAdmin;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.protocol.Cell;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.AuditId;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** What the commands that record an admin's decision about a topic have in common. */
abstract class TopicCommand implements Subcommand {
  record Decided(String topic, String decision, String auditId) {}

  @Parameters(paramLabel = "TOPIC", description = "The topic.")
  private String topic;

  @Mixin private ControlOptions control;
  @Mixin private BrokerOptions kafka;
  @Mixin private Output output;

  abstract void decide(TopicAdmin admin, Policy policy);

  @Override
  public final Integer call() {
    Credentials admin = control.credentials(Role.ADMIN);
    List<Decided> decided = new ArrayList<>();
    try (AdminClient client = control.client(admin)) {
      Policy policy = client.policy();
      List<Cell> cells = client.cells();
      try (Brokers brokers = kafka.connect(control, home());
          AuditClient audit = new AuditClient(admin, () -> cells)) {
        Consumer<String> record =
            words -> {
              AuditId id = audit.append(event(admin, policy, words)).join();
              decided.add(new Decided(topic, words, id.toString()));
            };
        decide(
            new TopicAdmin(brokers, new RemoteRegistry(client.registry()), record, topic), policy);
      }
    }
    decided.forEach(
        d -> output.result(d, topic + ": " + d.decision() + " (audit id " + d.auditId() + ")"));
    return OK;
  }

  private AuditEvent event(Credentials admin, Policy policy, String words) {
    return new AuditEvent(
            AuditEvent.Kind.DECISION,
            policy.source(Qualifier.TOPIC, topic).orElse(null),
            admin.identity().toString(),
            topic,
            words,
            policy.version(),
            "",
            List.of(),
            1)
        .namedBy(policy);
  }

  /** The one Kafka cluster that has the topic. */
  private String home() {
    List<String> homes = kafka.clusters(control).stream().filter(this::hasTopic).toList();
    if (homes.size() != 1) {
      throw new IllegalArgumentException(
          homes.isEmpty()
              ? "no Kafka cluster has a topic " + topic
              : "several Kafka clusters have " + topic + ": choose one with --bootstrap " + homes);
    }
    return homes.get(0);
  }

  private boolean hasTopic(String bootstrap) {
    try (Brokers brokers = kafka.connect(control, bootstrap)) {
      return brokers.topics().contains(topic);
    }
  }
}
