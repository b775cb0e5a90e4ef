package dev.pmesh.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadsTest extends Restores {
  /** A snapshot follows each 4,096 entries, and has every member's choices. */
  @Test
  void readsCauseNoSnapshotAndSeeEachCommitFromEveryRoot() throws Exception {
    try (Plane plane = new Plane(dir, 3, TERM)) {
      List<AdminClient> roots = plane.roots.stream().map(plane::patient).toList();
      plane.admin.apply(Policies.TIGHT);
      List<Path> before = snapshots(plane);

      for (int turn = 0; turn < 3; turn++) {
        long version = roots.get(turn).commit(Policies.TIGHT + "# " + turn).getVersion();
        roots.parallelStream()
            .forEach(
                root ->
                    assertThat(IntStream.range(0, 500).mapToObj(i -> root.version()))
                        .containsOnly(version));
      }

      assertThat(snapshots(plane)).isNotEmpty().isEqualTo(before);
    }
  }

  private static List<Path> snapshots(Plane plane) throws IOException {
    try (Stream<Path> files = Files.walk(plane.folder("c0").resolve("root"))) {
      return files.filter(file -> file.getParent().endsWith("sm")).sorted().toList();
    }
  }
}
