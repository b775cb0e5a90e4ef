package dev.pmesh.control.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.protocol.wire.DiskPosition;
import dev.pmesh.protocol.wire.RootState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RootDiskTest {
  private static final int FORMAT_DIGIT = "pmesh-roots ".length();

  @TempDir Path dir;
  private RootDisk disk;
  private RootState state;

  @BeforeEach
  void open() throws IOException {
    disk = new RootDisk(dir);
    state = StateFile.read(Path.of("src/test/resources/format-1/backup"));
  }

  @Test
  void aSnapshotOfAnotherReleaseStopsTheStartAndNothingIsDeleted() throws IOException {
    Path older = snapshot(1, 1, state);
    snapshot(2, 2, state);
    Path newer = snapshot(3, 3, state);
    change(newer, FORMAT_DIGIT, '2');

    assertThatThrownBy(disk::recover).hasMessageContaining(newer + " has format 2");
    assertThat(older).exists();
    assertThat(newer).exists();
  }

  @Test
  void aDamagedStoreIsNotEmptyAndIsSetAside() throws IOException {
    change(snapshot(1, 1, state), 100, 0xff);

    DiskPosition found = disk.recover().orNewer(RootDisk.Remains.NONE).position();
    assertThat(found.getUnreadable()).isTrue();
    assertThat(found.getWitness()).isFalse();

    disk.keepOnly(2, state.getLineage());
    assertThat(snapshots()).singleElement().matches(f -> f.startsWith(dir.resolve("set-aside")));
    assertThat(disk.recover()).isEqualTo(RootDisk.Remains.NONE);
    disk.keepOnly(3, state.getLineage());
    assertThat(snapshots()).hasSize(1);
  }

  @Test
  void theSnapshotBeforeADamagedOneServesAsABackup() throws IOException {
    snapshot(1, 1, state);
    change(snapshot(1, 5_000, state), 100, 0xff);

    DiskPosition found = disk.recover().position();
    assertThat(found.getVersion()).isEqualTo(2);
    assertThat(found.getWitness()).isFalse();
  }

  @Test
  void aStoreFromBeforeARestoreIsKeptAndOneThatIsCoveredIsNot() throws IOException {
    snapshot(1, 9, state);
    RootState restored = state.toBuilder().setEpoch(state.getEpoch() + 1).setBranch(77).build();
    snapshot(2, 1, restored);

    assertThat(disk.recover().position().getBranch()).isEqualTo(77);
    disk.keepOnly(3, 77);
    assertThat(snapshots()).singleElement().matches(file -> file.endsWith("snapshot.1_9"));
  }

  @Test
  void aLogThatIsDamagedBeforeItsEndVouchesForNothing() throws IOException {
    snapshot(1, 1, state);
    change(log(1, "first", "second", "third"), "second");

    DiskPosition found = disk.recover().position();
    assertThat(found.getVersion()).isEqualTo(2);
    assertThat(found.getWitness()).isFalse();
  }

  @Test
  void noChangedBitBeforeTheLastEntryMakesALogReadShort() throws IOException {
    snapshot(1, 1, state);
    Path file = log(1, "first", "second", "third");
    byte[] sound = Files.readAllBytes(file);
    int end = new String(sound, ISO_8859_1).indexOf("second") + "second".length() + Integer.BYTES;
    for (int bit = 0; bit < end * Byte.SIZE; bit++) {
      byte[] bytes = sound.clone();
      bytes[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      Files.write(file, bytes);
      assertThat(disk.recover().position().getWitness()).as("bit " + bit).isFalse();
    }
  }

  @Test
  void aLogThatACrashCutShortAnywhereVouchesForTheRest() throws IOException {
    snapshot(1, 1, state);
    Path file = log(1, "first", "second", "third");
    byte[] sound = Files.readAllBytes(file);
    for (int length = 0; length < 100; length++) {
      byte[] written = Arrays.copyOf(sound, length);
      for (byte[] bytes : List.of(written, Arrays.copyOf(written, sound.length))) {
        Files.write(file, bytes);
        assertThat(disk.recover().position().getWitness()).as("at " + length).isTrue();
      }
    }
  }

  @Test
  void aClosedSegmentThatLacksEntriesMattersUnlessASnapshotHasThem() throws IOException {
    snapshot(1, 1, state);
    Path file = log(1, "first", "second");
    Files.move(file, file.resolveSibling("log_2-4"));
    assertThat(disk.recover().position().getWitness()).isFalse();

    snapshot(1, 4, state);
    assertThat(disk.recover().position().getWitness()).isTrue();
  }

  @Test
  void aLogWhoseLastEntryIsTornVouchesForTheRest() throws IOException {
    snapshot(1, 1, state);
    change(log(1, "first", "second", "third"), "third");

    DiskPosition found = disk.recover().position();
    assertThat(found.getIndex()).isEqualTo(3);
    assertThat(found.getWitness()).isTrue();
  }

  /** An open segment that starts at index 2, with an entry that holds each text. */
  private Path log(long incarnation, String... texts) throws IOException {
    Path folder = Files.createDirectories(disk.storeOf(incarnation).resolve("group/current"));
    Path file = folder.resolve("log_inprogress_2");
    try (var out =
        new SegmentedRaftLogOutputStream(
            file.toFile(), false, 4096, 4096, ByteBuffer.allocateDirect(4096))) {
      long index = 2;
      for (String text : texts) {
        LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(1).setIndex(index++);
        entry.getConfigurationEntryBuilder().addPeersBuilder().setAddress(text);
        out.write(entry.build());
      }
    }
    return Files.write(file, new byte[1000], StandardOpenOption.APPEND);
  }

  private static void change(Path file, String text) throws IOException {
    change(file, Files.readString(file, ISO_8859_1).indexOf(text), 0);
  }

  private Path snapshot(long incarnation, long index, RootState content) throws IOException {
    Path folder = Files.createDirectories(disk.storeOf(incarnation).resolve("group/sm"));
    Path file = folder.resolve("snapshot.1_" + index);
    StateFile.write(file, content);
    return file;
  }

  private List<Path> snapshots() throws IOException {
    try (Stream<Path> files = Files.walk(dir)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }

  private static void change(Path file, int position, int value) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[position] = (byte) value;
    Files.write(file, bytes);
  }
}
