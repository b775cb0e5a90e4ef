package dev.pmesh.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import dev.pmesh.kafka.admin.Calls;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Moves a record that its handler failed on to the retry or the dead-letter topic. */
final class Parking implements AutoCloseable {
  static final String FAILURES = "pmesh.failures";
  static final String ERROR = "pmesh.error";
  static final String ORIGIN = "pmesh.origin";
  static final String OMITTED = "pmesh.omitted";
  private static final int MAX_ERROR_CHARS = 1000;

  /**
   * The topic's limit alone decides. It counts compressed bytes, which makes room for the error.
   */
  private static final Map<String, Object> SETTINGS =
      Map.of(
          ProducerConfig.MAX_REQUEST_SIZE_CONFIG,
          Integer.MAX_VALUE,
          ProducerConfig.COMPRESSION_TYPE_CONFIG,
          "gzip",
          ProducerConfig.LINGER_MS_CONFIG,
          0);

  private final GuardedProducer<byte[], byte[]> producer;
  private final @Nullable String retryTopic;
  private final int retries;
  private final String deadLetterTopic;

  Parking(GuardedKafka kafka, @Nullable String retryTopic, int retries, String deadLetterTopic) {
    this.producer = kafka.producer(new ByteArraySerializer(), new ByteArraySerializer(), SETTINGS);
    this.retryTopic = retryTopic;
    this.retries = retries;
    this.deadLetterTopic = deadLetterTopic;
  }

  /**
   * Sends in the failed handler's zone, whose label covers the error text too. The send is checked
   * like any other; if it is blocked the record stays where it is, and is not lost.
   */
  void park(Fetched record, Exception failure) {
    int failures = failures(record.raw.headers()) + 1;
    String topic = retryTopic != null && failures <= retries ? retryTopic : deadLetterTopic;
    ConsumerRecord<byte[], byte[]> raw = record.raw;
    try {
      send(
          new ProducerRecord<>(topic, null, raw.key(), raw.value(), raw.headers()),
          record,
          failure,
          failures);
    } catch (RecordTooLargeException | RecordBatchTooLargeException e) {
      // A pointer. No handler could take it for the record, so it passes the retry topic by.
      byte[] place = record.reference().getBytes(UTF_8);
      var pointer = new ProducerRecord<>(deadLetterTopic, place, new byte[0]);
      pointer.headers().add(OMITTED, place);
      send(pointer, record, failure, failures);
    }
  }

  private void send(
      ProducerRecord<byte[], byte[]> copy, Fetched record, Exception failure, int failures) {
    Headers headers = copy.headers();
    set(headers, FAILURES, Integer.toString(failures));
    set(headers, ERROR, Ascii.truncate(failure.toString(), MAX_ERROR_CHARS, "..."));
    if (headers.lastHeader(ORIGIN) == null) {
      set(headers, ORIGIN, record.reference());
    }
    Calls.await(producer.send(copy));
  }

  private static int failures(Headers headers) {
    Header header = headers.lastHeader(FAILURES);
    Integer count =
        header == null || header.value() == null
            ? null
            : Ints.tryParse(new String(header.value(), UTF_8));
    return count == null ? 0 : count;
  }

  /** Replaces the header, so that a record does not grow as it circles. */
  private static void set(Headers headers, String name, String value) {
    headers.remove(name).add(name, value.getBytes(UTF_8));
  }

  @Override
  public void close() {
    producer.close();
  }
}
