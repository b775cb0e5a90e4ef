package dev.pmesh.exits;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.testkit.contract.GuardedProcess.Step;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.File;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.net.JarURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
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
    app =
        new GuardedProcess(
            "file:" + dir + "/matches*",
            "matchmaking" + STATELESS,
            "export",
            "matchmaking",
            "process:cat",
            "matchmaking" + STATELESS,
            "file:" + dir + "/ads*",
            "ads" + STATELESS);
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

  @Test
  void aScratchFileThatIsDeletedOnClose() throws Exception {
    try (var spool = FileChannel.open(secret, CREATE, READ, WRITE, DELETE_ON_CLOSE)) {
      app.inPublic(() -> spool.write(UTF_8.encode("home")));
      assertThat(raises(() -> spool.read(ByteBuffer.allocate(16), 0))).isFalse();
      app.withFaith(() -> spool.write(UTF_8.encode(FAITH)));
      assertThat(raises(() -> spool.read(ByteBuffer.allocate(16), 0))).isTrue();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatWasRenamedWhileOpenAndPublic() throws Exception {
    Path rolled = dir.resolve("matches.1");
    try (var out = new FileOutputStream(secret.toFile());
        var early = new FileInputStream(secret.toFile())) {
      Files.move(secret, rolled);
      Files.writeString(secret, "home");
      app.withFaith(() -> out.write(FAITH.getBytes(UTF_8)));
      assertThat(raises(() -> assertThat(early.read()).isEqualTo('q'))).isTrue();
    }
    assertThat(raises(() -> Files.readString(rolled))).isTrue();
    assertThat(raises(() -> Files.readString(secret))).isFalse();
  }

  /** Makes a reader, and gives the step that takes a little from it. */
  private interface Buffering {
    Step over(InputStream source) throws IOException;
  }

  private static List<Buffering> buffers() {
    return List.of(
        source -> new BufferedInputStream(source)::read,
        source -> new InputStreamReader(source, UTF_8)::read,
        source -> new BufferedReader(new InputStreamReader(source, UTF_8))::readLine,
        source -> new LineNumberReader(new InputStreamReader(source, UTF_8))::readLine,
        source -> new DataInputStream(new BufferedInputStream(source))::readShort,
        source -> Channels.newReader(Channels.newChannel(source), UTF_8)::read,
        source -> new Scanner(source, UTF_8)::nextLine,
        source -> new Scanner(source, UTF_8)::next,
        source -> new Scanner(source, UTF_8).findAll("\\w+").iterator()::next,
        source -> new BufferedReader(new InputStreamReader(source, UTF_8)).lines().iterator()::next,
        source -> {
          var in = new BufferedInputStream(source);
          return () -> in.transferTo(OutputStream.nullOutputStream());
        });
  }

  @Test
  void whatAnEarlierRequestHasLeftInAReader() throws Exception {
    String text = "one\ntwo\nthree\n";
    Path open = Files.writeString(dir.resolve("open"), text);
    app.withFaith(() -> Files.writeString(secret, text));
    for (Buffering buffer : buffers()) {
      for (Path file : List.of(open, secret)) {
        Process child;
        try (Scope request = app.enforcer.enter("home")) {
          child = new ProcessBuilder("cat").start();
          try (var input = child.getOutputStream()) {
            input.write(Files.readAllBytes(file));
          }
        }
        child.waitFor();
        try (var piped = child.getInputStream();
            var stored = new FileInputStream(file.toFile())) {
          for (InputStream source : List.of(piped, stored)) {
            Step take = buffer.over(source);
            assertThat(raises(take)).isEqualTo(file.equals(secret));
            assertThat(raises(take)).isEqualTo(file.equals(secret));
          }
        }
      }
    }
  }

  @Test
  void whatAnEarlierRequestHasLeftInADecoder() throws Exception {
    Path open = dir.resolve("open");
    for (Path file : List.of(open, secret)) {
      boolean labelled = file.equals(secret);
      Step write =
          () -> {
            try (var out =
                new ObjectOutputStream(new GZIPOutputStream(Files.newOutputStream(file)))) {
              out.writeInt(1);
              out.writeInt(2);
            }
          };
      if (labelled) {
        app.withFaith(write);
      } else {
        app.inPublic(write);
      }
      try (var first = Files.newInputStream(file);
          var second = Files.newInputStream(file)) {
        List<Step> takes = new ArrayList<>();
        app.inPublic(
            () -> {
              takes.add(new GZIPInputStream(first)::read);
              takes.add(new ObjectInputStream(new GZIPInputStream(second))::readInt);
            });
        for (Step take : takes) {
          app.inPublic(take);
          assertThat(raises(take)).isEqualTo(labelled);
        }
      }
    }
  }

  @Test
  void whatAnEarlierRequestHasLeftInAnArchivesEntry() throws Exception {
    for (Path file : List.of(dir.resolve("open"), secret)) {
      boolean labelled = file.equals(secret);
      Step write =
          () -> {
            try (var out = new ZipOutputStream(Files.newOutputStream(file))) {
              out.putNextEntry(new ZipEntry("list"));
              out.write("one two three".getBytes(UTF_8));
            }
          };
      if (labelled) {
        app.withFaith(write);
      } else {
        app.inPublic(write);
      }
      List<AutoCloseable> archives = new ArrayList<>();
      List<Step> takes = new ArrayList<>();
      app.inPublic(
          () -> {
            var zip = new ZipFile(file.toFile());
            var system = FileSystems.newFileSystem(file);
            archives.addAll(List.of(zip, system));
            takes.add(zip.getInputStream(zip.getEntry("list"))::read);
            takes.add(Files.newInputStream(system.getPath("list"))::read);
          });
      for (Step take : takes) {
        app.inPublic(take);
        assertThat(raises(take)).isEqualTo(labelled);
      }
      for (AutoCloseable archive : archives) {
        archive.close();
      }
    }
  }

  @Test
  void aLineThatFollowsFromAnotherReadersBuffer() throws Exception {
    app.withFaith(() -> Files.writeString(secret, "\n" + FAITH + "\n" + FAITH + "\n"));
    try (var inner = new BufferedInputStream(Files.newInputStream(secret));
        var outer = new BufferedReader(new InputStreamReader(inner, UTF_8))) {
      app.inPublic(inner::read);
      app.withFaith(outer::readLine);
      assertThat(raises(() -> assertThat(outer.readLine()).isEqualTo(FAITH))).isTrue();
    }
  }

  @Test
  void theNamesInAZipFileThatAnotherRequestHasOpen() throws Exception {
    Path open = dir.resolve("open.zip");
    app.withFaith(() -> zipWithEntry(secret, FAITH));
    app.inPublic(() -> zipWithEntry(open, "home"));
    for (Path zip : List.of(secret, open)) {
      Step list =
          () -> {
            try (var own = new ZipFile(zip.toFile())) {
              assertThat(own.stream().map(ZipEntry::getName).toList()).hasSize(1);
            }
          };
      assertThat(raises(list)).isEqualTo(zip.equals(secret));
      ZipFile[] other = new ZipFile[1];
      app.withFaith(() -> other[0] = new ZipFile(zip.toFile()));
      try {
        assertThat(raises(list)).isEqualTo(zip.equals(secret));
      } finally {
        other[0].close();
      }
    }
  }

  @Test
  void theNamesInAZipFileThatTheUrlCacheHasOpen() throws Exception {
    Path open = dir.resolve("open.zip");
    app.withFaith(() -> zipWithEntry(secret, FAITH));
    app.inPublic(() -> zipWithEntry(open, "home"));
    for (Path zip : List.of(secret, open)) {
      List<ZipFile> given = new ArrayList<>();
      Step list =
          () -> {
            var connection = URI.create("jar:" + zip.toUri() + "!/").toURL().openConnection();
            ZipFile cached = ((JarURLConnection) connection).getJarFile();
            given.add(cached);
            assertThat(cached.stream().map(ZipEntry::getName).toList()).hasSize(1);
          };
      assertThat(raises(list)).isEqualTo(zip.equals(secret));
      try (ZipFile first = given.get(0)) {
        assertThat(raises(list)).isEqualTo(zip.equals(secret));
        assertThat(given.get(1)).isSameAs(first);
      }
    }
  }

  private static void zipWithEntry(Path zip, String name) throws IOException {
    try (var out = new ZipOutputStream(Files.newOutputStream(zip))) {
      out.putNextEntry(new ZipEntry(name));
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aStreamThatIsMadeFromADescriptor() throws Exception {
    Path open = Files.writeString(dir.resolve("open"), "home");
    app.withFaith(() -> Files.writeString(secret, FAITH));
    for (Path file : List.of(open, secret)) {
      try (var opened = new RandomAccessFile(file.toFile(), "r");
          var in = new FileInputStream(opened.getFD())) {
        assertThat(raises(() -> assertThat(in.read()).isPositive())).isEqualTo(file.equals(secret));
      }
    }
  }

  @Test
  void aCopyDoesNotRaiseItsOriginal() throws Exception {
    Path original = dir.resolve("ads-cities");
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
        Scope request = app.enforcer.enter("nearby")) {
      Files.writeString(original, "York");
    }
    Files.copy(original, secret);
    app.withFaith(() -> Files.writeString(secret, FAITH));
    Path ads = dir.resolve("ads");
    assertThatThrownBy(() -> Files.copy(secret, ads)).hasCauseInstanceOf(BlockedException.class);
    assertThat(Files.copy(original, ads)).hasContent("York");
  }

  @Test
  void aSinksFileIsRolledWithinItsFolder() throws Exception {
    Path visits = dir.resolve("visits");
    Path rolled = dir.resolve("visits.1");
    Path older = dir.resolve("visits.2");
    Path elsewhere = Files.createDirectory(dir.resolve("other")).resolve("visits");
    try (FileSink sink = FileSink.open(app.enforcer, "export", visits)) {
      app.withFaith(() -> sink.writeLine(FAITH));
    }
    for (Path forbidden : List.of(elsewhere, dir.resolve("ads"))) {
      assertThatThrownBy(() -> Files.move(visits, forbidden))
          .hasCauseInstanceOf(BlockedException.class);
    }
    Files.move(visits, rolled);
    assertThat(rolled.toFile().renameTo(older.toFile())).isTrue();
    assertThat(raises(() -> Files.readString(older))).isTrue();
  }

  @Test
  void aMoveAfterTheEnforcerHasClosedSaysSo() throws Exception {
    app.withFaith(() -> Files.writeString(secret, FAITH));
    app.closeEnforcer();
    assertThatThrownBy(() -> Files.move(secret, dir.resolve("matches-done")))
        .hasCauseInstanceOf(RefusedException.class)
        .hasMessageContaining("The enforcer has closed");
    assertThat(secret).exists();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aPublicFileThatIsMovedOverOneWithALabel() throws Exception {
    Path first = dir.resolve("matches-first");
    app.withFaith(() -> Files.writeString(first, FAITH));
    Files.move(first, secret);
    try (var early = new FileInputStream(secret.toFile())) {
      Files.move(Files.writeString(dir.resolve("next"), "home"), secret, REPLACE_EXISTING);
      assertThat(raises(() -> assertThat(Files.readString(secret)).isEqualTo("home"))).isFalse();
      assertThat(raises(() -> assertThat(early.read()).isEqualTo('q'))).isTrue();
    }
  }

  @Test
  void aFileThatIsMovedOverALink() throws Exception {
    Path old = Files.writeString(dir.resolve("matches-old"), "home");
    Path latest = Files.createSymbolicLink(dir.resolve("matches-latest"), old);
    app.withFaith(() -> Files.move(Files.writeString(secret, FAITH), latest, REPLACE_EXISTING));
    assertThat(raises(() -> Files.readString(old))).isFalse();
    assertThat(raises(() -> Files.readString(latest))).isTrue();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anAsynchronousReaderThatWasOpenBeforeTheWrite() throws Exception {
    try (var in = AsynchronousFileChannel.open(Files.writeString(secret, "home"))) {
      assertThat(raises(() -> in.read(ByteBuffer.allocate(8), 0).get())).isFalse();
      app.withFaith(() -> Files.writeString(secret, FAITH));
      assertThat(raises(() -> in.read(ByteBuffer.allocate(8), 0).get())).isTrue();
    }
  }

  @Test
  void aListedNameDoesNotLeadIntoAPlaceForLess() throws Exception {
    Path ads = Files.createDirectory(dir.resolve("ads"));
    Path disk = Files.createDirectory(dir.resolve("disk"));
    Path toAds = Files.createSymbolicLink(dir.resolve("matches-out"), ads);
    Path toDisk = Files.createSymbolicLink(dir.resolve("matches-kept"), disk);
    assertThatThrownBy(() -> app.withFaith(() -> Files.writeString(toAds.resolve("f"), FAITH)))
        .hasCauseInstanceOf(BlockedException.class);
    assertThat(ads).isEmptyDirectory();
    app.withFaith(() -> Files.writeString(toDisk.resolve("f"), FAITH));
    assertThat(GuardedProcess.contentOf(disk.resolve("f"))).isEqualTo(FAITH);
  }

  @Test
  void aChildThatIsGivenFiles() throws Exception {
    File ads = dir.resolve("ads").toFile();
    File copy = dir.resolve("matches-copy").toFile();
    File fed = dir.resolve("matches-fed").toFile();
    Process toAds = new ProcessBuilder("cat").redirectOutput(ads).start();
    Process toMatches = new ProcessBuilder("cat").redirectOutput(fed).start();
    app.withFaith(() -> Files.writeString(secret, FAITH));
    ProcessBuilder cat = new ProcessBuilder("cat").redirectInput(secret.toFile());
    for (Step leak :
        List.<Step>of(
            () -> app.inPublic(new ProcessBuilder("tac").redirectInput(secret.toFile())::start),
            () -> app.inPublic(cat.redirectOutput(ads)::start),
            () -> app.withFaith(() -> feed(toAds)))) {
      assertThatThrownBy(leak::run).hasRootCauseInstanceOf(BlockedException.class);
    }
    assertThat(toAds.waitFor()).isZero();
    assertThat(ads).isEmpty();
    app.withFaith(() -> feed(toMatches));
    assertThat(raises(() -> cat.redirectOutput(copy).start().waitFor())).isTrue();
    for (File file : List.of(fed, copy)) {
      assertThat(raises(() -> assertThat(Files.readString(file.toPath())).isEqualTo(FAITH)))
          .isTrue();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aChildsOutputThatIsRenamedBeforeItIsFed() throws Exception {
    for (boolean replaced : List.of(false, true)) {
      Path output = dir.resolve("matches-" + replaced);
      Path rolled = dir.resolve("matches-" + replaced + ".1");
      Process child = new ProcessBuilder("cat").redirectOutput(output.toFile()).start();
      app.inPublic(() -> Files.move(output, rolled));
      if (replaced) {
        app.inPublic(() -> Files.writeString(output, "home"));
      }
      app.withFaith(() -> feed(child));
      assertThat(raises(() -> assertThat(Files.readString(rolled)).isEqualTo(FAITH))).isTrue();
      assertThat(Files.exists(output)).isEqualTo(replaced);
      assertThat(replaced && raises(() -> Files.readString(output))).isFalse();
    }
  }

  @Test
  void aFileThatWasNotReplacedAfterAllGainsNothing() throws Exception {
    Path open = dir.resolve("matches-open");
    app.inPublic(() -> Files.writeString(open, "home"));
    app.withFaith(() -> Files.writeString(secret, FAITH));
    for (Step fails :
        List.<Step>of(
            () -> Files.move(secret, open, REPLACE_EXISTING, COPY_ATTRIBUTES),
            () -> Files.copy(secret, open, REPLACE_EXISTING, ATOMIC_MOVE))) {
      assertThatThrownBy(() -> app.inPublic(fails))
          .isInstanceOf(UnsupportedOperationException.class);
      assertThat(raises(() -> Files.readString(open))).isFalse();
      assertThat(raises(() -> Files.readString(secret))).isTrue();
    }
    app.inPublic(() -> Files.copy(secret, open, REPLACE_EXISTING));
    assertThat(raises(() -> Files.readString(open))).isTrue();
  }

  private void assertFaithIsBlocked(Step leak) {
    assertThatThrownBy(() -> app.withFaith(leak)).hasRootCauseInstanceOf(BlockedException.class);
  }

  @Test
  void aChildThatSharesTheLogIsCheckedAgainstIt() throws Exception {
    ProcessBuilder cat = new ProcessBuilder("cat").redirectError(Redirect.INHERIT);
    Process early = cat.start();
    assertFaithIsBlocked(() -> feed(early));
    assertFaithIsBlocked(
        new ProcessBuilder("cat", "/dev/null").redirectOutput(Redirect.INHERIT)::start);
    try (var listed = new GuardedProcess("process:cat", "matchmaking", "log:app", "matchmaking")) {
      listed.withFaith(() -> feed(cat.start()));
    }
  }

  @Test
  void aChildsPipeHasTheLabelOfWhatItWasFed() throws Exception {
    Process fed = new ProcessBuilder("cat").start();
    Process other = new ProcessBuilder("cat").start();
    var output = fed.getInputStream();
    app.withFaith(() -> feed(fed));
    app.inPublic(() -> feed(other));
    assertThat(raises(() -> assertThat(output.readAllBytes()).isNotEmpty())).isTrue();
    assertThat(raises(() -> assertThat(other.getInputStream().read()).isPositive())).isFalse();
  }

  private static List<Process> pipelineTo(Path file) throws IOException {
    return ProcessBuilder.startPipeline(
        List.of(
            new ProcessBuilder("cat"), new ProcessBuilder("cat").redirectOutput(file.toFile())));
  }

  @Test
  void theEndOfAPipelineIsCheckedAndLabelled() throws Exception {
    List<Process> toAds = pipelineTo(dir.resolve("ads"));
    assertFaithIsBlocked(() -> feed(toAds.get(0)));
    assertThat(toAds.get(1).waitFor()).isZero();
    assertThat(dir.resolve("ads")).isEmptyFile();
    List<Process> toMatches = pipelineTo(secret);
    app.withFaith(() -> feed(toMatches.get(0)));
    assertThat(toMatches.get(1).waitFor()).isZero();
    assertThat(raises(() -> assertThat(Files.readString(secret)).isEqualTo(FAITH))).isTrue();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anOpenFileIsAlsoCheckedByTheNameThatItHasNow() throws Exception {
    for (String name : List.of("ads", "matches-rolled")) {
      Process child = new ProcessBuilder("cat").redirectOutput(secret.toFile()).start();
      try (var stream = new FileOutputStream(secret.toFile());
          var channel = FileChannel.open(secret, WRITE)) {
        Path moved = Files.move(secret, dir.resolve(name));
        for (Step write :
            List.<Step>of(
                () -> feed(child),
                () -> stream.write(FAITH.getBytes(UTF_8)),
                () -> channel.write(UTF_8.encode(FAITH)))) {
          if (name.equals("ads")) {
            assertFaithIsBlocked(write);
          } else {
            app.withFaith(write);
          }
        }
        assertThat(GuardedProcess.contentOf(moved)).isEqualTo(name.equals("ads") ? "" : FAITH);
      }
    }
  }

  @Test
  void aFileThatIsInTheWayGainsNothing() throws Exception {
    Path open = dir.resolve("matches-open");
    app.inPublic(() -> Files.writeString(open, "home"));
    app.withFaith(() -> Files.writeString(secret, FAITH));
    for (Step fails :
        List.<Step>of(() -> Files.move(secret, open), () -> Files.copy(secret, open))) {
      assertThatThrownBy(() -> app.inPublic(fails)).isInstanceOf(FileAlreadyExistsException.class);
      assertThat(raises(() -> Files.readString(open))).isFalse();
    }
    app.inPublic(() -> Files.move(secret, secret));
    app.inPublic(() -> Files.move(secret, open, REPLACE_EXISTING));
    assertThat(raises(() -> Files.readString(open))).isTrue();
  }

  private static void feed(Process child) throws Exception {
    try (var input = child.getOutputStream()) {
      input.write(FAITH.getBytes(UTF_8));
    }
    assertThat(child.waitFor()).isZero();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void whatAnotherServiceOrAnEarlierRunWrote() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("matches-folder"));
    Path shared = folder.resolve("shared");
    Path visits = dir.resolve("visits");
    Path ads = dir.resolve("ads");
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
        Scope request = app.enforcer.enter("nearby")) {
      Files.writeString(shared, "Y");
    }
    try (var tail = new FileInputStream(shared.toFile())) {
      app.inPublic(() -> Files.write(ads, tail.readAllBytes()));
      ProcessBuilder other = GuardedProcess.jvm(EarlierRun.class, dir.toString());
      app.inPublic(
          () -> {
            Process run = other.redirectErrorStream(true).start();
            String output = new String(run.getInputStream().readAllBytes(), UTF_8);
            assertThat(run.waitFor()).as(output).isZero();
          });
      app.inPublic(
          () -> {
            assertThat(tail.read()).isEqualTo('q');
            assertThat(app.mesh.policy().categories(Zone.current().label()))
                .containsExactlyInAnyOrder("city", "religion");
          });
    }
    for (String name : List.of("matches-open", "matches", "matches-copy", "visits")) {
      for (Step read : waysToRead(dir.resolve(name))) {
        assertThat(raises(read)).as(name).isEqualTo(!name.equals("matches-open"));
      }
    }
    for (Step leak :
        List.<Step>of(
            () -> Files.writeString(ads, Files.readString(secret)),
            () -> Files.copy(secret, ads, REPLACE_EXISTING),
            () -> Files.move(folder, dir.resolve("ads-folder")))) {
      assertThatThrownBy(() -> app.inPublic(leak)).hasRootCauseInstanceOf(BlockedException.class);
    }
    assertThat(ads).hasContent("Y");
    Path rolled = Files.move(visits, dir.resolve("visits.1"));
    assertThat(raises(() -> Files.readString(rolled))).isTrue();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aDamagedLabelIsNotTakenForNone() throws Exception {
    app.withFaith(() -> Files.writeString(secret, FAITH));
    var attributes = Files.getFileAttributeView(secret, UserDefinedFileAttributeView.class);
    List<String> labels =
        attributes.list().stream().filter(name -> name.contains(".label.")).toList();
    assertThat(labels).hasSize(1);
    attributes.write(labels.get(0), ByteBuffer.wrap(new byte[] {-1}));
    assertThatThrownBy(() -> app.inPublic(() -> Files.readString(secret)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("damaged");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anOpenReaderKeepsALabelThatIsDamagedLater() throws Exception {
    app.withFaith(() -> Files.writeString(secret, FAITH));
    var attributes = Files.getFileAttributeView(secret, UserDefinedFileAttributeView.class);
    try (var in = new RandomAccessFile(secret.toFile(), "r")) {
      assertThat(raises(() -> in.read())).isTrue();
      attributes.write(attributes.list().get(0), ByteBuffer.wrap(new byte[] {-1}));
      assertThat(raises(() -> in.read())).isTrue();
    }
  }

  /** Leaves files in a folder, and ends. */
  static final class EarlierRun {
    public static void main(String[] arguments) throws Exception {
      Path dir = Path.of(arguments[0]);
      try (GuardedProcess app =
              new GuardedProcess(
                  "file:" + dir + "/matches*", "matchmaking", "export", "matchmaking");
          FileSink sink = FileSink.open(app.enforcer, "export", dir.resolve("visits"))) {
        Files.writeString(dir.resolve("matches-open"), "home");
        app.withFaith(
            () -> {
              sink.writeLine(FAITH);
              Files.writeString(dir.resolve("matches"), FAITH);
              Files.writeString(dir.resolve("matches-folder/shared"), FAITH, APPEND);
            });
        Files.copy(dir.resolve("matches"), dir.resolve("matches-copy"));
      }
    }
  }
}
