package dev.pmesh.kafka;

import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.kafka.admin.Calls;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;

/** Who does what in a cluster of three, for a test that is to kill a broker in a known role. */
public final class BrokerRoles {
  private static final String TRANSACTIONS = "__transaction_state";

  private BrokerRoles() {}

  /** The nodes, beginning with the one that leads the controllers. */
  public static List<Integer> controllerFirst(Brokers brokers) {
    int leader = Calls.await(brokers.admin().describeMetadataQuorum().quorumInfo()).leaderId();
    return List.of(leader, (leader + 1) % 3, (leader + 2) % 3);
  }

  /** The leader of each partition of the transactions' own topic, or -1 where there is none. */
  public static List<Integer> coordinators(Brokers brokers) {
    var described = brokers.admin().describeTopics(List.of(TRANSACTIONS)).topicNameValues();
    return Calls.await(described.get(TRANSACTIONS)).partitions().stream()
        .map(partition -> partition.leader() == null ? -1 : partition.leader().id())
        .toList();
  }

  /** A transactional id that a node coordinates. Kafka picks the partition by the id's hash. */
  public static String idCoordinatedBy(Brokers brokers, int node, String prefix) {
    List<Integer> leaders = coordinators(brokers);
    return IntStream.range(0, 1000)
        .mapToObj(n -> prefix + n)
        .filter(id -> leaders.get(Utils.abs(id.hashCode()) % leaders.size()) == node)
        .findFirst()
        .orElseThrow();
  }
}
