package dev.pmesh.stores.kafka;

import static dev.pmesh.stores.kafka.KafkaClasses.hook;
import static net.bytebuddy.matcher.ElementMatchers.named;

import java.util.Optional;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.Node;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.MetadataCache;

/**
 * Keeps a transaction from ending while a partition that it wrote has no leader. Kafka's
 * coordinator takes such a partition for deleted and sends it no marker, so the producer's next
 * marker decides both transactions. Told that the leader is only out of reach, it waits for one.
 */
final class MarkerHook {
  private MarkerHook() {}

  static void install() {
    KafkaClasses kafka = new KafkaClasses();
    kafka.define(
        MetadataCache.class,
        kafka
            .edit("org.apache.kafka.metadata.KRaftMetadataCache")
            .visit(hook(Leader.class, named("getPartitionLeaderEndpoint"))));
  }

  @SuppressWarnings("UnusedVariable") // Byte Buddy turns the assignment into the method's result.
  private static final class Leader {
    @Advice.OnMethodExit
    static void exit(
        @Advice.FieldValue("currentImage") MetadataImage image,
        @Advice.Argument(0) String topic,
        @Advice.Argument(1) int partition,
        @Advice.Return(readOnly = false) Optional<Node> leader) {
      var known = image.topics().getTopic(topic);
      if (leader.isEmpty() && known != null && known.partitions().containsKey(partition)) {
        leader = Optional.of(Node.noNode());
      }
    }
  }
}
