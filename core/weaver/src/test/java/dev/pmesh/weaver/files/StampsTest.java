package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.FileInputStream;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No byte can be read from a file without its label. */
@Timeout(300)
class StampsTest {
  private static final int LONG_FILE = 8 << 20;

  private final ExecutorService other = Executors.newSingleThreadExecutor();
  private Path dir;
  private GuardedProcess app;

  @BeforeEach
  void start(@TempDir Path temporary) throws Exception {
    dir = temporary.toRealPath();
    app = new GuardedProcess("file:" + dir + "/*", "matchmaking" + STATELESS);
  }

  @AfterEach
  void stop() {
    other.shutdownNow();
    app.close();
  }

  @Test
  void aCopyIsStampedBeforeItsFirstByte() throws Exception {
    Path original = dir.resolve("original");
    app.withFaith(() -> Files.write(original, new byte[LONG_FILE]));
    for (int round = 0; round < 5; round++) {
      Path copy = dir.resolve("copy" + round);
      Future<?> copying = other.submit(() -> app.labelAfter(() -> Files.copy(original, copy)));
      while (copy.toFile().length() == 0 && !copying.isDone()) {
        Thread.onSpinWait();
      }
      // All that another process has to go by.
      Label stored = StoredLabel.of(copy.toString()).find();
      copying.get();
      assertThat(stored).isEqualTo(app.mesh.label("religion"));
    }
  }

  @Test
  void aProgramsBytesHaveTheirPlacesLabelThoughAServiceRewritesTheFile() throws Exception {
    String script = "yes " + FAITH + " | head -c " + LONG_FILE + " > \"$0\"";
    byte[] read = new byte[LONG_FILE];
    for (int round = 0; round < 20; round++) {
      Path file = dir.resolve("report" + round);
      app.labelAfter(() -> new ProcessBuilder("sh", "-c", script, "" + file).start().waitFor());
      CyclicBarrier both = new CyclicBarrier(2);
      Future<?> rewriting =
          other.submit(
              () -> {
                both.await();
                return app.labelAfter(() -> Files.writeString(file, "hiking"));
              });
      int[] count = new int[1];
      Label label =
          app.labelAfter(
              () -> {
                try (var in = new FileInputStream(file.toFile())) {
                  both.await();
                  count[0] = in.read(read);
                }
              });
      rewriting.get();
      if (count[0] > 0 && read[0] == FAITH.charAt(0)) {
        assertThat(label).isNotEqualTo(Label.PUBLIC);
      }
      assertThat(app.labelAfter(() -> Files.readAllBytes(file))).isEqualTo(Label.PUBLIC);
    }
  }

  @Test
  void aFileHasTheLabelOfTheCodeThatChoseIt() throws Exception {
    for (boolean moves : List.of(true, false)) {
      for (boolean labelled : List.of(true, false)) {
        Path template = dir.resolve("template" + moves + labelled);
        Path now = dir.resolve("now" + moves + labelled);
        app.inPublic(() -> Files.writeString(template, FAITH));
        GuardedProcess.Step bring =
            moves ? () -> Files.move(template, now) : () -> Files.copy(template, now);
        if (labelled) {
          app.withFaith(bring);
        } else {
          app.inPublic(bring);
        }
        assertThat(app.labelAfter(() -> Files.readString(now)))
            .isEqualTo(labelled ? app.mesh.label("religion") : Label.PUBLIC);
      }
    }
  }

  @Test
  void soHasOneThatIsReadThroughALinkThatDataChose() throws Exception {
    Path template = dir.resolve("template");
    Path now = dir.resolve("now");
    app.inPublic(() -> Files.writeString(template, FAITH));
    app.withFaith(() -> Files.createSymbolicLink(now, template));
    Label read = app.labelAfter(() -> assertThat(Files.readString(now)).isEqualTo(FAITH));
    ExpectedFailure.of("chosen-link-unlabelled", () -> assertThat(read).isNotEqualTo(Label.PUBLIC));
  }

  @Test
  void aFileThatIsNamedAsCodeIs() throws Exception {
    for (String ending : List.of(".jar", ".war", ".class")) {
      Path secret = dir.resolve("secret" + ending);
      Path open = dir.resolve("open" + ending);
      app.withFaith(() -> zip(secret));
      app.inPublic(() -> zip(open));
      for (Path file : List.of(secret, open)) {
        Label expected = file.equals(open) ? Label.PUBLIC : app.mesh.label("religion");
        assertThat(app.labelAfter(() -> new ZipFile(file.toFile()).close())).isEqualTo(expected);
        assertThat(app.labelAfter(() -> Files.readAllBytes(file))).isEqualTo(expected);
      }
    }
  }

  private static void zip(Path file) throws Exception {
    try (var out = new ZipOutputStream(Files.newOutputStream(file))) {
      out.putNextEntry(new ZipEntry(FAITH));
      out.write(FAITH.getBytes(UTF_8));
    }
  }

  /** Runs a step as if no file took attributes. */
  private static void withoutAttributes(GuardedProcess.Step step) throws Exception {
    Field available = StoredLabel.class.getDeclaredField("available");
    available.setAccessible(true);
    available.set(null, false);
    try {
      step.run();
    } finally {
      available.set(null, true);
    }
  }

  @Test
  void aFileThatTakesNoAttributesTakesOnlyPublicData() throws Exception {
    Path file = dir.resolve("export");
    withoutAttributes(
        () -> {
          app.withFaith(
              () ->
                  assertThatIOException()
                      .isThrownBy(() -> Files.writeString(file, FAITH))
                      .withMessageContaining("takes no extended attributes"));
          assertThat(file).isEmptyFile();
          app.inPublic(() -> Files.writeString(file, "hiking"));
        });
    assertThat(GuardedProcess.contentOf(file)).isEqualTo("hiking");
  }

  static final class Elsewhere {
    public static void main(String[] args) throws Exception {
      System.setProperty("sun.arch.data.model", "32");
      try {
        new GuardedProcess().close();
      } catch (IllegalStateException refused) {
        System.out.println(refused.getMessage());
      }
      System.exit(0);
    }
  }

  @Test
  void noGuardStartsWhereItWouldBeBlind() throws Exception {
    ProcessBuilder jvm = GuardedProcess.jvm(Elsewhere.class).redirectErrorStream(true);
    app.labelAfter(
        () ->
            assertThat(new String(jvm.start().getInputStream().readAllBytes(), UTF_8))
                .contains("needs 64-bit Linux"));
  }
}
