package dev.pmesh.tidewell.fault;

import dev.pmesh.cluster.Cluster;
import dev.pmesh.cluster.Place;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.local.postgres.Binaries;
import dev.pmesh.local.postgres.PostgresNode;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.tidewell.plan.RunClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;

/**
 * Plays the database operator. A killed or wiped replica's partner becomes the primary, and the
 * victim is rebuilt from it. A restore takes the whole shard back to the victim's backup.
 */
final class Replicas {
  private static final double PATIENCE_SECONDS = 60;

  private final Cluster cluster;
  private final RunClock clock;

  Replicas(Cluster cluster, RunClock clock) {
    this.cluster = cluster;
    this.clock = clock;
  }

  Place partner(Place replica) {
    return cluster.topology().group(Place.Kind.DATABASE, replica.group()).stream()
        .filter(other -> !other.equals(replica))
        .findFirst()
        .orElseThrow();
  }

  /** Brings a stopped replica back as the standby of its partner. */
  void rebuild(Node node) {
    Place primary = partner(place(node));
    long limit = clock.micros() + RunClock.micros(PATIENCE_SECONDS);
    while (!isPrimary(primary) && clock.micros() < limit) {
      clock.sleep(0.2);
    }
    PostgresNode database = cluster.database(place(node));
    database.cloneFrom(primary.address());
    // A wipe took its settings too, and this writes them.
    var unused = database.launch();
    node.revive();
  }

  void takeOver(Node node) {
    if (isStandby(node)) {
      PostgresNode database = cluster.database(place(node));
      database.awaitReady(node.child());
      database.promote();
    }
  }

  boolean isStandby(Node node) {
    return Files.exists(node.dir().resolve("data/standby.signal"));
  }

  void backUp(Node node, Path to) throws IOException {
    Files.createDirectories(to.getParent());
    primary(node).backup(to);
  }

  void dump(Node node, Path to) throws IOException {
    if (!Binaries.find().has("pg_dump")) {
      throw new CannotInject("a dump needs an installed PostgreSQL");
    }
    Files.createDirectories(to.getParent());
    primary(node).dump(to);
  }

  /** The services stay connected meanwhile, and the standby follows by the log. */
  void loadDump(Node node, Path dump) {
    primary(node).restoreDump(dump);
  }

  void restore(Node node, Path backup) {
    cluster.database(place(node)).restore(backup);
  }

  private PostgresNode primary(Node replica) {
    return cluster.database(isStandby(replica) ? partner(place(replica)) : place(replica));
  }

  private boolean isPrimary(Place place) {
    var source =
        Postgres.dataSource(List.of(place.address()), cluster.folder().credentials(Role.OPERATOR));
    try (Connection connection = source.getConnection()) {
      return true;
    } catch (SQLException notYet) {
      return false;
    }
  }

  private static Place place(Node node) {
    return Objects.requireNonNull(node.spot().place());
  }
}
