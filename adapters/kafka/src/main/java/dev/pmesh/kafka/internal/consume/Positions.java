package dev.pmesh.kafka.internal.consume;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where to read when a partition has no position, or one outside its log. Kafka's own reset
 * would start again, or jump, on the word of any broker that calls itself the leader.
 */
final class Positions {
  static final String GONE_BACK = "its log has gone back, and lost records that were read";
  static final String CURE =
      "To go on, rewind the consumer to before the loss, or reset its group's offsets";

  private static final Logger LOG = LoggerFactory.getLogger(Positions.class);
  private static final Duration POSITION_WAIT = Duration.ofMillis(200);

  private final Lanes lanes;
  private final Backlog backlog;
  private final Start start;
  private final NewGroup group;
  private final List<Lane> beginning = new ArrayList<>();

  Positions(Lanes lanes, Backlog backlog, Start start, NewGroup group) {
    this.group = group;
    this.lanes = lanes;
    this.backlog = backlog;
    this.start = start;
  }

  void beforePoll() {
    if (start.dependsOnTheGroup()) {
      group.look(lanes.consumer());
    }
  }

  void begin(NoOffsetForPartitionException missing) {
    Set<TopicPartition> partitions = new HashSet<>(missing.partitions());
    Consumer<?, ?> consumer = lanes.consumer();
    for (TopicPartition partition : missing.partitions()) {
      if (start.dependsOnTheGroup() && !group.isYoungerThan(partition)) {
        LOG.info("{} is new to its group, which reads it from its first record", partition);
        consumer.seekToBeginning(List.of(partition));
        partitions.remove(partition);
      }
    }
    if (partitions.isEmpty()) {
      return; // To Kafka's client, none stands for all.
    }
    switch (start.type()) {
      case EARLIEST -> consumer.seekToBeginning(partitions);
      case LATEST -> consumer.seekToEnd(partitions);
      case BY_DURATION -> {
        long since = Math.max(0, System.currentTimeMillis() - start.ago().toMillis());
        var found = consumer.offsetsForTimes(Maps.toMap(partitions, partition -> since));
        for (TopicPartition partition : partitions) {
          var first = found.get(partition);
          if (first == null) {
            consumer.seekToEnd(List.of(partition));
          } else {
            consumer.seek(partition, first.offset());
          }
        }
      }
      case NONE -> throw missing;
    }
    if (start.type() != Start.Type.EARLIEST) {
      partitions.forEach(partition -> beginning.add(lanes.of(partition)));
    }
  }

  /** Call between a poll and the hand-over of its records, which may be from the wrong place. */
  void followRemadeTopics(Function<String, Uuid> brokers) {
    lanes
        .ofRemadeTopics(brokers)
        .forEach(
            (lane, mark) -> {
              LOG.warn(
                  "{} was deleted and made again, and is read from its first record", lane.name);
              backlog.drop(List.of(lane.partition));
              group.began(lane.partition);
              beginning.add(lanes.startOver(lane, mark));
            });
  }

  /**
   * Has the group's first position committed. Its next member would else begin at a later end or
   * time, and pass over the records in between.
   */
  void noteBeginnings() {
    beginning.removeIf(lane -> lane.done != Lane.NONE || !lanes.holds(lane));
    try {
      for (Lane lane : beginning) {
        long next = lanes.consumer().position(lane.partition, POSITION_WAIT);
        lane.doneUpTo(backlog.oldest(lane.partition, new OffsetAndMetadata(next)));
        group.began(lane.partition);
      }
    } catch (TimeoutException | InvalidOffsetException leftToTheNextPoll) {
      // So that one with no leader does not keep the others waiting.
      Collections.rotate(beginning, -1);
    }
  }

  /** A partition that is left as it is gets asked for again, and Kafka looks for its leader. */
  void recover(OffsetOutOfRangeException outside) {
    Map<TopicPartition, Long> starts = lanes.consumer().beginningOffsets(outside.partitions());
    outside
        .offsetOutOfRangePartitions()
        .forEach(
            (partition, offset) -> {
              Lane lane = lanes.of(partition);
              long first = Objects.requireNonNull(starts.get(partition));
              if (offset < first) {
                passExpired(lane, offset, first);
              } else if (outside instanceof LogTruncationException || lane.epoch.isPresent()) {
                // With the epoch, Kafka's client has not asked a leader that is out of date.
                backlog.stopWhereLogWentBack(lane, offset);
              } else {
                lanes.rest(lane);
                if (lane.isTimeToLog()) {
                  LOG.error(
                      "{} waits at offset {}, which is past the end that its leader gives. Either"
                          + " that broker is cut off from its peers, or {}",
                      partition,
                      offset,
                      GONE_BACK);
                }
              }
            });
  }

  private void passExpired(Lane lane, long offset, long first) {
    if (start.type() == Start.Type.NONE) {
      lanes.rest(lane);
    } else {
      // Only the position moves, since records before the gap may still be waiting.
      lanes.consumer().seek(lane.partition, new OffsetAndMetadata(first));
    }
    if (!lane.resting || lane.isTimeToLog()) {
      LOG.error(
          "Offsets {} to {} of {} expired or were deleted before this group had read them",
          offset,
          first - 1,
          lane.partition);
    }
  }
}
