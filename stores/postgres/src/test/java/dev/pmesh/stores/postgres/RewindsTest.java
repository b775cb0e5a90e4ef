package dev.pmesh.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RewindsTest {
  private static final long ROOM = Long.MAX_VALUE;
  private static final long MB = 1 << 20;

  @Test
  void aLongLogIsRewoundOnlyUnderMuchMoreData() {
    assertThat(Rewinds.beatsACopy(100 * MB, 30 * MB, ROOM)).isTrue();
    assertThat(Rewinds.beatsACopy(3000 * MB, 2000 * MB, ROOM)).isFalse();
    assertThat(Rewinds.beatsACopy(3000 * MB, 100_000 * MB, ROOM)).isTrue();
  }

  @Test
  void orWhereACopyWouldNotFit() {
    assertThat(Rewinds.beatsACopy(3000 * MB, 2000 * MB, 1500 * MB)).isTrue();
  }

  @Test
  void theLogMustHaveNoGapFromItsCheckpointOn(@TempDir Path data) throws IOException {
    Path log = Files.createDirectory(data.resolve("pg_wal"));
    byte[] segment = new byte[2 << 20];
    assertThat(Rewinds.lacksLog(data)).as("with nothing to undo").isFalse();

    Files.writeString(
        data.resolve("backup_label"),
        "START WAL LOCATION: 0/FFE00028 (file 0000000200000000000007FF)\n");
    Files.write(log.resolve("000000020000000000000001"), segment);
    Files.write(log.resolve("000000030000000100000001"), segment);
    assertThat(Rewinds.lacksLog(data)).isTrue();
    Files.write(log.resolve("0000000200000000000007FF"), segment);
    assertThat(Rewinds.lacksLog(data)).isTrue();
    Files.write(log.resolve("000000020000000100000000"), segment);
    Files.write(log.resolve("000000030000000100000000"), segment);
    assertThat(Rewinds.lacksLog(data)).isFalse();
  }
}
