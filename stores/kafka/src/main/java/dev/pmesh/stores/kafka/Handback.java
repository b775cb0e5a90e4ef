package dev.pmesh.stores.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.metadata.Replicas;

/**
 * Gives a broker that has returned the lead of its partitions, a few at a time. Kafka's own
 * balancing moves them all at once, at any moment of five minutes, however cold the broker is.
 */
final class Handback {
  private static final int STEP_MILLIS = 500;

  /** How long a partition's first replica must stay in sync before it leads. */
  static final int PROBATION_STEPS = 10;

  /** A step moves one partition, and one more for each so many that there are. */
  private static final int PARTITIONS_A_MOVE = 100;

  private Map<TopicPartition, Integer> stepsInSync = Map.of();
  private long copiesInSync;

  static void start(LocalController controller) {
    Handback handback = new Handback();
    Routine.repeat(
        "handback",
        STEP_MILLIS,
        () -> {
          List<TopicPartition> due =
              handback.step(
                  controller.isActive() ? controller.image().topics() : TopicsImage.EMPTY);
          if (!due.isEmpty()) {
            controller.electPreferred(due);
          }
        });
  }

  /** The partitions to move now. */
  List<TopicPartition> step(TopicsImage topics) {
    long copies =
        topics.topicsById().values().stream()
            .flatMap(topic -> topic.partitions().values().stream())
            .mapToLong(state -> state.isr.length)
            .sum();
    if (copies > copiesInSync) {
      // Each move holds up the fetchers, which have yet to bring other copies back.
      stepsInSync = Map.of();
    }
    copiesInSync = copies;

    Map<TopicPartition, Integer> waiting = new HashMap<>();
    int all = 0;
    for (TopicImage topic : topics.topicsById().values()) {
      all += topic.partitions().size();
      topic
          .partitions()
          .forEach(
              (index, state) -> {
                if (!state.hasPreferredLeader()
                    && Replicas.contains(state.isr, state.preferredReplica())) {
                  TopicPartition partition = new TopicPartition(topic.name(), index);
                  waiting.put(partition, stepsInSync.getOrDefault(partition, 0) + 1);
                }
              });
    }
    stepsInSync = waiting;
    return waiting.keySet().stream()
        .filter(partition -> waiting.getOrDefault(partition, 0) > PROBATION_STEPS)
        .limit(1 + all / PARTITIONS_A_MOVE)
        .toList();
  }
}
