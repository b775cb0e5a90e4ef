package dev.pmesh.kafka;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.policy.Label;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.utils.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A map in memory whose entries carry labels, kept in one partition of a changelog topic. A key's
 * label only rises, and outlives the key's removal. Reading or writing a key joins its label to the
 * current zone, so a join or a count has the labels of all that went into it.
 */
public final class KeyedState<K, V> implements AutoCloseable {
  private static final Duration STALL_LIMIT = Duration.ofMinutes(1);

  /** The value is kept as bytes, so that no caller shares an object with another zone. */
  private static final class Entry {
    Label label = Label.PUBLIC;
    byte @Nullable [] value;
  }

  private final Gate gate;
  private final Topic topic;
  private final int partition;
  private final Serde<K> keys;
  private final Serde<V> values;
  private final Map<Bytes, Entry> entries;
  private final GuardedProducer<byte[], byte[]> changelog;

  private KeyedState(
      GuardedKafka kafka,
      TopicPartition log,
      Serde<K> keys,
      Serde<V> values,
      Map<Bytes, Entry> entries) {
    this.gate = kafka.gate();
    this.topic = kafka.topic(log.topic());
    this.partition = log.partition();
    this.keys = keys;
    this.values = values;
    this.entries = entries;
    ByteArraySerializer bytes = new ByteArraySerializer();
    this.changelog = kafka.producer(bytes, bytes, Map.of("linger.ms", 0));
  }

  static <K, V> KeyedState<K, V> restore(
      GuardedKafka kafka, TopicPartition log, Serde<K> keys, Serde<V> values) {
    Map<Bytes, Entry> entries = new HashMap<>();
    try (Consumer<byte[], byte[]> reader = kafka.clients().reader();
        LabelReader labels = kafka.labelReader()) {
      reader.assign(List.of(log));
      reader.seekToBeginning(List.of(log));
      long end = Objects.requireNonNull(reader.endOffsets(List.of(log)).get(log));
      for (long at = reader.position(log); at < end; at = reader.position(log)) {
        var records = reader.poll(STALL_LIMIT);
        if (reader.position(log) == at) {
          throw new TimeoutException("cannot read " + log + " past offset " + at);
        }
        labels.forget();
        records.forEach(record -> replay(kafka, labels, record, entries));
      }
    }
    return new KeyedState<>(kafka, log, keys, values, entries);
  }

  private static void replay(
      GuardedKafka kafka,
      LabelReader labels,
      ConsumerRecord<byte[], byte[]> record,
      Map<Bytes, Entry> entries) {
    Label label = labels.read(kafka.topic(record.topic()), record, kafka.gate().policy());
    if (label != null && record.key() == null) {
      return; // Not written as state, and no key could ever read it.
    }
    if (label != null) {
      Entry entry = entries.computeIfAbsent(Bytes.wrap(record.key()), key -> new Entry());
      // Joined, not replaced: the last write may be a late one from the partition's former owner.
      entry.label = entry.label.join(label);
      entry.value = record.value();
      return;
    }
    boolean skipped = labels.skips(record);
    BlockedRecord blocked = BlockedRecord.await(record, labels.reject(record, skipped));
    if (!skipped) {
      throw new StoppedPartitionException(LabelReader.fault(record), blocked);
    }
  }

  /** The key's value. That it has none is knowledge too, and carries the same label. */
  public synchronized Optional<V> get(K key) {
    Entry entry = entries.get(bytes(key));
    touch(entry);
    return Optional.ofNullable(entry == null ? null : entry.value).map(this::value);
  }

  /** Stores a value under the current zone's label, and returns when the changelog has both. */
  public void put(K key, V value) {
    write(bytes(key), values.serializer().serialize(topic.name, value));
  }

  /** Removes a value with a labelled tombstone. */
  public void remove(K key) {
    write(bytes(key), null);
  }

  /**
   * Visits each entry in a zone of its own, for a timer that emits them. An entry that is blocked,
   * or whose action is, is audited and passed over.
   */
  public synchronized void forEach(BiConsumer<K, V> action) {
    for (Bytes key : List.copyOf(entries.keySet())) {
      Entry entry = Objects.requireNonNull(entries.get(key));
      byte[] value = entry.value;
      if (value != null) {
        visit(
            entry,
            () ->
                action.accept(
                    keys.deserializer().deserialize(topic.name, key.get().clone()), value(value)));
      }
    }
  }

  private void visit(Entry entry, Runnable action) {
    Zone zone = gate.open(Zone.find().map(Zone::label).orElse(Label.PUBLIC), topic.name, null);
    try (Scope scope = zone.attach()) {
      touch(entry);
      action.run();
    } catch (RuntimeException e) {
      // One entry's block must not keep the others from their destination.
      if (!(FlowException.behind(e) instanceof BlockedException)) {
        throw e;
      }
    } finally {
      zone.end();
    }
  }

  private synchronized void write(Bytes key, byte @Nullable [] value) {
    touch(entries.get(key));
    var sent = changelog.send(new ProducerRecord<>(topic.name, partition, key.get(), value));
    // The label rises first, since a send that fails may still have reached the changelog.
    Entry entry = entries.computeIfAbsent(key, absent -> new Entry());
    entry.label = entry.label.join(gate.zone().label());
    Calls.await(sent);
    entry.value = value == null ? null : value.clone();
  }

  private void touch(@Nullable Entry entry) {
    Zone zone = gate.zone();
    Label label = topic.under(gate.policy()).onRead(entry == null ? Label.PUBLIC : entry.label);
    gate.check(label, topic.target, topic.name, zone.id());
    gate.check(label.join(zone.label()), gate.self(), topic.name, zone.id());
    zone.join(label, topic.name);
  }

  private Bytes bytes(K key) {
    return Bytes.wrap(keys.serializer().serialize(topic.name, Objects.requireNonNull(key)).clone());
  }

  private V value(byte[] bytes) {
    return values.deserializer().deserialize(topic.name, bytes.clone());
  }

  @Override
  public void close() {
    changelog.close();
  }
}
