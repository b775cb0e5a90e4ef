package dev.pmesh.cli.control;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Topology;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Expiring;
import dev.pmesh.protocol.wire.Revocations;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.stores.postgres.RevokedClients;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A local cluster's servers that have no keeper, and so never call a control node. */
record KeeperlessDatabases(ClusterFolder folder) {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Returns once all but the excused refuse these certificates, also after their next start. */
  void shutOut(Revocations all, List<String> excused) {
    servers()
        .parallel()
        .filter(node -> !excused.contains(node.name()))
        .forEach(node -> shutOut(all, node));
  }

  /** Those of this machine whose credentials, as they have loaded them, end soon. */
  List<Expiring> expiring() {
    List<Expiring> all = new ArrayList<>();
    for (Place node : servers().toList()) {
      Path conf = folder.nodeDir(node).resolve("conf");
      if (Files.isReadable(conf.resolve("key.pem"))) {
        var holder = Expiring.newBuilder().setRole(Role.STORE.unit()).setName(node.name());
        Credentials.load(conf)
            .nearingEnd()
            .ifPresent(end -> all.add(holder.setAtMillis(end.toEpochMilli()).build()));
      }
    }
    return all;
  }

  private Stream<Place> servers() {
    Topology topology = folder.topology();
    return topology.nodes().stream()
        .filter(
            node -> node.kind() == Place.Kind.DATABASE && topology.copies(node.group()).isEmpty());
  }

  private void shutOut(Revocations all, Place node) {
    var own = folder.credentials(new Identity(Role.STORE, node.name()), node.host());
    var server =
        new RevokedClients(
            PostgresNode.of(
                node.name(), folder.nodeDir(node), node.host(), node.ports().get(0), own));
    long end = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      try {
        server.prepare(all);
        server.shutOut(all);
        return;
      } catch (IOException e) {
        if (System.nanoTime() - end > 0) {
          throw Status.DEADLINE_EXCEEDED
              .withDescription(
                  "the revocation is committed, but not yet confirmed by "
                      + node.name()
                      + ": "
                      + e.getMessage())
              .asRuntimeException();
        }
        Uninterruptibles.sleepUninterruptibly(PAUSE);
      }
    }
  }
}
