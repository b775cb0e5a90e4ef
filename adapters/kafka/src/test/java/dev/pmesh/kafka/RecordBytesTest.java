package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

/**
 * The bytes that the adapter allocates for a record, beyond what Kafka's own client does. The
 * bounds hold with no help from escape analysis, and are below the value's size, so a copy of that
 * shows.
 */
class RecordBytesTest extends KafkaScenario {
  private static final int WARM_UP = 10_000;
  private static final int COUNTED = 40_000;
  private static final byte[] VALUE = new byte[1500];
  private static final ByteArraySerializer WRITE = new ByteArraySerializer();
  private static final ByteArrayDeserializer READ = new ByteArrayDeserializer();
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** So that the warm-up allocates them all, however slow the broker is. */
  private static final Map<String, Object> FEW_BUFFERS =
      Map.of("buffer.memory", 256 << 10, "batch.size", 64 << 10);

  private final Credentials operator = broker.credentials(Role.OPERATOR, "test");

  private static final class Meter {
    final CompletableFuture<Long> bytesARecord = new CompletableFuture<>();
    private int records;
    private long before;

    void count(Object unused) {
      if (++records == WARM_UP) {
        before = THREADS.getCurrentThreadAllocatedBytes();
      } else if (records == WARM_UP + COUNTED) {
        bytesARecord.complete((THREADS.getCurrentThreadAllocatedBytes() - before) / COUNTED);
      }
    }
  }

  @Test
  void aRecordCostsLittleEachWay() {
    var settings = KafkaSettings.producer(operator, broker.bootstrap());
    settings.putAll(FEW_BUFFERS);
    long plainSend = send(new KafkaProducer<>(settings, WRITE, WRITE), broker.topic("out", 1));
    long send = send(kafka("gateway").producer(WRITE, WRITE, FEW_BUFFERS), events) - plainSend;
    long plainRead = readPlainly();
    long byBatch = read(true) - plainRead;
    long byRecord = read(false) - plainRead;
    assertThat(send).isLessThan(900);
    assertThat(byBatch).isLessThan(700);
    assertThat(byRecord).isLessThan(1350);
  }

  private long send(Producer<byte[], byte[]> producer, String topic) {
    Meter meter = new Meter();
    try (producer;
        Scope request = zone("gateway", RELIGION)) {
      while (!meter.bytesARecord.isDone()) {
        meter.count(producer.send(new ProducerRecord<>(topic, VALUE)));
      }
    }
    return meter.bytesARecord.join();
  }

  private long readPlainly() {
    Meter meter = new Meter();
    var settings = KafkaSettings.consumer(operator, broker.bootstrap(), events);
    try (var plain = new KafkaConsumer<>(settings, READ, READ)) {
      plain.subscribe(List.of(events));
      while (!meter.bytesARecord.isDone()) {
        plain.poll(Duration.ofMillis(200)).forEach(meter::count);
      }
    }
    return meter.bytesARecord.join();
  }

  private long read(boolean batches) {
    Meter meter = new Meter();
    var consumer =
        kafka("matchmaking").consumer(events + batches, READ, READ).topics(events).settings(QUICK);
    try (var running =
        batches
            ? consumer.startBatches(500, Duration.ZERO, batch -> batch.forEach(meter::count))
            : consumer.start(meter::count)) {
      return meter.bytesARecord.join();
    }
  }
}
