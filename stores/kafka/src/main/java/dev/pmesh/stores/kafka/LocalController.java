package dev.pmesh.stores.kafka;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import kafka.server.ControllerServer;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotControllerException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.controller.BrokerIdAndEpoch;
import org.apache.kafka.controller.ControllerRequestContext;
import org.apache.kafka.controller.QuorumController;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.raft.FollowerState;
import org.apache.kafka.raft.KafkaRaftClient;
import org.apache.kafka.raft.LeaderAndEpoch;
import org.apache.kafka.raft.QuorumState;
import org.apache.kafka.raft.RaftRequest;
import org.apache.kafka.raft.RaftUtil;
import org.apache.kafka.raft.ReplicaKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's KRaft controller, made to do now what it would do when a timer ran out. Kafka still
 * checks every epoch, vote and log. None of this is Kafka's public API, so an upgrade must pass
 * {@code BrokerFailoverTest}.
 */
final class LocalController {
  private static final Logger LOG = LoggerFactory.getLogger(LocalController.class);
  private static final Field QUORUM = field(KafkaRaftClient.class, "quorum");
  private static final Field STATE = field(QuorumState.class, "state");
  private static final Field HEARD_LEADER = field(FollowerState.class, "hasFetchedFromLeader");
  private static final Field BROKERS = field(QuorumController.class, "clusterControl");
  private static final Field HEARTBEATS = field(BROKERS.getType(), "heartbeatManager");
  private static final Field TRACKER = field(HEARTBEATS.getType(), "tracker");
  private static final Field CONTACTS = field(TRACKER.getType(), "contactTimes");

  private final ControllerServer server;
  private final KafkaRaftClient<?> raft;
  private final int self;
  private int endedEpoch = -1;
  private CompletableFuture<?> fencing = CompletableFuture.completedFuture(null);

  LocalController(ControllerServer started) {
    this.server = started;
    this.raft = started.raftManager().client();
    this.self = started.config().nodeId();
  }

  long logEnd() {
    return raft.logEndOffset();
  }

  long committed() {
    return raft.highWatermark().orElse(-1);
  }

  /** Empty once the controller has stopped. */
  MetadataImage image() {
    var cache = server.metadataCache();
    return cache == null ? MetadataImage.EMPTY : cache.currentImage();
  }

  boolean isActive() {
    return server.controller().isActive();
  }

  boolean isFenced(int broker) {
    BrokerRegistration known = image().cluster().broker(broker);
    return known == null || known.fenced() || known.inControlledShutdown();
  }

  /**
   * If this node follows that one, it will let another stand for election, until it next hears from
   * it. Standing itself would do that too, but two candidates can split the vote.
   */
  void doubtAsLeader(int node) {
    try {
      if (STATE.get(QUORUM.get(raft)) instanceof FollowerState state && state.leaderId() == node) {
        HEARD_LEADER.setBoolean(state, false);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** If this node follows that one, it stands for election as if the leader had resigned. */
  void succeedAsLeader(int node) {
    LeaderAndEpoch current = raft.leaderAndEpoch();
    if (current.isLeader(node) && current.epoch() > endedEpoch) {
      endedEpoch = current.epoch();
      LOG.warn("Node {} led the controllers and is lost, so this one stands for election", node);
      var unused =
          raft.handle(
              new RaftRequest.Inbound(
                  new ListenerName(BrokerConfig.CONTROLLER_LISTENER),
                  0,
                  ApiKeys.END_QUORUM_EPOCH.latestVersion(),
                  RaftUtil.singletonEndQuorumEpochRequest(
                      Topic.CLUSTER_METADATA_TOPIC_PARTITION,
                      server.clusterId(),
                      current.epoch(),
                      node,
                      List.of(ReplicaKey.of(self, ReplicaKey.NO_DIRECTORY_ID))),
                  System.currentTimeMillis()));
    }
  }

  /**
   * If this controller is the active one, it takes the broker out of every partition. A broker that
   * is alive after all undoes that with its next heartbeat.
   */
  void fence(int broker) {
    BrokerRegistration known = image().cluster().broker(broker);
    if (known == null || !isActive() || !fencing.isDone()) {
      return;
    }
    var heartbeat =
        new BrokerHeartbeatRequestData()
            .setBrokerId(broker)
            .setBrokerEpoch(known.epoch())
            .setCordonedLogDirs(null)
            .setWantFence(true);
    try {
      fencing = server.controller().processBrokerHeartbeat(context(), heartbeat);
      LOG.warn("Fencing broker {}, which most nodes no longer hear", broker);
    } catch (NotControllerException e) {
      LOG.debug("A new controller counts as active just before it takes heartbeats", e);
    }
  }

  /**
   * If this controller is the active one, it waits no longer for the heartbeats of processes that
   * have ended. A new controller gives each a whole session.
   *
   * @param upTo the last epoch in which such a process can have registered
   */
  @SuppressWarnings("unchecked") // The type of Kafka's field.
  void endSessions(Set<Integer> restarted, long upTo) {
    try {
      Object heartbeats = HEARTBEATS.get(BROKERS.get(server.controller()));
      if (heartbeats != null) {
        long longAgo = System.nanoTime() - TimeUnit.MINUTES.toNanos(1);
        ((Map<BrokerIdAndEpoch, Long>) CONTACTS.get(TRACKER.get(heartbeats)))
            .replaceAll(
                (who, at) -> restarted.contains(who.id()) && who.epoch() <= upTo ? longAgo : at);
      }
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Gives each partition to its first replica, if that is in sync. */
  void electPreferred(List<TopicPartition> partitions) {
    var request = new ElectLeadersRequest.Builder(ElectionType.PREFERRED, partitions, 0).build();
    var unused = server.controller().electLeaders(context(), request.data());
  }

  private static ControllerRequestContext context() {
    return new ControllerRequestContext(
        new RequestHeaderData(), KafkaPrincipal.ANONYMOUS, OptionalLong.empty());
  }

  static Field field(Class<?> owner, String name) {
    try {
      Field field = owner.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError("this is not the version of Kafka that the nodes were built for", e);
    }
  }
}
