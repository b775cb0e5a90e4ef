package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restarts while the third copy is away. */
class RejoiningTest extends Failovers {
  /** Whoever opens a pipe that nobody reads waits for ever, as for a disk that hangs. */
  @Test
  void primaryWithASickDiskHandsOverAndComesBackAsAStandby() throws Exception {
    Node sick = primary(nodes);
    String lineage = run(sick, LINEAGE);
    shell("mkfifo %s; mv %1$s %s", dir.resolve("pipe"), sick.server().dir().resolve("probe"));

    eventually(() -> Files.readString(sick.keeper().launch().log()).contains("its disk is slow"));
    write(without(sick));
    awaitServing(nodes);
    assertThat(run(primary(nodes), LINEAGE)).isEqualTo(lineage);
  }

  @Test
  void eitherOfTwoCopiesComesBackOnceWithTheDiskThatLeft() throws Exception {
    Node away = primary(nodes);
    String lineage = run(away, LINEAGE);
    List<Node> two = without(away);
    away.keeper().kill();
    write(two);

    for (boolean leads : List.of(true, false, true)) {
      Node restarted =
          two.stream().filter(node -> isPrimary(node) == leads).findAny().orElseThrow();
      restarted.keeper().stop();
      restarted.keeper().start();
      write(two);
      awaitServing(two);
    }
    assertThat(run(primary(two), LINEAGE)).isEqualTo(lineage);

    // A snapshot of the stopped copy has a farewell too, and lacks what was written since.
    Node old;
    Path farewell;
    byte[] earlier;
    do {
      old = primary(two);
      farewell = old.server().data().resolve("pmesh_farewell");
      old.keeper().stop();
      earlier = Files.readAllBytes(farewell);
      old.keeper().start();
      write(two);
    } while (!isPrimary(old));
    old.keeper().kill();
    Files.write(farewell, earlier);
    old.keeper().start();
    eventually(() -> two.stream().allMatch(node -> node.server().reaches(node.server().address())));
    await().during(Duration.ofSeconds(2)).until(() -> two.stream().noneMatch(this::isPrimary));

    away.keeper().start();
    write(nodes);
  }
}
