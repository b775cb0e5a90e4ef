package dev.pmesh.kafka;

import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The bytes and labels behind a {@link KeyedState}. A handler's writes are a draft until its call
 * has succeeded, so that a record that is handed over again does not count twice. There is one
 * draft at a time.
 */
final class Entries implements AutoCloseable {
  /** Ends the wait of two handlers that each have a draft where the other wants one. */
  private static final long PATIENCE_SECONDS = 10;

  /** The value is kept as bytes, so that no caller shares an object with another zone. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  record Entry(Label label, byte @Nullable [] value) {
    static final Entry NONE = new Entry(Label.PUBLIC, null);
  }

  private record Write(Zone zone, Entry entry) {}

  private final Gate gate;
  private final Topic topic;
  private final int partition;
  private final Changelog changelog;
  private final GuardedProducer<byte[], byte[]> producer;
  private final Map<Bytes, Entry> stored = new HashMap<>();

  /** Fair, so that a timer has its turn between two calls of a busy handler. */
  private final ReentrantLock lock = new ReentrantLock(true);

  private final Condition noDraft = lock.newCondition();
  private @Nullable Draft draft;

  /** Whether the changelog may have a transaction's writes that are not here. */
  private boolean behind;

  Entries(GuardedKafka kafka, TopicPartition log) {
    this.gate = kafka.gate();
    this.topic = kafka.topic(log.topic());
    this.partition = log.partition();
    this.changelog = new Changelog(kafka, log);
    catchUp();
    ByteArraySerializer bytes = new ByteArraySerializer();
    this.producer = kafka.producer(bytes, bytes, Map.of(ProducerConfig.LINGER_MS_CONFIG, 0));
  }

  private void catchUp() {
    changelog.catchUp((record, label) -> store(Bytes.wrap(record.key()), label, record.value()));
    behind = false;
  }

  /** Joined, not replaced: the last write may be a late one from the partition's former owner. */
  private void store(Bytes key, Label label, byte @Nullable [] value) {
    stored.put(key, new Entry(stored.getOrDefault(key, Entry.NONE).label.join(label), value));
  }

  /**
   * Gives a zone the entries to itself until the view is closed.
   *
   * @param writes if not, code outside a handler need not wait for a draft, and does not see it
   */
  View view(Zone zone, boolean writes) {
    Attempt attempt = Attempt.of(zone);
    lock.lock();
    try {
      long patience = TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
      while (draft != null && !draft.isOpenTo(attempt) && (writes || isRunning(attempt))) {
        patience = awaitDraft(patience);
      }
      if (behind) {
        catchUp();
      }
      return new View(attempt);
    } catch (RuntimeException | Error e) {
      lock.unlock();
      throw e;
    }
  }

  private static boolean isRunning(@Nullable Attempt attempt) {
    return attempt != null && attempt.isRunning();
  }

  // Each caller waits in a loop.
  @SuppressWarnings("WaitNotInLoop")
  private long awaitDraft(long nanos) {
    if (nanos <= 0) {
      throw new RefusedException(
          RefusedException.Reason.OVERLOAD,
          "a handler that wrote to the state of " + topic.name + " has not returned");
    }
    try {
      return noDraft.awaitNanos(nanos);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
  }

  /** The entries as one caller sees them. */
  final class View implements AutoCloseable {
    private final @Nullable Attempt attempt;

    private View(@Nullable Attempt attempt) {
      this.attempt = attempt;
    }

    private Map<Bytes, Write> own() {
      return draft != null && draft.attempt == attempt ? draft.writes : Map.of();
    }

    Entry get(Bytes key) {
      Write write = own().get(key);
      return write != null ? write.entry : stored.getOrDefault(key, Entry.NONE);
    }

    Set<Bytes> keys() {
      Set<Bytes> keys = new HashSet<>(stored.keySet());
      keys.addAll(own().keySet());
      return keys;
    }

    /** The zone must have the key's label already. */
    void put(Zone zone, Bytes key, byte @Nullable [] value) {
      Label label = zone.label();
      if (draft == null && attempt != null) {
        Draft first = new Draft(attempt);
        draft = attempt.enlist(first) ? first : null;
      }
      if (draft == null) {
        Calls.await(append(producer, zone, key, new Entry(label, value)));
        store(key, label, value);
      } else {
        draft.put(key, new Write(zone, new Entry(label, value)));
      }
    }

    @Override
    public void close() {
      lock.unlock();
    }
  }

  private Future<RecordMetadata> append(
      GuardedProducer<?, ?> through, Zone zone, Bytes key, Entry entry) {
    var record = new ProducerRecord<>(topic.name, partition, key.get(), entry.value);
    Future<RecordMetadata> sent = through.sendBytes(zone, entry.label, record);
    if (through == producer) {
      // The label rises first, since a send that fails may still have reached the changelog.
      store(key, entry.label, stored.getOrDefault(key, Entry.NONE).value);
    }
    return sent;
  }

  private final class Draft implements Attempt.Draft {
    private final Attempt attempt;
    private final Map<Bytes, Write> writes = new LinkedHashMap<>();

    Draft(Attempt attempt) {
      this.attempt = attempt;
    }

    boolean isOpenTo(@Nullable Attempt caller) {
      return caller == attempt && attempt.isRunning();
    }

    /** A write that cannot be made fails now, where the handler can catch that. */
    void put(Bytes key, Write write) {
      if (attempt.transactions != null && !attempt.transactions.sharesBrokersWith(producer)) {
        throw new IllegalStateException(
            topic.name
                + " cannot join the transaction: open the state and the producer from one GuardedKafka");
      }
      requireTaken(write.zone, write.entry.label);
      writes.put(key, write);
    }

    /** Counts no flow for a write that is allowed, since its send will. */
    private void requireTaken(Zone zone, Label label) {
      Policy policy = gate.policy();
      if (!topic.under(policy).takes(label)) {
        Denial.requireNone(topic.tryWrite(gate, policy, zone, label));
      }
    }

    private Entry decided(Write write) {
      Entry entry = write.entry;
      return attempt.decides
          ? new Entry(attempt.zone.decides(write.zone, entry.label), entry.value)
          : entry;
    }

    @Override
    public void send() {
      GuardedProducer<?, ?> through = Objects.requireNonNullElse(attempt.transactions, producer);
      lock.lock();
      try {
        // All or none.
        writes.values().forEach(write -> requireTaken(attempt.zone, decided(write).label));
        writes.forEach(
            (key, write) -> {
              // The attempt or the commit has the outcome.
              Future<RecordMetadata> unused = append(through, write.zone, key, decided(write));
            });
      } finally {
        lock.unlock();
      }
    }

    @Override
    public void end(Attempt.Outcome outcome) {
      lock.lock();
      try {
        if (outcome == Attempt.Outcome.STANDS) {
          writes.forEach((key, write) -> store(key, decided(write).label, write.entry.value));
        }
        behind |= outcome == Attempt.Outcome.UNKNOWN;
        draft = null;
        noDraft.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }

  @Override
  public void close() {
    producer.close();
  }
}
