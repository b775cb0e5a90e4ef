package dev.pmesh.stores.kafka;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import dev.pmesh.stores.kafka.StatusPort.Stage;
import dev.pmesh.stores.kafka.StatusPort.Status;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a broker may serve while no other does, when {@link LeaderRepair} has nobody to
 * hand a partition to. It may if no peer has more of a partition that would be given back to it.
 * When that holds for no broker, one copies what it lacks.
 */
record FirstBroker(KafkaCluster cluster, int self, StatusPort status, QuorumGate gate) {
  private static final Logger LOG = LoggerFactory.getLogger(FirstBroker.class);

  /**
   * @param metadata the controller's view, which Kafka leaves empty until it has caught up
   */
  boolean mayServe(MetadataImage metadata, Map<Integer, Status> peers) {
    BrokerRegistration last = metadata.cluster().broker(self);
    if (metadata.isEmpty() || (last != null && !last.fenced())) {
      return false; // Last leaders are known only once this node's last process is written off.
    }
    Multimap<TopicIdPartition, Integer> asked = ArrayListMultimap.create();
    awaitingThisNode(metadata).forEach(partition -> asked.putAll(partition, cluster.ids()));
    Map<TopicIdPartition, List<Integer>> behind =
        new HashMap<>(Maps.transformValues(status.ends(asked), this::aheadOfThisNode));
    if (!behind.keySet().equals(asked.keySet())) {
      return false;
    }
    behind.values().removeIf(List::isEmpty);
    if (behind.isEmpty()) {
      return true;
    }
    status.reached(Stage.BEHIND);
    return gate.mustServeFirst(peers)
        && behind.entrySet().stream().allMatch(p -> catchUp(status, p.getKey(), p.getValue()));
  }

  /** The furthest comes first. */
  private List<Integer> aheadOfThisNode(Map<Integer, LogEnd> ends) {
    LogEnd own = ends.getOrDefault(self, LogEnd.EMPTY);
    return ends.entrySet().stream()
        .filter(copy -> copy.getValue().isAfter(own))
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Copies a partition from the first of these that has it, and says whether that went well. */
  static boolean catchUp(StatusPort status, TopicIdPartition partition, List<Integer> ahead) {
    try {
      for (int peer : ahead) {
        if (status.copy(peer, partition)) {
          LOG.warn("Copied {} from node {}, which had more of it", partition, peer);
          break;
        }
      }
      return true;
    } catch (IOException e) {
      LOG.warn("Could not copy {}, trying again: {}", partition, e.toString());
      return false;
    }
  }

  private List<TopicIdPartition> awaitingThisNode(MetadataImage metadata) {
    return metadata.topics().topicsById().values().stream()
        .flatMap(
            topic ->
                topic.partitions().entrySet().stream()
                    .filter(p -> !p.getValue().hasLeader())
                    .filter(
                        p -> Arrays.stream(p.getValue().lastKnownElr).anyMatch(id -> id == self))
                    .map(p -> new TopicIdPartition(topic.id(), p.getKey(), topic.name())))
        .toList();
  }
}
