package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static dev.pmesh.kafka.SharedBroker.WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Seal;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.internal.consume.Fencing;
import dev.pmesh.kafka.internal.consume.Parking;
import dev.pmesh.kafka.internal.label.LabelHeader;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retry topics, dead letters and transactions. */
class FailedRecordTest extends KafkaScenario {
  private static final long HOUR_AGO = System.currentTimeMillis() - 3_600_000;

  private final List<String> seen = new CopyOnWriteArrayList<>();

  @Test
  void aRecordCirclesARetryTopicWithOneLabelAndNoGrowth() {
    String retry = broker.topic("retry", 1);
    String dead = broker.topic("dead", 1);
    emit("faith", RELIGION);
    closing(
        consumer("worker", events)
            .retries(retry, 100)
            .deadLetters(dead)
            .start(
                record -> {
                  seen.add(labelled(record.value()));
                  throw new IllegalStateException("again");
                }));
    expect(watch("matchmaking", dead), "faith [religion]");
    assertThat(seen).hasSize(101).containsOnly("faith [religion]");

    List<ConsumerRecord<String, String>> laps = broker.readRaw(retry);
    assertThat(laps).hasSize(100).allMatch(lap -> lap.headers().toArray().length == 5);
    // The checksums differ, as they cover the count of failures.
    byte[] first = laps.get(0).headers().lastHeader(LabelHeader.NAME).value();
    assertThat(laps.get(99).headers().lastHeader(LabelHeader.NAME).value())
        .hasSameSizeAs(first)
        .startsWith(Arrays.copyOf(first, first.length - Seal.CHECKSUM_BYTES));
  }

  @Test
  void onlyTheUnreadableRecordOfABatchIsParkedAndItsErrorKeepsTheLabel() {
    String dead = broker.topic("dead", 1);
    Deserializer<Integer> numbers = (topic, bytes) -> Integer.valueOf(new String(bytes, UTF_8));
    emit("1");
    emit("faith", RELIGION);
    emit("2", "city");
    closing(
        kafka("worker")
            .consumer(events, READ, numbers)
            .topics(events)
            .deadLetters(dead)
            .startBatches(
                3, Duration.ofHours(1), batch -> seen.add(labelled(batch.get(0).value()))));
    expect(seen, "1 []", "2 [city]");
    expect(watch("matchmaking", dead), "faith [religion]");
    assertThat(broker.readRaw(dead).get(0).headers().lastHeader(Parking.ERROR).value())
        .asString(UTF_8)
        .contains("NumberFormatException", "faith");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void whatAFailedCallWroteIntoARecordIsNotHandedOverAgain(int part) {
    var click = new ProducerRecord<>(events, "key", "click");
    click.headers().add("note", "plain".getBytes(UTF_8));
    emit(click);
    AtomicBoolean failed = new AtomicBoolean();
    closing(
        bytesConsumer()
            .start(
                record -> {
                  List<byte[]> parts =
                      List.of(
                          record.key(),
                          record.value(),
                          record.headers().lastHeader("note").value());
                  if (!failed.getAndSet(true)) {
                    failWithASecretIn(parts.get(part));
                  }
                  parts.forEach(bytes -> seen.add(labelled(new String(bytes, UTF_8))));
                }));
    expect(seen, "key []", "click []", "plain []");
    awaitCommitted(1);
  }

  @Test
  void aChangedRecordIsParkedAsItArrivedAndItsNeighbourStaysPublic() {
    String dead = broker.topic("dead", 1);
    emit("bad");
    emit("good");
    closing(
        bytesConsumer()
            .deadLetters(dead)
            .startBatches(
                2,
                Duration.ofHours(1),
                batch -> {
                  String first = new String(batch.get(0).value(), UTF_8);
                  if (first.equals("bad")) {
                    failWithASecretIn(batch.get(batch.size() - 1).value());
                  }
                  seen.add(labelled(first));
                }));
    expect(seen, "good []");
    expect(watch("matchmaking", dead), "bad [religion]");
  }

  @Test
  void aRetryHasTheBytesAndTheTimeThatArrived() {
    emit(new ProducerRecord<>(events, 0, HOUR_AGO, "key", "amount=100"));
    closing(
        bytesConsumer()
            .retries(broker.topic("retry", 1), 2)
            .deadLetters(broker.topic("dead", 1))
            .start(
                record -> {
                  seen.add(new String(record.value(), UTF_8) + " at " + record.timestamp());
                  record.value()[7]++;
                  throw new IllegalStateException("again");
                }));
    String arrived = "amount=100 at " + HOUR_AGO;
    expect(seen, arrived, arrived, arrived);
  }

  @Test
  void headersThatAnEarlierStageForwardedUseUpNoRetry() {
    String dead = broker.topic("dead", 1);
    var forwarded = new ProducerRecord<>(events, "key", "click");
    forwarded.headers().add(Parking.FAILURES, "7".getBytes(UTF_8));
    forwarded.headers().add(Parking.ORIGIN, "earlier-0@3".getBytes(UTF_8));
    emit(forwarded);
    closing(
        consumer("worker", events)
            .retries(broker.topic("retry", 1), 2)
            .deadLetters(dead)
            .start(
                record -> {
                  seen.add(record.value());
                  throw new IllegalStateException("again");
                }));
    expect(watch("ads", dead), "click []");
    assertThat(seen).hasSize(3);
    assertThat(broker.readRaw(dead).get(0).headers().lastHeader(Parking.ORIGIN).value())
        .asString(UTF_8)
        .isEqualTo(events + "-0@0");
  }

  private ConsumerBuilder<byte[], byte[]> bytesConsumer() {
    var bytes = new ByteArrayDeserializer();
    return kafka("worker")
        .consumer(group("worker", events), bytes, bytes)
        .topics(events)
        .settings(QUICK);
  }

  private void failWithASecretIn(byte[] bytes) {
    readReligion();
    Arrays.fill(bytes, (byte) 'q');
    throw new IllegalStateException("after the write");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void withNoDeadLetterTopicAFailingRecordHoldsUpItsPartitionAlone(int batchSize) {
    events = broker.topic("events", 2);
    AtomicBoolean failed = new AtomicBoolean();
    AtomicBoolean mended = new AtomicBoolean();
    emit(new ProducerRecord<>(events, 0, "key", "poison"));
    closing(
        consumer("worker", events)
            .startBatches(
                batchSize,
                Duration.ofMillis(50),
                batch -> {
                  if (values(batch).contains("poison") && !mended.get()) {
                    failed.set(true);
                    throw new IllegalStateException("a bug");
                  }
                  seen.addAll(values(batch));
                }));
    until(failed::get);
    emit(new ProducerRecord<>(events, 0, "key", "behind"));
    emit(new ProducerRecord<>(events, 1, "key", "other"));
    expect(seen, "other");
    assertThat(broker.committed(group("worker", events), events)).isZero();
    mended.set(true);
    expect(seen, "other", "poison", "behind");
  }

  @Test
  void aDeadLetterCarriesWhatItsHandlerRead() {
    String dead = broker.topic("dead", 1);
    emit("click");
    closing(
        consumer("worker", events)
            .deadLetters(dead)
            .start(
                record -> {
                  Zone.current().join(mesh.label(RELIGION), "profiles");
                  throw new IllegalStateException("unknown faith");
                }));
    expect(watch("matchmaking", dead), "click [religion]");
  }

  @Test
  void aDeadLetterTopicIsCheckedAndABlockedLetterIsNotLost() {
    String dead = broker.topic("ads", 1);
    AtomicBoolean mended = new AtomicBoolean();
    emit("faith", RELIGION);
    closing(
        consumer("worker", events)
            .deadLetters(dead)
            .start(
                record -> {
                  if (!mended.get()) {
                    throw new IllegalStateException("a bug");
                  }
                  seen.add(record.value());
                }));
    until(() -> mesh.audit().size() >= 2);
    assertThat(broker.readRaw(dead)).isEmpty();
    assertThat(broker.committed(group("worker", events), events)).isZero();
    mended.set(true);
    expect(seen, "faith");
  }

  @Test
  void aTransactionCommitsOutputAndOffsetsTogether() {
    String out = broker.topic("out", 1);
    var producer = closing(kafka("worker").producer(WRITE, WRITE, Map.of("transactional.id", out)));
    producer.initTransactions();
    AtomicBoolean failed = new AtomicBoolean();
    emit("faith", RELIGION);
    emit("weather");
    closing(
        consumer("worker", events)
            .transactions(producer)
            .start(
                record -> {
                  producer.send(new ProducerRecord<>(out, record.value())).get();
                  if (!failed.getAndSet(true)) {
                    throw new IllegalStateException("after the send");
                  }
                }));
    expect(watch("matchmaking", out), "faith [religion]", "weather []");
    expect(watch("ads", out), "weather []");
    until(() -> broker.committed(group("worker", events), events) == 2);
  }

  @Test
  void aConsumerWhoseProducerIsFencedEnds() {
    Map<String, String> id = Map.of("transactional.id", events);
    var zombie = closing(kafka("worker").producer(WRITE, WRITE, id));
    zombie.initTransactions();
    Fencing fenced = Fencing.of(zombie.writer.client());
    closing(kafka("worker").producer(WRITE, WRITE, id)).initTransactions();
    emit("click");
    GuardedConsumer consumer =
        closing(consumer("worker", events).transactions(zombie).start(r -> {}));
    until(() -> consumer.ended().isCompletedExceptionally());
    assertThat(
            Throwables.getCausalChain(consumer.ended().handle((none, failure) -> failure).join()))
        .filteredOn(ProducerFencedException.class::isInstance)
        .map(Throwable::getMessage)
        .anyMatch(
            said ->
                said.contains(
                    "transactionalId '%s' and (producerId=%d, epoch=%d)"
                        .formatted(events, fenced.producerId(), fenced.epoch())));
    assertThat(broker.committed(group("worker", events), events)).isZero();
  }

  @Test
  void aBlockThatEscapesFromABatchLosesNoAllowedRecord() {
    String ads = broker.topic("ads", 1);
    var out = producer("worker");
    emit("a");
    emit("faith", RELIGION);
    emit("b");
    closing(
        consumer("worker", events)
            .startBatches(
                3,
                Duration.ofHours(1),
                batch -> {
                  for (String value : values(batch)) {
                    out.send(new ProducerRecord<>(ads, value)).get();
                  }
                }));
    until(() -> broker.committed(group("worker", events), events) == 3);
    assertThat(values(broker.readRaw(ads))).containsExactly("a", "b");
  }

  @Test
  void aBlockOrRefusalCountsAsOneInsideAnotherException() {
    String ads = broker.topic("ads", 1);
    String dead = broker.topic("dead", 1);
    var out = producer("worker");
    AtomicBoolean refused = new AtomicBoolean();
    emit("a");
    emit("faith", RELIGION);
    closing(
        consumer("worker", events)
            .deadLetters(dead)
            .start(
                record -> {
                  try {
                    if (!refused.getAndSet(true)) {
                      throw new RefusedException(RefusedException.Reason.PEER);
                    }
                    out.send(new ProducerRecord<>(ads, record.value())).get();
                  } catch (FlowException e) {
                    throw new IllegalStateException("as a gRPC stub reports it", e);
                  }
                }));
    until(() -> broker.committed(group("worker", events), events) == 2);
    assertThat(values(broker.readRaw(ads))).containsExactly("a");
    assertThat(broker.readRaw(dead)).isEmpty();
  }

  @Test
  void aRetryComesInThePartitionOfItsRecord() {
    events = broker.topic("events", 3);
    String retry = broker.topic("retry", 3);
    for (int partition = 0; partition < 3; partition++) {
      emit(new ProducerRecord<>(events, partition, "key", "from " + partition));
    }
    closing(
        consumer("worker", events)
            .retries(retry, 1)
            .deadLetters(broker.topic("dead", 1))
            .start(
                record -> {
                  if (!record.topic().equals(retry)) {
                    throw new IllegalStateException("again");
                  }
                  seen.add(record.value() + " in " + record.partition());
                }));

    until(() -> seen.size() == 3);
    assertThat(seen).containsExactlyInAnyOrder("from 0 in 0", "from 1 in 1", "from 2 in 2");
  }

  @Test
  void withKeyedStateARetryWaitsForItsPartitionToExist() {
    List<String> errors = errors();
    events = broker.topic("events", 2);
    String retry = broker.topic("retry", 1);
    var state =
        closing(
            kafka("worker")
                .state(
                    new TopicPartition(broker.changelog(1), 0), Serdes.String(), Serdes.String()));
    emit(new ProducerRecord<>(events, 1, "key", "a"));
    closing(
        consumer("worker", events)
            .retries(retry, 1)
            .deadLetters(broker.topic("dead", 1))
            .start(
                record -> {
                  seen.add(record.topic());
                  state.put(record.key(), record.value());
                  throw new IllegalStateException("again");
                }));

    until(() -> seen.contains(retry) || errors.toString().contains("as many partitions"));
    assertThat(seen).containsOnly(events);
  }
}
