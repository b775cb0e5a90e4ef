package dev.pmesh.benchmarks.kafka;

import com.google.common.primitives.Longs;
import dev.pmesh.benchmarks.kafka.Meter.Result;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.kafka.ConsumerBuilder;
import dev.pmesh.kafka.GuardedConsumer;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.kafka.KafkaSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.Deserializer;

/** Reads a topic from its start. Every way keeps one commit under way. */
record Consumers(Enforcer enforcer, String bootstrap, int records) {
  private static final ByteArrayDeserializer BYTES = new ByteArrayDeserializer();
  private static final int RECORDS_A_POLL = 500;

  /** Closing a consumer waits for its last fetch. */
  private static final Map<String, Object> SHORT_FETCH = Map.of("fetch.max.wait.ms", 10);

  enum Client {
    PLAIN,
    BY_RECORD,
    BY_BATCH
  }

  /** The handler only adds up keys. */
  Result empty(Client client, String topic) {
    return consume(client, topic, BYTES, record -> {});
  }

  /** The deserializer parses JSON, and the handler keeps each member's latest event. */
  Result json(Client client, String topic) {
    Map<Long, Event> latest = new HashMap<>();
    return consume(
        client,
        topic,
        Event::read,
        record ->
            latest.merge(
                record.value().member(),
                record.value(),
                (a, b) -> a.millis() > b.millis() ? a : b));
  }

  private <V> Result consume(
      Client client,
      String topic,
      Deserializer<V> values,
      Consumer<ConsumerRecord<byte[], V>> work) {
    Meter meter = Meter.ofThread(records);
    String group = topic + "." + UUID.randomUUID();
    Consumer<ConsumerRecord<byte[], V>> handler =
        record -> {
          work.accept(record);
          meter.count(Longs.fromByteArray(record.key()));
        };
    if (client == Client.PLAIN) {
      var settings = KafkaSettings.consumer(enforcer.credentials(), bootstrap, group);
      settings.putAll(SHORT_FETCH);
      try (var consumer = new KafkaConsumer<>(settings, BYTES, values)) {
        consumer.subscribe(List.of(topic));
        AtomicBoolean committing = new AtomicBoolean();
        while (!meter.done()) {
          consumer.poll(Duration.ofMillis(200)).forEach(handler);
          if (!committing.getAndSet(true)) {
            consumer.commitAsync((offsets, failure) -> committing.set(false));
          }
        }
        return meter.await();
      }
    }
    ConsumerBuilder<byte[], V> builder =
        new GuardedKafka(enforcer, bootstrap)
            .consumer(group, BYTES, values)
            .topics(topic)
            .settings(SHORT_FETCH);
    try (GuardedConsumer consumer =
        client == Client.BY_BATCH
            ? builder.startBatches(RECORDS_A_POLL, Duration.ZERO, batch -> batch.forEach(handler))
            : builder.start(handler::accept)) {
      return meter.await();
    }
  }
}
