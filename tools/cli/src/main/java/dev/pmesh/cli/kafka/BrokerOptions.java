package dev.pmesh.cli.kafka;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.cluster.Topology;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A mixin that says where the Kafka clusters are, and as whom a command speaks to stores. */
public final class BrokerOptions {
  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "A Kafka cluster's brokers, in place of the local cluster's. May be repeated.")
  private @Nullable List<String> bootstrap;

  @Option(
      names = "--operator",
      paramLabel = "DIR",
      description = "An operator's credentials, in place of the local cluster's.")
  private @Nullable Path operator;

  public boolean given() {
    return bootstrap != null;
  }

  /** The bootstrap servers of each cluster. */
  public List<String> clusters(ControlOptions control) {
    if (bootstrap != null) {
      return bootstrap;
    }
    Topology topology = control.cluster().topology();
    return IntStream.range(0, topology.shape().queues())
        .mapToObj(queue -> topology.queue(queue).bootstrap())
        .toList();
  }

  public Credentials operator(ControlOptions control) {
    return operator != null
        ? Credentials.load(operator)
        : control.cluster().credentials(Role.OPERATOR);
  }
}
