package dev.pmesh.cli.kafka;

import static dev.pmesh.kafka.admin.Calls.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.cli.Pmesh;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.pki.Authority;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three brokers become four, while each record that a producer sends must get the next offset. */
class AddedBrokerTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final String TOPIC = "events";
  private static final int PARTITIONS = 4;

  private final AtomicLong sent = new AtomicLong();
  private volatile boolean done;

  @Test
  void itTakesItsShareAndVotes(@TempDir Path dir) throws Exception {
    Authority authority = Authority.open(dir.resolve("ca"));
    Credentials operator = authority.issue(new Identity(Role.OPERATOR, "ops"), dir.resolve("ops"));
    try (var kafka =
            LocalKafka.start(dir, 3, store -> authority.issue(store, dir.resolve("store")));
        Brokers brokers = Brokers.connect(operator, kafka.bootstrap())) {
      Admin admin = brokers.admin();
      brokers.awaitReady(3, PATIENCE);
      brokers.createTopics(Map.of(TOPIC, PARTITIONS));
      Map<String, Object> settings = KafkaSettings.producer(operator, kafka.bootstrap());
      FutureTask<Boolean> load = new FutureTask<>(() -> keepSending(settings), true);
      new Thread(load).start();
      try {
        kafka.add();
        brokers.awaitReady(4, PATIENCE);
        for (int old = 0; old < 3; old++) {
          kafka.relaunch(old);
          String address = kafka.bootstrap().split(",", -1)[old];
          try (Brokers back = Brokers.connect(operator, address)) {
            back.awaitReady(4, PATIENCE);
          }
          eventually(() -> partitions(admin).stream().allMatch(one -> one.isr().size() == 3));
        }

        // It refuses while a broker is fenced, as one may be for a moment on a busy machine.
        String[] rebalance = {
          "kafka", "rebalance", "--bootstrap=" + kafka.bootstrap(), "--operator=" + operator.dir()
        };
        Awaitility.await()
            .atMost(PATIENCE)
            .untilAsserted(
                () -> {
                  Pmesh.expect(0, rebalance);
                  assertThat(partitions(admin).stream().flatMap(one -> one.isr().stream()))
                      .hasSize(3 * PARTITIONS)
                      .filteredOn(broker -> broker.id() == 3)
                      .hasSize(3);
                });

        // The controllers now need the new node's vote.
        kafka.broker(0).kill();
        long before = sent.get();
        eventually(() -> load.isDone() || sent.get() > before + 2 * PARTITIONS);
        eventually(() -> await(admin.describeMetadataQuorum().quorumInfo()).voters().size() == 4);
      } finally {
        done = true;
      }
      assertThat(load.get()).isTrue();
    }
  }

  private void keepSending(Map<String, Object> settings) {
    settings.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, (int) PATIENCE.toMillis());
    settings.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, PATIENCE.toMillis());
    settings.put(ProducerConfig.LINGER_MS_CONFIG, 20);
    StringSerializer text = new StringSerializer();
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      for (long n = 0; !done; n = sent.incrementAndGet()) {
        var record = new ProducerRecord<>(TOPIC, (int) (n % PARTITIONS), "", "" + n);
        assertThat(await(producer.send(record)).offset()).isEqualTo(n / PARTITIONS);
      }
    }
  }

  private static List<TopicPartitionInfo> partitions(Admin admin) {
    return await(admin.describeTopics(List.of(TOPIC)).allTopicNames()).values().stream()
        .flatMap(topic -> topic.partitions().stream())
        .toList();
  }

  private static void eventually(Callable<Boolean> condition) {
    Awaitility.await().atMost(PATIENCE).ignoreExceptions().until(condition);
  }
}
