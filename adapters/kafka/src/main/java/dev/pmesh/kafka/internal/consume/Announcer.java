package dev.pmesh.kafka.internal.consume;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Sets;
import dev.pmesh.kafka.PartitionListener;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the listener of partitions, and holds each one's records back until it has taken that. */
final class Announcer {
  private static final Logger LOG = LoggerFactory.getLogger(Announcer.class);
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private final Lanes lanes;
  private final PartitionListener listener;
  private final Set<TopicPartition> fresh = new HashSet<>();

  /** Those for which the listener threw. It may have opened their state all the same. */
  private final Set<TopicPartition> failed = new HashSet<>();

  private final Set<TopicPartition> announced = new HashSet<>();
  private long triedNanos;

  Announcer(Lanes lanes, PartitionListener listener) {
    this.lanes = lanes;
    this.listener = listener;
  }

  Set<TopicPartition> held() {
    return Sets.union(announced, Sets.union(fresh, failed)).immutableCopy();
  }

  void gained(Collection<TopicPartition> partitions) {
    fresh.addAll(partitions);
    lanes.holdBack(partitions);
  }

  void announce() {
    if (!fresh.isEmpty()) {
      announceFresh();
    }
    if (!failed.isEmpty() && System.nanoTime() - triedNanos >= RETRY_NANOS) {
      List.copyOf(failed).forEach(partition -> tell(Set.of(partition)));
    }
  }

  private void announceFresh() {
    Set<TopicPartition> partitions = Set.copyOf(fresh);
    try {
      lanes.awaitFormerOwners(partitions);
    } catch (TimeoutException stillOpen) {
      LOG.info("Waits for the committed offsets of {}", partitions);
      return;
    }
    fresh.clear();
    failed.addAll(partitions);
    tell(partitions);
  }

  private void tell(Set<TopicPartition> partitions) {
    try {
      listener.assigned(partitions);
    } catch (InterruptException fatal) {
      throw fatal;
    } catch (RuntimeException e) {
      triedNanos = System.nanoTime();
      if (lanes.of(partitions.iterator().next()).isTimeToLog()) {
        LOG.warn("The listener failed to take {}, and will be called again", partitions, e);
      }
      return;
    }
    failed.removeAll(partitions);
    announced.addAll(partitions);
    lanes.admit(partitions);
  }

  void lost(Set<TopicPartition> partitions) {
    fresh.removeAll(partitions);
    List<TopicPartition> known = partitions.stream().filter(announced::remove).toList();
    if (!known.isEmpty()) {
      revoke(known);
    }
    // One by one, since the listener may throw at one that it never opened.
    partitions.stream().filter(failed::remove).forEach(partition -> revoke(List.of(partition)));
  }

  private void revoke(List<TopicPartition> partitions) {
    try {
      listener.revoked(partitions);
    } catch (RuntimeException e) {
      LOG.warn("The listener failed to give up {}", partitions, e);
    }
  }
}
