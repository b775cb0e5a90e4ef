package dev.pmesh.kafka;

import java.util.Collection;
import org.apache.kafka.common.TopicPartition;

/** Hears of rebalances, on the consumer's thread and in no zone: the place to open keyed state. */
public interface PartitionListener {
  /**
   * Runs before any of these partitions' records, once their former owner can commit no more. If it
   * throws, it is called again for one partition at a time, and only those wait for which it
   * throws.
   */
  default void assigned(Collection<TopicPartition> partitions) {}

  /**
   * Runs after the last of these partitions' records, also when they were lost to a timeout, or
   * when {@link #assigned} threw for them.
   */
  default void revoked(Collection<TopicPartition> partitions) {}
}
