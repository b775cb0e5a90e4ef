package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static dev.pmesh.testkit.contract.GuardedProcess.contentOf;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.testkit.contract.GuardedProcess;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.File;
import java.io.FileOutputStream;
import java.io.FileWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.Writer;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.prefs.Preferences;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@EnabledOnOs({OS.LINUX, OS.MAC})
@Timeout(60)
class UnguardedFilesTest {
  @TempDir Path dir;
  private GuardedProcess app;

  /** Ways to open a file, as a stream whose writes need no flush but the one on closing. */
  enum Way {
    STREAM(file -> new FileOutputStream(file.toFile())),
    CHANNEL(file -> Files.newOutputStream(file)),
    BUFFERED(file -> new BufferedOutputStream(Files.newOutputStream(file))),
    WRITER(file -> text(new FileWriter(file.toFile(), UTF_8))),
    BUFFERED_WRITER(file -> text(Files.newBufferedWriter(file))),
    CHANNEL_WRITER(
        file ->
            text(
                Channels.newWriter(
                    FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                    UTF_8))),
    RANDOM_ACCESS(Way::randomAccess);

    interface Opener {
      OutputStream open(Path file) throws IOException;
    }

    @SuppressWarnings("ImmutableEnumChecker")
    final Opener opener;

    Way(Opener opener) {
      this.opener = opener;
    }

    private interface ByteSink {
      void write(int oneByte) throws IOException;
    }

    private static OutputStream text(Writer writer) {
      return stream(writer::write, writer);
    }

    private static OutputStream randomAccess(Path path) throws IOException {
      RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
      return stream(file::write, file);
    }

    @SuppressWarnings("InputStreamSlowMultibyteRead")
    private static OutputStream stream(ByteSink sink, Closeable end) {
      return new OutputStream() {
        @Override
        public void write(int oneByte) throws IOException {
          sink.write(oneByte);
        }

        @Override
        public void close() throws IOException {
          end.close();
        }
      };
    }
  }

  @BeforeEach
  void start() throws Exception {
    app = new GuardedProcess(sinks("matchmaking"));
  }

  private String[] sinks(String purposeOfMatches) {
    return new String[] {
      "file:" + dir + "/matches*",
      purposeOfMatches,
      "file:" + dir + "/ads*",
      "ads",
      "process:tee",
      "matchmaking"
    };
  }

  @AfterEach
  void stop() {
    app.close();
  }

  /**
   * A hand-over that was open meanwhile would hold up the tightening, and then kill the process.
   */
  @Test
  void aTighteningDoesNotWaitForTheSourceOfADownload() throws Exception {
    Path file = dir.resolve("matches");
    InputStream download =
        new InputStream() {
          private int reads;

          @Override
          public int read() {
            throw new UnsupportedOperationException();
          }

          @Override
          public int read(byte[] into, int offset, int length) {
            if (++reads == 2) {
              assertThat(app.mesh.applyAsync(GuardedProcess.policy(sinks("ads"))))
                  .succeedsWithin(Duration.ofSeconds(20));
            }
            into[offset] = (byte) ('0' + reads);
            return 1;
          }
        };
    try (FileChannel out = FileChannel.open(file, CREATE, WRITE)) {
      assertThatThrownBy(
              () -> app.withFaith(() -> out.transferFrom(Channels.newChannel(download), 0, 3)))
          .hasCauseInstanceOf(BlockedException.class);
    }
    assertThat(file).hasContent("1");
  }

  /** Opens and closes in no zone, so that a buffer would be flushed there. */
  private void write(Way way, String name) throws Exception {
    try (OutputStream out = way.opener.open(dir.resolve(name))) {
      app.withFaith(() -> out.write(FAITH.getBytes(UTF_8)));
    }
  }

  @ParameterizedTest
  @EnumSource
  void dataReachesOnlyAFileThatIsListedForIt(Way way) throws Exception {
    write(way, "matches");
    assertThat(contentOf(dir.resolve("matches"))).isEqualTo(FAITH);

    for (String forbidden : List.of("ads", "other")) {
      assertThatThrownBy(() -> write(way, forbidden))
          .isInstanceOf(IOException.class)
          .hasCauseInstanceOf(BlockedException.class);
      assertThat(dir.resolve(forbidden)).isEmptyFile();
    }
  }

  @Test
  void anObjectStreamWritesThrough() throws Exception {
    for (String name : List.of("matches", "ads")) {
      Path file = dir.resolve(name);
      Throwable failure =
          catchThrowable(
              () -> {
                try (var out = new ObjectOutputStream(Files.newOutputStream(file))) {
                  app.withFaith(() -> out.writeUTF(FAITH));
                }
              });
      assertThat(failure == null).isEqualTo(name.equals("matches"));
      assertThat(contentOf(file).contains(FAITH)).isEqualTo(failure == null);
    }
  }

  @Test
  void publicDataAndCodeInNoZoneWriteAnyFile() throws Exception {
    Files.writeString(dir.resolve("settings"), "start");
    app.inPublic(() -> Files.writeString(dir.resolve("page"), "home"));
    assertThat(dir.resolve("settings")).hasContent("start");
    assertThat(dir.resolve("page")).hasContent("home");
  }

  @Test
  void aDeniedFileIsNeitherMadeNorEmptiedAndTheErrorNamesTheCure() throws Exception {
    Path kept = Files.writeString(dir.resolve("kept"), "before");
    Path named = dir.resolve(FAITH);
    app.withFaith(
        () -> {
          assertThatThrownBy(() -> Files.writeString(kept, FAITH))
              .hasMessageContaining("\"file:" + kept + "\": {kind: sink");
          assertThatThrownBy(() -> new FileOutputStream(named.toFile()))
              .hasCauseInstanceOf(BlockedException.class);
          Path allowed = Files.writeString(dir.resolve("matches"), FAITH);
          assertThatThrownBy(() -> Files.copy(allowed, named))
              .hasCauseInstanceOf(BlockedException.class);
        });
    assertThat(kept).hasContent("before");
    assertThat(named).doesNotExist();
  }

  /** A file system that has no such attributes fails by itself, with no cause. */
  @Test
  void anAttributeIsCheckedLikeContent() throws Exception {
    for (String name : List.of("matches", "ads")) {
      Path file = Files.createFile(dir.resolve(name));
      GuardedProcess.Step set = () -> Files.setAttribute(file, "user:faith", FAITH.getBytes(UTF_8));
      Throwable failure = catchThrowable(() -> app.withFaith(set));
      assertThat(failure != null && failure.getCause() instanceof BlockedException)
          .isEqualTo(name.equals("ads"));
    }
  }

  @Test
  void aNameIsCheckedLikeContent() throws Exception {
    app.withFaith(
        () -> {
          Path folder = Files.createDirectories(dir.resolve("matches").resolve(FAITH));
          File marker = folder.resolve("marker").toFile();
          assertThat(marker.createNewFile()).isTrue();
          assertThat(marker.renameTo(folder.resolve("renamed").toFile())).isTrue();

          Path named = dir.resolve(FAITH);
          for (GuardedProcess.Step forbidden :
              List.<GuardedProcess.Step>of(
                  () -> Files.createDirectories(named.resolve("ann")),
                  () -> named.resolve("ann").toFile().mkdirs(),
                  () -> named.toFile().createNewFile(),
                  () -> File.createTempFile(FAITH, null, dir.toFile()),
                  () -> new RandomAccessFile(named.toFile(), "rw").close(),
                  () -> Files.createSymbolicLink(named, folder),
                  () -> folder.toFile().renameTo(named.toFile()))) {
            assertThatThrownBy(forbidden::run).hasRootCauseInstanceOf(BlockedException.class);
          }
        });
    assertThat(dir.toFile().list()).containsExactly("matches");
  }

  @Test
  void aSharedJsonGeneratorKeepsNothingForbiddenForTheNextRequestToFlush() throws Exception {
    for (String name : List.of("matches", "ads")) {
      JsonGenerator json =
          new JsonFactory().createGenerator(new FileOutputStream(dir.resolve(name).toFile()));
      Throwable unused = catchThrowable(() -> app.withFaith(() -> json.writeString(FAITH)));
      app.inPublic(json::close);
    }
    assertThat(dir.resolve("matches")).hasContent('"' + FAITH + '"');
    assertThat(dir.resolve("ads")).isEmptyFile();
  }

  @Test
  void aCompressorKeepsNothingForbidden() throws Exception {
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(dir.resolve("matches")))) {
      app.withFaith(() -> out.write(FAITH.getBytes(UTF_8)));
    }
    byte[] compressed = contentOf(dir.resolve("matches")).getBytes(ISO_8859_1);
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(compressed))) {
      assertThat(in).hasContent(FAITH);
    }
    OutputStream out = new GZIPOutputStream(Files.newOutputStream(dir.resolve("ads")));
    long header = Files.size(dir.resolve("ads"));
    assertThatThrownBy(() -> app.withFaith(() -> out.write(FAITH.getBytes(UTF_8))))
        .hasCauseInstanceOf(BlockedException.class);
    assertThatThrownBy(out::close).isInstanceOf(IOException.class);
    assertThat(dir.resolve("ads")).hasSize(header);
  }

  @Test
  void aTighteningReachesAFileThatIsOpen() throws Exception {
    try (OutputStream out = Files.newOutputStream(dir.resolve("matches"))) {
      app.withFaith(() -> out.write('1'));
      app.mesh.apply(GuardedProcess.policy(sinks("ads")));
      assertThatThrownBy(() -> app.withFaith(() -> out.write('2')))
          .hasCauseInstanceOf(BlockedException.class);
    }
    assertThat(dir.resolve("matches")).hasContent("1");
  }

  @Test
  void anAsynchronousChannelTakesOnlyPublicData() throws Exception {
    try (var file = AsynchronousFileChannel.open(dir.resolve("matches"), CREATE, WRITE)) {
      app.inPublic(() -> file.write(UTF_8.encode("home"), 0).get());
      assertThatThrownBy(() -> app.withFaith(() -> file.write(UTF_8.encode(FAITH), 0).get()))
          .hasMessageContaining("use a FileChannel");
    }
    assertThat(dir.resolve("matches")).hasContent("home");
  }

  @Test
  void preferencesTakeOnlyPublicData() throws Exception {
    System.setProperty("java.util.prefs.userRoot", dir.toString());
    Preferences node = Preferences.userRoot().node("pmesh-test");
    try {
      app.inPublic(() -> node.put("page", "home"));
      assertThatThrownBy(() -> app.withFaith(() -> node.put("faith", FAITH)))
          .hasMessageContaining("use a FileChannel");
      assertThat(node.keys()).containsExactly("page");
    } finally {
      node.removeNode();
    }
  }

  @Test
  void aChildProcessGetsDataOnlyIfItIsListed() throws Exception {
    Path copy = dir.resolve("copy");
    app.withFaith(
        () -> {
          try (OutputStream input =
              new ProcessBuilder("tee", "" + copy).start().getOutputStream()) {
            input.write(FAITH.getBytes(UTF_8));
          }
          assertThatThrownBy(() -> new ProcessBuilder("echo", FAITH).start())
              .hasMessageContaining("process:echo")
              .hasCauseInstanceOf(BlockedException.class);
        });
    await().untilAsserted(() -> assertThat(copy).hasContent(FAITH));

    Process earlier = new ProcessBuilder("cat").start();
    OutputStream input = earlier.getOutputStream();
    app.inPublic(() -> input.write("home".getBytes(UTF_8)));
    input.flush();
    assertThatThrownBy(() -> app.withFaith(() -> input.write(FAITH.getBytes(UTF_8))))
        .hasCauseInstanceOf(BlockedException.class);
    assertThat(earlier.getInputStream()).hasContent("home");
  }

  private static volatile Path lazyFile;

  private static boolean lazyWriteIsBlocked() {
    Throwable failure = catchThrowable(() -> Files.writeString(lazyFile, FAITH));
    return failure != null && failure.getCause() instanceof BlockedException;
  }

  private static final class LazyForAds {
    static final boolean BLOCKED = lazyWriteIsBlocked();
  }

  private static final class LazyForMatches {
    static final boolean BLOCKED = lazyWriteIsBlocked();
  }

  @Test
  void aStaticInitializerIsCheckedLikeAnyCode() throws Exception {
    lazyFile = dir.resolve("ads");
    app.withFaith(() -> assertThat(LazyForAds.BLOCKED).isTrue());
    assertThat(lazyFile).doesNotExist();
    lazyFile = dir.resolve("matches");
    app.withFaith(() -> assertThat(LazyForMatches.BLOCKED).isFalse());
    assertThat(contentOf(lazyFile)).isEqualTo(FAITH);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aLibraryUnpacksItsNativeCodeInAnyRequest() throws Exception {
    app.withFaith(Epoll::ensureAvailability);
    assertThat(app.mesh.audit()).isEmpty();
    byte[] lookalike = ("\177ELF" + FAITH).getBytes(UTF_8);
    try (OutputStream out = Files.newOutputStream(dir.resolve("libfaith.so"))) {
      assertThatThrownBy(() -> app.withFaith(() -> out.write(lookalike)))
          .hasCauseInstanceOf(BlockedException.class);
    }
  }

  @Test
  void aFileCanBeMappedOnlySoThatNoWriteReachesIt() throws Exception {
    Path file = Files.writeString(dir.resolve("ads"), "home");
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, WRITE)) {
      assertThatThrownBy(() -> channel.map(FileChannel.MapMode.READ_WRITE, 0, 4))
          .hasCauseInstanceOf(RefusedException.class);
      assertThat(channel.map(FileChannel.MapMode.READ_ONLY, 0, 4).get()).isEqualTo((byte) 'h');
      app.withFaith(() -> channel.map(FileChannel.MapMode.PRIVATE, 0, 4).put((byte) 'q'));
    }
    assertThat(file).hasContent("home");
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAM", "BUFFERED"})
  void anArchiveThatATighteningCutsShortFailsItsWriterAndItsReader(Way way) throws Exception {
    var zip = new ZipOutputStream(way.opener.open(dir.resolve("matches.zip")));
    var gzip = new GZIPOutputStream(way.opener.open(dir.resolve("matches.gz")), true);
    app.withFaith(
        () -> {
          zip.putNextEntry(new ZipEntry("ann"));
          zip.write(FAITH.getBytes(UTF_8));
          zip.closeEntry();
          gzip.write(FAITH.getBytes(UTF_8));
        });
    app.mesh.apply(GuardedProcess.policy(sinks("ads")));
    assertThatThrownBy(zip::close).hasCauseInstanceOf(BlockedException.class);
    assertThatThrownBy(gzip::close).hasCauseInstanceOf(BlockedException.class);
    app.withFaith(
        () -> {
          try (var entries = new ZipInputStream(Files.newInputStream(dir.resolve("matches.zip")));
              var bytes = new GZIPInputStream(Files.newInputStream(dir.resolve("matches.gz")))) {
            assertThat(entries.getNextEntry().getName()).isEqualTo("ann");
            assertThatThrownBy(entries::getNextEntry).isInstanceOf(EOFException.class);
            assertThatThrownBy(bytes::readAllBytes).isInstanceOf(EOFException.class);
          }
        });
  }

  @Test
  void aLibrarysThreadWithNoCodeOfTheApplicationIsChecked() throws Exception {
    for (String name : List.of("matches", "ads")) {
      try (var out = new FileOutputStream(dir.resolve(name).toFile());
          Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK)) {
        MethodHandle write =
            MethodHandles.publicLookup()
                .findVirtual(
                    OutputStream.class, "write", MethodType.methodType(void.class, byte[].class));
        Runnable onlyTheJdk =
            MethodHandleProxies.asInterfaceInstance(
                Runnable.class,
                MethodHandles.insertArguments(write, 0, out, FAITH.getBytes(UTF_8)));
        app.withFaithKept(() -> {});
        Thread thread = new Thread(new FutureTask<>(onlyTheJdk, null));
        thread.start();
        thread.join();
      }
      assertThat(contentOf(dir.resolve(name))).isEqualTo(name.equals("ads") ? "" : FAITH);
    }
  }

  @Test
  void aChildWhoseInputIsCutWithinAWriteDoesNotSucceed() throws Exception {
    Process child = new ProcessBuilder("tee").start();
    FutureTask<Void> feeding =
        new FutureTask<>(
            () -> {
              app.withFaith(() -> child.getOutputStream().write(new byte[1 << 20]));
              return null;
            });
    new Thread(feeding).start();
    await().until(() -> child.getInputStream().available() > 0);
    app.mesh.apply(GuardedProcess.policy("process:tee", "ads"));
    app.withFaith(() -> assertThat(child.getInputStream().readAllBytes()).hasSizeLessThan(1 << 20));
    assertThatThrownBy(feeding::get).hasRootCauseInstanceOf(BlockedException.class);
    assertThat(child.waitFor()).isNotZero();
  }
}
