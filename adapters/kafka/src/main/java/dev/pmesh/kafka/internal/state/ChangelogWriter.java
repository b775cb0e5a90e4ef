package dev.pmesh.kafka.internal.state;

import dev.pmesh.kafka.internal.call.Membership;
import dev.pmesh.kafka.internal.label.Guard;
import dev.pmesh.kafka.internal.produce.Writer;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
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
  private final Guard kafka;
  private final TopicPartition log;
  private final @Nullable Membership owner;
  private final String id;

  /** The owner's partitions with the changelog's number, as of when the state was opened. */
  private final Set<TopicPartition> inputs;

  private @Nullable Writer producer;
  private boolean closed;

  /** The poll after which the group last turned the owner down. */
  private long turnedDownAt = -1;

  ChangelogWriter(Guard kafka, TopicPartition log) {
    this.kafka = kafka;
    this.log = log;
    this.owner = Membership.ofThread(kafka.clients());
    if (owner != null) {
      owner.terms.expectState();
    }
    this.inputs = owner == null ? Set.of() : owner.place().numbered(log.partition());
    this.id =
        owner == null
            ? Writer.newTransactionalId()
            : "pmesh/" + owner.place().member().groupId() + "/" + log;
  }

  /** Whether a group says who may write. If not, the first of two writers to commit has won. */
  boolean hasOwner() {
    return owner != null;
  }

  boolean hasId() {
    return producer != null;
  }

  /**
   * A member that stays in its group is not turned down by it, whichever partitions it has lost.
   */
  boolean hasLostItsInput() {
    return owner != null && lacksInput(owner.place());
  }

  private boolean lacksInput(Membership.Place place) {
    return !inputs.isEmpty() && Collections.disjoint(inputs, place.partitions());
  }

  /**
   * Takes the id, which ends its last transaction, and gives the partition's end. Membership is
   * checked after the id is taken, so a later owner takes it later still. A member that has lost
   * its input only finds the end.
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
    Membership.Place place = owner == null ? null : owner.place();
    if (place != null && lacksInput(place)) {
      try (var guest = Writer.own(kafka, Writer.newTransactionalId(), Map.of())) {
        guest.initTransactions();
        return guest.probe(log, () -> {});
      }
    }
    var fresh = Writer.own(kafka, id, Map.of());
    producer = fresh;
    fresh.initTransactions();
    return fresh.probe(
        log,
        () -> {
          if (place != null) {
            fresh.sendOffsetsToTransaction(Map.of(log, new OffsetAndMetadata(0)), place.member());
          }
        });
  }

  /** If this throws, the transaction may have committed, and the next needs a {@link #claim}. */
  void commit(Consumer<Writer> sends) {
    var through = producer;
    if (through == null) {
      throw new CommitFailedException("the partition of " + log + " has moved");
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
