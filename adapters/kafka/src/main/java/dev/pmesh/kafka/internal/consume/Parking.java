package dev.pmesh.kafka.internal.consume;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.label.RecordItem;
import dev.pmesh.kafka.internal.produce.Writer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/** Moves a record that its handler failed on to the retry or the dead-letter topic. */
public final class Parking implements AutoCloseable {
  public static final String FAILURES = "pmesh.failures";
  public static final String ERROR = "pmesh.error";
  public static final String ORIGIN = "pmesh.origin";
  public static final String OMITTED = RecordItem.OMITTED;
  static final String TIMESTAMP = "pmesh.timestamp";
  public static final String PIECE = "pmesh.piece";
  public static final String PIECE_OF = "pmesh.piece-of";
  private static final int MAX_PIECE_BYTES = 1_000_000;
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

  private final Lanes lanes;
  private final Writer producer;
  private final boolean transactional;
  private final @Nullable String retryTopic;
  private final int retries;
  private final String deadLetterTopic;

  Parking(Lanes lanes, @Nullable String retryTopic, int retries, String deadLetterTopic) {
    this.lanes = lanes;
    this.transactional = lanes.transactions != null || retryTopic != null;
    this.producer =
        transactional
            ? Writer.own(lanes.kafka, Writer.newTransactionalId(), SETTINGS)
            : new Writer(lanes.kafka, SETTINGS, List.of(), List.of());
    this.retryTopic = retryTopic;
    this.retries = retries;
    this.deadLetterTopic = deadLetterTopic;
  }

  /**
   * Whether a letter can be committed with its input's offset. Otherwise a crash leaves both to be
   * handled, so that a retry would count twice in keyed state.
   */
  boolean hasTransactions() {
    return transactional;
  }

  /**
   * A copy for the application, so that what is parked is what arrived. A retry has its first
   * timestamp again, which the record itself cannot keep, or it might expire at once.
   */
  ConsumerRecord<byte[], byte[]> lendable(ConsumerRecord<byte[], byte[]> raw) {
    Headers headers = new RecordHeaders();
    raw.headers().forEach(header -> headers.add(header.key(), copy(header.value())));
    return new ConsumerRecord<>(
        raw.topic(),
        raw.partition(),
        raw.offset(),
        noted(raw, TIMESTAMP).map(Longs::tryParse).orElse(raw.timestamp()),
        raw.timestampType(),
        raw.serializedKeySize(),
        raw.serializedValueSize(),
        copy(raw.key()),
        copy(raw.value()),
        headers,
        raw.leaderEpoch());
  }

  private static byte @Nullable [] copy(byte @Nullable [] part) {
    return part == null ? null : part.clone();
  }

  /**
   * Sends in the failed handler's zone, whose label covers the error text too. The send is checked
   * like any other; if it is blocked the record stays where it is, and is not lost.
   *
   * @param withOffset whether to commit past the record, which needs all earlier ones to be done
   */
  void park(Fetched record, Exception failure, boolean withOffset) {
    int failures = noted(record.raw, FAILURES).map(Ints::tryParse).orElse(0) + 1;
    String topic = retryTopic != null && failures <= retries ? retryTopic : deadLetterTopic;
    ConsumerRecord<byte[], byte[]> raw = record.raw;
    try {
      send(
          new ProducerRecord<>(
              topic, partitionIn(topic, raw), raw.key(), raw.value(), raw.headers()),
          record,
          failure,
          failures,
          withOffset);
    } catch (RecordTooLargeException | RecordBatchTooLargeException e) {
      sendInPieces(record, "key", raw.key());
      sendInPieces(record, "value", raw.value());
      int number = 0;
      for (Header header : raw.headers()) {
        sendInPieces(record, "header " + number++ + " " + header.key(), header.value());
      }
      send(pointer(record, ""), record, failure, failures, withOffset);
    }
  }

  /** Keyed state goes by a partition's number, and the record's writer may have chosen any. */
  private @Nullable Integer partitionIn(String topic, ConsumerRecord<byte[], byte[]> raw) {
    if (!topic.equals(retryTopic)) {
      return null;
    }
    if (raw.partition() < producer.client().partitionsFor(topic).size()) {
      return raw.partition();
    }
    if (lanes.terms.expectsState()) {
      throw new KafkaException(
          "with keyed state, " + topic + " needs as many partitions as " + raw.topic());
    }
    return null;
  }

  /**
   * No handler could take it for the record, so it passes the retry topic by. A record's letters
   * share a partition but not a key, or compaction would leave only the last.
   */
  private ProducerRecord<byte[], byte[]> pointer(Fetched record, String keySuffix) {
    byte[] place = record.reference().getBytes(UTF_8);
    int partitions = producer.client().partitionsFor(deadLetterTopic).size();
    var pointer =
        new ProducerRecord<>(
            deadLetterTopic,
            Math.floorMod(record.reference().hashCode(), partitions),
            (record.reference() + keySuffix).getBytes(UTF_8),
            new byte[0]);
    pointer.headers().add(OMITTED, place);
    return pointer;
  }

  /**
   * Keeps a part of a record that is too large for one letter, as the record itself may expire. The
   * bytes are in a header, so that nobody takes a piece for a record. Each says where it belongs,
   * so one that is sent again after a crash does no harm.
   */
  private void sendInPieces(Fetched record, String part, byte @Nullable [] bytes) {
    if (bytes == null) {
      return;
    }
    int size = Math.min(bytes.length, MAX_PIECE_BYTES);
    int at = 0;
    while (true) {
      int end = at + Math.min(size, bytes.length - at);
      var piece = pointer(record, " " + at + " " + part);
      set(piece.headers(), PIECE_OF, at + " " + part);
      piece.headers().add(PIECE, Arrays.copyOfRange(bytes, at, end));
      try {
        store(piece, record, false);
        if (end == bytes.length) {
          return;
        }
        at = end;
      } catch (RecordTooLargeException | RecordBatchTooLargeException e) {
        size /= 2;
        if (size == 0) {
          throw e;
        }
      }
    }
  }

  private void send(
      ProducerRecord<byte[], byte[]> copy,
      Fetched record,
      Exception failure,
      int failures,
      boolean withOffset) {
    Headers headers = copy.headers();
    set(headers, FAILURES, Integer.toString(failures));
    set(headers, ERROR, Ascii.truncate(failure.toString(), MAX_ERROR_CHARS, "..."));
    set(headers, ORIGIN, noted(record.raw, ORIGIN).orElseGet(record::reference));
    set(headers, TIMESTAMP, noted(record.raw, TIMESTAMP).orElse("" + record.raw.timestamp()));
    store(copy, record, withOffset);
  }

  private void store(ProducerRecord<byte[], byte[]> copy, Fetched record, boolean withOffset) {
    Zone zone = Zone.current();
    if (!transactional) {
      Calls.await(producer.send(zone, copy, copy, null));
      return;
    }
    lanes.awaitCommit();
    try (var letter =
        new Attempt(zone, producer, true, lanes.terms, record.lane.name, record.raw.offset())) {
      Transaction.run(
          lanes,
          producer,
          letter,
          withOffset ? List.of(record) : List.of(),
          () -> {
            Calls.await(producer.send(zone, copy, copy, null));
            return true;
          });
    }
  }

  /** What an earlier lap noted. On another topic, such a header came with a forwarded record. */
  private Optional<String> noted(ConsumerRecord<byte[], byte[]> raw, String name) {
    return Optional.ofNullable(
            raw.topic().equals(retryTopic) ? raw.headers().lastHeader(name) : null)
        .map(Header::value)
        .map(value -> new String(value, UTF_8));
  }

  /** Replaces the header, so that a record does not grow as it circles. */
  private static void set(Headers headers, String name, String value) {
    headers.remove(name).add(name, value.getBytes(UTF_8));
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
