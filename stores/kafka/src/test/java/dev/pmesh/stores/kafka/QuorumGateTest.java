package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.Election.NOBODY;
import static dev.pmesh.stores.kafka.StatusPort.Stage.BEHIND;
import static dev.pmesh.stores.kafka.StatusPort.Stage.SERVING;
import static dev.pmesh.stores.kafka.StatusPort.Stage.VOTING;
import static dev.pmesh.stores.kafka.StatusPort.Stage.WAITING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.stores.kafka.StatusPort.Stage;
import dev.pmesh.stores.kafka.StatusPort.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuorumGateTest {

  @Test
  void theStalestNodeWaitsUntilBothOthersHoldTheNewestLog() {
    QuorumGate gate = new QuorumGate(3, 2, at(WAITING, 10));

    assertThat(gate.mayVote(Map.of(0, at(WAITING, 50), 1, at(WAITING, 20)))).isFalse();
    assertThat(gate.mayVote(Map.of(0, at(VOTING, 50), 1, at(VOTING, 20)))).isFalse();
    assertThat(gate.mayVote(Map.of(0, at(VOTING, 53), 1, at(VOTING, 50)))).isTrue();
  }

  @Test
  void nobodyVotesWhileANodeThatMayHaveMoreIsAway() {
    QuorumGate gate = new QuorumGate(3, 1, at(WAITING, 20));

    assertThat(gate.mayVote(Map.of(2, at(SERVING, 10)))).isFalse();
    assertThat(gate.mayVote(Map.of(0, at(WAITING, 50), 2, at(WAITING, 10)))).isTrue();
  }

  @Test
  void ofTwoEquallyStaleNodesOnlyOneGoesFirst() {
    Status stale = at(WAITING, 10);
    Status newest = at(WAITING, 50);

    assertThat(new QuorumGate(3, 1, stale).mayVote(Map.of(0, newest, 2, stale))).isTrue();
    assertThat(new QuorumGate(3, 2, stale).mayVote(Map.of(0, newest, 1, stale))).isFalse();
  }

  @Test
  void aNodeFollowsAnotherLeaderButNeverResumesAnEpochOfItsOwn() {
    Election old = new Election(1, 2);

    assertThat(Election.resume(1, List.of(old, new Election(2, 0)))).isEqualTo(new Election(2, 0));
    assertThat(Election.resume(1, List.of(old, new Election(2, 1))))
        .isEqualTo(new Election(3, NOBODY));
    assertThat(Election.resume(1, List.of(old, new Election(2, NOBODY))))
        .isEqualTo(new Election(3, NOBODY));
  }

  @Test
  void theNewestDiskServesUncheckedOnlyIfEveryBrokerIsBehind() {
    QuorumGate gate = new QuorumGate(3, 2, at(WAITING, 60));

    assertThat(gate.mustServeFirst(Map.of(0, at(BEHIND, 59), 1, at(VOTING, 58)))).isFalse();
    assertThat(gate.mustServeFirst(Map.of(0, at(BEHIND, 59), 1, at(BEHIND, 58)))).isTrue();
  }

  @Test
  void anOldDiskStaysOldUntilItsPartitionsAreChecked(@TempDir Path logs) throws IOException {
    reach(logs, 10);
    DiskAge.hold(logs);
    reach(logs, 60);
    Status again = new Status(WAITING, end(60), DiskAge.hold(logs), new Election(1, 0));

    QuorumGate gate = new QuorumGate(3, 2, again);
    assertThat(gate.mustServeFirst(Map.of(0, at(BEHIND, 59), 1, at(BEHIND, 58)))).isFalse();

    DiskAge.release(logs);
    assertThat(DiskAge.hold(logs)).isEqualTo(end(60));
  }

  @Test
  void readsTheFirstFormatOfADisksAge(@TempDir Path logs) throws IOException {
    Files.write(logs.resolve("unchecked.v1"), HexFormat.of().parseHex("00000003000000000000012c"));

    assertThat(DiskAge.hold(logs)).isEqualTo(new LogEnd(3, 300));
  }

  private static void reach(Path logs, long offset) throws IOException {
    Path folder = Files.createDirectories(logs.resolve(StatusPort.METADATA));
    try (FileRecords segment = FileRecords.open(folder.resolve(offset + ".log").toFile())) {
      segment.append(
          MemoryRecords.withRecords(offset, Compression.NONE, 1, new SimpleRecord(new byte[1])));
    }
  }

  private static Status at(Stage stage, long offset) {
    return new Status(stage, end(offset), end(offset), new Election(1, 0));
  }

  private static LogEnd end(long offset) {
    return new LogEnd(1, offset);
  }
}
