package dev.pmesh.exits;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static dev.pmesh.testkit.contract.GuardedProcess.contentOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.FlowException;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import java.io.FileOutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data goes only to a file with one name. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class HardLinksTest {
  @TempDir Path dir;
  private GuardedProcess app;
  private Path secret;
  private Path ads;

  @BeforeEach
  void start() throws Exception {
    secret = Files.createFile(dir.resolve("matches"));
    ads = dir.resolve("ads");
    app =
        new GuardedProcess(
            "file:" + secret + "*",
            "matchmaking" + STATELESS,
            "file:" + ads + "*",
            "ads" + STATELESS,
            "export",
            "matchmaking",
            "process:cat",
            "matchmaking" + GuardedProcess.STATELESS);
  }

  @AfterEach
  void stop() {
    app.close();
  }

  private void assertRefused(Step write) {
    assertThat(FlowException.behind(catchThrowable(() -> app.withFaith(write))))
        .hasMessageContaining("hard link");
  }

  private void linkByAnotherProgram() throws Exception {
    assertThat(new ProcessBuilder("ln", secret.toString(), ads.toString()).start().waitFor())
        .isZero();
  }

  @Test
  void aLinkedFileTakesOnlyPublicDataUntilTheLinkIsGone() throws Exception {
    linkByAnotherProgram();
    app.inPublic(() -> Files.writeString(secret, "home"));
    assertRefused(() -> Files.writeString(secret, FAITH));
    assertRefused(() -> Files.writeString(secret, FAITH, APPEND));
    assertRefused(() -> new ProcessBuilder("cat", FAITH).redirectOutput(secret.toFile()).start());
    assertThat(contentOf(ads)).isEqualTo("home");
    Files.delete(ads);
    app.withFaith(() -> Files.writeString(secret, FAITH));
    assertThat(contentOf(secret)).isEqualTo(FAITH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOpenFileThatGainsALink(boolean losesItsOwnName) throws Exception {
    try (var open = new FileOutputStream(secret.toFile())) {
      Step write = () -> open.write(FAITH.getBytes(UTF_8));
      app.withFaith(write);
      linkByAnotherProgram();
      if (losesItsOwnName) {
        Files.delete(secret);
      }
      assertRefused(write);
    }
    assertThat(contentOf(ads)).isEqualTo(FAITH);
  }

  @Test
  void aSinksFile() throws Exception {
    try (FileSink sink = FileSink.open(app.enforcer, "export", secret)) {
      app.withFaith(() -> sink.writeLine("before"));
      linkByAnotherProgram();
      assertRefused(() -> sink.writeLine(FAITH));
      Files.delete(ads);
      app.withFaith(() -> sink.writeLine("after"));
    }
    assertThat(contentOf(secret)).isEqualTo("before\nafter\n");
  }

  @Test
  void aChildsOutputThatIsLinkedElsewhere() throws Exception {
    Process child = new ProcessBuilder("cat").redirectOutput(secret.toFile()).start();
    Files.createLink(ads, secret);
    Files.delete(secret);
    assertRefused(() -> child.getOutputStream().write(FAITH.getBytes(UTF_8)));
    child.waitFor();
    assertThat(ads).isEmptyFile();
  }

  @Test
  void aLinkOrMoveThatFailedBlocksNothing() throws Exception {
    Files.createFile(ads);
    assertThatThrownBy(() -> Files.createLink(ads, secret))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThatThrownBy(() -> Files.move(secret, ads))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(secret.toFile().renameTo(dir.resolve("ads-absent/list").toFile())).isFalse();
    app.withFaith(() -> Files.writeString(secret, FAITH));
    assertThat(contentOf(secret)).isEqualTo(FAITH);
  }
}
