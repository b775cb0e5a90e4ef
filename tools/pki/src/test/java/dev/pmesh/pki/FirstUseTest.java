package dev.pmesh.pki;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.FirstUse;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only one root of a name can prove that it is the first, whatever is on the disks. */
class FirstUseTest {
  @TempDir Path dir;

  @Test
  void eachNameHasOneProof() {
    Credentials first = issue("c0", "first");

    assertThat(FirstUse.take(first)).isTrue();
    assertThat(FirstUse.take(issue("c1", "other"))).isTrue();
    assertThat(FirstUse.take(first)).isFalse();
    assertThat(FirstUse.handDown(issue("c0", "second"))).isEmpty();
  }

  /** No file changes here, so each start finds the disk as it was before the first. */
  @Test
  void onlyTheChildThatIsHandedTheProofHasIt() throws IOException {
    Credentials root = issue("c0", "first");
    Map<String, String> proof = FirstUse.handDown(root);

    assertThat(takeInChild(root, Map.of())).isEqualTo("false");
    assertThat(takeInChild(issue("c1", "other"), proof)).isEqualTo("false");
    assertThat(takeInChild(root, proof)).isEqualTo("true");
    assertThat(takeInChild(root, FirstUse.handDown(root))).isEqualTo("false");
  }

  @Test
  void aProofFromAnotherParentIsVoid() throws IOException {
    Credentials root = issue("c0", "first");

    var saved = Maps.transformValues(FirstUse.handDown(root), word -> "99999999" + word);

    assertThat(takeInChild(root, saved)).isEqualTo("false");
  }

  @Test
  void aProcessThatVouchesForTheAuthorityHasOne() throws IOException {
    assertThat(takeInChild(issue("c0", "first"), Map.of("VOUCH", dir.resolve("ca").toString())))
        .isEqualTo("true");
  }

  private Credentials issue(String root, String folder) {
    return Authority.open(dir.resolve("ca"))
        .issue(new Identity(Role.CONTROL, root), dir.resolve(folder));
  }

  private static String takeInChild(Credentials root, Map<String, String> environment)
      throws IOException {
    ProcessBuilder child =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Root.class.getName(),
            root.dir().toString());
    child.environment().putAll(environment);
    return new String(child.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  static final class Root {
    private Root() {}

    public static void main(String[] args) {
      Optional.ofNullable(System.getenv("VOUCH"))
          .ifPresent(folder -> Authority.open(Path.of(folder)).vouchUnused());
      System.out.print(FirstUse.take(Credentials.load(Path.of(args[0]))));
    }
  }
}
