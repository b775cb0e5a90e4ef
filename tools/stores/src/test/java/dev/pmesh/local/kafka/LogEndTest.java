package dev.pmesh.local.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private void emptySegment(long start) throws IOException {
    Files.createFile(partition.resolve("%020d.log".formatted(start)));
  }

  private void epochs(String lines) throws IOException {
    Files.writeString(partition.resolve("leader-epoch-checkpoint"), lines);
  }
}
