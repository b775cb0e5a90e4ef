package dev.pmesh.stores.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.kafka.commit.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogEndTest {
  @TempDir Path partition;

  @Test
  void aCopyThatNeverHadARecordIsEmpty() throws IOException {
    emptySegment(0);
    epochs("0\n1\n4 0\n");
    assertThat(LogEnd.of(partition)).isEqualTo(LogEnd.EMPTY);
  }

  @Test
  void aCopyWhoseRecordsHaveExpiredEndsWhereTheyDid() throws IOException {
    emptySegment(100);
    epochs("0\n2\n4 100\n6 130\n");
    assertThat(LogEnd.of(partition)).isEqualTo(new LogEnd(4, 99));
  }

  @Test
  void aCopyRebuiltAfterTheyExpiredIsAheadOfAShorterOneOnly() throws IOException {
    emptySegment(100);
    Map<Integer, LogEnd> ends =
        LogEnd.withEpochs(
            Map.of(0, LogEnd.of(partition), 1, new LogEnd(3, 39), 2, new LogEnd(3, 120)));
    assertThat(ends.get(0)).isGreaterThan(ends.get(1)).isLessThan(ends.get(2));
  }

  /** Unmodified Kafka is the judge. Each batch has 78 bytes, and each segment five of them. */
  @ParameterizedTest
  @CsvSource({
    "none, 0, 0, 14",
    "value, 10, 2, 11",
    "value, 5, 3, 7",
    "value, 5, 0, 4",
    "value, 0, 0, -1",
    "magic, 5, 1, 5",
    "length, 10, 4, 13",
    "torn, 0, 4, 3",
    "torn, 10, 1, 10"
  })
  void aDamagedCopyEndsWhereKafkasRecoveryWillCutIt(String damage, long start, int batch, long end)
      throws IOException {
    Path folder = threeSegments();
    damage(folder, damage, start, batch);
    assertThat(LogEnd.of(folder).offset()).isEqualTo(end);
    assertThat(Replica.open(folder).log().logEndOffset()).isEqualTo(end + 1);
  }

  @Test
  void aFlushedSegmentIsReadOnlyIfItHasNoIndex() throws IOException {
    Path folder = threeSegments();
    damage(folder, "value", 0, 2);
    Files.writeString(
        folder.resolveSibling("recovery-point-offset-checkpoint"), "0\n1\ntopic 0 5\n");
    assertThat(LogEnd.of(folder).offset()).isEqualTo(14);
    Files.delete(folder.resolve("%020d.index".formatted(0)));
    assertThat(LogEnd.of(folder).offset()).isEqualTo(1);
  }

  @Test
  void aSegmentWhoseOffsetsGoBackCountsForNothing() throws IOException {
    Path folder = threeSegments();
    damage(folder, "offset", 10, 3);
    assertThat(LogEnd.of(folder).offset()).isEqualTo(9);
  }

  private Path threeSegments() throws IOException {
    Path folder = partition.resolve("topic-0");
    Replica replica = Replica.open(folder);
    for (int i = 0; i < 15; i++) {
      if (i == 5 || i == 10) {
        replica.log().roll();
      }
      replica.append("0123456789");
    }
    replica.log().close();
    return folder;
  }

  private static void damage(Path folder, String how, long start, int batch) throws IOException {
    Path segment = folder.resolve("%020d.log".formatted(start));
    byte[] bytes = Files.readAllBytes(segment);
    int at = batch * bytes.length / 5;
    switch (how) {
      case "offset" -> bytes[at + 7] = 0;
      case "length" -> bytes[at + 11] = 0;
      case "magic" -> bytes[at + 16] = 1;
      case "value" -> bytes[at + 70]++;
      case "torn" -> bytes = Arrays.copyOf(bytes, at + 30);
      default -> {}
    }
    Files.write(segment, bytes);
  }

  private void emptySegment(long start) throws IOException {
    Files.createFile(partition.resolve("%020d.log".formatted(start)));
  }

  private void epochs(String lines) throws IOException {
    Files.writeString(partition.resolve("leader-epoch-checkpoint"), lines);
  }
}
