package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies whose disks are old or empty. */
class LostDisksTest extends Failovers {
  @Test
  void oldDiskDoesNotOutvoteTheOnlyOtherCopyOfACommit() throws Exception {
    Node first = primary(nodes);
    Node behind = without(first).get(0);
    Node rolledBack = without(first).get(1);
    Path data = rolledBack.server().dir();
    rolledBack.keeper().pause();
    shell("cp -a %s %s", data, dir.resolve("snapshot"));
    rolledBack.keeper().resume();
    behind.keeper().kill();
    write(List.of(first));

    first.keeper().kill();
    rolledBack.keeper().kill();
    shell("rm -r %1$s; mv %2$s %1$s", data, dir.resolve("snapshot"));
    // As on a snapshot that was taken before a keeper had read it.
    Files.createFile(data.resolve("whole"));
    Files.createFile(behind.server().dir().resolve("whole"));
    rolledBack.keeper().start();
    behind.keeper().start();
    List<Node> two = without(first);
    eventually(() -> two.stream().allMatch(node -> node.server().reaches(node.server().address())));
    await().during(Duration.ofSeconds(2)).until(() -> two.stream().noneMatch(this::isPrimary));
    first.keeper().start();
    write(nodes);
  }

  @Test
  void standbyWhoseDataIsTakenAwayStopsConfirmingAndIsRebuilt() throws Exception {
    Node first = primary(nodes);
    Node emptied = without(first).get(0);
    shell("mv %s %s", emptied.server().data(), dir.resolve("bad"));
    eventually(() -> emptied.server().hasData());
    awaitServing(nodes);
    write(nodes);
    eventually(() -> run(emptied, "SELECT count(*) FROM t").equals("" + rows));

    // The folder stays, with nothing in it or with too little to start.
    for (String part : List.of("*", "postgresql.auto.conf")) {
      emptied.keeper().stop();
      shell("rm -r %s/%s", emptied.server().data(), Path.of(part));
      emptied.keeper().start();
      awaitServing(nodes);
    }
  }

  @Test
  void anEmptyFolderMakesNoDatabaseWhileTheOthersMissTheirData() throws Exception {
    nodes.parallelStream().forEach(node -> node.keeper().stop());
    shell("mv %s %s", nodes.get(0).server().dir(), dir.resolve("lost"));
    List<Node> unmounted = nodes.subList(1, 3);
    for (Node node : unmounted) {
      shell("mv %s %s", node.server().data(), node.server().dir().resolve("disk"));
    }
    nodes.forEach(node -> node.keeper().start());
    eventually(
        () ->
            nodes.stream()
                .anyMatch(
                    n -> n.server().hasData() || n.keeper().logTail().contains("Mount the disks")));
    assertThat(nodes).noneMatch(node -> node.server().hasData());

    nodes.forEach(node -> node.keeper().kill());
    for (Node node : unmounted) {
      shell("mv %s %s", node.server().dir().resolve("disk"), node.server().data());
    }
    nodes.forEach(node -> node.keeper().start());
    write(nodes);
  }
}
