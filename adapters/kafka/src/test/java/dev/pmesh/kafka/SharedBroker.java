package dev.pmesh.kafka;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.kafka.LocalKafka;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One real broker for all the tests of a JVM, which keep apart by their topics' names. */
final class SharedBroker {
  static final Policy ACLS =
      Policy.EMPTY.next(
          """
          purposes: [any]
          categories: {any: {owner: test}}
          destinations: {"t-*": {kind: topic, carrier: true}}
          """);
  static final StringSerializer WRITE = new StringSerializer();
  static final StringDeserializer READ = new StringDeserializer();

  private static SharedBroker instance;

  final Brokers brokers;
  private final Path dir;
  private final Authority authority;
  private final LocalKafka kafka;
  private final Map<Identity, Credentials> issued = new ConcurrentHashMap<>();
  private final AtomicInteger names = new AtomicInteger();

  /**
   * Starts the broker on first use, and stops it with the JVM. In a fork, JUnit's run is one class.
   */
  static final class Starter implements BeforeAllCallback {
    @Override
    public void beforeAll(ExtensionContext context) throws IOException {
      if (instance == null) {
        instance = new SharedBroker();
        Runtime.getRuntime().addShutdownHook(new Thread(instance::close));
      }
    }
  }

  private SharedBroker() throws IOException {
    dir = Files.createTempDirectory("pmesh-kafka");
    authority = Authority.open(dir.resolve("ca"));
    kafka = LocalKafka.start(dir, 1, store -> credentials(store.role(), store.name()));
    brokers = Brokers.connect(credentials(Role.OPERATOR, "test"), bootstrap());
    brokers.awaitReady(1, Duration.ofMinutes(3));
    brokers.applyAcls(ACLS);
  }

  static SharedBroker get() {
    return instance;
  }

  Child process() {
    return kafka.broker(0);
  }

  String bootstrap() {
    return kafka.bootstrap();
  }

  Credentials credentials(Role role, String name) {
    return issued.computeIfAbsent(
        new Identity(role, name), id -> authority.issue(id, dir.resolve(role.unit() + "-" + name)));
  }

  /**
   * Each test has a mesh of its own, so its enforcers borrow certificates that the broker knows.
   */
  GuardedKafka guard(Enforcer enforcer) {
    return new GuardedKafka(
        enforcer.boundary(), credentials(Role.SERVICE, enforcer.service()), bootstrap());
  }

  String name(String kind) {
    return "t-" + kind + "-" + names.incrementAndGet();
  }

  String topic(String kind, int partitions) {
    String name = name(kind);
    brokers.createTopics(Map.of(name, partitions));
    return name;
  }

  String changelog(int partitions) {
    String name = topic("log", partitions);
    brokers.keepForEver(name);
    return name;
  }

  String topicOfAtMost(int bytes) {
    return topic("small", Map.of("max.message.bytes", "" + bytes));
  }

  String topic(String kind, Map<String, String> settings) {
    String name = name(kind);
    brokers.createTopics(List.of(new NewTopic(name, 1, (short) 1).configs(settings)));
    return name;
  }

  int partitionsHeld(String group) {
    var described = brokers.admin().describeConsumerGroups(List.of(group)).describedGroups();
    try {
      return Calls.await(described.get(group)).members().stream()
          .mapToInt(member -> member.assignment().topicPartitions().size())
          .sum();
    } catch (GroupIdNotFoundException changingItsProtocol) {
      return 0;
    }
  }

  /** Sends as a faulty client would: past the adapter, which only an operator can. */
  long sendRaw(ProducerRecord<String, String> record) {
    return sendRaw(credentials(Role.OPERATOR, "test"), record);
  }

  long sendRaw(Credentials as, ProducerRecord<String, String> record) {
    try (var raw = new KafkaProducer<>(KafkaSettings.producer(as, bootstrap()), WRITE, WRITE)) {
      return Calls.await(raw.send(record)).offset();
    }
  }

  /** All that a topic's first partition holds, as an operator sees it. */
  List<ConsumerRecord<String, String>> readRaw(String topic) {
    return readRaw(credentials(Role.OPERATOR, "test"), topic);
  }

  List<ConsumerRecord<String, String>> readRaw(Credentials as, String topic) {
    TopicPartition partition = new TopicPartition(topic, 0);
    long end = brokers.ends(List.of(topic)).get(partition);
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var raw = new KafkaConsumer<>(KafkaSettings.reader(as, bootstrap()), READ, READ)) {
      raw.assign(List.of(partition));
      while (raw.position(partition) < end) {
        raw.poll(Duration.ofMillis(100)).forEach(records::add);
      }
    }
    return records;
  }

  /** A group's committed offset in a topic's first partition, or 0. */
  long committed(String group, String topic) {
    return committed(group, topic, false);
  }

  /** Those of all its partitions. */
  Map<TopicPartition, OffsetAndMetadata> commits(String group) {
    return Calls.await(
        brokers.admin().listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata());
  }

  /** As {@link #committed}, once no transaction has a later one. */
  long stable(String group, String topic) {
    return committed(group, topic, true);
  }

  private long committed(String group, String topic, boolean stable) {
    var options = new ListConsumerGroupOffsetsOptions().requireStable(stable);
    TopicPartition first = new TopicPartition(topic, 0);
    var wanted = Map.of(group, new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(first)));
    while (true) {
      var found = brokers.admin().listConsumerGroupOffsets(wanted, options);
      // Kafka leaves out a partition that is unstable, and gives null for one with no offset.
      var offsets = Calls.await(found.partitionsToOffsetAndMetadata());
      if (!stable || offsets.containsKey(first)) {
        OffsetAndMetadata offset = offsets.get(first);
        return offset == null ? 0 : offset.offset();
      }
    }
  }

  private void close() {
    brokers.close();
    kafka.close();
    try {
      MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
