package dev.pmesh.promisecheck.run;

import com.google.common.net.HostAndPort;
import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Shape;
import dev.pmesh.cluster.Topology;
import dev.pmesh.promisecheck.client.Site;
import dev.pmesh.promisecheck.history.Rules;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.keeper.Copy;
import dev.pmesh.stores.keeper.Shard;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Where each process runs: control nodes, brokers, databases and services take hosts in turn. */
final class Layout {
  static final List<String> DATABASES = List.of("db0", "db1", "db2");

  /** The processes that have an enforcer. */
  static final List<String> CLIENTS =
      Stream.concat(Rules.SERVICES.stream(), Stream.of(Rules.ENGINE)).toList();

  private static final String KEEPER = "-keeper";
  private static final int FIRST_PORT = 7000;

  final Topology topology;
  private final Map<String, String> addresses = new LinkedHashMap<>();
  private final String here;
  private final int firstPort;

  Layout(Options options) {
    List<String> hosts =
        options.alone() ? options.hosts : options.hosts.subList(0, options.hosts.size() - 1);
    here = options.hosts.get(options.host);
    firstPort = options.firstPort == 0 && !options.alone() ? FIRST_PORT : options.firstPort;
    topology =
        Topology.of(
            options.withLeases(
                new Shape(
                    hosts,
                    options.roots,
                    options.cells,
                    1,
                    0,
                    false,
                    Shape.DEFAULT_LEASE_MS,
                    firstPort)));
    topology.nodes().forEach(node -> addresses.put(node.name(), node.address()));
    for (String name : Stream.concat(DATABASES.stream(), Rules.SERVICES.stream()).toList()) {
      place(name, hosts.get(addresses.size() % hosts.size()));
    }
    place(Rules.ENGINE, host(DATABASES.get(0)));
    Rules.CONSUMERS.forEach(name -> place(Site.web(name), host(name)));
    DATABASES.forEach(name -> place(name + KEEPER, host(name)));
    if (options.sidecars) {
      List.of(Rules.MODEL, Site.web(Rules.MODEL), Rules.TRAINER)
          .forEach(name -> place(name, "127.0.0.1"));
    }
  }

  Shard shard() {
    return new Shard(
        DATABASES.stream()
            .map(name -> new Copy(name, host(name), port(name), port(name + KEEPER)))
            .toList());
  }

  private int port(String name) {
    return HostAndPort.fromString(address(name)).getPort();
  }

  private void place(String name, String host) {
    int port = firstPort == 0 ? Ports.free() : firstPort + 500 + addresses.size();
    addresses.put(name, host + ":" + port);
  }

  private String host(String name) {
    return HostAndPort.fromString(address(name)).getHost();
  }

  Map<String, String> addresses() {
    return Collections.unmodifiableMap(addresses);
  }

  String address(String name) {
    return Objects.requireNonNull(addresses.get(name));
  }

  Place node(String name) {
    return topology.nodes().stream()
        .filter(node -> node.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  boolean isHere(String name) {
    return host(name).equals(here);
  }

  List<String> control() {
    return names(node -> node.kind() == Place.Kind.CONTROL);
  }

  List<String> roots() {
    return names(Place::root);
  }

  List<String> wardens() {
    return names(node -> node.kind() == Place.Kind.CONTROL && node.group() >= 0);
  }

  List<String> brokers() {
    return names(node -> node.kind() == Place.Kind.BROKER);
  }

  private List<String> names(Predicate<Place> which) {
    return topology.nodes().stream().filter(which).map(Place::name).toList();
  }
}
