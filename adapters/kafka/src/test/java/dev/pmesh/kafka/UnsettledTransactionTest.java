package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.internal.client.ClientFields;
import dev.pmesh.protocol.tls.Role;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.Serializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second commit leaves Kafka's client broken, and nobody knows whether it took effect. */
class UnsettledTransactionTest extends KafkaScenario {
  private final String out = broker.topic("out", 1);
  private final AtomicInteger commits = new AtomicInteger();
  private KeyedState<String, Integer> counts;

  /** A real client, which from that commit on answers as one in a fatal state does. */
  private final class Breaking<V> extends KafkaProducer<byte[], V> {
    private final KafkaException error;
    private final boolean takesEffect;
    private boolean broken;

    Breaking(
        Map<String, Object> settings,
        Serializer<V> values,
        KafkaException error,
        boolean takesEffect) {
      super(settings, new ByteArraySerializer(), values);
      this.error = error;
      this.takesEffect = takesEffect;
    }

    @Override
    public void commitTransaction() {
      broken = commits.incrementAndGet() == 2;
      if (!broken || takesEffect) {
        super.commitTransaction();
      }
      if (broken) {
        // After a timeout the client is sound, and waits to be asked again.
        broken = !(error instanceof TimeoutException);
        throw error;
      }
    }

    @Override
    public void beginTransaction() {
      requireSound();
      super.beginTransaction();
    }

    @Override
    public void abortTransaction() {
      requireSound();
      super.abortTransaction();
    }

    private void requireSound() {
      if (broken) {
        throw new KafkaException("we are in an error state", error);
      }
    }
  }

  private GuardedConsumer copier(KafkaException error, boolean takesEffect) {
    Map<String, Object> settings =
        KafkaSettings.producer(broker.credentials(Role.OPERATOR, "test"), broker.bootstrap());
    settings.put("transactional.id", out);
    var producer = closing(kafka("worker").producer(WRITE, WRITE, Map.of("transactional.id", out)));
    var sealer =
        (Serializer<?>)
            ClientFields.read(producer.writer.client(), "valueSerializerPlugin", "instance");
    Supplier<?> breaking = () -> new Breaking<>(settings, sealer, error, takesEffect);
    ClientFields.write(producer.writer, "clients", breaking);
    assertThat(producer.writer.restartTransactions()).isTrue();
    emit("a");
    emit("faith", RELIGION);
    emit("b");
    return closing(
        consumer("worker", events)
            .transactions(producer)
            .start(
                record -> {
                  producer.send(new ProducerRecord<>(out, record.value())).get();
                  if (counts != null) {
                    counts.put(record.value(), counts.get(record.value()).orElse(0) + 1);
                  }
                }));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStaleCoordinatorsAnswerNeitherEndsTheConsumerNorDoublesARecord(boolean tookEffect) {
    GuardedConsumer consumer = copier(new InvalidTxnStateException("stale"), tookEffect);
    until(
        () -> consumer.ended().isDone() || broker.committed(group("worker", events), events) == 3);
    assertThat(consumer.ended()).isNotDone();
    expect(watch("matchmaking", out), "a []", "faith [religion]", "b []");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keyedStateFollowsWhatTheTransactionReallyDid(boolean tookEffect) {
    TopicPartition log = new TopicPartition(broker.changelog(1), 0);
    counts = closing(kafka("worker").state(log, Serdes.String(), Serdes.Integer()));
    copier(new InvalidTxnStateException("stale"), tookEffect);
    awaitCommitted(3);
    try (Scope scope = zone("worker")) {
      assertThat(labelled(counts.get("faith").orElse(0))).isEqualTo("1 [religion]");
    }
  }

  @Test
  void aCommitThatTimesOutIsAskedForAgain() {
    GuardedConsumer consumer = copier(new TimeoutException("no answer"), false);
    expect(watch("matchmaking", out), "a []", "faith [religion]", "b []");
    assertThat(consumer.ended()).isNotDone();
  }

  @Test
  void aFencingThatTheCoordinatorInChargeDeniesDoesNotEndTheConsumer() {
    GuardedConsumer consumer = copier(new ProducerFencedException("in any words"), false);
    until(
        () -> consumer.ended().isDone() || broker.committed(group("worker", events), events) == 3);
    assertThat(consumer.ended()).isNotDone();
    expect(watch("matchmaking", out), "a []", "faith [religion]", "b []");
  }

  @Test
  void aConsumerThatGivesUpLeavesTheOffsetsOfItsLastTransaction() {
    GuardedConsumer consumer = copier(new TransactionalIdAuthorizationException("withdrawn"), true);
    until(() -> consumer.ended().isCompletedExceptionally());
    assertThat(broker.committed(group("worker", events), events)).isEqualTo(2);
  }
}
