package dev.pmesh.tidewell.fault;

import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.Place;
import dev.pmesh.stores.keeper.Copy;
import dev.pmesh.stores.postgres.Binaries;
import dev.pmesh.stores.postgres.PostgresNode;
import dev.pmesh.tidewell.plan.Spot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * Finds a shard's primary, and backs it up and restores it. Failing over is the shard's own job.
 */
record Replicas(Cluster cluster) {

  boolean hasCopies(Spot replica) {
    return cluster.topology().copies(place(replica).group()).isPresent();
  }

  /** Whether it is the copy whose machine keeps the shard's backups. */
  boolean isFirst(Spot replica) {
    return shardOf(replica).get(0).equals(replica.place());
  }

  void backUp(Node node, Path to) throws IOException {
    Files.createDirectories(to.getParent());
    server(node).backup(to);
  }

  void dump(Node node, Path to) throws IOException {
    if (!Binaries.find().has("pg_dump")) {
      throw new CannotInject("a dump needs an installed PostgreSQL");
    }
    Files.createDirectories(to.getParent());
    server(node).dump(to);
  }

  /** The services stay connected meanwhile, and the standbys follow by the log. */
  void loadDump(Node node, Path dump) {
    server(node).restoreDump(dump);
  }

  void restore(Node node, Path backup) {
    cluster.database(place(node.spot())).restore(backup);
  }

  private PostgresNode server(Node replica) {
    return cluster.database(primary(replica.spot()));
  }

  /** The first copy stands in while there is none. */
  Place primary(Spot replica) {
    List<Place> shard = shardOf(replica);
    String name =
        cluster
            .topology()
            .copies(place(replica).group())
            .flatMap(copies -> copies.primary(cluster.database(place(replica)).credentials()))
            .map(Copy::name)
            .orElse("");
    return shard.stream().filter(copy -> copy.name().equals(name)).findAny().orElse(shard.get(0));
  }

  private List<Place> shardOf(Spot replica) {
    return cluster.topology().group(Place.Kind.DATABASE, place(replica).group());
  }

  private static Place place(Spot spot) {
    return Objects.requireNonNull(spot.place());
  }
}
