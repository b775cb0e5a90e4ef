package dev.pmesh.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockFileTest {
  /** Another process can get a free number before PostgreSQL looks at the file. */
  @Test
  void aNumberStaysOnlyWhileItsProcessWorksInTheFolder(@TempDir Path data) throws Exception {
    Process server = new ProcessBuilder("cat").directory(data.toFile()).start();
    Path file = Files.writeString(data.resolve("postmaster.pid"), server.pid() + "\nthe rest");
    try {
      LockFile.forgetReusedNumber(data);
      assertThat(file).hasContent(server.pid() + "\nthe rest");
    } finally {
      server.destroyForcibly().waitFor();
    }

    LockFile.forgetReusedNumber(data);

    assertThat(file).hasContent(Integer.MAX_VALUE + "\nthe rest");
  }
}
