package dev.pmesh.kafka;

import org.apache.kafka.common.TopicPartition;

/** One partition that a consumer holds, and how far it has got there. */
final class Lane {
  static final long NONE = -1;

  final TopicPartition partition;
  final Topic topic;
  final String name;

  /** Every record before this offset has been handled or audited. */
  long done = NONE;

  /** Up to this offset, an output has failed before, so the consumer waits for each call's. */
  long waryThrough = NONE;

  /** The offset last sent to be committed. */
  long sent = NONE;

  /** The record at which the partition waits for an admin. */
  long stoppedAt = NONE;

  /** Whether that record has no label at all, so that adopting the topic also ends the wait. */
  boolean stoppedBare;

  /** The last record of which Kafka has turned down an output. */
  long unsendableAt = NONE;

  Lane(TopicPartition partition, Topic topic) {
    this.partition = partition;
    this.topic = topic;
    this.name = partition.toString();
  }

  boolean stopped() {
    return stoppedAt != NONE;
  }
}
