package dev.pmesh.cli.control;

import dev.pmesh.cli.ControlOptions;
import dev.pmesh.protocol.wire.ClusterStatus;
import dev.pmesh.protocol.wire.Expiring;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The credentials that control nodes know to expire soon. */
public final class ExpiryWarnings {
  private ExpiryWarnings() {}

  /** Adds a local cluster's databases that have no keeper to tell of them. */
  public static ClusterStatus withLocalDatabases(ClusterStatus status, ControlOptions control) {
    if (!control.reachesLocal() || status.getNodesCount() == 0) {
      return status;
    }
    ClusterStatus.Builder whole = status.toBuilder();
    whole.getNodesBuilder(0).addAllExpiring(new KeeperlessDatabases(control.cluster()).expiring());
    return whole.build();
  }

  /** A line for each, the soonest first. */
  public static List<String> of(ClusterStatus status) {
    return all(status).map(ExpiryWarnings::line).toList();
  }

  public static boolean anyExpired(ClusterStatus status) {
    return all(status).anyMatch(ExpiryWarnings::hasExpired);
  }

  private static Stream<Expiring> all(ClusterStatus status) {
    return status.getNodesList().stream()
        .flatMap(node -> node.getExpiringList().stream())
        .distinct()
        .sorted(Comparator.comparingLong(Expiring::getAtMillis));
  }

  private static boolean hasExpired(Expiring holder) {
    return holder.getAtMillis() < System.currentTimeMillis();
  }

  private static String line(Expiring holder) {
    return "warning: the certificate of %s %s, or its authority, %s at %s. Renew it."
        .formatted(
            holder.getRole(),
            holder.getName(),
            hasExpired(holder) ? "expired" : "expires",
            Instant.ofEpochMilli(holder.getAtMillis()));
  }
}
