package dev.pmesh.control;

import static dev.pmesh.control.Policies.LOOSE;
import static dev.pmesh.control.Policies.TIGHT;
import static dev.pmesh.control.Policies.verdict;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.control.Policies.Outcome;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.CommitRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A warden's disk shows that the roots went back, though no process outlived them. */
class WardensWitnessTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  @Test
  void rootsWhoseVolumesAreAllRolledBackServeNoOldPolicy() throws Exception {
    try (Plane plane = new Plane(dir, 3, Duration.ofSeconds(2))) {
      plane.admin.apply(LOOSE);
      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Plane.copy(plane.folder(root).resolve("root"), dir.resolve("old-" + root));
      }
      plane.roots.forEach(plane::start);
      long tight = plane.admin.apply(TIGHT).getVersion();
      for (String root : plane.roots) {
        await().atMost(Plane.LONG).until(() -> versionKeptIn(plane.folder(root)) == tight);
      }

      plane.roots.forEach(root -> plane.node(root).kill());
      for (String root : plane.roots) {
        Plane.wipe(plane.folder(root).resolve("root"));
        Files.move(dir.resolve("old-" + root), plane.folder(root).resolve("root"));
      }
      plane.roots.forEach(plane::start);
      plane.awaitWhole();
      await().atMost(Plane.LONG).until(() -> plane.admin.status().getSuspended());
      assertThat(plane.roots)
          .allMatch(node -> plane.status(node).getAsWarden().getGrantMillis() == 0);

      var resume = CommitRequest.newBuilder().setChange(AdminClient.change(TIGHT)).setResume(true);
      plane.admin.apply(resume.build(), step -> {});
      Enforcer gateway = plane.enforcer("gateway");
      assertThat(verdict(gateway, "ads")).isEqualTo(Outcome.BLOCKED);
      assertThat(verdict(gateway, "ranker")).isEqualTo(Outcome.ALLOWED);
    }
  }

  private static long versionKeptIn(Path folder) throws IOException {
    try (var files = Files.newDirectoryStream(folder, "version-*[0-9a-f]")) {
      return StateFile.read(files.iterator().next()).getHistory(0).getInfo().getVersion();
    }
  }
}
