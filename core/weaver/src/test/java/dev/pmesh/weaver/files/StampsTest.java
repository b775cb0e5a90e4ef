package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.FileInputStream;
import java.io.RandomAccessFile;
import java.lang.reflect.Field;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.util.List;
import java.util.Set;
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
  @SuppressWarnings("StreamResourceLeak") // It is closed at once.
  void soHasOneThatIsReadThroughALinkThatDataChose() throws Exception {
    Path template = Files.createDirectory(dir.resolve("templates")).resolve("page.zip");
    app.inPublic(() -> zip(template));
    for (boolean labelled : List.of(true, false)) {
      Path links = Files.createTempDirectory(dir, "");
      Path folder = links.resolve("folder");
      Path file = links.resolve("file");
      GuardedProcess.Step link =
          () -> {
            Files.createSymbolicLink(folder, template.getParent());
            Files.createSymbolicLink(file, template);
          };
      if (labelled) {
        app.withFaith(link);
      } else {
        app.inPublic(link);
      }
      Path onward = Files.createSymbolicLink(dir.resolve("onward" + labelled), file);
      Label expected = labelled ? app.mesh.label("religion") : Label.PUBLIC;
      for (Path now : List.of(file, folder.resolve("page.zip"), onward)) {
        Path copy = Files.createTempDirectory(dir, "").resolve("copy");
        app.labelAfter(() -> Files.copy(now, copy));
        List<GuardedProcess.Step> reads =
            List.of(
                () -> Files.readAllBytes(now),
                () -> new FileInputStream(now.toFile()).close(),
                () -> new RandomAccessFile(now.toFile(), "r").close(),
                () -> AsynchronousFileChannel.open(now).close(),
                () -> new ZipFile(now.toFile()).close(),
                () -> Files.size(now),
                () -> Files.isSameFile(now, template),
                () -> now.toFile().length(),
                () -> {
                  try (var top = (SecureDirectoryStream<Path>) Files.newDirectoryStream(dir)) {
                    top.newByteChannel(dir.relativize(now), Set.of()).close();
                  }
                },
                () -> folder.toFile().list(),
                () -> Files.newDirectoryStream(folder).close(),
                () -> Files.readAllBytes(copy));
        try (ZipFile shared = new ZipFile(template.toFile())) {
          for (GuardedProcess.Step read : reads) {
            assertThat(app.labelAfter(read)).as("read %s", reads.indexOf(read)).isEqualTo(expected);
          }
        }
      }
    }
    assertThat(app.labelAfter(() -> Files.readAllBytes(template))).isEqualTo(Label.PUBLIC);
  }

  @Test
  void aProgramsFileThatIsNamedAsCodeIsPublicOnlyIfItIsLoaded(@TempDir Path elsewhere)
      throws Exception {
    String name = Elsewhere.class.getName();
    String entry = name.replace('.', '/') + ".class";
    Path built = elsewhere.resolve("built");
    try (var out = new ZipOutputStream(Files.newOutputStream(built));
        var code = ClassLoader.getSystemResourceAsStream(entry)) {
      out.putNextEntry(new ZipEntry(entry));
      code.transferTo(out);
    }
    for (String file : List.of("export.jar", "export.war", "export.class", "plugin.jar")) {
      app.labelAfter(
          () -> new ProcessBuilder("cp", "" + built, dir + "/" + file).start().waitFor());
      assertThat(app.labelAfter(() -> Files.readAllBytes(dir.resolve(file))))
          .isNotEqualTo(Label.PUBLIC);
    }
    assertThat(app.labelAfter(() -> new ZipFile(dir + "/export.jar").close()))
        .isNotEqualTo(Label.PUBLIC);
    Path early = Files.move(built, elsewhere.resolve("early.jar"));
    try (var open = new ZipFile(early.toFile())) {
      app.close();
      app =
          new GuardedProcess(
              "file:" + dir + "/*", "matchmaking", "file:" + elsewhere + "/*", "matchmaking");
      assertThat(app.labelAfter(() -> open.getInputStream(open.getEntry(entry)).readAllBytes()))
          .isEqualTo(Label.PUBLIC);
    }
    URL[] plugin = {dir.resolve("plugin.jar").toUri().toURL()};
    try (var loader = new URLClassLoader(plugin, null)) {
      assertThat(app.labelAfter(() -> loader.loadClass(name))).isEqualTo(Label.PUBLIC);
      assertThat(app.labelAfter(() -> loader.getResourceAsStream(entry).readAllBytes()))
          .isEqualTo(Label.PUBLIC);
    }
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
  static void withoutAttributes(GuardedProcess.Step step) throws Exception {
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
