package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.kafka.admin.Calls;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group gets every record of a topic that an operator makes again, or gives more partitions. */
class ChangedTopicsTest extends KafkaScenario {
  private final List<String> seen = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();

  @AfterEach
  void release() {
    released.complete(null);
  }

  private GuardedConsumer read(Map<String, ?> settings) {
    return closing(
        consumer("worker", events).settings(settings).start(record -> seen.add(record.value())));
  }

  private void remakeWith(String... values) {
    Calls.await(broker.brokers.admin().deleteTopics(List.of(events)).all());
    until(() -> !broker.brokers.topics().contains(events));
    broker.brokers.createTopics(Map.of(events, 1));
    gateway = producer("gateway");
    List.of(values).forEach(this::emit);
  }

  private KeyedState<String, String> newState() {
    var log = new TopicPartition(broker.changelog(1), 0);
    return closing(kafka("worker").state(log, Serdes.String(), Serdes.String()));
  }

  private OffsetAndMetadata committed() {
    var offsets = broker.brokers.admin().listConsumerGroupOffsets(group("worker", events));
    return Calls.await(offsets.partitionsToOffsetAndMetadata()).get(new TopicPartition(events, 0));
  }

  private void commit(OffsetAndMetadata position) {
    var offsets = Map.of(new TopicPartition(events, 0), position);
    var admin = broker.brokers.admin();
    Calls.await(admin.alterConsumerGroupOffsets(group("worker", events), offsets).all());
  }

  @ParameterizedTest
  @CsvSource({"classic, 1", "classic, 3", "consumer, 1", "consumer, 3"})
  void aTopicThatIsMadeAgainUnderABusyHandlerIsReadFromItsFirstRecord(String protocol, int count) {
    List.of("a", "b").forEach(this::emit);
    closing(
        consumer("worker", events)
            .settings(Map.of("group.protocol", protocol))
            .start(
                record -> {
                  seen.add(record.value());
                  if (record.value().equals("b")) {
                    released.join();
                  }
                }));
    expect(seen, "a", "b");
    String[] later = List.of("x", "y", "z").subList(0, count).toArray(String[]::new);
    remakeWith(later);
    release();
    until(() -> seen.contains(later[count - 1]));
    assertThat(seen.subList(2, seen.size())).startsWith(later);
    awaitCommitted(count);
  }

  /** The first topic's last record is committed only when that topic is gone. */
  @ParameterizedTest
  @CsvSource({"classic, true", "classic, false", "consumer, true", "consumer, false"})
  void soIsOneWhoseOffsetsAreCommittedInTransactions(String protocol, boolean withState) {
    var state = newState();
    var builder = consumer("worker", events).settings(Map.of("group.protocol", protocol));
    List.of("a", "b").forEach(this::emit);
    closing(
        (withState ? builder : builder.transactions(transactional(Map.of())))
            .start(
                record -> {
                  seen.add(record.value());
                  if (record.value().equals("b")) {
                    released.join();
                  }
                  if (withState) {
                    state.put(record.value(), "seen");
                  }
                }));
    until(() -> seen.contains("b"));
    remakeWith("x", "y", "z");
    release();
    until(() -> seen.containsAll(List.of("x", "y", "z")));
    awaitCommitted(3);
  }

  @Test
  void aChangelogThatIsMadeAgainOpensAsAnEmptyState() {
    var log = new TopicPartition(broker.changelog(1), 0);
    try (var state = kafka("worker").state(log, Serdes.String(), Serdes.String());
        Scope scope = zone("worker", RELIGION)) {
      state.put("ann", "quaker");
    }
    Calls.await(broker.brokers.admin().deleteTopics(List.of(log.topic())).all());
    until(() -> !broker.brokers.topics().contains(log.topic()));
    broker.brokers.createTopics(Map.of(log.topic(), 1));
    broker.brokers.keepForEver(log.topic());

    Throwable refusal =
        catchThrowable(() -> closing(kafka("worker").state(log, Serdes.String(), Serdes.String())));
    ExpectedFailure.of("remade-changelog-unnoticed", () -> assertThat(refusal).isNotNull());
  }

  @Test
  void aTransactionWhoseInputIsDeletedForGoodHoldsTheOtherTopics() {
    String other = broker.topic("other", 1);
    List<String> errors = errors();
    var state = newState();
    emit("a");
    closing(
        consumer("worker", events)
            .topics(events, other)
            .start(
                record -> {
                  seen.add(record.value());
                  released.join();
                  state.put(record.value(), "seen");
                }));
    until(() -> seen.contains("a"));
    Calls.await(broker.brokers.admin().deleteTopics(List.of(events)).all());
    until(() -> !broker.brokers.topics().contains(events));
    emit(new ProducerRecord<>(other, "other"));
    release();
    until(
        () -> seen.contains("other") || errors.stream().anyMatch(it -> it.contains("asked again")));
    List<String> meanwhile = List.copyOf(seen);
    broker.brokers.createTopics(Map.of(events, 1));
    until(() -> seen.contains("other"));
    ExpectedFailure.of(
        "deleted-input-holds-transactions", () -> assertThat(meanwhile).contains("other"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aLateCommitForTheEarlierTopicPassesNothingOver(String protocol) {
    Map<String, ?> settings = Map.of("group.protocol", protocol);
    List.of("a", "b").forEach(this::emit);
    GuardedConsumer first = read(settings);
    awaitCommitted(2);
    first.close();
    OffsetAndMetadata late = committed();
    remakeWith("x", "y", "z");
    commit(late);

    GuardedConsumer second = read(settings);
    expect(seen, "a", "b", "x", "y", "z");
    second.close();
    emit("next");
    read(settings);
    expect(seen, "a", "b", "x", "y", "z", "next");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "an application's", "pm1/00000000/of-another-cluster"})
  void anOffsetThatAnOperatorOrAMirrorHasSetStands(String metadata) {
    List.of("a", "b").forEach(this::emit);
    commit(new OffsetAndMetadata(1, metadata));
    read(Map.of());
    expect(seen, "b");
  }

  @Test
  void withNoResetOnlyANewGroupWaitsForAnOffset() {
    Map<String, ?> none = Map.of("auto.offset.reset", "none", "metadata.max.age.ms", 200);
    List<String> errors = errors();
    List.of("a", "b").forEach(this::emit);
    GuardedConsumer first = read(none);
    until(() -> errors.stream().anyMatch(line -> line.contains("no reset policy")));
    first.close();
    assertThat(seen).isEmpty();

    commit(new OffsetAndMetadata(1));
    closing(
        consumer("worker", events)
            .settings(none)
            .deadLetters(broker.topic("dead", 1))
            .retries(broker.topic("retry", 2), 1)
            .start(record -> seen.add(record.value())));
    expect(seen, "b");
    var more = Map.of(events, NewPartitions.increaseTo(2));
    Calls.await(broker.brokers.admin().createPartitions(more).all());
    gateway = producer("gateway");
    emit(new ProducerRecord<>(events, 1, "key", "in a new partition"));
    expect(seen, "b", "in a new partition");
  }
}
