package dev.pmesh.stores.kafka;

import dev.pmesh.stores.health.Health;
import dev.pmesh.stores.health.Starvation;
import java.util.Arrays;
import java.util.Optional;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.metadata.Replicas;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a node stay fenced for as long as its {@link Health} or {@link Starvation} says that the
 * others do better.
 */
final class SickLeave {
  private static final Logger LOG = LoggerFactory.getLogger(SickLeave.class);

  private final KafkaNode node;
  private final LocalController controller;
  private final PeerWatch peers;
  private final Health health;
  private final Starvation starvation;
  private boolean away;

  private SickLeave(
      KafkaNode node,
      LocalController controller,
      PeerWatch peers,
      Health health,
      Starvation starvation) {
    this.node = node;
    this.controller = controller;
    this.peers = peers;
    this.health = health;
    this.starvation = starvation;
  }

  static void watch(
      KafkaNode node,
      LocalController controller,
      PeerWatch peers,
      Health health,
      Starvation starvation) {
    Routine.repeat(
        "sick-leave",
        Health.ASK_MILLIS,
        new SickLeave(node, controller, peers, health, starvation)::look);
  }

  private void look() {
    int self = node.broker().config().nodeId();
    Optional<String> reason =
        away
            ? health.reasonToStayAside().or(() -> starvedIf(health.peersCope()))
            : health
                .reasonToYield()
                .or(() -> starvedIf(health.peersAreWell()))
                .filter(any -> canSpare(self, controller.image().topics()));
    if (away != reason.isPresent()) {
      away = !away;
      Withdrawal.setSick(node.broker(), away);
      peers.suspectSelf(away);
      LOG.warn(
          "This broker {}", reason.map("stands aside, as "::concat).orElse("takes part again"));
    }
  }

  /** A starved node still works, so it comes back as soon as a peer falls silent. */
  private Optional<String> starvedIf(boolean spared) {
    return spared && peers.hearsAll() ? starvation.reason() : Optional.empty();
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
