package dev.pmesh.kafka.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.kafka.KafkaSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

/** Disks that go back to a snapshot, in their place. */
class RolledBackDisksTest extends RecoveryScenario {
  @Test
  void twoDisksThatAreRolledBackInPlaceServeWithoutTheirLastRecords() throws Exception {
    write("pair");
    awaitInSync();
    kafka.broker(2).kill();
    write("pair");
    List.of(0, 1).forEach(node -> kafka.broker(node).pause());
    for (int node : List.of(0, 1)) {
      copy(kafka.folder(node), dir.resolve("snapshot-" + node));
    }
    List.of(0, 1).forEach(node -> kafka.broker(node).resume());
    write("pair");
    List.of(0, 1).forEach(node -> kafka.broker(node).kill());
    for (int node : List.of(0, 1)) {
      rollBack(node, dir.resolve("snapshot-" + node));
    }
    startAll();

    StringDeserializer text = new StringDeserializer();
    try (var reader =
        new KafkaConsumer<>(KafkaSettings.reader(operator, kafka.bootstrap()), text, text)) {
      long kept =
          reader.endOffsets(partitions().toList(), LONG).values().stream().reduce(0L, Long::sum);
      ExpectedFailure.of("K5", () -> assertThat(kept).isEqualTo(acknowledged.size()));
    }
  }

  /** Unlike a copy, a snapshot keeps the inode by which a node knows its folder. */
  private void rollBack(int node, Path snapshot) throws IOException {
    try (var marks = Files.newDirectoryStream(kafka.folder(node).resolve("logs"), "inode-*")) {
      for (Path mark : marks) {
        Path same = snapshot.resolve("logs").resolve(mark.getFileName());
        Files.move(mark, same, StandardCopyOption.REPLACE_EXISTING);
      }
    }
    putBack(snapshot, node);
  }
}
