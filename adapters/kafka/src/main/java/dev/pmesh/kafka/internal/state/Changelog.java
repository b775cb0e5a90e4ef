package dev.pmesh.kafka.internal.state;

import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.BlockedRecord;
import dev.pmesh.kafka.KeyedState;
import dev.pmesh.kafka.StoppedPartitionException;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.admin.TopicDecisions;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.call.Lost;
import dev.pmesh.kafka.internal.client.Retention;
import dev.pmesh.kafka.internal.label.ClosedTopics;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.label.LabelReader;
import dev.pmesh.kafka.internal.label.RecordItem;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.kafka.internal.state.Entries.Entry;
import dev.pmesh.policy.Label;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.utils.Bytes;

/**
 * The partition behind a {@link KeyedState}. A key with no record reads as public, so the partition
 * must never have lost one.
 *
 * <p>Writes are made in transactions, and one commits only if its writer has seen every committed
 * record before it. So whoever else has the state open, no write rests on a value that is gone.
 */
final class Changelog implements AutoCloseable {
  /** Longer than Kafka's own clients leave an abandoned transaction open. */
  private static final Duration STALL_LIMIT = Duration.ofSeconds(90);

  private static final int TRIES = 3;

  /** What a zone wrote when it had this label. */
  record Change(Zone zone, Bytes key, Entry entry) {}

  private final Guard kafka;
  private final TopicPartition log;
  private final Topic topic;
  private final BiConsumer<Bytes, Entry> state;
  private final java.util.function.Consumer<Bytes> onForeign;
  private final ChangelogWriter writer;

  /** The offsets of the last transaction's records, unless it is known to have committed. */
  private final NavigableSet<Long> unsure = new TreeSet<>();

  /** The state has all that was committed before this offset. */
  private long next;

  private boolean behind;

  /** Whether a write has met another writer's. Readers may be at work then, so it ends later. */
  private boolean overtaken;

  /** How many records of other writers have been read. */
  private long foreign;

  /** That count when the state was opened, or a handler's group last let it write. */
  private long foreignAccepted;

  /**
   * Gives the state each committed record that has a key, with its label.
   *
   * @param onForeign then hears the key of each that another writer wrote
   */
  Changelog(
      Guard kafka,
      TopicPartition log,
      BiConsumer<Bytes, Entry> state,
      java.util.function.Consumer<Bytes> onForeign) {
    this.onForeign = onForeign;
    this.kafka = kafka;
    this.log = log;
    this.topic = kafka.topic(log.topic());
    this.state = state;
    this.writer = new ChangelogWriter(kafka, log);
    try (Reading reading = new Reading()) {
      reading.begin(requireKeptForEver(reading.labels.admin()));
      // First, so that a partition which cannot be opened gains no probe at each try.
      reading.until(reading.toldEnd(), this::take);
      catchUp(reading);
    } catch (RuntimeException | Error e) {
      writer.close();
      if (e instanceof TopicAuthorizationException) {
        new ClosedTopics(kafka.boundary()).denied(topic);
      }
      throw e;
    }
    foreignAccepted = foreign;
  }

  private void catchUp(Reading reading) {
    // Past the probe, and past the end of its transaction.
    reading.until(writer.claim() + 2, this::take);
    unsure.clear();
    behind = false;
  }

  private void catchUpIfBehind() {
    if (behind) {
      try (Reading reading = new Reading()) {
        catchUp(reading);
      } catch (CommitFailedException formerOwner) {
        throw superseded();
      }
    }
  }

  /**
   * Reads on, if the state may lack a committed write.
   *
   * @throws RefusedException if that fails, which is no fault of the record being handled
   */
  void requireCurrent() {
    try {
      catchUpIfBehind();
    } catch (InterruptException fatal) {
      throw fatal;
    } catch (KafkaException e) {
      throw untraceable("cannot read " + log + " to its end: " + e);
    }
  }

  private void take(ConsumerRecord<byte[], byte[]> record, Label label) {
    Bytes key = Bytes.wrap(record.key());
    state.accept(key, new Entry(label, record.value()));
    if (!unsure.contains(record.offset())) {
      foreign++;
      onForeign.accept(key);
    }
  }

  /** Writes all or none in a transaction of its own. If this throws, they may yet stand. */
  void commit(List<Change> changes) {
    long seen = writer.hasOwner() ? foreign : foreignAccepted;
    for (int tries = 1; ; tries++) {
      try {
        behind |= !writer.hasId();
        if (behind && writer.hasLostItsInput()) {
          throw superseded();
        }
        catchUpIfBehind();
        if (foreign != seen) {
          throw superseded();
        }
        behind = true;
        writer.commit(through -> send(through, changes));
        behind = false;
        committed(changes);
        return;
      } catch (KafkaException e) {
        if (tries == TRIES || e instanceof InterruptException || Lost.isUnsendable(e)) {
          throw e;
        }
      }
    }
  }

  /**
   * Stores the writes in a producer's open transaction.
   *
   * @throws RefusedException if that must be aborted, since another writer has come first
   */
  void send(Attempt.Commit through, List<Change> changes) {
    List<Future<RecordMetadata>> sent = new ArrayList<>();
    for (Change change : changes) {
      var record =
          new ProducerRecord<>(topic.name, log.partition(), change.key.get(), change.entry.value());
      sent.add(through.sendDecided(change.zone, change.entry.label(), record));
    }
    through.flush();
    unsure.clear();
    sent.forEach(stored -> unsure.add(Calls.await(stored).offset()));
    if (unsure.first() > next) {
      try (Reading reading = new Reading()) {
        reading.until(
            unsure.first(),
            (record, label) -> {
              throw new Overtaken();
            });
      } catch (Overtaken e) {
        overtaken = true;
        throw superseded();
      }
    }
  }

  /** Hears how the transaction of a handler's call ended. */
  void ended(Attempt.Outcome outcome, List<Change> changes) {
    if (outcome == Attempt.Outcome.STANDS) {
      committed(changes);
      foreignAccepted = foreign;
    }
    behind |= overtaken || outcome == Attempt.Outcome.UNKNOWN;
    overtaken = false;
  }

  private void committed(List<Change> changes) {
    changes.forEach(change -> state.accept(change.key, change.entry));
    // The next offset ends the transaction. If another writer has taken it, that one must abort.
    next = unsure.last() + 2;
    unsure.clear();
  }

  private RefusedException superseded() {
    return untraceable(
        "the state of "
            + log
            + " has had another writer since it was opened. If the partition is still this"
            + " instance's, close the state and open it again");
  }

  private static final class Overtaken extends RuntimeException {}

  /** One pass over the partition, from the first record that the state lacks. */
  private final class Reading implements AutoCloseable {
    private final LabelReader labels = kafka.labelReader();
    private final Consumer<byte[], byte[]> reader = kafka.clients().reader();

    Reading() {
      reader.assign(List.of(log));
    }

    void begin(boolean onlyCompacts) {
      long start = Objects.requireNonNull(reader.beginningOffsets(List.of(log)).get(log));
      if (start > 0) {
        acceptLossBefore(start, onlyCompacts, labels.decisions(topic.name));
        next = start;
      }
    }

    /** A leader that is cut off tells an old one. */
    long toldEnd() {
      return Objects.requireNonNull(reader.endOffsets(List.of(log)).get(log));
    }

    void until(long end, BiConsumer<ConsumerRecord<byte[], byte[]>, Label> taker) {
      reader.seek(log, next);
      long deadline = System.nanoTime() + STALL_LIMIT.toNanos();
      while (next < end) {
        // Briefly, since a poll that passes only aborted records may wait for more.
        var records = reader.poll(Duration.ofMillis(20));
        labels.forget();
        for (ConsumerRecord<byte[], byte[]> record : records) {
          replay(record, labels, taker);
          next = record.offset() + 1;
          deadline = System.nanoTime() + STALL_LIMIT.toNanos();
        }
        next = reader.position(log);
        if (System.nanoTime() - deadline > 0) {
          throw new TimeoutException("cannot read " + log + " past offset " + next);
        }
      }
    }

    @Override
    public void close() {
      try (labels) {
        reader.close(CloseOptions.timeout(Duration.ZERO));
      }
    }
  }

  /** Gives whether the brokers drop nothing but a key's earlier records. */
  private boolean requireKeptForEver(Admin admin) {
    Retention retention;
    try {
      retention = Retention.of(admin, topic.name);
    } catch (TopicAuthorizationException e) {
      throw new TopicAuthorizationException(
          "cannot read the settings of "
              + topic.name
              + ". Name it in the policy, and run: pmesh kafka acls");
    }
    if (retention.compacts() && !topic.store.rules().isCompacted()) {
      throw untraceable(
          "the brokers compact "
              + topic.name
              + ", which erases labels."
              + " Give it 'compacted: true' and a label under sources in the policy");
    }
    if (retention.expires()) {
      throw untraceable(
          "the records of %1$s expire, and their labels with them. Run: pmesh kafka create %1$s --changelog"
              .formatted(topic.name));
    }
    return retention.compacts() && !retention.deletes();
  }

  /** The labels of the lost records are unknown, so only the topic's own can stand for them. */
  private void acceptLossBefore(long start, boolean onlyCompacts, TopicDecisions decided) {
    boolean accepted =
        onlyCompacts
            || (decided.skips(log.partition(), 0) && decided.skips(log.partition(), start - 1));
    if (!accepted || topic.store.rules().source() == null) {
      throw untraceable(
          ("%1$s-%2$d has lost its records before offset %3$d, and their labels. To go on without"
                  + " them, give %1$s a label under sources that covers all it has held, and run:"
                  + " pmesh kafka skip %1$s --partition %2$d --offset 0 --through %4$d")
              .formatted(topic.name, log.partition(), start, start - 1));
    }
  }

  private static RefusedException untraceable(String why) {
    return new RefusedException(RefusedException.Reason.UNTRACEABLE, why);
  }

  private void replay(
      ConsumerRecord<byte[], byte[]> record,
      LabelReader labels,
      BiConsumer<ConsumerRecord<byte[], byte[]>, Label> taker) {
    // Only a policy that is in force says what a label's ids mean.
    var unused = kafka.boundary().policy();
    Label label = labels.read(topic, new RecordItem.Read(record));
    if (label == null) {
      boolean skipped = labels.skips(record);
      String fault = LabelReader.fault(record);
      BlockedRecord blocked =
          LabelReader.awaitBlock(record, LabelReader.reject(topic, record, fault, skipped));
      if (!skipped) {
        throw new StoppedPartitionException(fault, blocked);
      }
    } else if (record.key() != null) {
      taker.accept(record, label);
    }
  }

  @Override
  public void close() {
    writer.close();
  }
}
