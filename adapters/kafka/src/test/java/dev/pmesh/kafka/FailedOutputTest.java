package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.internal.consume.Parking;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An input is done only when its outputs are stored, whether or not the handler waits for them. */
@SuppressWarnings("FutureReturnValueIgnored")
class FailedOutputTest extends KafkaScenario {
  private static final String HUGE = "x".repeat(2 << 20);

  private final List<String> seen = new CopyOnWriteArrayList<>();
  private final String out = broker.topic("out", 1);

  private static String grown(ConsumerRecord<String, String> record) {
    return record.value().equals("grow") ? HUGE : record.value();
  }

  static String noise(int bytes) {
    byte[] random = new byte[bytes];
    new Random(1).nextBytes(random);
    return Base64.getEncoder().encodeToString(random);
  }

  @Test
  void theConsumerGoesOnWhileOutputsAreOnTheirWayAndRepeatsFromOneThatFails() {
    var stuck = kafka("worker").producer(WRITE, WRITE, Map.of("linger.ms", 60_000));
    var sound = producer("worker");
    List.of("a", "b", "c").forEach(this::emit);
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  boolean doomed = record.value().equals("b") && !seen.contains("b");
                  Runnable send =
                      () ->
                          (doomed ? stuck : sound).send(new ProducerRecord<>(out, record.value()));
                  CompletableFuture.runAsync(Zone.current().wrap(send)).join();
                  seen.add(record.value());
                }));
    expect(seen, "a", "b", "c");
    awaitCommitted(1);
    forAWhile(() -> broker.committed(group("worker", events), events) == 1);

    stuck.close(Duration.ZERO);
    awaitCommitted(3);
    assertThat(values(broker.readRaw(out))).containsExactly("a", "c", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOutputThatIsTooLargeStopsOnlyItsPartitionUntilAnAdminDecides(boolean inTransactions) {
    events = broker.topic("events", 2);
    List<StoppedPartitionException> stops = new CopyOnWriteArrayList<>();
    var producer = inTransactions ? transactional(Map.of()) : producer("worker");
    var builder = consumer("worker", events).onStopped(stops::add);
    List.of("a", "grow", "b").forEach(value -> emit(new ProducerRecord<>(events, 0, "key", value)));
    closing(
        (inTransactions ? builder.transactions(producer) : builder)
            .start(record -> producer.send(new ProducerRecord<>(out, grown(record)))));
    until(() -> !stops.isEmpty());
    emit(new ProducerRecord<>(events, 1, "key", "other"));
    List<String> arrived = watch("ads", out);
    expect(arrived, "a []", "other []");
    awaitCommitted(1);
    assertThat(stops).singleElement().asString().contains("too large", "--partition 0 --offset 1");

    admin(events).skip(0, 1, 1);
    expect(arrived, "a []", "other []", "b []");
    assertThat(auditedRules()).last().asString().contains("skipped as an admin decided");
  }

  @Test
  void anInputWhoseOutputTheBrokerRejectsIsParked() {
    String dead = broker.topic("dead", 1);
    String small = broker.topicOfAtMost(1000);
    var producer = closing(kafka("worker").producer(WRITE, WRITE, Map.of("batch.size", 0)));
    List.of("a", "grow", "b").forEach(this::emit);
    closing(
        consumer("worker", events)
            .deadLetters(dead)
            .startBatches(
                3,
                Duration.ofMillis(50),
                batch ->
                    values(batch)
                        .forEach(
                            value ->
                                producer.send(
                                    new ProducerRecord<>(
                                        small, value.equals("grow") ? noise(2000) : value)))));
    awaitCommitted(3);
    assertThat(values(broker.readRaw(dead))).containsExactly("grow");
    assertThat(values(broker.readRaw(small))).containsOnly("a", "b");
  }

  @Test
  void aFailureThatTheHandlerTookFromTheFutureIsItsOwnToDealWith() {
    var producer = producer("worker");
    emit("grow");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  try {
                    producer.send(new ProducerRecord<>(out, HUGE)).get();
                  } catch (ExecutionException tooLarge) {
                    producer.send(new ProducerRecord<>(out, "summary"));
                  }
                }));
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("summary");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordNearTheLimitIsParkedWholeAndOneOverItInPieces(boolean inTransactions) {
    String dead = broker.topicOfAtMost(100_000);
    String text = "x".repeat((1 << 20) - 150);
    String noise = noise(200_000);
    emit(text);
    var large = new ProducerRecord<>(events, "ann", noise);
    large.headers().add("trace", "7".getBytes(UTF_8));
    emit(large, RELIGION);
    var builder = consumer("worker", events).deadLetters(dead);
    closing(
        (inTransactions ? builder.transactions(transactional(Map.of())) : builder)
            .start(
                record -> {
                  throw new IllegalStateException("cannot parse " + record.value());
                }));
    awaitCommitted(2);
    until(() -> broker.stable(group("worker", events), events) == 2);
    var letters = broker.readRaw(dead);
    List<String> expected = new ArrayList<>(Collections.nCopies(letters.size(), " [religion]"));
    expected.set(0, text + " []");
    expect(watch("matchmaking", dead), expected.toArray(String[]::new));
    Map<String, String> parts = new HashMap<>();
    for (var letter : letters.subList(1, letters.size() - 1)) {
      String[] place = header(letter, Parking.PIECE_OF).split(" ", 2);
      assertThat(parts.getOrDefault(place[1], "")).hasSize(Integer.parseInt(place[0]));
      parts.merge(place[1], header(letter, Parking.PIECE), String::concat);
    }
    assertThat(parts).isEqualTo(Map.of("key", "ann", "value", noise, "header 0 trace", "7"));
    assertThat(letters.subList(1, letters.size()))
        .allMatch(letter -> header(letter, Parking.OMITTED).equals(events + "-0@1"));
    assertThat(header(letters.get(letters.size() - 1), Parking.ERROR)).contains("cannot parse");
    assertThat(letters.stream().map(ConsumerRecord::key))
        .as("compaction keeps one letter for each key")
        .doesNotHaveDuplicates();
  }

  private static String header(ConsumerRecord<String, String> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }

  @Test
  void aHeaderThatAFailedCallAddedDoesNotReachTheNext() {
    emit("click");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  seen.add(labelled(record.headers().toArray().length));
                  if (seen.size() == 1) {
                    readReligion();
                    record.headers().add("faith", "quaker".getBytes(UTF_8));
                    throw new IllegalStateException("once");
                  }
                }));
    expect(seen, "0 []", "0 []");
  }
}
