package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.kafka.admin.Calls;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's position moves only as its records are handled, or as somebody asks. */
class PositionTest extends KafkaScenario {
  private final List<String> seen = new CopyOnWriteArrayList<>();
  private final List<StoppedPartitionException> stops = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();

  @AfterEach
  void release() {
    released.complete(null);
  }

  private String group() {
    return group("worker", events);
  }

  private GuardedConsumer read(Map<String, ?> settings) {
    return closing(
        consumer("worker", events)
            .settings(settings)
            .onStopped(stops::add)
            .start(record -> seen.add(record.value())));
  }

  private void commit(OffsetAndMetadata position) {
    var offsets = Map.of(new TopicPartition(events, 0), position);
    Calls.await(broker.brokers.admin().alterConsumerGroupOffsets(group(), offsets).all());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCommitNamesTheLeadersEpoch(boolean inTransactions) {
    emit("a");
    var builder = consumer("worker", events);
    closing(
        (inTransactions ? builder.transactions(transactional(Map.of())) : builder).start(r -> {}));
    awaitCommitted(1);
    var offsets = broker.brokers.admin().listConsumerGroupOffsets(group());
    assertThat(Calls.await(offsets.partitionsToOffsetAndMetadata()).values())
        .singleElement()
        .returns(1L, OffsetAndMetadata::offset)
        .returns(Optional.of(0), OffsetAndMetadata::leaderEpoch)
        .extracting(OffsetAndMetadata::metadata)
        .asString()
        .matches("pm1/\\p{XDigit}{8}/\\Q" + Calls.topicId(broker.brokers.admin(), events) + "\\E");
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aLogThatHasGoneBackStopsItsPartitionUntilARewind(String protocol) {
    events = broker.topic("events", 2);
    emit(new ProducerRecord<>(events, 0, "key", "a"));
    commit(new OffsetAndMetadata(5, Optional.of(0), ""));
    GuardedConsumer consumer = read(Map.of("group.protocol", protocol));
    until(() -> !stops.isEmpty() || !seen.isEmpty());
    assertThat(stops).singleElement().asString().contains("offset 5: its log has gone back");
    emit(new ProducerRecord<>(events, 1, "key", "other"));
    expect(seen, "other");
    assertThat(broker.committed(group(), events)).isEqualTo(5);

    consumer.rewind(Instant.EPOCH).join();
    until(() -> seen.size() == 3);
    assertThat(seen).containsExactlyInAnyOrder("other", "other", "a");
  }

  /** So it looks to a consumer whose leader is cut off, and whose offset has no epoch. */
  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void anOffsetPastTheLeadersEndIsNotReset(String protocol) {
    events = broker.topic("events", 2);
    emit(new ProducerRecord<>(events, 0, "key", "handled"));
    emit(new ProducerRecord<>(events, 1, "key", "other"));
    commit(new OffsetAndMetadata(2));
    read(Map.of("group.protocol", protocol));
    expect(seen, "other");
    forAWhile(() -> seen.size() == 1);
    emit(new ProducerRecord<>(events, 0, "key", "handled"));
    emit(new ProducerRecord<>(events, 0, "key", "new"));
    expect(seen, "other", "new");
  }

  @Test
  void afterExpiredRecordsTheOldestThatIsLeftComes() {
    List.of("a", "b", "c").forEach(this::emit);
    commit(new OffsetAndMetadata(1, Optional.of(0), ""));
    var expired = Map.of(new TopicPartition(events, 0), RecordsToDelete.beforeOffset(2));
    Calls.await(broker.brokers.admin().deleteRecords(expired).all());
    read(Map.of("auto.offset.reset", "latest"));
    expect(seen, "c");
  }

  @ParameterizedTest
  @ValueSource(strings = {"latest", "by_duration:PT1H"})
  void aNewGroupBeginsWhereItsSettingSays(String setting) {
    emit(new ProducerRecord<>(events, 0, System.currentTimeMillis() - 7_200_000, "key", "old"));
    read(Map.of("auto.offset.reset", setting));
    until(
        () -> {
          emit("new");
          return !seen.isEmpty();
        });
    assertThat(seen).containsOnly("new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void whereANewGroupBeganHoldsForItsNextMember(String protocol) {
    Map<String, ?> latest = Map.of("auto.offset.reset", "latest", "group.protocol", protocol);
    emit("old");
    CompletableFuture<Void> assigned = new CompletableFuture<>();
    PartitionListener listener =
        new PartitionListener() {
          @Override
          public void assigned(Collection<TopicPartition> partitions) {
            assigned.complete(null);
          }

          @Override
          public void revoked(Collection<TopicPartition> partitions) {}
        };
    GuardedConsumer first =
        closing(
            consumer("worker", events)
                .settings(latest)
                .onPartitions(listener)
                .startBatches(100, Duration.ofHours(1), batch -> seen.add("early")));
    assigned.join();
    awaitCommitted(1);
    emit("new");
    first.close();
    read(latest);
    expect(seen, "new");
  }

  @ParameterizedTest
  @CsvSource({"latest, true", "latest, false", "by_duration:PT1H, true"})
  void whatIsAddedAfterAGroupBeganIsReadFromItsFirstRecord(String setting, boolean running) {
    String later = broker.name("later");
    long longAgo = System.currentTimeMillis() - 7_200_000;
    emit(new ProducerRecord<>(events, 0, longAgo, "key", "old"));
    var builder =
        consumer("worker", events)
            .topics(events, later)
            .settings(Map.of("auto.offset.reset", setting, "metadata.max.age.ms", 200));
    Handler<ConsumerRecord<String, String>> handler =
        record -> {
          seen.add(record.value());
          if (running) {
            released.join();
          }
        };
    GuardedConsumer first = closing(builder.start(handler));
    awaitCommitted(1);
    emit("new");
    expect(seen, "new");
    if (!running) {
      first.close();
    }

    Calls.await(
        broker.brokers.admin().createPartitions(Map.of(events, NewPartitions.increaseTo(2))).all());
    broker.brokers.createTopics(Map.of(later, 1));
    gateway = producer("gateway");
    emit(new ProducerRecord<>(events, 1, longAgo, "key", "in a new partition"));
    emit(new ProducerRecord<>(later, 0, longAgo, "key", "in a new topic"));
    release();
    if (!running) {
      closing(builder.start(handler));
    }

    until(() -> broker.committed(group(), later) == 1);
    assertThat(seen).contains("in a new topic");
    until(() -> seen.contains("in a new partition"));
    assertThat(seen).containsOnly("new", "in a new partition", "in a new topic");
  }

  @Test
  void aRewindTakesAnyInstant() {
    emit("a");
    GuardedConsumer consumer = read(Map.of());
    expect(seen, "a");
    var rewinds = List.of(consumer.rewind(Instant.MAX), consumer.rewind(Instant.MIN));
    until(() -> rewinds.stream().allMatch(CompletableFuture::isDone));
    expect(seen, "a", "a");
  }

  /** Starts a member that reads another topic and stays in its handler, so no rebalance ends. */
  private void startSluggard(Map<String, ?> settings) {
    String topic = broker.topic("slow", 1);
    emit(new ProducerRecord<>(topic, "slow"));
    CompletableFuture<Void> busy = new CompletableFuture<>();
    closing(
        consumer("worker", events)
            .topics(topic)
            .settings(settings)
            .start(
                record -> {
                  busy.complete(null);
                  released.join();
                }));
    busy.join();
  }

  private void startRebalance(Map<String, ?> settings) {
    String topic = broker.topic("idle", 1);
    closing(consumer("worker", events).topics(topic).settings(settings).start(record -> {}));
    var admin = broker.brokers.admin();
    until(
        () ->
            Calls.await(admin.describeConsumerGroups(List.of(group())).all())
                    .get(group())
                    .groupState()
                == GroupState.PREPARING_REBALANCE);
  }

  @Test
  void aRewindInARebalanceWaitsForThePartitions() {
    AtomicInteger held = new AtomicInteger();
    PartitionListener counting =
        new PartitionListener() {
          @Override
          public void assigned(Collection<TopicPartition> partitions) {
            held.addAndGet(partitions.size());
          }

          @Override
          public void revoked(Collection<TopicPartition> partitions) {
            held.addAndGet(-partitions.size());
          }
        };
    emit("a");
    GuardedConsumer consumer =
        closing(consumer("worker", events).onPartitions(counting).start(r -> seen.add(r.value())));
    awaitCommitted(1);
    startSluggard(Map.of());
    until(() -> held.get() == 1);
    startRebalance(Map.of());
    until(() -> held.get() == 0);
    var rewind = consumer.rewind(Instant.EPOCH);
    forAWhile(() -> !rewind.isDone());
    release();
    rewind.join();
    expect(seen, "a", "a");
  }

  @Test
  void closingInACooperativeRebalanceCommitsWhatIsDone() {
    var cooperative =
        Map.of("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
    GuardedConsumer consumer = read(cooperative);
    emit("first");
    awaitCommitted(1);
    startSluggard(cooperative);
    startRebalance(cooperative);
    // Once the member has heard of the rebalance, Kafka's client turns its commits down.
    until(
        () -> {
          int before = seen.size();
          emit("next");
          until(() -> seen.size() > before);
          return broker.committed(group(), events) < seen.size() - 20;
        });
    var closed = CompletableFuture.runAsync(consumer::close);
    forAWhile(() -> !closed.isDone());
    release();
    closed.join();
    assertThat(broker.committed(group(), events)).isEqualTo(seen.size());
  }

  /** Kafka counts this time by the wall clock, and a group with no offset begins as a new one. */
  @Test
  void noClockCanExpireAnIdleGroupsOffsets() {
    var admin = broker.brokers.admin();
    String id = Calls.await(admin.describeCluster().nodes()).iterator().next().idString();
    var node = new ConfigResource(ConfigResource.Type.BROKER, id);
    String minutes =
        Calls.await(admin.describeConfigs(List.of(node)).all())
            .get(node)
            .get("offsets.retention.minutes")
            .value();

    assertThat(Duration.ofMinutes(Long.parseLong(minutes)))
        .isGreaterThan(Duration.ofDays(1_000_000));
  }
}
