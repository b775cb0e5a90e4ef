package dev.pmesh.stores.kafka;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** A whole Kafka cluster on loopback and free ports, for tests and benchmarks. */
public final class LocalKafka implements AutoCloseable {
  private static final int HEAP_MB = 384;

  private KafkaCluster cluster;
  private final Credentials credentials;
  private final Path dir;
  private final List<Child> nodes = new ArrayList<>();

  private LocalKafka(KafkaCluster cluster, Path dir, Credentials credentials) {
    this.credentials = credentials;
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
    Credentials credentials = issuer.apply(new Identity(Role.STORE, "kafka"));
    LocalKafka kafka = new LocalKafka(new KafkaCluster("kafka", addresses), dir, credentials);
    for (int i = 0; i < brokers; i++) {
      kafka.nodes.add(kafka.launch(i));
    }
    return kafka;
  }

  /** Starts one more broker. Each of the others must then be {@linkplain #relaunch relaunched}. */
  public void add() {
    List<BrokerAddress> more = new ArrayList<>(cluster.brokers());
    more.add(BrokerAddress.loopback());
    cluster = new KafkaCluster(cluster.name(), more);
    nodes.add(launch(nodes.size()));
  }

  /** Stops a broker in good order, and starts it with the present list. */
  public void relaunch(int index) {
    nodes.get(index).stop();
    nodes.set(index, launch(index));
  }

  private Child launch(int index) {
    return Child.start(cluster.launch(index, folder(index), credentials, List.of(), HEAP_MB));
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
