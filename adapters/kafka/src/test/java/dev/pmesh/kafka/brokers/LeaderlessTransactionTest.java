package dev.pmesh.kafka.brokers;

import static dev.pmesh.kafka.admin.Calls.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.kafka.BrokerRoles;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.admin.Brokers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction's markers wait for a partition's leader. */
class LeaderlessTransactionTest extends RecoveryScenario {
  @ParameterizedTest
  @ValueSource(strings = {"nothing else", "the controllers and both transactions"})
  void aTransactionDoesNotEndWhileAPartitionThatItWroteHasNoLeader(String alsoLeads) {
    // The first transactional client has the brokers make the transactions' topic.
    try (var first =
        new KafkaProducer<>(
            transactional("first"), new StringSerializer(), new StringSerializer())) {
      first.initTransactions();
    }
    int coordinator = quorum().leaderId();
    int victim = alsoLeads.equals("nothing else") ? (coordinator + 1) % 3 : coordinator;
    TopicPartition lone = new TopicPartition("lone", 0);
    StringSerializer text = new StringSerializer();
    List<String> read = new ArrayList<>();
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap());
        var commits =
            new KafkaProducer<>(
                transactional(BrokerRoles.idCoordinatedBy(brokers, coordinator, "commits")),
                text,
                text);
        var aborts =
            new KafkaProducer<>(
                transactional(BrokerRoles.idCoordinatedBy(brokers, coordinator, "aborts")),
                text,
                text);
        var reader =
            new KafkaConsumer<>(
                KafkaSettings.reader(operator, kafka.bootstrap()),
                new StringDeserializer(),
                new StringDeserializer())) {
      NewTopic onOneBroker = new NewTopic(lone.topic(), Map.of(0, List.of(victim)));
      brokers.createTopics(List.of(onOneBroker));
      commits.initTransactions();
      aborts.initTransactions();
      begin(commits, lone, "committed");
      begin(aborts, lone, "aborted");

      kafka.broker(victim).kill();
      awaitBrokersExactly(brokers, 2);
      commits.commitTransaction();
      aborts.abortTransaction();
      kafka.broker(victim).start();
      awaitBrokers(3);

      // Each producer's next marker is the opposite one.
      begin(commits, lone, "aborted later");
      commits.abortTransaction();
      begin(aborts, lone, "committed later");
      aborts.commitTransaction();
      reader.assign(List.of(lone));
      Awaitility.await()
          .atMost(LONG)
          .pollInSameThread()
          .until(
              () -> {
                reader.poll(Duration.ofMillis(200)).forEach(record -> read.add(record.value()));
                return read.contains("committed later");
              });
    }
    assertThat(read).containsExactly("committed", "committed later");
  }

  private Map<String, Object> transactional(String id) {
    Map<String, Object> settings = KafkaSettings.producer(operator, kafka.bootstrap());
    settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, id);
    settings.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int) LONG.toMillis());
    return settings;
  }

  private static void begin(Producer<String, String> producer, TopicPartition to, String value) {
    producer.beginTransaction();
    await(producer.send(new ProducerRecord<>(to.topic(), to.partition(), "key", value)));
  }
}
