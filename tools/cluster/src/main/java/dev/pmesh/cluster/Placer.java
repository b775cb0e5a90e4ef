package dev.pmesh.cluster;

import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.stores.Ports;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Gives each node of a shape a name, the next host in turn, and ports. */
final class Placer {
  private static final int REPLICAS = 3;

  private final Shape shape;
  private final List<Place> nodes = new ArrayList<>();
  private final Map<String, Integer> portsUsed = new HashMap<>();
  private int firstDatabase;

  Placer(Shape shape) {
    this.shape = shape;
  }

  List<Place> placeAll() {
    if (shape.roots() == REPLICAS && shape.cells() == 1) {
      replicas("control", Kind.CONTROL, 0, true, REPLICAS);
    } else if (shape.roots() > 0) {
      replicas("root", Kind.CONTROL, -1, true, shape.roots());
      for (int cell = 0; cell < shape.cells(); cell++) {
        replicas("cell" + cell, Kind.CONTROL, cell, false, REPLICAS);
      }
    }
    for (int queue = 0; queue < shape.queues(); queue++) {
      replicas("queue" + queue, Kind.BROKER, queue, false, shape.brokers());
    }
    firstDatabase = nodes.size();
    for (int shard = 0; shard < shape.shards(); shard++) {
      replicas("shard" + shard, Kind.DATABASE, shard, false, shape.standby() ? REPLICAS : 1);
    }
    return nodes;
  }

  private void replicas(String prefix, Kind kind, int group, boolean root, int count) {
    // A control node's second port serves the console and the metrics, and a database's its keeper.
    int portCount =
        switch (kind) {
          case CONTROL -> 2;
          case BROKER -> 3;
          case DATABASE -> count > 1 ? 2 : 1;
        };
    for (int replica = 0; replica < count; replica++) {
      String host = shape.hosts().get(turn(kind, group, replica) % shape.hosts().size());
      List<Integer> ports = Stream.generate(() -> nextPort(host)).limit(portCount).toList();
      nodes.add(new Place(prefix + "-" + replica, kind, group, root, host, ports));
    }
  }

  /**
   * A shard's first copy starts as its primary, so shards that share machines overlap in a ring.
   */
  private int turn(Kind kind, int group, int replica) {
    return kind == Kind.DATABASE && shape.databaseHosts() > 0
        ? firstDatabase + (group + replica) % shape.databaseHosts()
        : nodes.size();
  }

  private int nextPort(String host) {
    return shape.firstPort() == 0
        ? Ports.free()
        : shape.firstPort() + portsUsed.merge(host, 1, Integer::sum) - 1;
  }
}
