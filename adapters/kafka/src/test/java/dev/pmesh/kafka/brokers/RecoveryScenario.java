package dev.pmesh.kafka.brokers;

import static dev.pmesh.kafka.admin.Calls.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Ports;
import dev.pmesh.stores.kafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real brokers, of which one returns with less than it had. */
abstract class RecoveryScenario {
  static final Duration LONG = Duration.ofMinutes(3);
  static final int PARTITIONS = 6;
  static final String FIVE_NODES = "five-nodes";

  // The brokers' logs are the only evidence of why one did not start.
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path dir;

  final Set<String> topics = new HashSet<>();
  final List<String> acknowledged = new ArrayList<>();
  LocalKafka kafka;
  Credentials operator;

  @BeforeEach
  void start(TestInfo test) {
    int nodes = test.getTags().contains(FIVE_NODES) ? 5 : 3;
    Authority authority = Authority.open(dir.resolve("ca"));
    operator = authority.issue(new Identity(Role.OPERATOR, "test"), dir.resolve("operator"));
    kafka = LocalKafka.start(dir, nodes, store -> authority.issue(store, dir.resolve("store")));
    awaitBrokers(nodes);
  }

  @AfterEach
  void stop() {
    kafka.close();
  }

  /** As with a disk that is unmounted, its files remain the same ones. */
  void takeOut(int node, Path shelf) throws IOException {
    Files.move(kafka.folder(node), shelf);
    Files.createDirectory(kafka.folder(node));
  }

  void putBack(Path shelf, int node) throws IOException {
    wipe(node);
    Files.move(shelf, kafka.folder(node), StandardCopyOption.REPLACE_EXISTING);
  }

  boolean saysLost(int node, String nodes) throws IOException {
    return Files.readString(kafka.broker(node).launch().log())
        .contains("nodes " + nodes + " have lost their disks");
  }

  Path segment(int node, TopicPartition partition, long start) {
    return kafka.folder(node).resolve("logs/%s/%020d.log".formatted(partition, start));
  }

  Stream<TopicPartition> partitions() {
    return topics.stream()
        .flatMap(t -> IntStream.range(0, PARTITIONS).mapToObj(p -> new TopicPartition(t, p)));
  }

  void backUpTail() throws IOException {
    kafka.broker(2).pause();
    for (int p = 0; p < PARTITIONS; p++) {
      copy(kafka.folder(2).resolve("logs/tail-" + p), dir.resolve("backup/tail-" + p));
    }
    kafka.broker(2).resume();
  }

  void crashWithOldTail() throws IOException {
    // Node 2 is left as every partition's last leader, with the newest metadata.
    kafka.broker(0).stop();
    kafka.broker(1).stop();
    kafka.broker(2).kill();
    loseJournal(2);
    Files.delete(kafka.folder(1).resolve("logs/.kafka_cleanshutdown")); // As if it had crashed.
    for (int p = 0; p < PARTITIONS; p++) {
      Path partition = kafka.folder(2).resolve("logs/tail-" + p);
      MoreFiles.deleteDirectoryContents(partition, RecursiveDeleteOption.ALLOW_INSECURE);
      copy(dir.resolve("backup/tail-" + p), partition);
    }
  }

  void assertNoneListens() {
    for (String address : kafka.bootstrap().split(",", -1)) {
      int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
      assertThat(Ports.listening("127.0.0.1", port)).isFalse();
    }
  }

  Path mark(int node) {
    return kafka.folder(node).resolve("logs/new-disk");
  }

  void startAll() {
    IntStream.range(0, 3).forEach(i -> kafka.broker(i).start());
    awaitBrokers(3);
  }

  void awaitBrokers(int count) {
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      brokers.awaitReady(count, LONG);
    }
  }

  static void awaitBrokersExactly(Brokers brokers, int count) {
    Awaitility.await()
        .atMost(LONG)
        .ignoreExceptions()
        .until(() -> await(brokers.admin().describeCluster().nodes()).size() == count);
  }

  /** Gives the node that led the controllers, once the other two have chosen. */
  int killLeader() {
    int leader = quorum().leaderId();
    kafka.broker(leader).kill();
    Awaitility.await().atMost(LONG).ignoreExceptions().until(() -> quorum().leaderId() != leader);
    return leader;
  }

  QuorumInfo quorum() {
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      return await(brokers.admin().describeMetadataQuorum().quorumInfo());
    }
  }

  void awaitInSync() {
    try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      Awaitility.await()
          .atMost(LONG)
          .until(
              () ->
                  await(brokers.admin().describeTopics(topics).allTopicNames()).values().stream()
                      .flatMap(topic -> topic.partitions().stream())
                      .allMatch(partition -> partition.isr().size() == 3));
    }
  }

  void create(String topic) {
    if (topics.add(topic)) {
      try (Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
        brokers.createTopics(Map.of(topic, PARTITIONS));
      }
    }
  }

  void write(String topic) {
    create(topic);
    StringSerializer text = new StringSerializer();
    List<Future<RecordMetadata>> sends = new ArrayList<>();
    try (var producer =
        new KafkaProducer<>(KafkaSettings.producer(operator, kafka.bootstrap()), text, text)) {
      for (int i = 0; i < 120; i++) {
        String value = "record " + acknowledged.size();
        sends.add(producer.send(new ProducerRecord<>(topic, i % PARTITIONS, "key", value)));
        acknowledged.add(value);
      }
      sends.forEach(send -> await(send));
    }
  }

  void assertNothingLost() {
    StringDeserializer text = new StringDeserializer();
    Set<String> read = new HashSet<>();
    try (var reader =
        new KafkaConsumer<>(KafkaSettings.reader(operator, kafka.bootstrap()), text, text)) {
      reader.assign(partitions().toList());
      long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      while (read.size() < acknowledged.size() && System.nanoTime() - deadline < 0) {
        reader.poll(Duration.ofMillis(200)).forEach(record -> read.add(record.value()));
      }
    }
    assertThat(read).hasSameSizeAs(acknowledged).containsAll(acknowledged);
  }

  void emptySegments(int node, String topic) throws IOException {
    for (int p = 0; p < PARTITIONS; p++) {
      Files.write(segment(node, new TopicPartition(topic, p), 0), new byte[0]);
    }
  }

  /** Or the node would mend its partitions by itself. */
  void loseJournal(int node) throws IOException {
    MoreFiles.deleteRecursively(
        kafka.folder(node).resolve("journal"), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  void wipe(int node) throws IOException {
    MoreFiles.deleteDirectoryContents(kafka.folder(node), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = to.resolve(from.relativize(file));
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
    }
  }

  /** The leader or the follower of the two that are left. */
  int inPair(int gone, boolean leads) throws Exception {
    int leader = quorum().leaderId();
    return leads ? leader : 3 - gone - leader;
  }
}
