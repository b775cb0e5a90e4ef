package dev.pmesh.kafka.brokers;

import static dev.pmesh.kafka.admin.Calls.await;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.admin.Brokers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

/** The copy that reaches furthest is found where no node, or no size, shows it. */
class FullestCopyTest extends RecoveryScenario {
  @Test
  void whenEveryNodeIsBehindTheFirstToServeCopiesWhatItLacks() throws Exception {
    // One replica each makes every node a last leader. The fuller copies are planted by hand.
    Map<Integer, List<Integer>> homes =
        IntStream.range(0, PARTITIONS).boxed().collect(toMap(p -> p, p -> List.of(p % 3)));
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      brokers.createTopics(List.of(new NewTopic("ring", homes)));
    }
    topics.add("ring");
    write("ring");
    for (int p = 0; p < PARTITIONS; p++) {
      copy(kafka.folder(p % 3).resolve("logs/ring-" + p), dir.resolve("backup/ring-" + p));
    }
    int early = acknowledged.size();
    write("ring");
    // What nodes 0 and 1 will lack counts as never acknowledged. Node 2 has the bad disk.
    List<String> late = acknowledged.subList(early, acknowledged.size());
    late.retainAll(
        IntStream.range(0, late.size()).filter(i -> i % 3 == 2).mapToObj(late::get).toList());

    for (int node = 0; node < 3; node++) {
      kafka.broker(node).kill();
      loseJournal(node);
    }
    for (int p = 0; p < PARTITIONS; p++) {
      Path partition = kafka.folder(p % 3).resolve("logs/ring-" + p);
      Files.move(partition, kafka.folder((p + 1) % 3).resolve("logs/ring-" + p));
      copy(dir.resolve("backup/ring-" + p), partition);
    }
    byte[] newestAge = HexFormat.of().parseHex("7fffffff0000000000000000");
    Files.write(kafka.folder(2).resolve("logs/unchecked.v1"), newestAge);
    IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
    awaitBrokers(3);
    assertNothingLost();
  }

  @Test
  void anOldDiskDoesNotLeadAPartitionWhoseRecordsHaveExpired() throws Exception {
    write("tail");
    backUpTail();
    awaitInSync();
    write("tail");
    long end = acknowledged.size() / PARTITIONS;
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      var all = RecordsToDelete.beforeOffset(end);
      await(brokers.admin().deleteRecords(partitions().collect(toMap(p -> p, p -> all))).all());
    }
    acknowledged.clear();

    crashWithOldTail();
    // What Kafka's sweep of expired segments would do, in up to five minutes.
    for (TopicPartition partition : partitions().toList()) {
      for (int node : List.of(0, 1)) {
        Files.delete(segment(node, partition, 0));
        Files.write(segment(node, partition, end), new byte[0]);
      }
    }
    startAll();
    write("tail");
    StringDeserializer text = new StringDeserializer();
    try (var reader =
        new KafkaConsumer<>(KafkaSettings.reader(operator, kafka.bootstrap()), text, text)) {
      assertThat(reader.endOffsets(partitions().toList(), LONG).values())
          .containsOnly(end + acknowledged.size() / PARTITIONS);
    }
    assertNothingLost();
  }
}
