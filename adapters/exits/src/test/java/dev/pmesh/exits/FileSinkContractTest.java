package dev.pmesh.exits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.testkit.contract.TransferContract;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs({OS.LINUX, OS.MAC})
class FileSinkContractTest extends TransferContract {
  @TempDir Path dir;
  private final Map<String, Pipe> pipes = new HashMap<>();
  private final Map<String, FileSink> sinks = new HashMap<>();

  @Override
  protected void start() throws Exception {
    for (String name : RECEIVERS) {
      pipes.put(name, new Pipe(dir.resolve(name), record -> arrived(name, record)));
      sinks.put(name, FileSink.open(sender, name, pipes.get(name).path));
    }
  }

  @Override
  protected void stop() throws IOException {
    for (String name : RECEIVERS) {
      sinks.get(name).close();
      pipes.get(name).close();
    }
  }

  @Override
  protected void transfer(String to, String payload) {
    sinks.get(to).writeLine(payload + Pipe.END);
  }

  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) {
    pipes
        .get(to)
        .stallDuring(
            Zone.current().wrap(() -> Pipe.writePadded(sinks.get(to), payload)),
            meanwhile::runUnchecked);
  }

  @Test
  void theSinkWorksAgainAfterAnAbort() throws Exception {
    assertThatThrownBy(() -> withReligion(() -> transferSlowly(RANKER, "faith", this::tighten)))
        .isInstanceOf(BlockedException.class);
    try (Scope scope = sender.enter("entry")) {
      transfer(RANKER, "weather");
    }
    awaitArrival(RANKER, "weather");
  }

  @Test
  void aWriteThatMustNotWaitLearnsOfItsBlockOnceThatIsAudited() throws Exception {
    Path file = dir.resolve("ranker.log");
    try (FileSink sink = FileSink.open(sender, RANKER, file);
        Scope scope = sender.enter("entry", religion())) {
      assertThat(sink.tryWrite(new byte[] {1})).isNull();
      tighten();
      mesh.stallAudit();
      var outcome = sink.tryWrite(new byte[] {2}).settled();
      assertThat(outcome).isNotDone();
      mesh.restoreAudit();
      assertThat(outcome.join()).isInstanceOf(BlockedException.class);
    }
    assertThat(file).hasBinaryContent(new byte[] {1});
  }

  @Test
  void threadsThatWriteAtOnceNeverMixTheirLines() throws Exception {
    Path file = dir.resolve("shared.log");
    try (FileSink sink = FileSink.open(sender, MATCHMAKING, file);
        Scope scope = sender.enter("entry", religion())) {
      List<Thread> writers = new ArrayList<>();
      for (int writer = 0; writer < 16; writer++) {
        String prefix = writer + ":";
        Runnable lines = () -> IntStream.range(0, 500).forEach(i -> sink.writeLine(prefix + i));
        writers.add(new Thread(scope.zone().wrap(lines)));
      }
      writers.forEach(Thread::start);
      writers.forEach(Uninterruptibles::joinUninterruptibly);
    }
    assertThat(new HashSet<>(Files.readAllLines(file)))
        .hasSize(16 * 500)
        .allMatch(line -> line.matches("\\d+:\\d+"));
  }

  @Test
  void anInterruptedThreadWritesAndStaysInterrupted() throws Exception {
    withReligion(
        () -> {
          Thread.currentThread().interrupt();
          transfer(MATCHMAKING, "faith");
          assertThat(Thread.interrupted()).isTrue();
        });
    awaitArrival(MATCHMAKING, "faith");
  }

  @Test
  void aCarrierCannotBeAPlainExit() throws Exception {
    Path file = dir.resolve("carrier.log");
    try (FileSink sink = FileSink.open(sender, SENDER, file)) {
      assertThatThrownBy(() -> withReligion(() -> sink.writeLine("faith")))
          .isInstanceOf(BlockedException.class);
    }
    assertThat(file).isEmptyFile();
  }

  @Test
  void anAbortLeavesOnlyWholeRecordsInAPipe() throws Exception {
    Path path = dir.resolve("unread");
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    AtomicInteger confirmed = new AtomicInteger();
    try (var both = new RandomAccessFile(path.toFile(), "rw");
        var reader = new FileInputStream(both.getFD());
        FileSink sink = FileSink.open(sender, RANKER, path);
        Scope scope = sender.enter("entry", religion())) {
      assertThatThrownBy(() -> sink.write(new byte[5000])).hasMessageContaining("4096 bytes");
      Runnable flood =
          () -> {
            while (true) {
              sink.write(new byte[3000]);
              confirmed.incrementAndGet();
            }
          };
      var writing = CompletableFuture.runAsync(scope.zone().wrap(flood));
      await().until(() -> confirmed.get() > 0);
      tighten();
      assertThatThrownBy(writing::join).hasCauseInstanceOf(BlockedException.class);
      assertThat(reader.available()).isEqualTo(3000 * confirmed.get());
    }
  }
}
