package dev.pmesh.checker;

import static dev.pmesh.checker.Fixtures.CLICKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  @TempDir Path folder;

  private Path file() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.findFirst().orElseThrow();
    }
  }

  private static void deliver(History history, int times) {
    for (int i = 0; i < times; i++) {
      history.delivered("matcher", CLICKS, i, i + 1, "request");
    }
  }

  @Test
  void interruptedThreadsLoseNothingAcrossManyWindows() throws Exception {
    History history = HistoryWriter.create(folder, "busy");
    Runnable work =
        () -> {
          Thread.currentThread().interrupt();
          deliver(history, 100_000);
        };
    List<Thread> threads = Stream.generate(() -> new Thread(work)).limit(4).toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(Fixtures.judge(folder).counts()).isEqualTo(Map.of(Count.DELIVERIES, 400_000L));
  }

  @Test
  void aFrameTornAtAnyByteCostsOnlyItself() throws IOException {
    History history = HistoryWriter.create(folder, "torn");
    deliver(history, 2);
    byte[] before = Files.readAllBytes(file());
    deliver(history, 1);
    byte[] after = Files.readAllBytes(file());
    int end = BitSet.valueOf(after).length() / 8;
    for (int cut = Arrays.mismatch(before, after); cut < end; cut++) {
      Files.write(file(), Arrays.copyOf(Arrays.copyOf(after, cut), after.length));
      assertThat(Fixtures.judge(folder).counts()).isEqualTo(Map.of(Count.DELIVERIES, 2L));
    }
  }

  @Test
  void damageInTheMiddleFailsEveryPromise() throws IOException {
    deliver(HistoryWriter.create(folder, "damaged"), 100);
    byte[] bytes = Files.readAllBytes(file());
    Arrays.fill(bytes, 500, 600, (byte) 0);
    Files.write(file(), bytes);
    Report report = Report.of(Fixtures.judge(folder), Map.of(), true);
    assertThat(report.damagedFiles()).isOne();
    assertThat(report.promises()).noneMatch(Report.Promise::kept);
  }

  @Test
  void aKilledWriterLeavesAWholeHistory() throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classPath = System.getProperty("java.class.path");
    Process writer =
        new ProcessBuilder(java, "-cp", classPath, Writer.class.getName(), folder.toString())
            .start();
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> Files.size(file()) > 2 << 20);
    } finally {
      writer.destroyForcibly().waitFor();
    }
    Findings findings = Fixtures.judge(folder);
    assertThat(findings.count(Count.DELIVERIES)).isGreaterThan(50_000);
    assertThat(findings.count(Count.DAMAGED_FILES)).isZero();
  }

  @Test
  void formatOneStillOpens(@TempDir Path fresh) throws IOException {
    try (InputStream sample = getClass().getResourceAsStream("/format-1.history")) {
      Files.copy(sample, folder.resolve("sample.history"));
    }
    Fixtures.recordACleanRun(HistoryWriter.create(fresh, "now"));
    assertThat(Fixtures.judge(folder)).isEqualTo(Fixtures.judge(fresh));
  }

  static final class Writer {
    public static void main(String[] args) throws IOException {
      deliver(HistoryWriter.create(Path.of(args[0]), "child"), 20_000_000);
    }
  }
}
