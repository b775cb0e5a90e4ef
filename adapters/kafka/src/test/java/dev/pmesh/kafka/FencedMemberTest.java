package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.tls.Role;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A static member loses its instance id to another client. */
class FencedMemberTest extends KafkaScenario {
  private static final Map<String, Object> STATIC = Map.of("group.instance.id", "only");

  private final List<String> seen = new CopyOnWriteArrayList<>();

  /** What a consumer holds. A partition that is announced twice, or never was, is a fault. */
  private static final class Share implements PartitionListener {
    final Set<TopicPartition> held = ConcurrentHashMap.newKeySet();
    volatile boolean faulty;

    @Override
    public void assigned(Collection<TopicPartition> partitions) {
      partitions.forEach(partition -> faulty |= !held.add(partition));
    }

    @Override
    public void revoked(Collection<TopicPartition> partitions) {
      partitions.forEach(partition -> faulty |= !held.remove(partition));
    }
  }

  /** Claims the id and vanishes, as does the late request of a process that has died. */
  private void claimAndVanish(String service) {
    Map<String, Object> settings =
        KafkaSettings.consumer(
            broker.credentials(Role.OPERATOR, "test"), broker.bootstrap(), group(service, events));
    settings.putAll(STATIC);
    try (var ghost = new KafkaConsumer<>(settings, READ, READ)) {
      ghost.subscribe(List.of(events));
      while (ghost.assignment().isEmpty()) {
        ghost.poll(Duration.ofMillis(50));
      }
    }
  }

  @Test
  void recordsThatWerePolledBeforeTheFenceStillArriveWithTheirLabels() {
    Share share = new Share();
    GuardedConsumer consumer =
        closing(
            consumer("matchmaking", events)
                .settings(STATIC)
                .onPartitions(share)
                .startBatches(3, Duration.ofHours(1), batch -> seen.add(labelled(values(batch)))));
    emit("a");
    emit("faith", RELIGION);
    until(() -> !share.held.isEmpty());
    forAWhile(seen::isEmpty);

    claimAndVanish("matchmaking");
    until(share.held::isEmpty);
    emit("b");

    expect(seen, "[a, faith, b] [religion]");
    until(() -> broker.committed(group("matchmaking", events), events) == 3);
    assertThat(consumer.ended()).isNotDone();
    assertThat(share.faulty).isFalse();
  }

  @Test
  void aTransactionOfAFencedMemberIsAbortedAndMadeOnceMore() {
    String out = broker.topic("out", 1);
    var producer =
        closing(kafka("worker").producer(WRITE, WRITE, Map.of("transactional.id", events)));
    producer.initTransactions();
    CompletableFuture<Void> fenced = new CompletableFuture<>();
    emit("faith", RELIGION);
    closing(
        consumer("worker", events)
            .settings(STATIC)
            .transactions(producer)
            .start(
                record -> {
                  producer.send(new ProducerRecord<>(out, record.value())).get();
                  seen.add(record.value());
                  fenced.join();
                }));
    until(() -> !seen.isEmpty());

    claimAndVanish("worker");
    fenced.complete(null);
    emit("b");

    expect(watch("matchmaking", out), "faith [religion]", "b []");
  }

  @Test
  void twoLiveInstancesWithOneIdShareThePartitions() {
    String topic = broker.topic("shared", 2);
    List<Share> shares = List.of(new Share(), new Share());
    for (Share share : shares) {
      closing(
          consumer("ads", topic)
              .settings(STATIC)
              .onPartitions(share)
              .start(record -> seen.add(record.value())));
      until(() -> !share.held.isEmpty());
    }

    until(() -> shares.stream().allMatch(share -> share.held.size() == 1));
    for (int partition = 0; partition < 2; partition++) {
      emit(new ProducerRecord<>(topic, partition, "key", "faith"), RELIGION);
      emit(new ProducerRecord<>(topic, partition, "key", "public" + partition));
    }

    until(() -> seen.containsAll(List.of("public0", "public1")));
    assertThat(seen).containsOnly("public0", "public1");
    assertThat(shares).allMatch(share -> share.held.size() == 1 && !share.faulty);
  }
}
