package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.kafka.admin.Calls;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One call of the handler lasts until the brokers have aborted its transaction. */
class OverdueTransactionTest extends KafkaScenario {
  private final String out = broker.topic("out", 1);
  private final String dead = broker.topic("dead", 1);
  private GuardedProducer<String, String> producer;

  private GuardedConsumer copier(Runnable afterTheAbort) {
    producer = transactional(Map.of("transaction.timeout.ms", 2000));
    AtomicBoolean slow = new AtomicBoolean(true);
    emit("faith", RELIGION);
    emit("b");
    return closing(
        consumer("worker", events)
            .transactions(producer)
            .deadLetters(dead)
            .start(
                record -> {
                  send(record.value());
                  if (slow.getAndSet(false)) {
                    until(() -> state() == TransactionState.COMPLETE_ABORT);
                    afterTheAbort.run();
                  }
                }));
  }

  private void send(String value) {
    Calls.await(producer.send(new ProducerRecord<>(out, value)));
  }

  private TransactionDescription described() {
    return Calls.await(
        broker.brokers.admin().describeTransactions(List.of(events)).description(events));
  }

  private TransactionState state() {
    return described().state();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConsumerWithNoRivalGoesOnAndParksNothing(boolean sendsAgain) {
    GuardedConsumer consumer = copier(sendsAgain ? () -> send("late") : () -> {});
    until(
        () -> consumer.ended().isDone() || broker.committed(group("worker", events), events) == 2);
    assertThat(consumer.ended()).isNotDone();
    expect(watch("matchmaking", out), "faith [religion]", "b []");
    assertThat(broker.readRaw(dead)).isEmpty();
  }

  @Test
  void aTransactionTimesOutAfterTenSecondsUnlessARecordNeedsLonger() {
    producer = transactional(Map.of());
    List<Long> timeouts = new CopyOnWriteArrayList<>();
    emit("slow");
    closing(
        consumer("worker", events)
            .transactions(producer)
            .start(
                record -> {
                  send(record.value());
                  timeouts.add(described().transactionTimeoutMs());
                  if (described().transactionTimeoutMs() < 60_000) {
                    until(() -> state() == TransactionState.COMPLETE_ABORT);
                  }
                }));
    expect(watch("ads", out), "slow []");
    assertThat(timeouts).containsExactly(10_000L, 10_000L, 60_000L);
  }

  @Test
  void aRivalThatCameMeanwhileKeepsTheId() {
    GuardedConsumer consumer = copier(() -> transactional(Map.of()));
    until(() -> consumer.ended().isCompletedExceptionally());
    assertThat(broker.committed(group("worker", events), events)).isZero();
  }
}
