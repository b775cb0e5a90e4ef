package dev.pmesh.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.kafka.admin.Calls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;

/** Each of these shows a bug that is still open. */
class OpenBugsTest extends KafkaScenario {
  private static final Map<String, Object> PATIENT = Map.of("transaction.timeout.ms", 200_000);

  @Test
  void aHeaderThatIsAddedToASealedRecordGoesUnnoticed() {
    emit("weather");
    var sealed = broker.readRaw(events).get(0);
    var changed = new ProducerRecord<>(events, 0, sealed.key(), sealed.value(), sealed.headers());
    changed.headers().add("faith", "quaker".getBytes(UTF_8));
    broker.sendRaw(changed);
    List<String> heard = new CopyOnWriteArrayList<>();
    closing(
        consumer("ads", events)
            .onStopped(stop -> heard.add("stopped"))
            .start(record -> heard.add("delivered")));
    until(() -> heard.size() == 2);
    ExpectedFailure.of("K29", () -> assertThat(heard).containsExactly("delivered", "stopped"));
  }

  /** Why no reader can mend K29 while it opens the stored records that have headers. */
  @Test
  void aSendersOwnHeaderLeavesNoTraceInTheSeal() {
    emit("weather");
    var traced = new ProducerRecord<>(events, "key", "weather");
    traced.headers().add("trace", "7".getBytes(UTF_8));
    emit(traced);
    List<byte[]> seals =
        broker.readRaw(events).stream()
            .map(record -> record.headers().lastHeader(LabelHeader.NAME).value())
            .toList();
    assertThat(seals).hasSize(2);
    ExpectedFailure.of("K29", () -> assertThat(seals.get(0)).isNotEqualTo(seals.get(1)));
  }

  @Test
  void aClientThatPosesAsTheAdapterReadsWhatItsServiceMayNot() {
    emit("faith", RELIGION);
    List<String> read = new CopyOnWriteArrayList<>();
    try (var stock = kafka("ads").clients().reader()) {
      var partition = new TopicPartition(events, 0);
      stock.assign(List.of(partition));
      stock.seek(partition, 0);
      while (stock.position(partition) == 0) {
        stock.poll(Duration.ofMillis(200)).forEach(one -> read.add(new String(one.value(), UTF_8)));
      }
    }
    ExpectedFailure.of("K49", () -> assertThat(read).isEmpty());
  }

  @Test
  void aTransactionThatIsMadeAgainHasOtherOffsetsThanItsFuturesGave() {
    var producer = transactional(PATIENT);
    long told;
    try (Scope scope = zone("worker")) {
      producer.beginTransaction();
      told = Calls.await(producer.send(new ProducerRecord<>(events, "ann"))).offset();
      readReligion();
      producer.commitTransaction();
    }
    long stored = broker.readRaw(events).get(0).offset();
    ExpectedFailure.of("K37", () -> assertThat(stored).isEqualTo(told));
  }

  /** Shows the cause. The stall itself needs a firewall between brokers, and a clock. */
  @Test
  void aBrokerWaitsLongerForAPeerThanAClientDoesForIt() {
    var node = new ConfigResource(ConfigResource.Type.BROKER, "0");
    var config = Calls.await(broker.brokers.admin().describeConfigs(List.of(node)).all()).get(node);
    for (String wait : List.of("replica.socket.timeout.ms", "request.timeout.ms")) {
      int millis = Integer.parseInt(config.get(wait).value());
      ExpectedFailure.of(
          "kafka-brokers-keep-dead-links", () -> assertThat(millis).isLessThanOrEqualTo(5000));
    }
  }
}
