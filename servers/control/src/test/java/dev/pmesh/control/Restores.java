package dev.pmesh.control;

import static dev.pmesh.control.Policies.TIGHT;

import dev.pmesh.protocol.admin.AdminClient;
import dev.pmesh.protocol.wire.CommitRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What is left from before a restore of the roots, or happened since their backup. */
abstract class Restores {
  static final Duration TERM = Duration.ofSeconds(2);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  static void powerCut(Plane plane) {
    plane.roots.forEach(root -> plane.node(root).kill());
    plane.roots.forEach(plane::start);
    plane.awaitWhole();
  }

  List<String> backUp(Plane plane) throws IOException {
    Path backup = Files.write(dir.resolve("backup"), plane.admin.backup().toByteArray());
    return List.of("--restore", backup.toString());
  }

  static void startFrom(Plane plane, List<String> restore) {
    plane.start("c0", plane.folder("c0"), restore);
    plane.start("c1");
    plane.start("c2");
    plane.awaitWhole();
  }

  static long resume(Plane plane) {
    return resume(plane, TIGHT);
  }

  static void resumeWithoutAudit(Plane plane, String policy) {
    var resume = CommitRequest.newBuilder().setChange(AdminClient.change(policy)).setResume(true);
    plane.admin.apply(resume.setWithoutAudit(true).build(), step -> {});
  }

  static void loseRootsAndRestore(Plane plane, List<String> restore) throws IOException {
    plane.roots.forEach(root -> plane.node(root).kill());
    for (String root : plane.roots) {
      Plane.wipe(plane.folder(root).resolve("root"));
    }
    startFrom(plane, restore);
  }

  static long resume(Plane plane, String policy) {
    var resume = CommitRequest.newBuilder().setChange(AdminClient.change(policy)).setResume(true);
    return plane.admin.apply(resume.build(), step -> {}).getVersion();
  }
}
