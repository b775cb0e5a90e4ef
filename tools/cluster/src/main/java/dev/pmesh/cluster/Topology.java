package dev.pmesh.cluster;

import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.stores.kafka.BrokerAddress;
import dev.pmesh.stores.kafka.KafkaCluster;
import dev.pmesh.stores.keeper.Copy;
import dev.pmesh.stores.keeper.Shard;
import java.util.List;
import java.util.Optional;

/** Every node of a cluster, with its machine and ports. */
public record Topology(int format, Shape shape, List<Place> nodes) {
  static final int FORMAT = 1;

  /** It adds {@code database_hosts}, and is written only where that is set. */
  private static final int SHARING_FORMAT = 2;

  public Topology {
    if (format != FORMAT && format != SHARING_FORMAT) {
      throw new IllegalArgumentException("format " + format + " is not known to this release");
    }
    nodes = List.copyOf(nodes);
  }

  /**
   * Places the nodes on the hosts in turn, so that replicas are on different machines. With a first
   * port, every machine works out the same topology.
   */
  public static Topology of(Shape shape) {
    int format = shape.databaseHosts() == 0 ? FORMAT : SHARING_FORMAT;
    return new Topology(format, shape, new Placer(shape).placeAll());
  }

  public List<Place> roots() {
    return nodes.stream().filter(Place::root).toList();
  }

  /** What stores are given to find the witness of their disks. */
  public List<String> rootAddresses() {
    return roots().stream().map(Place::address).toList();
  }

  /** The wardens of a cell, the brokers of a queue, or the servers of a shard. */
  public List<Place> group(Kind kind, int group) {
    return nodes.stream().filter(node -> node.kind() == kind && node.group() == group).toList();
  }

  /** What enforcers and commands are given to find the control plane. */
  public List<String> controlAddresses() {
    return nodes.stream().filter(node -> node.kind() == Kind.CONTROL).map(Place::address).toList();
  }

  /** Where the control nodes serve the console, the JSON API, metrics and health. */
  public List<String> webAddresses() {
    return nodes.stream()
        .filter(node -> node.kind() == Kind.CONTROL)
        .map(node -> node.host() + ":" + port(node, 1))
        .toList();
  }

  public KafkaCluster queue(int index) {
    return new KafkaCluster(
        "queue" + index,
        group(Kind.BROKER, index).stream()
            .map(b -> new BrokerAddress(b.host(), port(b, 0), port(b, 1), port(b, 2)))
            .toList());
  }

  /** The addresses of a shard's servers. */
  public List<String> shard(int index) {
    if (index < 0 || index >= shape.shards()) {
      throw new IllegalArgumentException("no shard " + index + ": there are " + shape.shards());
    }
    return group(Kind.DATABASE, index).stream().map(Place::address).toList();
  }

  /** A shard's three copies, unless it has one server, or the two of an earlier release. */
  public Optional<Shard> copies(int index) {
    List<Place> servers = group(Kind.DATABASE, index);
    return servers.size() != Shard.COPIES
        ? Optional.empty()
        : Optional.of(
            new Shard(
                servers.stream()
                    .map(s -> new Copy(s.name(), s.host(), port(s, 0), port(s, 1)))
                    .toList()));
  }

  private static int port(Place node, int index) {
    return node.ports().get(index);
  }
}
