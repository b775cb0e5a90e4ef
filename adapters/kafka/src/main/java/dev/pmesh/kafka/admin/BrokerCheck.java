package dev.pmesh.kafka.admin;

import static dev.pmesh.kafka.admin.Calls.await;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/** Finds the brokers that are down or behind, without which a Kafka cluster cannot lose another. */
public final class BrokerCheck {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int CALL_MILLIS = (int) PATIENCE.toMillis();

  private BrokerCheck() {}

  /** Each problem with its cure. A broker that is only behind gets a while to catch up. */
  public static List<String> problems(Brokers brokers) {
    long end = System.nanoTime() + PATIENCE.toNanos();
    try {
      while (true) {
        Collection<Node> known = nodes(brokers.admin());
        Multiset<Integer> behind = outOfSync(brokers.admin());
        Set<Integer> down = new TreeSet<>(behind);
        known.forEach(node -> down.add(node.id()));
        known.stream().filter(node -> !node.isFenced()).map(Node::id).forEach(down::remove);
        if (!down.isEmpty()) {
          return down.stream().map("broker %d is down or cut off: start it"::formatted).toList();
        }
        if (behind.isEmpty() || System.nanoTime() - end > 0) {
          return behind.elementSet().stream()
              .map(
                  id ->
                      "broker %d has yet to catch up in %d partitions: stop no other"
                          .formatted(id, behind.count(id)))
              .toList();
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
      }
    } catch (KafkaException e) {
      return List.of("cannot be examined: " + e.getMessage());
    }
  }

  private static Collection<Node> nodes(Admin admin) {
    DescribeClusterOptions options = new DescribeClusterOptions().timeoutMs(CALL_MILLIS);
    try {
      return await(admin.describeCluster(options.includeFencedBrokers(true)).nodes());
    } catch (UnsupportedVersionException beforeKafka4) {
      return await(admin.describeCluster(options.includeFencedBrokers(false)).nodes());
    }
  }

  /** Each broker's id, once for each of its partitions that is not in sync. */
  private static Multiset<Integer> outOfSync(Admin admin) {
    var all = new ListTopicsOptions().listInternal(true).timeoutMs(CALL_MILLIS);
    var soon = new DescribeTopicsOptions().timeoutMs(CALL_MILLIS);
    Set<String> topics = await(admin.listTopics(all).names());
    return await(admin.describeTopics(topics, soon).allTopicNames()).values().stream()
        .flatMap(topic -> topic.partitions().stream())
        .flatMap(p -> p.replicas().stream().filter(node -> !p.isr().contains(node)))
        .map(Node::id)
        .collect(Collectors.toCollection(TreeMultiset::create));
  }
}
