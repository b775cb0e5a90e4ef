package dev.pmesh.protocol.internal.will;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class WillFolderTest {
  private static final long LINEAGE = 7;

  @TempDir Path dir;

  @Test
  void onlyTheOriginalWillOfADeadProcessOpens() throws Exception {
    WillFolder folder = new WillFolder(dir.resolve("wills"));
    WillFolder elsewhere = new WillFolder(dir.resolve("copy"));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    Process testator =
        new ProcessBuilder(java, "-cp", classes, Testator.class.getName(), dir + "/wills").start();
    String will;
    try {
      assertThat(testator.inputReader().readLine()).isEqualTo("made");
      will = folder.list(LINEAGE).get(0);
      Files.copy(dir.resolve("wills").resolve(will), dir.resolve("copy").resolve(will));

      assertThat(folder.open(will)).isEmpty();
      assertThat(elsewhere.open(will)).isEmpty();
    } finally {
      testator.destroyForcibly().waitFor();
    }
    assertThat(folder.open(will)).contains(List.of(11L, 13L));
    assertThat(folder.list(LINEAGE + 1)).isEmpty();
  }

  @Test
  void aProcessThatReadsItsOwnWillIsStillAlive() throws IOException {
    Path wills = dir.resolve("wills");
    new WillFolder(wills).add(LINEAGE, 11);
    WillFolder second = new WillFolder(wills);
    String will = second.list(LINEAGE).get(0);

    assertThat(Files.readAllBytes(wills.resolve(will))).hasSize(Long.BYTES);
    assertThat(second.open(will)).isEmpty();
  }

  @Test
  void aFolderInWhichOthersCouldForgeWillsIsRefused() throws IOException {
    Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThatThrownBy(() -> new WillFolder(dir)).hasMessageContaining("mode 0700");
  }

  static final class Testator {
    private Testator() {}

    public static void main(String[] args) throws IOException {
      WillFolder folder = new WillFolder(Path.of(args[0]));
      folder.add(LINEAGE, 11);
      folder.add(LINEAGE, 13);
      System.out.println("made");
      System.exit(System.in.read());
    }
  }
}
