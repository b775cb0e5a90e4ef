package dev.pmesh.kafka.internal.consume;

import dev.pmesh.kafka.internal.client.ClientFields;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Uuid;

/**
 * Tells a topic from an earlier one of its name, whose offsets mean nothing in it. The mark that it
 * gives is committed with each offset, since Kafka takes a late commit for the new topic.
 */
final class TopicIds {
  static final String UNKNOWN = "";

  private final Metadata metadata;
  private final Map<String, String> marks = new HashMap<>();
  private Cluster known = Cluster.empty();

  TopicIds(Consumer<?, ?> consumer) {
    this.metadata = (Metadata) ClientFields.read(consumer, "delegate", "metadata");
  }

  /** Of the topic that the client fetches from. No record comes before this has changed. */
  @SuppressWarnings("ReferenceEquality") // Kafka makes a new one at each change.
  String markOf(String topic) {
    Cluster now = metadata.fetch();
    if (now != known) {
      known = now;
      marks.clear();
    }
    return marks.computeIfAbsent(topic, name -> markOf(known.topicId(name)));
  }

  String markOf(Uuid topic) {
    return topic.equals(Uuid.ZERO_UUID) ? UNKNOWN : prefix() + topic;
  }

  /** An offset that a mirror has brought from another cluster is right for its topic here. */
  boolean isOfThisCluster(String mark) {
    return mark.startsWith(prefix());
  }

  private String prefix() {
    return "pm1/%08x/".formatted(Objects.hashCode(metadata.fetch().clusterResource().clusterId()));
  }
}
