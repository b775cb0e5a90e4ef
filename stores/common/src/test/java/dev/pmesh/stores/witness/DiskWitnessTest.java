package dev.pmesh.stores.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.protocol.wire.DiskCount;
import dev.pmesh.protocol.wire.RecordedCount;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The store's side of the witness, beat by beat. */
class DiskWitnessTest {
  @TempDir Path dir;
  private final RecordedCount.Builder roots = RecordedCount.newBuilder().setLineage(7);
  private boolean down;
  private DiskWitness witness;

  @BeforeEach
  void serve() throws IOException {
    assertThat(restart("a")).isEqualTo(Verdict.UNKNOWN);
    witness.beat(() -> true);
  }

  @Test
  void aPowerCutLeavesTheDiskCurrentAlsoBeforeTheRootsHaveItsCount() throws IOException {
    assertThat(restart("a")).isEqualTo(Verdict.CURRENT);
    missBeats(1);
    assertThat(restart("a")).isEqualTo(Verdict.CURRENT);
  }

  @Test
  void aSnapshotStaysOldUntilTheNodeHasCaughtUp() throws IOException {
    byte[] snapshot = Files.readAllBytes(file());
    witness.beat(() -> true);
    for (int tries = 0; tries < 2; tries++) {
      Files.write(file(), snapshot);
      assertThat(restart("a")).isEqualTo(Verdict.WENT_BACK);
      witness.beat(() -> false);
      assertThat(restart("a")).isEqualTo(Verdict.WENT_BACK);
      witness.acknowledge();
      assertThat(restart("a")).isEqualTo(Verdict.UNKNOWN);
    }
    witness.beat(() -> true);
    assertThat(restart("a")).isEqualTo(Verdict.CURRENT);
  }

  @Test
  void aCountThatStoodStillOrThatTheRootsMayHaveLostProvesNothing() throws IOException {
    missBeats(12);
    assertThat(restart("a")).isEqualTo(Verdict.UNKNOWN);

    witness.beat(() -> true);
    new DiskWitness("a", file(), null).start(() -> true);
    assertThat(restart("a")).isEqualTo(Verdict.UNKNOWN);

    witness.beat(() -> true);
    roots.setOutdated(true);
    assertThat(restart("a")).isEqualTo(Verdict.UNKNOWN);
  }

  @Test
  void anotherNodesDiskIsNotCurrent() throws IOException {
    assertThat(restart("b")).isEqualTo(Verdict.WENT_BACK);
  }

  @Test
  void aCountOfFormatOneIsRead() throws IOException {
    String stored =
        "00000001000000000000000900000000000000080000000000000007000000000000000600000005204272e0";
    Files.write(file(), HexFormat.of().parseHex(stored));
    assertThat(Count.read(file(), "a")).isEqualTo(new Count(9, 8, 7, 6, 5));
  }

  private void missBeats(int beats) {
    down = true;
    for (int i = 0; i < beats; i++) {
      assertThatThrownBy(() -> witness.beat(() -> true)).hasMessage("the roots do not answer");
    }
    down = false;
  }

  private Verdict restart(String disk) throws IOException {
    witness = new DiskWitness(disk, file(), this::compare);
    assertThat(witness.verdict()).isEqualTo(Verdict.PENDING);
    witness.beat(() -> false);
    return witness.verdict();
  }

  private RecordedCount compare(DiskCount disk) {
    if (down) {
      throw Status.UNAVAILABLE.asRuntimeException();
    }
    return roots.setCount(disk.hasNext() ? disk.getNext() : roots.getCount()).build();
  }

  private Path file() {
    return dir.resolve("count");
  }
}
