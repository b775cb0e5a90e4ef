package dev.pmesh.kafka.brokers;

import static dev.pmesh.kafka.admin.Calls.await;

import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.admin.Brokers;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Disks are lost in a cluster that has more nodes than a partition has copies. */
class FiveNodesTest extends RecoveryScenario {
  @Test
  @Tag(FIVE_NODES)
  void aLargerClusterComesBackWholeWithAnEmptyDisk() throws Exception {
    write("wide");
    IntStream.range(0, 5).forEach(i -> kafka.broker(i).kill());
    wipe(4);
    IntStream.range(0, 5).forEach(i -> kafka.broker(i).start());
    awaitBrokers(5);
    assertNothingLost();

    // Two more disks are a minority, and yet all that a partition had in sync.
    Awaitility.await().atMost(LONG).until(() -> !Files.exists(mark(4)));
    TopicPartition pair = new TopicPartition("pair", 0);
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      var homes = new NewTopic(pair.topic(), Map.of(0, List.of(3, 4, 2)));
      brokers.createTopics(List.of(homes));
      store(pair, "on three disks");
      kafka.broker(2).kill();
      store(pair, "on two disks");
    }
    for (int node : List.of(3, 4)) {
      kafka.broker(node).kill();
    }
    wipe(3);
    wipe(4);
    List.of(2, 3, 4).forEach(node -> kafka.broker(node).start());
    Awaitility.await().atMost(LONG).until(() -> saysLost(3, "[3, 4]") || saysLost(4, "[3, 4]"));

    Files.deleteIfExists(mark(3));
    Files.deleteIfExists(mark(4));
    awaitBrokers(5);
    store(pair, "after the loss was accepted");
  }

  private void store(TopicPartition partition, String value) {
    StringSerializer text = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(KafkaSettings.producer(operator, kafka.bootstrap()), text, text)) {
      await(
          producer.send(
              new ProducerRecord<>(partition.topic(), partition.partition(), "key", value)));
    }
  }
}
