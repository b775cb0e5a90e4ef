package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The roots tell a database's three copies whether a crash hid a rollback. */
class WitnessedCopiesTest extends SiteWithNotes {
  @Test
  void rowsComeBackByThemselvesAfterAPowerCut() throws Exception {
    // Like a chmod, the snapshot's links move the change time of PG_VERSION.
    snapshotInAPowerCut(cluster.places());
    cluster.awaitReady();
    eventually(() -> read(1));
    eventually(() -> assertThatThrownBy(() -> read(2)).isInstanceOf(BlockedException.class));
    assertThat(pmesh(0, "sql", "vouch")).contains("Nothing is in doubt");
  }

  @Test
  void snapshotsThatHaveTheNewestTokenAreRefused() throws Exception {
    List<Place> copies = cluster.places(Kind.DATABASE);
    snapshotInAPowerCut(copies);
    cluster.awaitReady();
    awaitWitnessed(copies);

    kill(copies);
    rollBack(copies);
    start(copies);
    cluster.awaitReady();
    eventually(
        () ->
            assertThatThrownBy(() -> read(1))
                .isInstanceOf(RefusedException.class)
                .hasMessageContaining("pmesh sql vouch"));
    assertThat(pmesh(1, "sql", "vouch")).contains("--not-rolled-back");
    assertThat(pmesh(1, "status")).contains("pmesh sql vouch");

    pmesh(0, "sql", "vouch", "--rolled-back");
    assertThatThrownBy(() -> read(1)).isInstanceOf(BlockedException.class);
  }
}
