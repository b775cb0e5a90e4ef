package dev.pmesh.cluster;

import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.console.ConsoleMain;
import dev.pmesh.control.NodeJvm;
import dev.pmesh.protocol.internal.link.KeptRevocations;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.FirstUse;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Jvm;
import dev.pmesh.stores.Launch;
import dev.pmesh.stores.SharedClasses;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.stores.postgres.RevokedClients;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The command line of each node of a topology. */
record Launches(Topology topology, ClusterFolder folder) {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int CONTROL_HEAP_MB = CORES > 2 ? 1024 : 384;
  private static final int BROKER_HEAP_MB = CORES > 2 ? 1024 : 384;

  Launch control(Place node) {
    List<String> args = new ArrayList<>();
    args.add("--name=" + node.name());
    args.add("--dir=" + dataDir(node));
    args.add("--credentials=" + credentials(Role.CONTROL, node).dir());
    args.add("--roots=" + members(topology.roots()));
    args.add("--lease-ms=" + topology.shape().leaseMs());
    if (topology.shape().reserveMs() != Shape.DEFAULT_RESERVE_MS) {
      args.add("--reserve-ms=" + topology.shape().reserveMs());
    }
    args.add("--web-port=" + node.ports().get(1));
    if (node.group() >= 0) {
      args.add("--cell=cell" + node.group());
      args.add("--wardens=" + members(topology.group(Kind.CONTROL, node.group())));
    }
    return Jvm.launch(
        node.name(),
        folder.nodeDir(node),
        CONTROL_HEAP_MB,
        SharedClasses.of(ConsoleMain.class.getName()).isPresent()
            ? NodeJvm.SHALLOW_INLINING
            : NodeJvm.options(folder.nodeDir(node)),
        ConsoleMain.class.getName(),
        args);
  }

  Map<String, String> firstUse(Place node) {
    return FirstUse.handDown(credentials(Role.CONTROL, node));
  }

  Launch broker(Place node) {
    int index = topology.group(Kind.BROKER, node.group()).indexOf(node);
    return topology
        .queue(node.group())
        .launch(
            index,
            folder.nodeDir(node),
            credentials(Role.STORE, node),
            topology.rootAddresses(),
            BROKER_HEAP_MB);
  }

  PostgresNode database(Place node) {
    List<String> others =
        topology.group(Kind.DATABASE, node.group()).stream()
            .map(Place::name)
            .filter(name -> !name.equals(node.name()))
            .toList();
    Credentials store = credentials(Role.STORE, node);
    return PostgresNode.of(
            node.name(), folder.nodeDir(node), node.host(), node.ports().get(0), store)
        .standbyNames(others);
  }

  /** No backup has the revocations, and a server with no keeper may have missed some. */
  void passOnRevocations(PostgresNode database) {
    try {
      for (Place node : topology.nodes()) {
        if (node.kind() == Kind.CONTROL) {
          new RevokedClients(database).prepare(new KeptRevocations(dataDir(node)).all());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot give " + database.name() + " the revoked certificates: " + e.getMessage(), e);
    }
  }

  private Path dataDir(Place control) {
    return folder.nodeDir(control).resolve("data");
  }

  private Credentials credentials(Role role, Place node) {
    return folder.credentials(new Identity(role, node.name()), node.host());
  }

  private static String members(List<Place> nodes) {
    return nodes.stream()
        .map(node -> node.name() + "=" + node.address())
        .collect(Collectors.joining(","));
  }
}
