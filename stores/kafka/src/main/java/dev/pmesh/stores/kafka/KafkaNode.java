package dev.pmesh.stores.kafka;

import dev.pmesh.stores.kafka.commit.GroupCommit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import kafka.server.BrokerServer;
import kafka.server.ControllerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.server.Server;
import kafka.server.SharedServer;
import kafka.server.StandardFaultHandlerFactory;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.raft.QuorumConfig;
import org.apache.kafka.server.ServerSocketFactory;
import org.slf4j.LoggerFactory;

/** Kafka's controller and broker, which unlike in {@link KafkaRaftServer} can start apart. */
record KafkaNode(ControllerServer controller, BrokerServer broker, GroupCommit commit) {
  /** The last node to stop has no controller, and Kafka would wait five minutes for one. */
  private static final Duration HAND_OVER = Duration.ofSeconds(5);

  static KafkaNode of(KafkaConfig config, GroupCommit commit) {
    QuickRequests.install();
    LargePackets.install();
    var folders =
        KafkaRaftServer.initializeLogDirs(config, LoggerFactory.getLogger(KafkaNode.class), "");
    QuorumConfig quorum = config.quorumConfig();
    SharedServer shared =
        new SharedServer(
            config,
            folders._1(),
            Time.SYSTEM,
            Server.initializeMetrics(config, Time.SYSTEM, folders._1().clusterId().orElseThrow()),
            CompletableFuture.completedFuture(QuorumConfig.parseVoterConnections(quorum.voters())),
            QuorumConfig.parseBootstrapServers(quorum.bootstrapServers()),
            new StandardFaultHandlerFactory(),
            ServerSocketFactory.INSTANCE);
    KafkaNode node =
        new KafkaNode(
            new ControllerServer(shared, KafkaRaftServer.configSchema(), folders._2()),
            new BrokerServer(shared),
            commit);
    QuickRequests.serve(node);
    return node;
  }

  /** The broker goes first, since it needs the controller to hand over its partitions. */
  void stop() {
    broker.shutdown(HAND_OVER);
    commit.close();
    controller.shutdown();
  }
}
