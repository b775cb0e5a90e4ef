package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.enforcer.spi.Registry;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.stores.Child;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A database goes back while no count of its keepers can reach the roots. */
class QuietWriterTest extends SiteWithNotes {
  @Test
  void aQuietWriterTellsOfWhatItWroteWhileTheRootsWereAway() throws Exception {
    List<Place> copies = cluster.places(Kind.DATABASE);
    try (Client writer = new Client("app")) {
      // This JVM is the operator's too.
      Exits.guard(writer.enforcer.gate()).close();
      Exits.forgetClosed();
      Registry registry = writer.enforcer.gate().registry();
      eventually(
          () -> {
            writer.run("edit-faith", "UPDATE notes SET text = 'Quaker' WHERE id = 2");
            long asked = HolderClock.nanos() - Duration.ofSeconds(4).toNanos();
            assertThat(registry.isReserved("sql/takeovers", asked)).isTrue();
          });
      byte[] before = told();
      kill(cluster.places(Kind.CONTROL));
      copies.stream().map(cluster::child).forEach(Child::pause);
      snapshot(copies);
      copies.stream().map(cluster::child).forEach(Child::resume);
      eventually(() -> writer.run("edit-faith", "UPDATE notes SET text = 'Quaker' WHERE id = 1"));
      // For longer than the keepers take to count, when they can.
      await()
          .during(Duration.ofSeconds(3))
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .untilAsserted(() -> writer.run("browse", "SELECT id FROM notes WHERE id = 1"));

      kill(copies);
      rollBack(copies);
      start(cluster.places(Kind.CONTROL));
      eventually(() -> assertThat(told()).isNotEqualTo(before));
    }
    start(copies);
    cluster.awaitReady();

    eventually(() -> assertThatThrownBy(() -> read(1)).hasMessageContaining("pmesh sql vouch"));
  }
}
