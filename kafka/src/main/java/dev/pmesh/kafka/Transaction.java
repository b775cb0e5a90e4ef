package dev.pmesh.kafka;

import com.google.common.base.Throwables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidTxnStateException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Ties one call of a handler, what it sends and its input's offsets together, if asked to. */
final class Transaction implements AutoCloseable {
  private final Lanes lanes;
  private @Nullable GuardedProducer<?, ?> open;

  /** The transaction failed through no fault of its records. If fatally, it may have committed. */
  static final class Failed extends RuntimeException {
    /**
     * Whether the producer's client is of no more use, as when a newer one has its transactional
     * id.
     */
    final boolean fatal;

    Failed(RuntimeException cause, boolean fatal) {
      super("the transaction failed: " + cause, cause);
      this.fatal = fatal;
    }

    /**
     * Whether a new client may take the id. A coordinator that was frozen and has been replaced can
     * answer from its old state, which ends a client that has no rival.
     */
    boolean curable(GuardedKafka kafka) {
      return Throwables.getCausalChain(this).stream()
              .anyMatch(InvalidTxnStateException.class::isInstance)
          || Fencing.behind(this).filter(kafka::isMistaken).isPresent();
    }
  }

  private Transaction(Lanes lanes) {
    this.lanes = lanes;
    this.open = lanes.transactions;
  }

  static Transaction begin(Lanes lanes) {
    if (lanes.transactions != null) {
      try {
        lanes.transactions.beginTransaction();
      } catch (KafkaException | IllegalStateException e) {
        throw new Failed(e, true);
      }
    }
    return new Transaction(lanes);
  }

  void commit(List<Fetched> batch) {
    GuardedProducer<?, ?> producer = open;
    if (producer == null) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (Fetched record : batch) {
      offsets.put(record.lane.partition, new OffsetAndMetadata(record.raw.offset() + 1));
    }
    try {
      producer.sendOffsetsToTransaction(offsets, lanes.consumer().groupMetadata());
      producer.commitTransaction();
    } catch (KafkaException e) {
      // After a timeout the outcome is unknown. Only a new producer can settle it.
      if (e instanceof TimeoutException) {
        open = null;
        throw new Failed(e, true);
      }
      close();
      throw new Failed(e, false);
    }
    open = null;
    batch.forEach(record -> record.lane.sent = record.raw.offset() + 1);
  }

  @Override
  public void close() {
    GuardedProducer<?, ?> producer = open;
    open = null;
    if (producer != null) {
      try {
        producer.abortTransaction();
      } catch (KafkaException | IllegalStateException e) {
        throw new Failed(e, true);
      }
    }
  }
}
