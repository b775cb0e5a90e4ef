package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.admin.Calls;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.management.JMException;
import javax.management.ObjectName;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.JmxReporter;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Brokers take a plain commit however late it arrives, and it then moves the offsets of later
 * transactions back. So a consumer that counts each record once must send none that can.
 */
class LateCommitTest extends KafkaScenario {
  private final TopicPartition log = new TopicPartition(broker.changelog(1), 0);

  @Test
  void aConsumerWithTransactionsCommitsOnlyInThem() throws JMException {
    var producer =
        closing(
            kafka("ads")
                .producer(
                    SharedBroker.WRITE, SharedBroker.WRITE, Map.of("transactional.id", events)));
    producer.initTransactions();
    assertThat(plainCommitsOf(consumer("ads", events).transactions(producer))).isZero();
  }

  @Test
  void soDoesOneThatHasOpenedAState() throws JMException {
    assertThat(plainCommitsOf(consumer("ads", events).onPartitions(opener()))).isZero();
  }

  @Test
  void oneThatOnlyReadsItsStateDoesNotMakeATransactionOfEachBatch() {
    int records = 100;
    for (int i = 0; i < records; i++) {
      emit("weather");
    }
    Set<Long> commits = ConcurrentHashMap.newKeySet();
    Stopwatch watch = Stopwatch.createStarted();
    closing(
        consumer("ads", events)
            .onPartitions(opener())
            .startBatches(
                1,
                Duration.ZERO,
                batch -> commits.add(broker.committed(group("ads", events), events))));
    until(() -> broker.committed(group("ads", events), events) == records);
    assertThat(commits).hasSizeBetween(1, (int) watch.elapsed().toSeconds() + 3);
  }

  private PartitionListener opener() {
    return new PartitionListener() {
      @Override
      public void assigned(Collection<TopicPartition> partitions) {
        openState();
      }

      @Override
      public void revoked(Collection<TopicPartition> partitions) {}
    };
  }

  @ParameterizedTest
  @CsvSource({
    "classic, regular", "classic, rewind", "classic, static",
    "consumer, regular", "consumer, rewind", "consumer, static"
  })
  void aCommitFromBeforeAConsumerKnewOfItsStateMovesNothingBack(String protocol, String kind)
      throws IOException {
    boolean rewinds = kind.equals("rewind");
    var state = openState();
    var consumer =
        closing(
            consumer("ads", events)
                .settings(Map.of("group.protocol", protocol))
                .settings(kind.equals("static") ? Map.of("group.instance.id", "one") : Map.of())
                .start(
                    record -> {
                      if (record.value().equals("count")) {
                        state.put("all", state.get("all").orElse(0L) + 1);
                      }
                    }));
    if (rewinds) {
      emit("weather");
      until(() -> offsets(events).equals(List.of(1L)));
    }
    CommitTap tap = CommitTap.on(consumer);
    tap.cutsNext.set(true);
    if (rewinds) {
      consumer.rewind(Instant.EPOCH).join();
    } else {
      emit("weather");
    }
    until(() -> !tap.cutsNext.get() && offsets(events).equals(List.of(1L)));
    emit("count");
    emit("count");
    until(() -> offsets(events).equals(List.of(3L)));
    tap.deliverLate(broker, events);
    assertThat(offsets(events)).containsExactly(3L);
    var stored = openState();
    try (Scope scope = zone("ads")) {
      assertThat(stored.get("all")).contains(2L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"eager", "cooperative", "consumer"})
  void norDoesOneFromARebalanceOrFromClosing(String protocol) throws IOException {
    String topic = broker.topic("events", 2);
    GuardedConsumer first = member(topic, protocol, "first", new CompletableFuture<>());
    emitToBothUntil(topic, 1);
    CommitTap tap = CommitTap.on(first);
    var shared = new CompletableFuture<Void>();
    member(topic, protocol, "second", shared);
    shared.join();
    emitToBothUntil(topic, 2);
    tap.deliverLate(broker, topic);
    assertThat(offsets(topic)).as("after a rebalance").containsExactly(2L, 2L);
    first.close();
    emitToBothUntil(topic, 3);
    assertThat(tap.commits).isNotEmpty();
    tap.deliverLate(broker, topic);
    assertThat(offsets(topic)).as("after closing").containsExactly(3L, 3L);
  }

  /** Brokers take such a member's earlier epoch for a partition that it has kept since. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void norOneFromARebalanceThatTookOnlyAnIdlePartition(int busy) throws IOException {
    String topic = broker.topic("events", 2);
    GuardedConsumer first = member(topic, "consumer", "first", new CompletableFuture<>());
    emit(new ProducerRecord<>(topic, busy, "key", "weather"));
    until(() -> offsets(topic).equals(List.of(1L)));
    CommitTap tap = CommitTap.on(first);
    var shared = new CompletableFuture<Void>();
    member(topic, "consumer", "second", shared);
    shared.join();
    emit(new ProducerRecord<>(topic, busy, "key", "weather"));
    until(() -> offsets(topic).equals(List.of(2L)));
    tap.deliverLate(broker, topic);
    assertThat(offsets(topic)).containsExactly(2L);
  }

  private GuardedConsumer member(
      String topic, String protocol, String name, CompletableFuture<Void> hasAShare) {
    Map<String, Object> settings =
        switch (protocol) {
          case "consumer" -> Map.of("group.protocol", protocol);
          case "eager" -> Map.of("partition.assignment.strategy", RangeAssignor.class.getName());
          default ->
              Map.of("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
        };
    return closing(
        consumer("ads", topic)
            .settings(settings)
            .transactions(transactional(Map.of("transactional.id", topic + name)))
            .onPartitions(
                new PartitionListener() {
                  @Override
                  public void assigned(Collection<TopicPartition> partitions) {
                    hasAShare.complete(null);
                  }
                })
            .start(record -> {}));
  }

  private void emitToBothUntil(String topic, long offset) {
    emit(new ProducerRecord<>(topic, 0, "key", "weather"));
    emit(new ProducerRecord<>(topic, 1, "key", "weather"));
    until(() -> offsets(topic).equals(List.of(offset, offset)));
  }

  private List<Long> offsets(String topic) {
    var found = broker.brokers.admin().listConsumerGroupOffsets(group("ads", topic));
    return Calls.await(found.partitionsToOffsetAndMetadata()).entrySet().stream()
        .filter(committed -> committed.getKey().topic().equals(topic))
        .map(committed -> committed.getValue().offset())
        .toList();
  }

  private KeyedState<String, Long> openState() {
    return closing(kafka("ads").state(log, Serdes.String(), Serdes.Long()));
  }

  /** Over a first position, a record, a blocked record and a rewind. */
  private double plainCommitsOf(ConsumerBuilder<String, String> builder) throws JMException {
    emit("weather");
    emit("faith", RELIGION);
    List<String> seen = new CopyOnWriteArrayList<>();
    var consumer =
        closing(
            builder
                .settings(
                    Map.of(
                        "client.id",
                        events,
                        "metric.reporters",
                        JmxReporter.class.getName(),
                        "session.timeout.ms",
                        120_000))
                .start(record -> seen.add(record.value())));
    until(() -> broker.committed(group("ads", events), events) == 2);
    int before = seen.size();
    consumer.rewind(Instant.EPOCH).join();
    until(() -> seen.size() > before && broker.committed(group("ads", events), events) == 2);
    assertThat(seen).containsOnly("weather");
    var metrics =
        new ObjectName("kafka.consumer:type=consumer-coordinator-metrics,client-id=" + events);
    return (Double)
        ManagementFactory.getPlatformMBeanServer().getAttribute(metrics, "commit-total");
  }
}
