package dev.pmesh.cli.cluster;

import dev.pmesh.cli.Output;
import dev.pmesh.cli.Subcommand;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.kafka.BrokerAddress;
import dev.pmesh.stores.kafka.KafkaCluster;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code pmesh node broker}. */
@Command(name = "broker", description = "Run one Kafka broker until it is stopped.")
public final class BrokerCommand implements Subcommand {
  @Mixin private NodeOptions node;
  @Mixin private Output output;

  @Option(names = "--queue", required = true, description = "The Kafka cluster's name.")
  private String queue;

  @Option(
      names = "--brokers",
      required = true,
      split = ",",
      paramLabel = "HOST/PORT/PORT/PORT",
      description = "All its brokers, each with a client, a controller and a status port.")
  private List<String> brokers;

  @Option(names = "--index", required = true, description = "This one's place in them, from 0.")
  private int index;

  @Option(
      names = "--roots",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The control plane's roots, which tell it if its disk went back in time.")
  private List<String> roots;

  @Option(names = "--heap-mb", description = "The heap (default: ${DEFAULT-VALUE}).")
  private int heapMb = 1024;

  @Override
  public Integer call() {
    if (index < 0 || index >= brokers.size()) {
      throw new IllegalArgumentException("--index must be in 0.." + (brokers.size() - 1));
    }
    var cluster = new KafkaCluster(queue, brokers.stream().map(BrokerAddress::parse).toList());
    Child broker =
        Child.start(cluster.launch(index, node.dir(), node.credentials(), roots, heapMb));
    output.note("Logging to " + broker.launch().log());
    return broker.exitCode() == 0 ? OK : FAILED;
  }
}
