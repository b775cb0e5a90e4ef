package dev.pmesh.cli.kafka;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.policy.Destination;
import dev.pmesh.policy.Kind;
import dev.pmesh.policy.Qualifier;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pmesh kafka create}. */
@Command(
    name = "create",
    description = "Create a topic of the policy, compacted if it says so. One that exists is kept.")
public final class CreateCommand implements Subcommand {
  private static final int MAX_PARTITIONS = 10_000;

  record Created(String topic, int partitions, String cluster) {}

  @Parameters(paramLabel = "TOPIC", description = "As the policy names it.")
  private String topic;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "How many partitions (default: ${DEFAULT-VALUE}).")
  private int partitions = 3;

  @Option(
      names = "--changelog",
      description =
          "Keep its records for ever, as keyed state needs. Also for a topic that exists.")
  private boolean changelog;

  @Mixin private ControlOptions control;
  @Mixin private BrokerOptions kafka;
  @Mixin private Output output;

  @Override
  public Integer call() {
    if (partitions < 1 || partitions > MAX_PARTITIONS) {
      throw new IllegalArgumentException("--partitions must be in 1.." + MAX_PARTITIONS);
    }
    Destination named = control.policy().destination(Qualifier.TOPIC.name(topic));
    if (named.kind() != Kind.TOPIC) {
      throw new IllegalArgumentException(
          "the policy in force has no topic " + topic + ": add it to destinations, and apply that");
    }
    String home = home();
    TopicNames.admit(control, List.of(topic));
    try (Brokers brokers = kafka.connect(control, home)) {
      if (named.compacted()) {
        brokers.createCompactedTopics(Map.of(topic, partitions));
      } else {
        brokers.createTopics(Map.of(topic, partitions));
      }
      if (changelog) {
        brokers.keepForEver(topic);
      }
      int count = brokers.ends(List.of(topic)).size();
      output.result(new Created(topic, count, home), "Partitions of " + topic + ": " + count);
    }
    return OK;
  }

  private String home() {
    List<String> clusters = kafka.clusters(control);
    if (clusters.size() != 1) {
      throw new IllegalArgumentException("name one Kafka cluster with --bootstrap " + clusters);
    }
    return clusters.get(0);
  }
}
