package dev.pmesh.sidecar.kafka;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.EvictingQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an idempotent producer's records once and in order when its batches are taken apart.
 * Brokers know a repeat only by its first and last sequence number, so a batch that may be stored
 * already must go to them as it did before.
 */
final class Sequences {
  /** How many batches a producer may have on their way to one partition. */
  private static final int IN_FLIGHT = 5;

  private static final int REMEMBERED = 100_000;

  private final Cache<Long, Boolean> issued =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED).build();
  private final Cache<Key, Series> series =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED).build();

  private record Key(long producer, TopicPartition partition) {}

  private record Place(short epoch, int first, int last) {
    static Place of(RecordBatch batch) {
      return new Place(batch.producerEpoch(), batch.baseSequence(), batch.lastSequence());
    }
  }

  private record Sent(Place place, Set<Integer> leftOut) {}

  /** Notes a producer none of whose batches went through an earlier sidecar. */
  void issued(long producer) {
    issued.put(producer, true);
  }

  /** Null unless the batch is idempotent and of no transaction. */
  @Nullable Series of(TopicPartition partition, RecordBatch batch) {
    if (!batch.hasProducerId() || batch.isTransactional()) {
      return null;
    }
    return series
        .asMap()
        .computeIfAbsent(
            new Key(batch.producerId(), partition),
            key -> new Series(issued.getIfPresent(key.producer) != null, batch.producerEpoch()));
  }

  /** One producer's batches for one partition. */
  static final class Series {
    private final Queue<Sent> sent = EvictingQueue.create(IN_FLIGHT);

    /** Whether no batch that an earlier sidecar passed on can come again. */
    private boolean known;

    private final short firstEpoch;
    private @Nullable Place splitting;

    private Series(boolean known, short firstEpoch) {
      this.known = known;
      this.firstEpoch = firstEpoch;
    }

    /**
     * Whether a batch must wait for the pieces of an earlier one. A broker that has no batch of the
     * producer's yet would take it, and then refuse those for good.
     */
    synchronized boolean overtakes(RecordBatch batch) {
      if (splitting != null
          && splitting.epoch == batch.producerEpoch()
          && splitting.first != batch.baseSequence()) {
        return batch.baseSequence() > splitting.first;
      }
      splitting = null;
      return false;
    }

    synchronized void splits(RecordBatch batch) {
      splitting = Place.of(batch);
    }

    /** Whether the brokers may have this batch with other records left out than these. */
    synchronized boolean mayDiffer(RecordBatch batch, Set<Integer> leftOut) {
      Sent before = find(batch);
      return before == null
          ? !known && batch.producerEpoch() == firstEpoch && !leftOut.isEmpty()
          : !before.leftOut.equals(leftOut);
    }

    synchronized void sends(RecordBatch batch, Set<Integer> leftOut) {
      if (find(batch) == null) {
        sent.add(new Sent(Place.of(batch), Set.copyOf(leftOut)));
        known |= sent.size() == IN_FLIGHT;
      }
    }

    private @Nullable Sent find(RecordBatch batch) {
      Place place = Place.of(batch);
      return sent.stream().filter(one -> one.place.equals(place)).findAny().orElse(null);
    }
  }
}
