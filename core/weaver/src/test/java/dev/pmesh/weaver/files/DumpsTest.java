package dev.pmesh.weaver.files;

import static dev.pmesh.testkit.contract.GuardedProcess.STATELESS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import jdk.jfr.Event;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Heap dumps and flight recordings carry all that the process has held. */
@Timeout(120)
class DumpsTest {
  private Path unlisted;
  private Path listed;
  private Path forAds;
  private GuardedProcess app;
  private Label religion;

  @BeforeEach
  void start(@TempDir Path temporary) throws Exception {
    unlisted = temporary.toRealPath();
    listed = Files.createDirectory(unlisted.resolve("dumps"));
    forAds = Files.createDirectory(unlisted.resolve("ads"));
    app =
        new GuardedProcess(
            "file:" + listed + "/*",
            "matchmaking" + STATELESS,
            "file:" + forAds + "/*",
            "ads" + STATELESS);
    religion = app.mesh.label("religion");
  }

  @AfterEach
  void stop() {
    app.close();
  }

  private static void dumpHeap(Path file) throws Exception {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .dumpHeap(file.toString(), true);
  }

  private static void record(Path file) throws Exception {
    try (var recording = new Recording()) {
      recording.start();
      recording.dump(file);
    }
  }

  /** As an operator would, with no Java code of this process taking part in a heap dump. */
  private void jcmd(String... arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "jcmd").toString());
    command.add(Long.toString(ProcessHandle.current().pid()));
    command.addAll(List.of(arguments));
    var jcmd = new ProcessBuilder(command).redirectOutput(Redirect.DISCARD);
    app.labelAfter(() -> assertThat(jcmd.start().waitFor()).isZero());
  }

  private Label labelOf(Path file) throws Exception {
    return app.labelAfter(
        () -> {
          try (InputStream in = Files.newInputStream(file)) {
            in.skipNBytes(100);
            assertThat(in.read()).isNotNegative();
          }
        });
  }

  private void assertBlocked(GuardedProcess.Step step) {
    assertThatIOException()
        .isThrownBy(() -> app.labelAfter(step))
        .withCauseInstanceOf(BlockedException.class);
  }

  @Test
  void aProcessThatHasHeldNothingDumpsAnywhere() throws Exception {
    dumpHeap(unlisted.resolve("heap.hprof"));
    record(unlisted.resolve("flight.jfr"));
    assertThat(labelOf(unlisted.resolve("heap.hprof"))).isEqualTo(Label.PUBLIC);
    assertThat(labelOf(unlisted.resolve("flight.jfr"))).isEqualTo(Label.PUBLIC);
  }

  @Test
  void aHeapDump() throws Exception {
    app.withFaith(() -> {});
    for (Path place : List.of(unlisted, forAds)) {
      assertBlocked(() -> dumpHeap(place.resolve("heap.hprof")));
      assertThat(place.resolve("heap.hprof")).doesNotExist();
    }
    assertThat(app.labelAfter(() -> dumpHeap(listed.resolve("heap.hprof"))))
        .isEqualTo(Label.PUBLIC);
    assertThat(labelOf(listed.resolve("heap.hprof"))).isEqualTo(religion);
  }

  @Test
  void aFlightRecording() throws Exception {
    app.withFaith(() -> {});
    for (Path place : List.of(unlisted, forAds)) {
      assertBlocked(() -> record(place.resolve("flight.jfr")));
      assertThat(place.resolve("flight.jfr")).isEmptyFile();
    }
    Path file = listed.resolve("flight.jfr");
    assertThat(app.labelAfter(() -> record(file))).isEqualTo(Label.PUBLIC);
    assertThat(app.labelAfter(() -> RecordingFile.readAllEvents(file))).isEqualTo(religion);
  }

  @Test
  void aRecordingThatAnOperatorAsksFor() throws Exception {
    app.withFaith(() -> {});
    try (var recording = new Recording()) {
      recording.start();
      jcmd("JFR.dump", "filename=" + unlisted.resolve("flight.jfr"));
      jcmd("JFR.dump", "filename=" + listed.resolve("flight.jfr"));
    }
    assertThat(unlisted.resolve("flight.jfr")).isEmptyFile();
    assertThat(labelOf(listed.resolve("flight.jfr"))).isEqualTo(religion);
  }

  @Test
  void aRecordingThatIsStreamed() throws Exception {
    GuardedProcess.Step stream =
        () -> {
          try (var recording = new Recording()) {
            recording.start();
            recording.stop();
            try (InputStream in = recording.getStream(null, null)) {
              assertThat(in.readAllBytes()).isNotEmpty();
            }
          }
        };
    assertThat(app.labelAfter(stream)).isEqualTo(Label.PUBLIC);
    app.withFaith(() -> {});
    assertThat(app.labelAfter(stream)).isEqualTo(religion);
  }

  static final class Seen extends Event {
    String what;
  }

  private static void commit(String what) {
    Seen event = new Seen();
    event.what = what;
    event.commit();
  }

  @Test
  void eventsThatAreStreamedAsTheyHappen() throws Exception {
    var seen = new LinkedBlockingQueue<String>();
    try (var stream = new RecordingStream()) {
      stream.enable(Seen.class);
      stream.onEvent(Seen.class.getName(), event -> seen.add(event.getString("what")));
      stream.startAsync();
      app.labelAfter(() -> commit("ann"));
      assertThat(app.labelAfter(() -> assertThat(seen.take()).isEqualTo("ann")))
          .isEqualTo(Label.PUBLIC);
      app.withFaith(() -> commit("a faith"));
      assertThat(app.labelAfter(() -> assertThat(seen.take()).isEqualTo("a faith")))
          .isEqualTo(religion);
    }
  }

  @Test
  void aDumpThatTheJvmWritesByItselfMayHoldAnything() throws Exception {
    Label anything = app.mesh.policy().anything();
    Path plain = unlisted.resolve("heap.bin");
    Path compressed = unlisted.resolve("heap.hprof.gz");
    jcmd("GC.heap_dump", plain.toString());
    jcmd("GC.heap_dump", "-gz=1", compressed.toString());
    assertThat(labelOf(plain)).isEqualTo(anything);
    assertThat(labelOf(compressed)).isEqualTo(anything);

    assertBlocked(() -> Files.copy(compressed, forAds.resolve("copy")));
    app.labelAfter(() -> Files.copy(compressed, listed.resolve("copy")));
    assertThat(labelOf(listed.resolve("copy"))).isEqualTo(anything);
  }
}
