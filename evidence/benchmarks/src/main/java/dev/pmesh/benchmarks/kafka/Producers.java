package dev.pmesh.benchmarks.kafka;

import com.google.common.primitives.Longs;
import dev.pmesh.benchmarks.kafka.Meter.Result;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.policy.Label;
import java.util.List;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Adds records to a topic, with keys that count on from the number it holds. */
record Producers(
    Enforcer enforcer, String bootstrap, List<Label> labels, List<byte[]> values, int records) {
  private static final byte[] PADDING = new byte[12];
  private static final ByteArraySerializer WRITE = new ByteArraySerializer();
  private static final int RECORDS_A_REQUEST = 8;

  enum Kind {
    PLAIN,
    /** Kafka's own client with a header as long as a label's: what Kafka charges for one. */
    PADDED,
    GUARDED
  }

  Result produce(Kind kind, String topic, long held) {
    Meter meter = Meter.ofProcess(records);
    try (Producer<byte[], byte[]> producer =
        kind == Kind.GUARDED
            ? new GuardedKafka(enforcer, bootstrap).producer(WRITE, WRITE)
            : new KafkaProducer<>(
                KafkaSettings.producer(enforcer.credentials(), bootstrap), WRITE, WRITE)) {
      producer.partitionsFor(topic);
      meter.start();
      for (int first = 0; first < records; first += RECORDS_A_REQUEST) {
        Label label = labels.get(first / RECORDS_A_REQUEST % labels.size());
        try (Scope request = kind == Kind.GUARDED ? enforcer.enter("entry", label) : null) {
          for (int i = first; i < Math.min(records, first + RECORDS_A_REQUEST); i++) {
            byte[] value = values.get(i % values.size());
            var record = new ProducerRecord<>(topic, Longs.toByteArray(held + i), value);
            if (kind == Kind.PADDED) {
              record.headers().add("pm", PADDING);
            }
            send(producer, record, i, meter);
          }
        }
      }
      return meter.await();
    }
  }

  private static void send(
      Producer<byte[], byte[]> producer,
      ProducerRecord<byte[], byte[]> record,
      long number,
      Meter meter) {
    var unused =
        producer.send(
            record,
            (stored, failure) -> {
              if (failure == null) {
                meter.count(number);
              } else {
                meter.fail(failure);
              }
            });
  }
}
