package dev.pmesh.kafka.internal.consume;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * The partitions whose early records a group may pass over: those that existed before it had any
 * offset. All that another partition holds may have come since the group began.
 */
final class NewGroup {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration GLANCE = Duration.ofMillis(200);
  private static final Duration GLANCES_APART = Duration.ofSeconds(5);

  private final List<String> topics;
  private final Set<TopicPartition> older = new HashSet<>();
  private boolean known;
  private long lookedNanos;

  NewGroup(Subscription<?, ?> wanted) {
    String retries = wanted.failures() == null ? null : wanted.failures().retryTopic();
    this.topics = wanted.topics().stream().filter(topic -> !topic.equals(retries)).toList();
  }

  /** Call before each poll, so that the first look comes before the member joins its group. */
  void look(Consumer<?, ?> consumer) {
    if (!known) {
      Set<TopicPartition> all = new HashSet<>();
      for (String topic : topics) {
        for (PartitionInfo each : consumer.partitionsFor(topic, PATIENCE)) {
          all.add(new TopicPartition(topic, each.partition()));
        }
      }
      if (consumer.committed(all, PATIENCE).values().stream().allMatch(Objects::isNull)) {
        older.addAll(all);
      }
      known = true;
      lookedNanos = System.nanoTime();
    } else if (!older.isEmpty() && System.nanoTime() - lookedNanos > GLANCES_APART.toNanos()) {
      forgetThoseThatOthersBegan(consumer);
    }
  }

  /** If one of these loses its offset, its topic has been made again. */
  private void forgetThoseThatOthersBegan(Consumer<?, ?> consumer) {
    lookedNanos = System.nanoTime();
    try {
      var offsets = consumer.committed(Set.copyOf(older), GLANCE);
      older.removeIf(partition -> offsets.get(partition) != null);
    } catch (TimeoutException leftToTheNextLook) {
      // Polling must go on.
    }
  }

  boolean isYoungerThan(TopicPartition partition) {
    return older.contains(partition);
  }

  void began(TopicPartition partition) {
    older.remove(partition);
  }
}
