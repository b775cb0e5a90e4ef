package dev.pmesh.local.kafka;

import dev.pmesh.local.health.Health;
import java.util.Arrays;
import java.util.Optional;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.metadata.Replicas;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has a node stay fenced for as long as its {@link Health} says that the others do better. */
final class SickLeave {
  private static final Logger LOG = LoggerFactory.getLogger(SickLeave.class);

  private final KafkaNode node;
  private final LocalController controller;
  private final PeerWatch peers;
  private final Health health;
  private boolean away;

  private SickLeave(KafkaNode node, LocalController controller, PeerWatch peers, Health health) {
    this.node = node;
    this.controller = controller;
    this.peers = peers;
    this.health = health;
  }

  static void watch(KafkaNode node, LocalController controller, PeerWatch peers, Health health) {
    Routine.repeat(
        "sick-leave", Health.ASK_MILLIS, new SickLeave(node, controller, peers, health)::look);
  }

  private void look() {
    int self = node.broker().config().nodeId();
    Optional<String> reason =
        away
            ? health.reasonToStayAside()
            : health.reasonToYield().filter(any -> canSpare(self, controller.image().topics()));
    if (away != reason.isPresent()) {
      away = !away;
      Withdrawal.setSick(node.broker(), away);
      peers.suspectSelf(away);
      LOG.warn(
          "This broker {}", reason.map("stands aside, as "::concat).orElse("takes part again"));
    }
  }

  /** Whether all other copies of its partitions are in sync. */
  private static boolean canSpare(int self, TopicsImage topics) {
    return topics.topicsById().values().stream()
        .flatMap(topic -> topic.partitions().values().stream())
        .filter(partition -> Replicas.contains(partition.replicas, self))
        .allMatch(
            partition ->
                partition.replicas.length > 2
                    && Arrays.stream(partition.replicas)
                        .allMatch(id -> id == self || Replicas.contains(partition.isr, id)));
  }
}
