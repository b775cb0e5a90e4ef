package dev.pmesh.stores.kafka.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.stores.kafka.Recovery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's own recovery of two segments, on a disk that fails meanwhile. */
class RecoveryTest {
  private static final Path FULL_DISK = Path.of("/dev/full");

  private final List<Throwable> stops = new CopyOnWriteArrayList<>();
  private GroupCommit commit;
  private Path partition;

  @BeforeEach
  void write(@TempDir Path dir) throws IOException {
    Path logs = Files.createDirectory(dir.resolve("logs"));
    commit = GroupCommit.start(logs, 64 << 10, Disk.REAL, stops::add);
    partition = logs.resolve("topic-0");
    Replica replica = Replica.open(partition);
    replica.appendOnce("first");
    replica.log().roll();
    replica.appendAborted("second");
    replica.append("third");
    replica.log().close();
  }

  @AfterEach
  void stop() {
    commit.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 4})
  void oneFailedWriteOfASnapshotCostsNothing(long offset) throws IOException {
    Files.createSymbolicLink(removed(offset, "snapshot"), FULL_DISK);
    Replica recovered = Replica.open(partition);
    assertThat(recovered.log().logEndOffset()).isEqualTo(4);
    assertThat(recovered.values()).contains("first", "third");
    assertThat(stops).isEmpty();
  }

  @Test
  void aSnapshotThatCanNeverBeWrittenFailsTheStartAndCutsNothing() throws IOException {
    Path obstacle = Files.createDirectories(removed(4, "snapshot").resolve("obstacle"));
    assertThatThrownBy(() -> Replica.open(partition)).isInstanceOf(IOException.class);
    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
    assertThat(Replica.open(partition).log().logEndOffset()).isEqualTo(4);
  }

  @Test
  void anyOtherFailedWriteStopsTheBrokerAndCutsNothing() throws IOException {
    Path index = Files.createSymbolicLink(removed(1, "txnindex"), partition.resolve("no/folder"));
    assertThatThrownBy(() -> Replica.open(partition)).isInstanceOf(UncheckedIOException.class);
    assertThat(stops).singleElement().asString().contains("could not recover " + partition);
    Files.deleteIfExists(index);
    assertThat(Replica.open(partition).log().logEndOffset()).isEqualTo(4);
  }

  @Test
  void aRecoveryThatKeepsLessThanWasComparedStopsTheBroker() throws IOException {
    Recovery.mustKeep(partition, 3);
    Replica.open(partition).log().close();
    assertThat(stops).isEmpty();

    Recovery.mustKeep(partition, 3);
    Path segment = partition.resolve("%020d.log".formatted(1));
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length - 2]++;
    Files.write(segment, bytes);
    assertThatThrownBy(() -> Replica.open(partition)).isInstanceOf(UncheckedIOException.class);
    assertThat(stops).singleElement().asString().contains("up to offset 3", "before 3");
  }

  private Path removed(long offset, String kind) throws IOException {
    Path file = partition.resolve("%020d.%s".formatted(offset, kind));
    Files.delete(file);
    return file;
  }
}
