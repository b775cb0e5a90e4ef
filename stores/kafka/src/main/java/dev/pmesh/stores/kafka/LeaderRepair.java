package dev.pmesh.stores.kafka;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.stores.kafka.StatusPort.Stage;
import dev.pmesh.stores.kafka.StatusPort.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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
 * it is given to the copy that reaches furthest, unless that is this node's own. Nodes that are
 * each behind on some partition could wait for each other, so of two such the lower one copies what
 * it lacks.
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
  boolean round(Map<Integer, Status> peers) throws InterruptedException {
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
      ListMultimap<TopicIdPartition, Integer> waiting = ArrayListMultimap.create();
      for (TopicDescription topic : admin().describeTopics(names).allTopicNames().get().values()) {
        for (TopicPartitionInfo info : topic.partitions()) {
          boolean led = info.leader() != null && live.contains(info.leader().id());
          if (!led && info.lastKnownElr().stream().anyMatch(last -> last.id() == self)) {
            waiting.putAll(
                new TopicIdPartition(topic.topicId(), info.partition(), topic.name()),
                Lists.transform(info.replicas(), Node::id));
          }
        }
      }
      return areSafe(waiting, live, peers);
    } catch (ExecutionException e) {
      LOG.warn("Could not check the partitions' leaders, trying again: {}", e.getMessage());
      close(); // The next round starts from the bootstrap list, whatever this client has learnt.
      return false;
    }
  }

  private boolean areSafe(
      ListMultimap<TopicIdPartition, Integer> waiting,
      Set<Integer> live,
      Map<Integer, Status> peers)
      throws InterruptedException, ExecutionException {
    var all = status.ends(waiting);
    boolean safe = all.keySet().equals(waiting.keySet());
    Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
    for (var ends : all.entrySet()) {
      List<Integer> replicas = new ArrayList<>(waiting.get(ends.getKey()));
      // Of equal copies take a live one, or two returning nodes could wait for each other.
      Integer newest =
          Collections.max(
              replicas,
              Comparator.comparing((Integer id) -> ends.getValue().getOrDefault(id, LogEnd.EMPTY))
                  .thenComparing(id -> id == self)
                  .thenComparing(live::contains));
      safe &= newest == self;
      if (newest != self && live.contains(newest)) {
        LOG.warn("Node {} has more of {} than this one, and takes the lead", newest, ends.getKey());
        replicas.remove(newest);
        replicas.add(0, newest);
        moves.put(
            ends.getKey().topicPartition(), Optional.of(new NewPartitionReassignment(replicas)));
      } else if (newest != self) {
        status.reached(Stage.BEHIND);
        Status peer = peers.get(newest);
        if (peer != null && peer.stage() == Stage.BEHIND && newest > self) {
          var unused = FirstBroker.catchUp(status, ends.getKey(), List.of(newest));
        }
      }
    }
    if (!moves.isEmpty()) {
      elect(moves);
    }
    return safe;
  }

  /** Kafka calls the election unclean, since it cannot tell that the first replica has it all. */
  private void elect(Map<TopicPartition, Optional<NewPartitionReassignment>> moves)
      throws InterruptedException, ExecutionException {
    admin().alterPartitionReassignments(moves).all().get();
    admin().electLeaders(ElectionType.UNCLEAN, moves.keySet()).partitions().get();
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
