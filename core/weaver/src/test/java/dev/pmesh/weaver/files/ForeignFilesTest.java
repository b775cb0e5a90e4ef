package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.contentOf;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import java.io.FileOutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that a program with no enforcer has put in a listed place. */
@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ForeignFilesTest {
  @TempDir Path dir;
  private GuardedProcess app;
  private Path matches;
  private Path ads;
  private Label forMatchmaking;

  @BeforeEach
  void start() throws Exception {
    matches = Files.createDirectory(dir.resolve("matches"));
    ads =
        Files.createSymbolicLink(dir.resolve("ads"), Files.createDirectory(dir.resolve("volume")));
    app = new GuardedProcess("file:" + matches + "/*", "matchmaking", "file:" + ads + "/*", "ads");
    forMatchmaking = app.mesh.policy().label(List.of(), List.of("matchmaking"));
  }

  @AfterEach
  void stop() {
    app.close();
  }

  private Path copyOfAFaith() throws Exception {
    Path original = matches.resolve("original");
    Path copy = matches.resolve("copy");
    app.withFaith(() -> Files.writeString(original, FAITH));
    assertThat(new ProcessBuilder("cp", original.toString(), copy.toString()).start().waitFor())
        .isZero();
    return copy;
  }

  private Label labelOf(Path file) throws Exception {
    return app.labelAfter(() -> Files.readString(file));
  }

  @Test
  void aCopyServesOnlyThePurposesOfItsPlace() throws Exception {
    Path copy = copyOfAFaith();
    assertThat(labelOf(copy)).isEqualTo(forMatchmaking);
    Path leaked = ads.resolve("list");
    for (Step leak :
        List.<Step>of(
            () -> Files.writeString(leaked, Files.readString(copy)),
            () -> Files.copy(copy, leaked),
            () -> Files.move(copy, leaked))) {
      assertThatThrownBy(() -> app.labelAfter(leak)).hasCauseInstanceOf(BlockedException.class);
    }
    assertThat(leaked).doesNotExist();
    app.labelAfter(() -> Files.writeString(matches.resolve("used"), Files.readString(copy)));
    assertThat(contentOf(matches.resolve("used"))).isEqualTo(FAITH);
  }

  @Test
  void aPublicLineAtItsEndDoesNotMakeItPublic() throws Exception {
    Path copy = copyOfAFaith();
    app.inPublic(() -> Files.writeString(copy, "home", APPEND));
    assertThat(labelOf(copy)).isEqualTo(forMatchmaking);
  }

  private static void shell(String script, Path from, Path to) throws Exception {
    Process child =
        new ProcessBuilder("sh", "-c", script, "sh", from.toString(), to.toString()).start();
    assertThat(child.waitFor()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp $1 $2", "cp -p $1 $2", "cat $1 >> $2"})
  void whatAProgramWritesOverAPublicFileServesOnlyThePurposesOfItsPlace(String script)
      throws Exception {
    Path faith = copyOfAFaith();
    Path file = Files.writeString(matches.resolve("report"), "home");
    assertThat(labelOf(file)).isEqualTo(Label.PUBLIC);
    shell(script, faith, file);
    assertThat(labelOf(file)).isEqualTo(forMatchmaking);
    assertThatThrownBy(() -> app.labelAfter(() -> Files.move(file, ads.resolve("list"))))
        .hasCauseInstanceOf(BlockedException.class);
    app.inPublic(() -> Files.writeString(file, "home", APPEND));
    assertThat(labelOf(file)).isEqualTo(forMatchmaking);
  }

  @Test
  void aChangeOfAFileThatWasCopiedOrMovedInOutlivesARename() throws Exception {
    Path faith = copyOfAFaith();
    Path outside = Files.writeString(dir.resolve("outside"), "home");
    for (Path file :
        List.of(
            Files.copy(outside, matches.resolve("copied")),
            Files.move(outside, matches.resolve("moved")))) {
      shell("cp $1 $2", faith, file);
      assertThat(labelOf(Files.move(file, Path.of(file + ".old")))).isEqualTo(forMatchmaking);
    }
  }

  @Test
  void aStoredSealOfVersionOneIsRead() throws Exception {
    Path file = Files.writeString(matches.resolve("report"), "home");
    Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
    assertThat(labelOf(file)).isEqualTo(forMatchmaking);
    Files.setAttribute(file, "user:pmesh.seal.3b9aca00.3b9aca00.4", new byte[0]);
    assertThat(labelOf(file)).isEqualTo(Label.PUBLIC);
  }

  @Test
  void changesByServicesAndAWholeCopyLeaveAFilePublic() throws Exception {
    Path source = Files.writeString(dir.resolve("source"), "home");
    Path file = matches.resolve("shared");
    try (FileOutputStream lasting = new FileOutputStream(file.toFile(), true)) {
      for (int i = 0; i < 200; i++) {
        lasting.write('a');
        Files.writeString(file, "b", APPEND);
      }
      assertThat(labelOf(file)).isEqualTo(Label.PUBLIC);
    }
    try (FileChannel to = FileChannel.open(file, WRITE)) {
      to.truncate(3);
    }
    try (FileChannel from = FileChannel.open(source);
        FileChannel to = FileChannel.open(file, WRITE)) {
      from.transferTo(0, 4, to);
    }
    shell("cp -a $1 $2", file, matches.resolve("backup"));
    assertThat(labelOf(file)).isEqualTo(Label.PUBLIC);
    assertThat(labelOf(matches.resolve("backup"))).isEqualTo(Label.PUBLIC);
  }

  private void rewrite(String way, Path file) throws Exception {
    switch (way) {
      case "write" -> Files.writeString(file, "away");
      case "stream" -> {
        try (var out = new FileOutputStream(file.toFile())) {
          out.write('a');
        }
      }
      case "copy" ->
          Files.copy(Files.writeString(dir.resolve("source"), "away"), file, REPLACE_EXISTING);
      case "emptied by a program" -> {
        shell(": > $2", file, file);
        Files.writeString(file, "away", APPEND);
      }
      default -> new FileOutputStream(file.toFile()).close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"write", "stream", "copy", "emptied by a program", "left empty"})
  void aPublicFileThatAServiceWritesAnewStaysPublic(String way) throws Exception {
    Path outside = Files.writeString(dir.resolve("outside"), "home");
    Files.setLastModifiedTime(outside, FileTime.fromMillis(1000));
    Path file = Files.move(outside, matches.resolve("report"));
    app.inPublic(() -> rewrite(way, file));
    assertThat(labelOf(file)).isEqualTo(Label.PUBLIC);
    shell("cp $1 $2", copyOfAFaith(), file);
    assertThat(labelOf(file)).isEqualTo(forMatchmaking);
  }

  @Test
  void whatAServicePutsThereInPublicStaysPublic() throws Exception {
    Path outside = Files.writeString(dir.resolve("outside"), "home");
    Path folder = Files.createDirectory(dir.resolve("folder"));
    Files.writeString(folder.resolve("inside"), "home");
    for (Path file :
        List.of(
            Files.writeString(matches.resolve("written"), "home"),
            Files.copy(outside, matches.resolve("copied")),
            Files.move(outside, matches.resolve("moved")),
            Files.move(folder, matches.resolve("folder")).resolve("inside"),
            Files.createFile(matches.resolve("empty")))) {
      assertThat(labelOf(file)).as("%s", file).isEqualTo(Label.PUBLIC);
    }
  }

  @Test
  void aListedSymbolicLinkCoversTheFolderThatItLeadsTo() throws Exception {
    Path real = dir.resolve("volume/list");
    new ProcessBuilder("echo", "ann").redirectOutput(real.toFile()).start().waitFor();
    assertThat(app.mesh.policy().purposes(labelOf(real))).hasValue(List.of("ads"));
  }

  @Test
  void anEntryForAllFilesLeavesTheSystemsAndTheCredentialsPublic() throws Exception {
    Path other = Files.writeString(dir.resolve("other"), "ann");
    app.mesh.apply(GuardedProcess.policy("file:/*", "matchmaking"));
    assertThat(labelOf(other)).isEqualTo(forMatchmaking);
    assertThat(labelOf(Path.of(System.getProperty("java.home"), "release")))
        .isEqualTo(Label.PUBLIC);
    assertThat(app.labelAfter(() -> Credentials.load(app.enforcer.credentials().dir())))
        .isEqualTo(Label.PUBLIC);
  }
}
