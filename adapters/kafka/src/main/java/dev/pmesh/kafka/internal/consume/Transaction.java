package dev.pmesh.kafka.internal.consume;

import com.google.common.base.Throwables;
import dev.pmesh.enforcer.Work;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.call.Lost;
import dev.pmesh.kafka.internal.call.Outgrown;
import dev.pmesh.kafka.internal.produce.Writer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApplicationRecoverableException;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.errors.TransactionAbortedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ties one call of a handler, what it sends, its keyed state and its input's offsets together. */
final class Transaction {
  private static final Logger LOG = LoggerFactory.getLogger(Transaction.class);

  private final Lanes lanes;
  private final Writer producer;
  private final @Nullable Attempt attempt;
  private final long beganNanos = System.nanoTime();
  private boolean committing;
  private boolean open = true;

  /** The transaction failed through no fault of its records. If fatally, it may have committed. */
  static final class Failed extends RuntimeException {
    /**
     * Whether the producer's client is of no more use, as when a newer one has its transactional
     * id.
     */
    final boolean fatal;

    /** Whether it took longer than {@code transaction.timeout.ms}, after which Kafka aborts it. */
    final boolean overdue;

    /** Null if there is none to start again. */
    final transient @Nullable Writer producer;

    private Failed(Throwable cause, @Nullable Writer producer, boolean fatal, boolean overdue) {
      super("the transaction failed: " + cause, cause);
      this.producer = producer;
      this.fatal = fatal;
      this.overdue = overdue;
    }

    static Failed forNow(RuntimeException cause) {
      return new Failed(cause, null, false, false);
    }

    static Failed forGood(RuntimeException cause) {
      return new Failed(cause, null, true, false);
    }
  }

  private Transaction(Lanes lanes, Writer producer, @Nullable Attempt attempt) {
    this.lanes = lanes;
    this.producer = producer;
    this.attempt = attempt;
    try {
      if (producer != lanes.transactions) {
        producer.initTransactionsOnce();
      }
      producer.beginTransaction();
    } catch (KafkaException | IllegalStateException e) {
      throw new Failed(e, producer, true, false);
    }
  }

  /**
   * Commits the work, the call's keyed state and the batch's offsets, unless the work gives false.
   *
   * @throws Failed if Kafka is to blame for a failure
   */
  static <E extends Exception> boolean run(
      Lanes lanes, Writer producer, Attempt attempt, List<Fetched> batch, Work<Boolean, E> work)
      throws E {
    Transaction transaction = new Transaction(lanes, producer, attempt);
    try {
      if (!work.run()) {
        return false;
      }
      transaction.commit(attempt, batch);
      return true;
    } catch (Exception failure) {
      transaction.throwIfKafkasFault(failure);
      throw failure;
    } finally {
      transaction.abortIfOpen();
    }
  }

  /** Commits offsets that no call's transaction has covered. */
  static void commitOffsets(
      Lanes lanes, Writer producer, Map<TopicPartition, OffsetAndMetadata> offsets) {
    Transaction transaction = new Transaction(lanes, producer, null);
    transaction.committing = true;
    try {
      transaction.commitWith(offsets);
    } catch (RuntimeException failure) {
      transaction.throwIfKafkasFault(failure);
      throw failure;
    } finally {
      transaction.abortIfOpen();
    }
  }

  private void commit(Attempt attempt, List<Fetched> batch) {
    committing = true;
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    batch.forEach(record -> offsets.put(record.lane.partition, record.at(1)));
    List<Attempt.Draft> drafts = attempt.drafts();
    // The handler may have used other producers as well.
    attempt.confirm();
    // This may make the transaction again, and a changelog has to know its records' offsets.
    producer.decide();
    drafts.forEach(draft -> draft.send(producer));
    commitWith(offsets);
    attempt.endsAs(Attempt.Outcome.STANDS);
    batch.forEach(record -> record.lane.sent = record.raw.offset() + 1);
  }

  private void commitWith(Map<TopicPartition, OffsetAndMetadata> offsets) {
    producer.sendMarkedOffsets(offsets, lanes.consumer().groupMetadata());
    insist(producer::commitTransaction);
    open = false;
  }

  /** After a timeout the outcome is unknown, and Kafka's client takes no call but the same one. */
  private void insist(Runnable end) {
    while (true) {
      try {
        end.run();
        return;
      } catch (TimeoutException e) {
        if (lanes.isClosing()) {
          throw e;
        }
        LOG.warn("The brokers have not ended a transaction, and are asked again");
      }
    }
  }

  private void throwIfKafkasFault(Exception failure) {
    if (Lost.isUnsendable(failure) || Outgrown.isBehind(failure)) {
      return;
    }
    if (committing && failure instanceof KafkaException) {
      throw failed(failure, false);
    }
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof ApplicationRecoverableException
          || cause instanceof InvalidTxnStateException
          || cause instanceof TransactionAbortableException
          || cause instanceof TransactionAbortedException) {
        // Without the handler's own exception, whose message may quote a record.
        throw failed(cause, false);
      }
    }
  }

  private void abortIfOpen() {
    if (open) {
      open = false;
      try {
        insist(producer::abortTransaction);
      } catch (KafkaException | IllegalStateException e) {
        if (attempt != null) {
          attempt.endsAs(committing ? Attempt.Outcome.UNKNOWN : Attempt.Outcome.UNDONE);
        }
        throw failed(e, true);
      }
    }
  }

  private Failed failed(Throwable cause, boolean fatal) {
    Duration age = Duration.ofNanos(System.nanoTime() - beganNanos);
    return new Failed(cause, producer, fatal, age.compareTo(producer.transactionTimeout()) >= 0);
  }
}
