package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static dev.pmesh.kafka.SharedBroker.WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Seal;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.admin.TopicAdmin;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.contract.HopContract;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Deserializer;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each receiver reads a topic of its own, which is a carrier, so the consumer's check decides. */
@ExtendWith(SharedBroker.Starter.class)
class KafkaContractTest extends HopContract {
  private final SharedBroker broker = SharedBroker.get();
  private final Map<String, String> topics = new HashMap<>();
  private final List<GuardedConsumer> consumers = new ArrayList<>();
  private final CompletableFuture<Void> deserializing = new CompletableFuture<>();
  private volatile CompletableFuture<Void> release = CompletableFuture.completedFuture(null);
  private GuardedProducer<String, String> producer;
  private long faultOffset;

  @Override
  protected boolean carriesManyMembers() {
    return false;
  }

  @Override
  protected void start() {
    producer = broker.guard(sender).producer(WRITE, WRITE);
    Deserializer<String> slow =
        (topic, bytes) -> {
          deserializing.complete(null);
          release.join();
          return READ.deserialize(topic, bytes);
        };
    for (String receiver : RECEIVERS) {
      String topic = broker.topic(receiver, 1);
      topics.put(receiver, topic);
      consumers.add(
          broker
              .guard(mesh.enforcer(receiver))
              .consumer(topic, READ, slow)
              .topics(topic)
              .settings(KafkaScenario.QUICK)
              .start(record -> arrived(receiver, record.value())));
    }
  }

  @Override
  protected void stop() {
    release.complete(null);
    producer.close();
    consumers.parallelStream().forEach(GuardedConsumer::close);
  }

  @Override
  protected void transfer(String to, String payload) {
    Calls.await(producer.send(new ProducerRecord<>(topics.get(to), payload)));
  }

  /** Holds the record at the last moment: polled, checked once, and in the deserializer. */
  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    release = new CompletableFuture<>();
    transfer(to, payload);
    deserializing.join();
    meanwhile.run();
    release.complete(null);
  }

  @Override
  protected void transferWithFault(String to, String payload, Fault fault) {
    String topic = topics.get(to);
    byte[] sound = seal(religion(), topic, payload);
    List<byte[]> labels =
        switch (fault) {
          case MISSING -> List.of();
          case DAMAGED -> List.of(Arrays.copyOf(sound, sound.length - 1));
          case DOUBLED -> List.of(sound, seal(Label.PUBLIC, topic, payload));
          case COPIED -> List.of(seal(Label.PUBLIC, topic, "weather"));
        };
    ProducerRecord<String, String> record = new ProducerRecord<>(topic, payload);
    labels.forEach(label -> record.headers().add(LabelHeader.NAME, label));
    faultOffset = broker.sendRaw(record);
  }

  private static byte[] seal(Label label, String topic, String value) {
    return Seal.seal(label, topic.getBytes(UTF_8), null, value.getBytes(UTF_8));
  }

  @ParameterizedTest
  @EnumSource(names = {"MISSING", "COPIED"})
  void anObserverTakesARecordWithNoValidLabelForAnything(Fault fault) throws Exception {
    observe(MATCHMAKING);
    transferWithFault(MATCHMAKING, "faith", fault);
    assertThat(awaitArrival(MATCHMAKING, "faith")).contains(mesh.policy().anything());
    assertThat(mesh.audit()).anyMatch(AuditEvent::isUntraced);
  }

  @Override
  protected void recoverFromFault() {
    new TopicAdmin(broker.brokers, mesh.registry(), decision -> {}, topics.get(ADS))
        .skip(0, faultOffset, faultOffset);
  }

  @Override
  protected boolean answers() {
    return false;
  }

  @Override
  protected String moreDestinations() {
    return "\"t-*\": {kind: topic, carrier: true}";
  }
}
