package dev.pmesh.cli.control;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.cluster.ClusterFolder;
import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Topology;
import dev.pmesh.local.postgres.PostgresNode;
import dev.pmesh.local.postgres.RevokedClients;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.protocol.wire.Revocations;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A local cluster's servers that have no keeper, and so hear of no revocation by themselves. */
record KeeperlessDatabases(ClusterFolder folder) {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Returns once all but the excused refuse these certificates, also after their next start. */
  void shutOut(Revocations all, List<String> excused) {
    Topology topology = folder.topology();
    topology.nodes().parallelStream()
        .filter(node -> node.kind() == Place.Kind.DATABASE && !excused.contains(node.name()))
        .filter(node -> topology.copies(node.group()).isEmpty())
        .forEach(node -> shutOut(all, node));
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
