package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.protocol.tls.Role;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition and its keyed state move from one member of a group to another. */
class StateOwnerTest extends KafkaScenario {
  private final String log = broker.changelog(2);
  private final CompletableFuture<Void> paused = new CompletableFuture<>();
  private final CompletableFuture<Void> woken = new CompletableFuture<>();

  /** Counts as the manual shows it. */
  private class Counter implements PartitionListener {
    final Map<Integer, KeyedState<String, String>> states = new ConcurrentHashMap<>();

    @Override
    public void assigned(Collection<TopicPartition> partitions) {
      partitions.stream()
          .map(TopicPartition::partition)
          .sorted()
          .forEach(n -> states.computeIfAbsent(n, StateOwnerTest.this::open));
    }

    @Override
    public void revoked(Collection<TopicPartition> partitions) {
      partitions.forEach(partition -> states.remove(partition.partition()).close());
    }

    void handle(ConsumerRecord<String, String> record) {
      var state = states.get(record.partition());
      state.put("count", "" + (Integer.parseInt(state.get("count").orElse("0")) + 1));
    }

    GuardedConsumer start(ConsumerBuilder<String, String> builder) {
      return closing(builder.onPartitions(this).start(this::handle));
    }
  }

  @AfterEach
  void wake() {
    woken.complete(null);
  }

  private void pause() {
    paused.complete(null);
    woken.join();
  }

  private KeyedState<String, String> open(int partition) {
    return kafka("worker")
        .state(new TopicPartition(log, partition), Serdes.String(), Serdes.String());
  }

  private String rebuilt(String key) {
    try (var state = open(0);
        Scope scope = zone("worker")) {
      return labelled(state.get(key).orElse("none"));
    }
  }

  private long logEnd() {
    return broker.brokers.ends(List.of(log)).get(new TopicPartition(log, 0));
  }

  private void put(Counter member, String value) {
    try (Scope timer = zone("worker")) {
      member.states.get(0).put("timer", value);
    }
  }

  private ConsumerBuilder<String, String> member() {
    return consumer("worker", events);
  }

  /** As the group does when a member's session has timed out. */
  private void evictPaused() {
    paused.join();
    var all = new RemoveMembersFromConsumerGroupOptions();
    Calls.await(
        broker.brokers.admin().removeMembersFromConsumerGroup(group("worker", events), all).all());
  }

  private Counter pausingIn(long offset) {
    return new Counter() {
      @Override
      void handle(ConsumerRecord<String, String> record) {
        if (record.offset() == offset) {
          pause();
        }
        super.handle(record);
      }
    };
  }

  @Test
  void aFormerOwnerThatWakesInItsHandlerWritesNothing() {
    IntStream.range(0, 5).forEach(n -> emit("click"));
    GuardedConsumer former = pausingIn(1).start(member());
    evictPaused();
    new Counter().start(member());
    awaitCommitted(5);
    wake();
    former.close();
    assertThat(rebuilt("count")).isEqualTo("5 []");
  }

  @Test
  void aFormerOwnersTimerIsRefusedOnceTheNewOwnerHasOpenedTheState() {
    emit("click");
    Counter former =
        new Counter() {
          @Override
          void handle(ConsumerRecord<String, String> record) {
            pause();
          }
        };
    former.start(member());
    paused.join();
    put(former, "in time");
    evictPaused();
    Counter heir =
        new Counter() {
          @Override
          void handle(ConsumerRecord<String, String> record) {}
        };
    heir.start(member());
    awaitCommitted(1);

    assertThatThrownBy(() -> put(former, "late")).isInstanceOf(RefusedException.class);
    // Each try that reached the brokers would fence the heir, and leave a probe in the log.
    long end = logEnd();
    assertThatThrownBy(() -> put(former, "later")).isInstanceOf(RefusedException.class);
    assertThatThrownBy(() -> put(former, "later")).isInstanceOf(RefusedException.class);
    // The marker of the first try may have been on its way.
    assertThat(logEnd()).isLessThanOrEqualTo(end + 1);
    assertThat(rebuilt("timer")).isEqualTo("in time []");
    put(heir, "the heir's");
    assertThat(rebuilt("timer")).isEqualTo("the heir's []");
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aFormerOwnerThatStaysInTheGroupWritesOnlyWhatItStillHolds(String protocol) {
    events = broker.topic("events", 2);
    Map<String, ?> settings = Map.of("group.protocol", protocol);
    Counter former =
        new Counter() {
          @Override
          public void revoked(Collection<TopicPartition> partitions) {}
        };
    former.start(member().settings(settings));
    until(() -> former.states.size() == 2);
    Counter heir = new Counter();
    GuardedConsumer second = heir.start(member().settings(settings));
    until(() -> heir.states.size() == 1);
    int moved = heir.states.keySet().iterator().next();
    // So that the former owner has polled in the group's new generation.
    emit(new ProducerRecord<>(events, 1 - moved, "key", "click"));
    until(() -> read(former, 1 - moved, "count").isPresent());
    try (Scope timer = zone("worker")) {
      for (int i = 0; i < 3; i++) {
        assertThatThrownBy(() -> former.states.get(moved).put("timer", "late"))
            .isInstanceOf(RefusedException.class);
      }
      former.states.get(1 - moved).put("timer", "kept");
      heir.states.get(moved).put("timer", "the heir's");
    }

    second.close();
    emit(new ProducerRecord<>(events, moved, "key", "click"));
    until(() -> read(former, moved, "count").isPresent());
    try (Scope timer = zone("worker")) {
      assertThat(former.states.get(moved).get("timer")).contains("the heir's");
      former.states.get(moved).put("timer", "regained");
    }
  }

  private Optional<String> read(Counter member, int partition, String key) {
    try (Scope scope = zone("worker")) {
      return member.states.get(partition).get(key);
    }
  }

  @Test
  void aWriteThatRestsOnAReadFromBeforeACatchUpIsRefused() {
    Counter owner = new Counter();
    owner.start(member());
    until(() -> !owner.states.isEmpty());
    var state = owner.states.get(0);
    try (var other = open(0);
        Scope scope = zone("worker")) {
      other.put("count", "10");
    }
    try (Scope timer = zone("worker")) {
      assertThat(state.get("count")).isEmpty();
      for (int tries = 0; tries < 3; tries++) {
        assertThatThrownBy(() -> state.put("count", "1")).isInstanceOf(RefusedException.class);
      }
      assertThat(state.get("count")).contains("10");
      state.put("count", "11");
    }
    assertThat(rebuilt("count")).isEqualTo("11 []");
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aNewOwnerOpensItsStateOnlyWhenTheFormerOnesTransactionHasEnded(String protocol) {
    emit("click");
    var former = transactional(Map.of("transaction.timeout.ms", 200_000));
    former.beginTransaction();
    var settings =
        KafkaSettings.consumer(
            broker.credentials(Role.OPERATOR, "test"), broker.bootstrap(), group("worker", events));
    try (var member = new KafkaConsumer<>(settings, READ, READ)) {
      former.sendOffsetsToTransaction(
          Map.of(new TopicPartition(events, 0), new OffsetAndMetadata(1)), member.groupMetadata());
    }
    Counter heir = new Counter();
    heir.start(member().settings(Map.of("group.protocol", protocol)));
    until(() -> broker.partitionsHeld(group("worker", events)) == 1);
    forAWhile(heir.states::isEmpty);

    try (Scope scope = zone("worker", RELIGION)) {
      Calls.await(former.send(new ProducerRecord<>(log, 0, "count", "1")));
      former.commitTransaction();
    }
    emit("click");
    awaitCommitted(2);
    assertThat(rebuilt("count")).isEqualTo("2 [religion]");
  }

  @Test
  void aChangelogThatDoesNotOpenHoldsUpItsPartitionAlone() {
    events = broker.topic("events", 2);
    broker.sendRaw(new ProducerRecord<>(log, 1, "key", "bare"));
    List<Integer> partitions = List.of(1, 0);
    partitions.forEach(n -> emit(new ProducerRecord<>(events, n, "key", "click")));
    Counter counter = new Counter();
    counter.start(member());
    awaitCommitted(1);
    assertThat(counter.states).containsOnlyKeys(0);

    admin(log).skip(1, 0, 0);
    until(() -> counter.states.containsKey(1));
    until(
        () -> {
          try (Scope scope = zone("worker")) {
            return counter.states.get(1).get("count").isPresent();
          }
        });
  }

  @Test
  void whatAListenerOpenedBeforeItThrewIsRevoked() {
    Counter counter =
        new Counter() {
          @Override
          public void assigned(Collection<TopicPartition> partitions) {
            super.assigned(partitions);
            throw new IllegalStateException("the second state does not open");
          }
        };
    GuardedConsumer consumer = counter.start(member());
    until(() -> !counter.states.isEmpty());
    consumer.close();
    assertThat(counter.states).isEmpty();
  }

  @Test
  void aValueThatAnotherZoneReadBeforeACatchUpCannotUndoAWrite() {
    Counter owner = new Counter();
    owner.start(member());
    until(() -> !owner.states.isEmpty());
    var state = owner.states.get(0);
    try (Scope reader = zone("worker")) {
      assertThat(state.get("count")).isEmpty();
    }
    try (var other = open(0);
        Scope scope = zone("worker")) {
      other.put("count", "10");
    }

    for (int tries = 0; tries < 3; tries++) {
      try (Scope writer = zone("worker")) {
        assertThat(catchThrowable(() -> state.put("count", "1")))
            .isInstanceOf(RefusedException.class);
      }
      try (Scope bystander = zone("worker")) {
        assertThat(state.get("count")).contains("10");
      }
    }
    assertThat(rebuilt("count")).isEqualTo("10 []");

    put(owner, "a key that nobody else wrote");
    try (Scope writer = zone("worker")) {
      state.put("count", state.get("count").orElseThrow() + "1");
    }
    try (Scope later = zone("worker")) {
      state.put("count", "0");
    }
    assertThat(rebuilt("count")).isEqualTo("0 []");
  }
}
