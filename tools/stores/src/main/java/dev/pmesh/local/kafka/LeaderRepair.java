package dev.pmesh.local.kafka;

import dev.pmesh.protocol.tls.Credentials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a returning node from leading a partition of which a peer has more. When every copy has
 * crashed, Kafka waits for the last leader and elects it whatever its disk holds, and the other
 * copies then cut their logs to match. So before this node registers, each partition that waits for
 * it is given to the copy that reaches furthest, unless that is this node's own.
 */
final class LeaderRepair implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderRepair.class);

  private final int self;
  private final StatusPort status;
  private final Properties config;
  private @Nullable Admin admin;

  LeaderRepair(KafkaCluster cluster, int self, StatusPort status, Credentials credentials) {
    this.self = self;
    this.status = status;
    this.config = BrokerConfig.tls(credentials);
    config.put("security.protocol", "SSL");
    config.put("bootstrap.servers", cluster.bootstrap());
    config.put("request.timeout.ms", "5000");
    config.put("default.api.timeout.ms", "10000");
  }

  /** Whether a look at every partition found nothing to wait for or to change. */
  boolean round() throws InterruptedException {
    try {
      Set<Integer> live =
          admin().describeCluster().nodes().get().stream()
              .map(Node::id)
              .collect(Collectors.toSet());
      if (live.contains(self)) {
        return false; // The controller has yet to notice that this node's last process is gone.
      }
      Set<String> names =
          admin().listTopics(new ListTopicsOptions().listInternal(true)).names().get();
      boolean safe = true;
      for (TopicDescription topic : admin().describeTopics(names).allTopicNames().get().values()) {
        for (TopicPartitionInfo info : topic.partitions()) {
          safe &=
              isSafe(
                  new TopicIdPartition(topic.topicId(), info.partition(), topic.name()),
                  info,
                  live);
        }
      }
      return safe;
    } catch (ExecutionException e) {
      LOG.warn("Could not check the partitions' leaders, trying again: {}", e.getMessage());
      close(); // The next round starts from the bootstrap list, whatever this client has learnt.
      return false;
    }
  }

  private boolean isSafe(TopicIdPartition partition, TopicPartitionInfo info, Set<Integer> live)
      throws InterruptedException, ExecutionException {
    boolean led = info.leader() != null && live.contains(info.leader().id());
    if (led || info.lastKnownElr().stream().noneMatch(lastLeader -> lastLeader.id() == self)) {
      return true;
    }
    List<Integer> replicas = new ArrayList<>(info.replicas().stream().map(Node::id).toList());
    Optional<Map<Integer, LogEnd>> ends = status.ends(replicas, partition);
    if (ends.isEmpty()) {
      return false;
    }
    // Of equal copies take a live one, or two returning nodes could wait for each other.
    Integer newest =
        Collections.max(
            replicas,
            Comparator.comparing((Integer id) -> ends.get().getOrDefault(id, LogEnd.EMPTY))
                .thenComparing(id -> id == self)
                .thenComparing(live::contains));
    if (newest == self || !live.contains(newest)) {
      return newest == self;
    }
    LOG.warn("Node {} has more of {} than this one, and takes the lead", newest, partition);
    replicas.remove(newest);
    replicas.add(0, newest);
    elect(partition.topicPartition(), replicas);
    return false;
  }

  /** Kafka calls the election unclean, since it cannot tell that the first replica has it all. */
  private void elect(TopicPartition partition, List<Integer> replicas)
      throws InterruptedException, ExecutionException {
    admin()
        .alterPartitionReassignments(
            Map.of(partition, Optional.of(new NewPartitionReassignment(replicas))))
        .all()
        .get();
    admin().electLeaders(ElectionType.UNCLEAN, Set.of(partition)).partitions().get();
  }

  private Admin admin() {
    if (admin == null) {
      admin = Admin.create(config);
    }
    return admin;
  }

  @Override
  public void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
      admin = null;
    }
  }
}
