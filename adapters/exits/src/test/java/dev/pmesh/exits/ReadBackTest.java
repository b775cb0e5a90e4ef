package dev.pmesh.exits;

import static dev.pmesh.exits.GuardedProcess.FAITH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.exits.GuardedProcess.Step;
import dev.pmesh.policy.Label;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Files that one request writes and another reads. */
@EnabledOnOs({OS.LINUX, OS.MAC})
@Timeout(60)
class ReadBackTest {
  @TempDir Path dir;
  private GuardedProcess app;
  private Path secret;

  @BeforeEach
  void start() throws Exception {
    app = new GuardedProcess("file:" + dir + "/matches*", "matchmaking", "export", "matchmaking");
    secret = dir.resolve("matches");
  }

  @AfterEach
  void stop() {
    app.close();
  }

  private boolean raises(Step read) throws Exception {
    boolean[] raised = {false};
    app.inPublic(
        () -> {
          read.run();
          raised[0] = !Label.PUBLIC.covers(Zone.current().label());
        });
    return raised[0];
  }

  private static List<Step> waysToRead(Path file) {
    return List.of(
        () -> Files.readString(file),
        () -> AsynchronousFileChannel.open(file).close(),
        () -> {
          try (var in = new FileInputStream(file.toFile())) {
            assertThat(in.readAllBytes()).isNotEmpty();
          }
        },
        () -> {
          try (var in = new RandomAccessFile(file.toFile(), "r")) {
            assertThat(in.readLine()).isNotEmpty();
          }
        },
        () -> {
          try (var in = FileChannel.open(file)) {
            in.map(FileChannel.MapMode.READ_ONLY, 0, 1);
          }
        });
  }

  @Test
  void eachWayToReadGivesTheLabelOfThatFileAlone() throws Exception {
    Path open = dir.resolve("matches-open");
    Path streamed = dir.resolve("matches-streamed");
    Path sunk = dir.resolve("sink");
    app.inPublic(() -> Files.writeString(open, "home"));
    app.withFaith(
        () -> {
          Files.writeString(secret, FAITH);
          try (var out = new FileOutputStream(streamed.toFile());
              FileSink sink = FileSink.open(app.enforcer, "export", sunk)) {
            out.write(FAITH.getBytes(UTF_8));
            sink.writeLine(FAITH);
          }
        });
    for (Path file : List.of(open, secret, streamed, sunk)) {
      for (Step read : waysToRead(file)) {
        assertThat(raises(read)).as("%s", file).isEqualTo(!file.equals(open));
      }
    }
  }

  @Test
  void aReaderThatWasOpenBeforeTheWrite() throws Exception {
    Files.writeString(secret, "h");
    try (var in = new FileInputStream(secret.toFile())) {
      assertThat(raises(() -> assertThat(in.read()).isEqualTo('h'))).isFalse();
      app.withFaith(() -> Files.writeString(secret, FAITH));
      assertThat(raises(() -> assertThat(in.read()).isEqualTo('u'))).isTrue();
    }
  }

  @Test
  void aThreadInNoZoneBringsTheLabelToItsNextZone() throws Exception {
    app.withFaith(() -> Files.writeString(secret, FAITH));
    assertThat(raises(() -> {})).isFalse();
    assertThat(Files.readString(secret)).isEqualTo(FAITH);
    assertThat(raises(() -> {})).isTrue();
  }

  @Test
  void theLabelGoesWithTheFileAndOnlyToAListedName() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("matches-folder"));
    Path inside = folder.resolve("ann");
    Path unlisted = dir.resolve("unlisted");
    app.withFaith(() -> Files.writeString(inside, FAITH));
    for (Step leak :
        List.<Step>of(
            () -> Files.copy(inside, unlisted),
            () -> Files.move(folder, unlisted),
            () -> Files.createLink(unlisted, inside),
            () -> Files.createSymbolicLink(unlisted, dir.relativize(inside)),
            () -> inside.toFile().renameTo(unlisted.toFile()))) {
      assertThatThrownBy(() -> app.inPublic(leak)).hasRootCauseInstanceOf(BlockedException.class);
    }
    assertThat(unlisted).doesNotExist();

    Path moved = dir.resolve("matches-moved");
    assertThat(raises(() -> Files.copy(inside, secret))).isFalse();
    assertThat(raises(() -> Files.move(folder, moved))).isFalse();
    assertThat(raises(() -> Files.readString(secret))).isTrue();
    assertThat(raises(() -> Files.readString(moved.resolve("ann")))).isTrue();
  }

  @Test
  void theKernelCopiesNothingToAnUnlistedFile() throws Exception {
    Path unlisted = dir.resolve("unlisted");
    app.withFaith(() -> Files.writeString(secret, FAITH));
    for (boolean push : List.of(true, false)) {
      Step copy =
          () -> {
            try (var in = FileChannel.open(secret);
                var out = FileChannel.open(unlisted, CREATE, WRITE)) {
              assertThat(push ? in.transferTo(0, 3, out) : out.transferFrom(in, 0, 3)).isZero();
            }
          };
      assertThatThrownBy(() -> app.inPublic(copy)).hasCauseInstanceOf(BlockedException.class);
      assertThat(unlisted).isEmptyFile();
    }
  }

  @Test
  void aFileThatIsMadeAnewHasNoLabel() throws Exception {
    app.withFaith(() -> Files.writeString(secret, FAITH));
    Files.delete(secret);
    app.inPublic(() -> Files.writeString(secret, "home"));
    assertThat(raises(() -> Files.readString(secret))).isFalse();
  }
}
