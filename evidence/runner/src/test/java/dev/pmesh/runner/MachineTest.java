package dev.pmesh.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MachineTest {
  private static final String SEGMENTS = "/proc/sysvipc/shm";
  private static final String ODD_SIZE = "424243";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobsSharedMemoryEndsWithIt(boolean faults, @TempDir Path root) throws Exception {
    assumeTrue(new ProcessBuilder("unshare", "--ipc", "true").start().waitFor() == 0, "not root");
    String leak = "ipcmk --shmem " + ODD_SIZE + " && cat " + SEGMENTS;

    Outcome outcome =
        new Machine(root, Map.of())
            .run(new Job("leak", root, List.of("sh", "-c", leak)), faults, List.of());

    assertThat(outcome.log()).content().contains(" " + ODD_SIZE + " ");
    assertThat(Files.readAllLines(Path.of(SEGMENTS)))
        .noneMatch(line -> line.contains(" " + ODD_SIZE + " "));
  }
}
