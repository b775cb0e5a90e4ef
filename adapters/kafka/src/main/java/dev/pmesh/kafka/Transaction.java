package dev.pmesh.kafka;

import com.google.common.base.Throwables;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ties one call of a handler, what it sends, its keyed state and its input's offsets together. */
final class Transaction {
  private static final Logger LOG = LoggerFactory.getLogger(Transaction.class);

  private final Lanes lanes;
  private final GuardedProducer<?, ?> producer;
  private final Attempt attempt;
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

    private Failed(Throwable cause, boolean fatal, boolean overdue) {
      super("the transaction failed: " + cause, cause);
      this.fatal = fatal;
      this.overdue = overdue;
    }

    static Failed forGood(RuntimeException cause) {
      return new Failed(cause, true, false);
    }
  }

  Transaction(Lanes lanes, GuardedProducer<?, ?> producer, Attempt attempt) {
    this.lanes = lanes;
    this.producer = producer;
    this.attempt = attempt;
    try {
      producer.beginTransaction();
    } catch (KafkaException | IllegalStateException e) {
      throw Failed.forGood(e);
    }
  }

  void commit(List<Fetched> batch) {
    committing = true;
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (Fetched record : batch) {
      offsets.put(record.lane.partition, new OffsetAndMetadata(record.raw.offset() + 1));
    }
    attempt.returned().forEach(Attempt.Draft::send);
    producer.sendOffsetsToTransaction(offsets, lanes.consumer().groupMetadata());
    // The handler may have used other producers as well.
    attempt.confirm();
    insist(producer::commitTransaction);
    open = false;
    attempt.endsAs(Attempt.Outcome.STANDS);
    batch.forEach(record -> record.lane.sent = record.raw.offset() + 1);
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

  /** The failure of a call as it is, or a {@link Failed} if Kafka is to blame for it. */
  Exception blame(Exception failure) {
    if (Output.isUnsendable(failure)) {
      return failure;
    }
    if (committing && failure instanceof KafkaException) {
      return failed(failure, false);
    }
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      if (cause instanceof ApplicationRecoverableException
          || cause instanceof InvalidTxnStateException
          || cause instanceof TransactionAbortableException
          || cause instanceof TransactionAbortedException) {
        // Without the handler's own exception, whose message may quote a record.
        return failed(cause, false);
      }
    }
    return failure;
  }

  void abortIfOpen() {
    if (open) {
      open = false;
      try {
        insist(producer::abortTransaction);
      } catch (KafkaException | IllegalStateException e) {
        attempt.endsAs(committing ? Attempt.Outcome.UNKNOWN : Attempt.Outcome.UNDONE);
        throw failed(e, true);
      }
    }
  }

  private Failed failed(Throwable cause, boolean fatal) {
    Duration age = Duration.ofNanos(System.nanoTime() - beganNanos);
    return new Failed(cause, fatal, age.compareTo(producer.transactionTimeout()) >= 0);
  }
}
