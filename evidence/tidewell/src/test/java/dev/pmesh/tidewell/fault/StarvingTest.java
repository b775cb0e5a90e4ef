package dev.pmesh.tidewell.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.stores.Child;
import dev.pmesh.stores.Launch;
import dev.pmesh.tidewell.plan.Spot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StarvingTest {
  @TempDir Path dir;

  @Test
  void aProcessAndItsChildAreStoppedForTheirShareOfTheTimeAndThenRunOn() throws Exception {
    try (Child child = startWithAChild()) {
      long descendant = child.handle().children().findAny().orElseThrow().pid();
      Undo undo = Starving.start(node(child), 0.6);

      assertThat(shareStopped(child.pid())).isBetween(0.35, 0.85);
      assertThat(shareStopped(descendant)).isBetween(0.35, 0.85);
      undo.run();
      assertThat(shareStopped(child.pid()) + shareStopped(descendant)).isZero();
    }
  }

  @Test
  void itDoesNotWakeWhatAnotherFaultHasPaused() throws Exception {
    try (Child child = startWithAChild()) {
      Node node = node(child);
      Undo undo = Starving.start(node, 0.1);
      node.pause();
      undo.run();

      await().until(() -> isStopped(child.pid()));
      assertThat(shareStopped(child.pid())).isOne();
    }
  }

  private Child startWithAChild() {
    Child child = Child.start(new Launch("idle", List.of("sh", "-c", "sleep 300; true"), dir));
    await().until(() -> child.handle().children().findAny().isPresent());
    return child;
  }

  private static Node node(Child child) {
    return new Node(new Spot("idle", Spot.Kind.SERVICES, "", 0, List.of(), null), "", child);
  }

  private static double shareStopped(long pid) throws IOException, InterruptedException {
    int stopped = 0;
    for (int sample = 0; sample < 1000; sample++, Thread.sleep(4)) {
      stopped += isStopped(pid) ? 1 : 0;
    }
    return stopped / 1000.0;
  }

  private static boolean isStopped(long pid) throws IOException {
    return Files.readString(Path.of("/proc/" + pid + "/stat")).contains(") T ");
  }
}
