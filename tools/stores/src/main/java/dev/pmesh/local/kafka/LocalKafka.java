package dev.pmesh.local.kafka;

import dev.pmesh.local.Child;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** A whole Kafka cluster on loopback and free ports, for tests and benchmarks. */
public final class LocalKafka implements AutoCloseable {
  private static final int HEAP_MB = 384;

  private final KafkaCluster cluster;
  private final Path dir;
  private final List<Child> nodes = new ArrayList<>();

  private LocalKafka(KafkaCluster cluster, Path dir) {
    this.cluster = cluster;
    this.dir = dir;
  }

  /**
   * Starts the processes and returns without waiting for them to serve.
   *
   * @param issuer gives credentials that are valid for 127.0.0.1
   */
  public static LocalKafka start(Path dir, int brokers, Function<Identity, Credentials> issuer) {
    List<BrokerAddress> addresses =
        Stream.generate(BrokerAddress::loopback).limit(brokers).toList();
    LocalKafka kafka = new LocalKafka(new KafkaCluster("kafka", addresses), dir);
    Credentials credentials = issuer.apply(new Identity(Role.STORE, "kafka"));
    for (int i = 0; i < brokers; i++) {
      kafka.nodes.add(
          Child.start(kafka.cluster.launch(i, kafka.folder(i), credentials, List.of(), HEAP_MB)));
    }
    return kafka;
  }

  public String bootstrap() {
    return cluster.bootstrap();
  }

  public Child broker(int index) {
    return nodes.get(index);
  }

  /** Everything that one node has on disk. */
  public Path folder(int index) {
    return dir.resolve("kafka-" + index);
  }

  /** Kills the brokers. A graceful stop would have the last ones wait for a quorum that is gone. */
  @Override
  public void close() {
    nodes.forEach(Child::kill);
  }
}
