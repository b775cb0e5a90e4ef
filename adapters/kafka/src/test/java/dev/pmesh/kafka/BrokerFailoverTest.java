package dev.pmesh.kafka;

import static dev.pmesh.kafka.admin.Calls.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three real brokers lose the one that leads their controllers, while clients use them. */
class BrokerFailoverTest {
  private static final Duration LONG = Duration.ofMinutes(3);
  private static final Duration SHORT = Duration.ofSeconds(8);
  private static final String TOPIC = "events";
  private static final int PARTITIONS = 3;
  private static final int HOUR_MILLIS = 3_600_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  private final List<String> acknowledged = new ArrayList<>();
  private final Map<Consumer<?, ?>, List<String>> readBy = new HashMap<>();

  @Test
  @Timeout(300)
  void clientsOutliveAFrozenAndThenAKilledLeader() throws IOException {
    Authority authority = Authority.open(dir.resolve("ca"));
    Credentials operator =
        authority.issue(new Identity(Role.OPERATOR, "test"), dir.resolve("operator"));
    try (LocalKafka kafka =
            LocalKafka.start(dir, 3, store -> authority.issue(store, dir.resolve("store")));
        Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      brokers.awaitReady(3, LONG);
      brokers.createTopics(Map.of(TOPIC, PARTITIONS));
      Producer<String, String> producer = patientProducer(operator, kafka);
      try (var classic = patientReader(operator, kafka, "classic");
          var newer = patientReader(operator, kafka, "consumer")) {
        var readers = List.of(classic, newer);
        write(producer);
        readers.forEach(this::catchUp);

        int frozen = quorumLeader(brokers);
        kafka.broker(frozen).pause();
        write(producer);
        readers.forEach(this::catchUp);
        kafka.broker(frozen).resume();
        awaitHandback(brokers);

        int killed = quorumLeader(brokers);
        kafka.broker(killed).kill();
        write(producer);
        readers.forEach(this::catchUp);
        // Kafka's own timeouts would have got there too, and only later.
        assertThat(logs(kafka))
            .contains("Node " + killed + " led the controllers", "Fencing broker " + killed);

        int alone = (killed + 1) % 3;
        int other = (killed + 2) % 3;
        assertThat(answers(operator, kafka, alone, LONG)).isTrue();
        kafka.broker(other).pause();
        // For all it can tell, the other two have given its partitions to each other.
        Awaitility.await().atMost(LONG).until(() -> !answers(operator, kafka, alone, SHORT));
        kafka.broker(other).resume();
        assertThat(answers(operator, kafka, alone, LONG)).isTrue();
        write(producer);
        readers.forEach(this::catchUp);
        assertThat(logs(kafka)).contains("no news from the controllers");

        // The last to stop has no controller to hand its partitions to.
        for (int node : List.of(other, alone)) {
          kafka.broker(node).handle().destroy();
          Awaitility.await().atMost(Duration.ofMinutes(2)).until(() -> !kafka.broker(node).alive());
          assertThat(kafka.folder(node).resolve("logs/.kafka_cleanshutdown")).exists();
        }
      } finally {
        producer.close(Duration.ZERO);
      }
    }
  }

  private static boolean answers(Credentials operator, LocalKafka kafka, int node, Duration limit) {
    String address = Splitter.on(',').splitToList(kafka.bootstrap()).get(node);
    StringDeserializer text = new StringDeserializer();
    try (var client = new KafkaConsumer<>(KafkaSettings.reader(operator, address), text, text)) {
      return !client.partitionsFor(TOPIC, limit).isEmpty();
    } catch (TimeoutException e) {
      return false;
    }
  }

  /** No timeout of its own will take this one, or the reader, away from a frozen broker. */
  private static Producer<String, String> patientProducer(Credentials operator, LocalKafka kafka) {
    Map<String, Object> settings = KafkaSettings.producer(operator, kafka.bootstrap());
    settings.put(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG, HOUR_MILLIS);
    settings.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, 2 * HOUR_MILLIS);
    return SilentBrokers.leftBy(
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
  }

  private void write(Producer<String, String> producer) {
    List<Future<RecordMetadata>> sends = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      String value = "record " + acknowledged.size();
      sends.add(producer.send(new ProducerRecord<>(TOPIC, i % PARTITIONS, "key", value)));
      acknowledged.add(value);
    }
    sends.forEach(send -> await(send));
  }

  private static int quorumLeader(Brokers brokers) {
    return await(brokers.admin().describeMetadataQuorum().quorumInfo()).leaderId();
  }

  private static void awaitHandback(Brokers brokers) {
    Awaitility.await()
        .atMost(LONG)
        .until(
            () ->
                await(brokers.admin().describeTopics(Set.of(TOPIC)).allTopicNames())
                    .values()
                    .stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .allMatch(p -> p.isr().size() == 3 && p.replicas().get(0).equals(p.leader())));
  }

  private static String logs(LocalKafka kafka) throws IOException {
    StringBuilder all = new StringBuilder();
    for (int node = 0; node < 3; node++) {
      all.append(Files.readString(kafka.broker(node).launch().log()));
    }
    return all.toString();
  }

  private static Consumer<String, String> patientReader(
      Credentials operator, LocalKafka kafka, String protocol) {
    Map<String, Object> settings = KafkaSettings.reader(operator, kafka.bootstrap());
    settings.put(ConsumerConfig.GROUP_PROTOCOL_CONFIG, protocol);
    settings.put(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG, HOUR_MILLIS);
    StringDeserializer text = new StringDeserializer();
    Consumer<String, String> reader =
        SilentBrokers.leftBy(new KafkaConsumer<>(settings, text, text));
    reader.assign(
        IntStream.range(0, PARTITIONS).mapToObj(p -> new TopicPartition(TOPIC, p)).toList());
    return reader;
  }

  private void catchUp(Consumer<String, String> reader) {
    List<String> read = readBy.computeIfAbsent(reader, first -> new ArrayList<>());
    while (!read.containsAll(acknowledged)) {
      reader.poll(Duration.ofMillis(200)).forEach(record -> read.add(record.value()));
    }
    assertThat(read).containsExactlyInAnyOrderElementsOf(acknowledged);
  }
}
