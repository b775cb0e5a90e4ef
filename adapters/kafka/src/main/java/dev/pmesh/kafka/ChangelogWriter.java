package dev.pmesh.kafka;

import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Makes a keyed state's own transactions, for writes outside a handler. The members of a group
 * share one transactional id for a changelog partition, so its new owner fences the former one.
 */
final class ChangelogWriter implements AutoCloseable {
  private final GuardedKafka kafka;
  private final TopicPartition log;
  private final @Nullable Membership owner;
  private final String id;
  private @Nullable GuardedProducer<byte[], byte[]> producer;
  private boolean closed;

  /** The poll after which the group last turned the owner down. */
  private long turnedDownAt = -1;

  ChangelogWriter(GuardedKafka kafka, TopicPartition log) {
    this.kafka = kafka;
    this.log = log;
    this.owner = Membership.ofThread(kafka.clients());
    if (owner != null) {
      owner.tasks.expectState();
    }
    this.id =
        owner == null
            ? GuardedKafka.newTransactionalId()
            : "pmesh/" + owner.place().groupId() + "/" + log;
  }

  /** Whether a group says who may write. If not, the first of two writers to commit has won. */
  boolean hasOwner() {
    return owner != null;
  }

  /**
   * Takes the id, which ends its last transaction, and gives the partition's end. Membership is
   * checked after the id is taken, so a later owner takes it later still.
   *
   * @throws CommitFailedException if the group has moved on
   */
  long claim() {
    if (closed) {
      throw new IllegalStateException("the state of " + log + " is closed");
    }
    long polls = owner == null ? 0 : owner.polls();
    if (polls == turnedDownAt) {
      // Taking the id to ask again would fence the new owner.
      throw new CommitFailedException();
    }
    try {
      return takeId();
    } catch (CommitFailedException formerOwner) {
      turnedDownAt = polls;
      throw formerOwner;
    }
  }

  private long takeId() {
    release();
    var fresh = kafka.ownProducer(id, Map.of());
    producer = fresh;
    fresh.initTransactions();
    return fresh.probe(
        log,
        () -> {
          if (owner != null) {
            fresh.sendOffsetsToTransaction(Map.of(log, new OffsetAndMetadata(0)), owner.place());
          }
        });
  }

  /** If this throws, the transaction may have committed, and the next needs a {@link #claim}. */
  void commit(Consumer<GuardedProducer<?, ?>> sends) {
    var through = producer;
    if (through == null) {
      throw new IllegalStateException("the state of " + log + " is closed");
    }
    through.beginTransaction();
    try {
      sends.accept(through);
    } catch (RuntimeException failure) {
      try {
        through.abortTransaction();
      } catch (RuntimeException leftToTheNextClaim) {
        failure.addSuppressed(leftToTheNextClaim);
      }
      throw failure;
    }
    through.commitTransaction();
  }

  private void release() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }

  @Override
  public void close() {
    closed = true;
    release();
  }
}
