package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The stores tell the roots that they went back. */
class WitnessedRootsTest extends WholeSite {
  @Test
  void controlNodesThatAreAllRolledBackInPlaceAreSuspendedUntilAResume() throws Exception {
    up(0, 1);
    apply("matchmaking, ads");
    List<Place> control = cluster.places(Kind.CONTROL);
    snapshotInAPowerCut(control);
    eventually(() -> apply("matchmaking"));
    awaitWitnessed(cluster.places(Kind.DATABASE));

    kill(cluster.places());
    rollBack(control);
    start(cluster.places());
    eventually(() -> assertThat(admin.status().getSuspended()).isTrue());

    cluster.awaitReady();
    pmesh(0, "policy", "apply", dir.resolve("policy.yaml").toString(), "--resume");
    awaitWitnessed(cluster.places(Kind.DATABASE));
    assertThat(admin.status().getSuspended()).isFalse();
  }
}
