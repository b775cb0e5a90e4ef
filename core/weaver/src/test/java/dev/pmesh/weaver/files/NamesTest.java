package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.File;
import java.io.FileOutputStream;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchService;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A name that labelled code makes raises whoever is shown it. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class NamesTest {
  private Path dir;
  private GuardedProcess app;

  private interface Use {
    Object of(Path path) throws Exception;
  }

  @BeforeEach
  void start(@TempDir Path temporary) throws Exception {
    dir = temporary.toRealPath();
    app = new GuardedProcess("file:" + dir + "/*", "matchmaking");
  }

  @AfterEach
  void stop() {
    app.close();
  }

  private boolean raises(Use read, Path path) throws Exception {
    return !Label.PUBLIC.covers(app.labelAfter(() -> read.of(path)));
  }

  private static Object closed(AutoCloseable open) throws Exception {
    open.close();
    return open;
  }

  @Test
  void eachWayToMakeANameWithEachWayToListIt() throws Exception {
    Path harmless = Files.createFile(dir.resolve("harmless"));
    List<Use> makers =
        List.of(
            Files::createFile,
            Files::createDirectory,
            name -> Files.writeString(name, ""),
            name -> name.toFile().createNewFile(),
            name -> name.toFile().mkdir(),
            name -> closed(new FileOutputStream(name.toFile())),
            name -> closed(new RandomAccessFile(name.toFile(), "rw")),
            name ->
                File.createTempFile(name.getFileName().toString(), "", name.getParent().toFile()),
            name -> Files.copy(harmless, name),
            name -> Files.createSymbolicLink(name, harmless),
            name -> Files.createLink(name, name.resolveSibling("old")),
            name -> Files.move(name.resolveSibling("old"), name),
            name -> name.resolveSibling("old").toFile().renameTo(name.toFile()));
    List<Use> listers =
        List.of(
            folder -> folder.toFile().list(),
            folder -> folder.toFile().listFiles(file -> true),
            folder -> {
              try (var all = Files.walk(folder)) {
                return all.toList();
              }
            });
    for (Use make : makers) {
      Path secret = Files.createTempDirectory(dir, "");
      Path open = Files.createTempDirectory(dir, "");
      Files.createFile(secret.resolve("old"));
      Files.createFile(open.resolve("old"));
      app.withFaith(() -> make.of(secret.resolve(FAITH)));
      app.inPublic(() -> make.of(open.resolve("hiking")));
      for (Use list : listers) {
        assertThat(raises(list, secret)).as("maker %s", makers.indexOf(make)).isTrue();
        assertThat(raises(list, open)).as("maker %s", makers.indexOf(make)).isFalse();
      }
    }
  }

  @Test
  void aNameThatWasThereOrIsGoneRaisesNobody() throws Exception {
    Path report = Files.createFile(dir.resolve("report"));
    app.withFaith(() -> Files.writeString(report, FAITH));
    app.withFaith(() -> Files.delete(Files.createFile(dir.resolve(FAITH))));
    assertThat(raises(folder -> folder.toFile().list(), dir)).isFalse();
  }

  @Test
  void aWatcherAndALinksTarget() throws Exception {
    try (WatchService watcher = dir.getFileSystem().newWatchService()) {
      var key = dir.register(watcher, ENTRY_CREATE);
      Use next = folder -> List.of(watcher.take().pollEvents(), key.reset());
      Path open = Files.createSymbolicLink(dir.resolve("hobby"), Path.of("hiking"));
      assertThat(raises(next, dir)).isFalse();
      assertThat(raises(Files::readSymbolicLink, open)).isFalse();
      app.withFaith(() -> Files.createSymbolicLink(dir.resolve("latest"), Path.of(FAITH)));
      assertThat(raises(next, dir)).isTrue();
      assertThat(raises(Files::readSymbolicLink, dir.resolve("latest"))).isTrue();
    }
  }

  @Test
  void aUserDefinedAttribute() throws Exception {
    Path file = Files.createFile(dir.resolve("photo"));
    var attributes = Files.getFileAttributeView(file, UserDefinedFileAttributeView.class);
    Use read = same -> attributes.read("segment", ByteBuffer.allocate(16));
    app.inPublic(() -> attributes.write("segment", UTF_8.encode("hiking")));
    assertThat(raises(read, file)).isFalse();
    app.withFaith(() -> attributes.write("segment", UTF_8.encode(FAITH)));
    assertThat(raises(read, file)).isTrue();
  }

  @Test
  void aNameKeepsItsLabelWhenItsFileIsReplaced() throws Exception {
    Path other = dir.resolve("other");
    Path ofTheJdk = Path.of(URI.create("jrt:/java.base/java/lang/Void.class"));
    List<Use> replacers =
        List.of(
            name -> Files.copy(other, name, REPLACE_EXISTING),
            name -> Files.move(other, name, REPLACE_EXISTING),
            name -> Files.copy(InputStream.nullInputStream(), name, REPLACE_EXISTING),
            name -> Files.copy(ofTheJdk, name, REPLACE_EXISTING),
            name -> other.toFile().renameTo(name.toFile()));
    for (Use replace : replacers) {
      for (boolean labelled : List.of(true, false)) {
        Path folder = Files.createTempDirectory(dir, "");
        Path name = folder.resolve(FAITH);
        if (labelled) {
          app.withFaith(() -> Files.createFile(name));
        } else {
          app.inPublic(() -> Files.createFile(name));
        }
        app.inPublic(() -> Files.writeString(other, ""));
        app.inPublic(() -> replace.of(name));
        assertThat(raises(same -> same.toFile().list(), folder)).isEqualTo(labelled);
      }
    }
  }

  @Test
  void aRealPathAndAFilter() throws Exception {
    Path secret = Files.createTempDirectory(dir, "");
    Path open = Files.createTempDirectory(dir, "");
    app.withFaith(() -> Files.createFile(secret.resolve(FAITH)));
    app.inPublic(() -> Files.createFile(open.resolve(FAITH)));
    for (Path folder : List.of(secret, open)) {
      Files.createSymbolicLink(folder.resolve("latest"), Path.of(FAITH));
    }
    Path chosen = Files.createTempDirectory(dir, "").resolve("chosen");
    app.withFaith(() -> Files.createSymbolicLink(chosen, open));
    Path onward = Files.createSymbolicLink(dir.resolve("onward"), chosen);
    for (Use resolve : List.<Use>of(Path::toRealPath, link -> link.toFile().getCanonicalFile())) {
      assertThat(raises(resolve, secret.resolve("latest"))).isTrue();
      assertThat(raises(resolve, onward.resolve(FAITH))).isTrue();
      assertThat(raises(resolve, open.resolve("latest"))).isFalse();
    }
    Use skipAll =
        folder -> {
          try (var none = Files.newDirectoryStream(folder, entry -> false)) {
            return none.iterator().hasNext();
          }
        };
    assertThat(raises(skipAll, secret)).isTrue();
    assertThat(raises(skipAll, open)).isFalse();
  }

  @Test
  void aLinkKeepsItsLabelInAnotherFolder() throws Exception {
    for (boolean labelled : List.of(true, false)) {
      Path staged = Files.createTempDirectory(dir, "").resolve("staged");
      Path now = Files.createTempDirectory(dir, "").resolve("now");
      if (labelled) {
        app.withFaith(() -> Files.createSymbolicLink(staged, Path.of(FAITH)));
      } else {
        app.inPublic(() -> Files.createSymbolicLink(staged, Path.of("hiking")));
      }
      app.inPublic(() -> Files.move(staged, now));
      assertThat(raises(Files::readSymbolicLink, now)).isEqualTo(labelled);
    }
  }
}
