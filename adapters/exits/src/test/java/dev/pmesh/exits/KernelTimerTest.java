package dev.pmesh.exits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class KernelTimerTest {
  private static final int KILLED = 128 + 9;
  private static final Duration PAST_THE_LEASE = FrozenWriter.TERM.plusSeconds(1);

  @TempDir Path dir;
  private final List<String> records = new CopyOnWriteArrayList<>();
  private Pipe pipe;
  private volatile Child writer;

  @BeforeEach
  void openPipe() throws Exception {
    pipe = new Pipe(dir.resolve("pipe"), records::add);
  }

  @AfterEach
  void stop() throws IOException {
    writer.close();
    pipe.close();
  }

  private void startWriter() {
    writer =
        Child.start(
            Jvm.launch(
                "writer",
                dir,
                128,
                List.of("-Djava.io.tmpdir=" + dir),
                FrozenWriter.class.getName(),
                List.of(pipe.path.toString(), dir.resolve("done").toString())));
  }

  private void awaitWrite() {
    writer.await("its write", Duration.ofMinutes(1), () -> Files.exists(dir.resolve("done")));
    await().until(() -> records.equals(List.of("faith")));
  }

  @Test
  void aProcessStoppedInAHandOverDiesWithItsLease() {
    pipe.stallDuring(
        this::startWriter,
        () -> {
          await().until(() -> writer != null);
          writer.pause();
          Uninterruptibles.sleepUninterruptibly(PAST_THE_LEASE);
          assertThat(writer.alive()).isFalse();
        });
    assertThat(writer.exitCode()).isEqualTo(KILLED);
    await().during(Duration.ofMillis(500)).until(records::isEmpty);
    ExpectedFailure.of("paused-writer-is-killed", () -> assertThat(writer.alive()).isTrue());
  }

  @Test
  void aRunningProcessOutlivesAWriteThatTakesLongerThanItsLease() {
    pipe.stallDuring(
        this::startWriter, () -> Uninterruptibles.sleepUninterruptibly(PAST_THE_LEASE));
    awaitWrite();
  }

  @Test
  void aProcessStoppedOutsideAHandOverLives() {
    startWriter();
    awaitWrite();
    writer.pause();
    Uninterruptibles.sleepUninterruptibly(PAST_THE_LEASE);
    writer.resume();
    assertThat(writer.alive()).isTrue();
  }
}
