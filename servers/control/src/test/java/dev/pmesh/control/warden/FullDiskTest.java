package dev.pmesh.control.warden;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.pmesh.control.raft.StateFile;
import dev.pmesh.protocol.internal.lease.Histories;
import dev.pmesh.protocol.wire.RootState;
import dev.pmesh.protocol.wire.Stretches;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Writes of a control node's small files that fail. */
class FullDiskTest {
  /** Far more than this JVM logs. */
  private static final int LARGEST_FILE = 16 << 20;

  @TempDir Path dir;

  @Test
  void aWriteThatFailsHalfwayLeavesTheFormerFile() throws Exception {
    Path file = dir.resolve("state");
    RootState former = RootState.newBuilder().setEpoch(7).build();
    RootState large =
        former.toBuilder().setPolicy(ByteString.copyFrom(new byte[LARGEST_FILE])).build();
    StateFile.write(file, former);

    limitFiles("" + LARGEST_FILE);
    try {
      assertThatThrownBy(() -> StateFile.write(file, large)).isInstanceOf(IOException.class);
    } finally {
      limitFiles("unlimited");
    }
    assertThat(StateFile.read(file)).isEqualTo(former);
    assertThat(dir.toFile().list()).containsExactly("state");
  }

  @Test
  void aPositionThatCouldNotBeWrittenIsOnceTheDiskTakesIt() throws IOException {
    Stretches history = Stretches.newBuilder().setCurrent(10).build();
    KeptPosition kept = new KeptPosition(dir, 1);
    kept.note(Histories.at(10, 5), history);
    Path inTheWay = Files.createDirectory(dir.resolve("version-1.tmp"));

    kept.note(Histories.at(10, 6), history);
    kept.catchUp();
    assertThat(new KeptPosition(dir, 1).position()).isEqualTo(Histories.at(10, 5));

    Files.delete(inTheWay);
    kept.catchUp();
    assertThat(new KeptPosition(dir, 1).position()).isEqualTo(Histories.at(10, 6));
  }

  private static void limitFiles(String bytes) throws IOException, InterruptedException {
    String self = "--pid=" + ProcessHandle.current().pid();
    assertThat(new ProcessBuilder("prlimit", self, "--fsize=" + bytes + ":").start().waitFor())
        .isZero();
  }
}
