package dev.pmesh.stores.kafka;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.witness.RootsOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A Kafka cluster whose nodes are each a broker and a KRaft controller. Node ids are indexes. */
public record KafkaCluster(String name, List<BrokerAddress> brokers) {
  /** Begins the line in which a node logs why it waits for an operator. */
  public static final String HELD = "Not starting, because nodes";

  public KafkaCluster {
    brokers = List.copyOf(brokers);
    if (brokers.isEmpty()) {
      throw new IllegalArgumentException("Kafka cluster " + name + " has no brokers");
    }
  }

  /** The value of a client's {@code bootstrap.servers}. */
  public String bootstrap() {
    return brokers.stream().map(BrokerAddress::client).collect(joining(","));
  }

  /**
   * The command that runs one node, whether {@code dir} is new, used or restored. A node waits for
   * its peers, so start them all before waiting for any.
   *
   * @param credentials of a store, issued for the node's host
   * @param roots the addresses of the control plane's, which tell it if its disk went back
   */
  public Launch launch(
      int index, Path dir, Credentials credentials, List<String> roots, int heapMb) {
    if (credentials.identity().role() != Role.STORE) {
      throw new IllegalArgumentException(
          "a broker needs a store's certificate, not " + credentials.identity());
    }
    List<String> args = new ArrayList<>();
    args.add(name);
    args.add(Integer.toString(index));
    args.add(dir.toAbsolutePath().toString());
    args.add(credentials.dir().toString());
    brokers.forEach(broker -> args.add(broker.toString()));
    // One broker's pause for garbage holds up every write that it copies.
    List<String> options = List.of("-XX:+UseParallelGC", RootsOption.of(roots));
    return Jvm.launch(name + "-" + index, dir, heapMb, options, BrokerMain.class.getName(), args);
  }

  List<Integer> others(int self) {
    return ids().stream().filter(id -> id != self).toList();
  }

  Set<Integer> ids() {
    return IntStream.range(0, brokers.size()).boxed().collect(toSet());
  }
}
