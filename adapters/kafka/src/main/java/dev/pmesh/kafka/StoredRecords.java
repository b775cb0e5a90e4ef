package dev.pmesh.kafka;

import com.google.common.collect.MapMaker;
import dev.pmesh.kafka.admin.Calls;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.jspecify.annotations.Nullable;

/**
 * Where the brokers have the records of a transaction that is too large to keep copies of.
 *
 * @param <T> what the caller knows of each record
 */
final class StoredRecords<T> {
  private record Sent<T>(T note, Output output) {}

  /** Records that follow each other in a partition, and end before an offset. */
  private record Run<T>(T note, long end) {}

  private final Deque<Sent<T>> unanswered = new ArrayDeque<>();

  /** Each by its first offset. */
  private final Map<TopicPartition, NavigableMap<Long, Run<T>>> runs = new HashMap<>();

  private record Place(TopicPartition partition, long offset) {}

  /** Those that their senders still hold, and so may ask for an offset. */
  private final Map<Place, Output> futures = new MapMaker().weakValues().makeMap();

  private @Nullable KafkaException failure;

  interface Resend<T> {
    Future<RecordMetadata> send(T note, ProducerRecord<byte[], byte[]> record);
  }

  void add(T note, Output output) {
    unanswered.add(new Sent<>(note, output));
    while (!unanswered.isEmpty() && unanswered.element().output.isAnswered()) {
      take(unanswered.remove());
    }
  }

  private void take(Sent<T> sent) {
    if (sent.output.wasTurnedAway()) {
      return;
    }
    RecordMetadata place;
    try {
      place = place(sent.output);
    } catch (KafkaException e) {
      failure = e;
      return;
    }
    var partition = new TopicPartition(place.topic(), place.partition());
    futures.put(new Place(partition, place.offset()), sent.output);
    var known = runs.computeIfAbsent(partition, first -> new TreeMap<>());
    var before = known.floorEntry(place.offset());
    boolean follows =
        before != null && before.getValue().equals(new Run<>(sent.note, place.offset()));
    known.put(follows ? before.getKey() : place.offset(), new Run<>(sent.note, place.offset() + 1));
  }

  /** Wrapped, as a bare timeout would tell the caller to commit again. */
  static RecordMetadata place(Output output) {
    try {
      return Calls.await(output);
    } catch (ApiException e) {
      throw new KafkaException("a send of the transaction failed, so it must be aborted", e);
    }
  }

  /** Waits for the brokers' answers, and throws if any record was not stored. */
  void requireAll() {
    while (!unanswered.isEmpty()) {
      take(unanswered.remove());
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Gives every record without its label, each partition's in order, or else throws. */
  void readBack(Clients clients, Duration limit, Resend<T> taker) {
    if (runs.isEmpty()) {
      return;
    }
    long deadline = System.nanoTime() + limit.toNanos();
    Consumer<byte[], byte[]> reader = clients.readerOfAborted();
    try {
      runs.forEach((partition, wanted) -> readBack(reader, partition, wanted, deadline, taker));
    } catch (ApiException e) {
      throw new KafkaException("the transaction cannot be read back, so it must be aborted", e);
    } finally {
      reader.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  private void readBack(
      Consumer<byte[], byte[]> reader,
      TopicPartition partition,
      NavigableMap<Long, Run<T>> wanted,
      long deadlineNanos,
      Resend<T> taker) {
    reader.assign(List.of(partition));
    reader.seek(partition, wanted.firstKey());
    long missing =
        wanted.entrySet().stream().mapToLong(run -> run.getValue().end - run.getKey()).sum();
    while (missing > 0) {
      if (reader.position(partition) >= wanted.lastEntry().getValue().end
          || System.nanoTime() - deadlineNanos > 0) {
        throw new KafkaException(
            "the transaction's records cannot be read back from "
                + partition
                + ", so it must be aborted");
      }
      for (ConsumerRecord<byte[], byte[]> record : reader.poll(Duration.ofMillis(100))) {
        Run<T> run = wanted.floorEntry(record.offset()).getValue();
        if (record.offset() < run.end) {
          missing--;
          var again =
              taker.send(
                  run.note,
                  new ProducerRecord<>(
                      record.topic(),
                      record.partition(),
                      record.timestamp(),
                      record.key(),
                      record.value(),
                      record.headers().remove(LabelHeader.NAME)));
          Output held = futures.get(new Place(partition, record.offset()));
          if (held != null) {
            held.sentAgain(again);
          }
        }
      }
    }
  }
}
