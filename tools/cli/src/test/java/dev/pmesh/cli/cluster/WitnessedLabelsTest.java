package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.enforcer.BlockedException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** It needs a JVM of its own, in which no earlier enforcer's labels have stuck to shared state. */
class WitnessedLabelsTest extends SiteWithNotes {
  @Test
  void labelsThatARollbackLeavesAreWitnessedToo() throws Exception {
    List<Place> copies = cluster.places(Kind.DATABASE);
    try (Client writer = new Client("app")) {
      cutPowerAfter(writer::rollBackOnASecret);
    }
    kill(copies);
    start(copies);
    cluster.awaitReady();
    // The copies have that commit, so nothing is in doubt.
    eventually(() -> assertThatThrownBy(() -> read(1)).isInstanceOf(BlockedException.class));
    assertThat(pmesh(0, "sql", "vouch")).contains("Nothing is in doubt");
  }
}
