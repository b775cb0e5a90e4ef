package dev.pmesh.kafka.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

/**
 * All brokers crash, and one copy of each partition fares badly in recovery. The faults go round
 * the nodes, so they meet whichever Kafka would elect.
 */
class FaultyRecoveryTest extends RecoveryScenario {
  private static final int END = 120 / PARTITIONS;

  @Test
  void neitherAFailedWriteNorADamagedCopyEmptiesTheOthers() throws IOException {
    write("unwritable");
    write("damaged");
    crash();
    for (int p = 0; p < PARTITIONS; p++) {
      Files.createSymbolicLink(snapshot(p % 3, "unwritable", p), Path.of("/dev/full"));
      Path segment = segment(p % 3, new TopicPartition("damaged", p), 0);
      byte[] bytes = Files.readAllBytes(segment);
      bytes[65]++; // In the first batch's records.
      Files.write(segment, bytes);
    }
    startAll();
    assertNothingLost();

    write("stuck");
    crash();
    Path obstacle = Files.createDirectories(snapshot(0, "stuck", 0).resolve("obstacle"));
    IntStream.range(0, 3).forEach(node -> kafka.broker(node).start());
    Awaitility.await().atMost(LONG).until(() -> !kafka.broker(0).alive());
    assertThat(segment(0, new TopicPartition("stuck", 0), 0)).isNotEmptyFile();
    Files.delete(obstacle);
    Files.delete(obstacle.getParent());
    kafka.broker(0).start();
    awaitBrokers(3);
    assertNothingLost();
  }

  private void crash() throws IOException {
    awaitInSync();
    IntStream.range(0, 3).forEach(node -> kafka.broker(node).pause());
    for (int node = 0; node < 3; node++) {
      kafka.broker(node).kill();
      loseJournal(node);
    }
  }

  private Path snapshot(int node, String topic, int partition) {
    return segment(node, new TopicPartition(topic, partition), 0)
        .resolveSibling("%020d.snapshot".formatted(END));
  }
}
