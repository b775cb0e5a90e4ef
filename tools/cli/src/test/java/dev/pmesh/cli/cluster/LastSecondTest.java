package dev.pmesh.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.cluster.Place;
import dev.pmesh.cluster.Place.Kind;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.stores.Child;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A guard bears witness to its last commit. */
class LastSecondTest extends SiteWithNotes {
  @Test
  void aWriterTellsAPowerCutFromARollbackToTheLastSecond() throws Exception {
    List<Place> copies = cluster.places(Kind.DATABASE);
    try (Client writer = new Client("app")) {
      cutPowerAfter(writer, "INSERT INTO notes VALUES (3)");
    }
    kill(copies);
    start(copies);
    cluster.awaitReady();
    eventually(() -> read(1));
    run("app", "browse", "SELECT id FROM notes WHERE id = 3");

    copies.stream().map(cluster::child).forEach(Child::pause);
    snapshot(copies);
    copies.stream().map(cluster::child).forEach(Child::resume);
    try (Client writer = new Client("app")) {
      cutPowerAfter(writer, "UPDATE notes SET text = 'Quaker' WHERE id = 1");
    }
    kill(copies);
    keepCountsInSnapshots(copies);
    rollBack(copies);
    start(copies);
    cluster.awaitReady();

    // It is blocked if a token happened to follow the write.
    eventually(
        () ->
            assertThatThrownBy(() -> read(1)).hasMessageFindingMatch("pmesh sql vouch|blocked by"));
    pmesh(0, "sql", "vouch", "--rolled-back");
    run("app", "browse", "SELECT id FROM notes WHERE id = 1");
    assertThatThrownBy(() -> read(1)).isInstanceOf(BlockedException.class);
  }
}
