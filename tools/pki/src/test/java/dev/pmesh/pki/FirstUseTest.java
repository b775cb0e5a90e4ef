package dev.pmesh.pki;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.protocol.tls.FirstUse;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only one root of a name can prove that it is the first, whatever is copied. */
class FirstUseTest {
  @TempDir Path dir;

  @Test
  void eachNameHasOneProof() throws IOException {
    assertThat(issue("ca", "c0", "first").isProved()).isTrue();
    assertThat(issue("ca", "c1", "other").isProved()).isTrue();
    assertThat(issue("ca", "c0", "second").isProved()).isFalse();
  }

  @Test
  void aCopyOfUnusedCredentialsHasNone() throws Exception {
    FirstUse first = issue("ca", "c0", "first");
    copy("first", "second");

    assertThat(new FirstUse(dir.resolve("second")).isProved()).isFalse();
    assertThat(first.isProved()).isTrue();
  }

  @Test
  void aBackupThatGetsTheSameInodeHasNone() throws Exception {
    FirstUse first = issue("ca", "c0", "first");
    copy("first", "backup");

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              copy("backup/.", "first");
              assertThat(first.isProved()).isFalse();
            });
  }

  @Test
  void aCopyOfTheAuthorityGivesNone() throws Exception {
    var unused = Authority.open(dir.resolve("ca"));
    copy("ca", "by-hand");
    Authority.copy(dir.resolve("ca"), dir.resolve("by-up"));

    assertThat(issue("by-hand", "c0", "second").isProved()).isFalse();
    assertThat(issue("by-up", "c0", "third").isProved()).isFalse();
    assertThat(issue("ca", "c0", "first").isProved()).isTrue();
  }

  @Test
  void aCopyThatIsVouchedForGivesOne() throws IOException {
    var unused = Authority.open(dir.resolve("ca"));
    Authority.copy(dir.resolve("ca"), dir.resolve("copy"));

    Authority.open(dir.resolve("copy")).vouchUnused();
    assertThat(issue("copy", "c0", "first").isProved()).isTrue();
    Authority.open(dir.resolve("copy")).vouchUnused();
    assertThat(issue("copy", "c0", "second").isProved()).isFalse();
  }

  private FirstUse issue(String authority, String root, String folder) {
    Authority.open(dir.resolve(authority))
        .issue(new Identity(Role.CONTROL, root), dir.resolve(folder));
    return new FirstUse(dir.resolve(folder));
  }

  private void copy(String from, String to) throws IOException, InterruptedException {
    Process cp = new ProcessBuilder("cp", "-a", from, to).directory(dir.toFile()).start();
    assertThat(cp.waitFor()).isZero();
  }
}
