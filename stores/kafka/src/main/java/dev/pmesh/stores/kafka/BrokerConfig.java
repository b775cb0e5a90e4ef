package dev.pmesh.stores.kafka;

import static java.util.stream.Collectors.joining;

import dev.pmesh.protocol.tls.Credentials;
import java.nio.file.Path;
import java.util.Properties;
import java.util.stream.IntStream;

/** One node's Kafka settings. */
final class BrokerConfig {
  static final String CONTROLLER_LISTENER = "CONTROLLER";

  private BrokerConfig() {}

  static Properties of(KafkaCluster cluster, int index, Path logs, Credentials credentials) {
    Properties config = tls(credentials);
    config.put("log.dirs", logs.toString());
    addresses(config, cluster, index);
    access(config);
    durability(config, Math.min(3, cluster.brokers().size()));
    failover(config);
    comingBack(config);
    sockets(config);
    footprint(config);
    fetchers(config, cluster);
    return config;
  }

  static Properties tls(Credentials credentials) {
    Properties config = new Properties();
    config.put("ssl.engine.factory.class", NodeTls.class.getName());
    config.put(NodeTls.CREDENTIALS, credentials.dir().toString());
    return config;
  }

  private static void addresses(Properties config, KafkaCluster cluster, int index) {
    BrokerAddress self = cluster.brokers().get(index);
    config.put("node.id", Integer.toString(index));
    config.put("process.roles", "broker,controller");
    config.put(
        "listeners",
        "CLIENT://" + self.client() + "," + CONTROLLER_LISTENER + "://" + self.controller());
    config.put("listener.security.protocol.map", "CLIENT:SSL," + CONTROLLER_LISTENER + ":SSL");
    config.put("inter.broker.listener.name", "CLIENT");
    config.put("controller.listener.names", CONTROLLER_LISTENER);
    config.put(
        "controller.quorum.voters",
        IntStream.range(0, cluster.brokers().size())
            .mapToObj(i -> i + "@" + cluster.brokers().get(i).controller())
            .collect(joining(",")));
  }

  private static void access(Properties config) {
    config.put("ssl.client.auth", "required");
    config.put("principal.builder.class", Principals.class.getName());
    // The builder has them already. Here the doctor can read them, as on any other broker.
    config.put("ssl.principal.mapping.rules", Principals.RULES);
    config.put("authorizer.class.name", TopicReaders.class.getName());
    config.put("allow.everyone.if.no.acl.found", "false");
    config.put("super.users", "User:store;User:operator");
    config.put("auto.create.topics.enable", "false");
  }

  /** Kafka is not asked to flush, since the journal of the package {@code commit} does. */
  private static void durability(Properties config, int copies) {
    String all = Integer.toString(copies);
    String inSync = Integer.toString(Math.min(2, copies));
    config.put("default.replication.factor", all);
    config.put("offsets.topic.replication.factor", all);
    config.put("transaction.state.log.replication.factor", all);
    config.put("min.insync.replicas", inSync);
    config.put("transaction.state.log.min.isr", inSync);
    config.put("unclean.leader.election.enable", "false");
    // Room for the labels of a full batch. In pieces, its retry may not be known as a repeat.
    config.put("message.max.bytes", Integer.toString(2 << 20));
    // Room for the label that a sidecar adds to metadata of the usual 4,096 characters.
    config.put("offset.metadata.max.bytes", Integer.toString(16 << 10));
  }

  /** {@link PeerWatch} notices most failures first. These timeouts catch the rest. */
  private static void failover(Properties config) {
    config.put("broker.session.timeout.ms", "2000");
    config.put("broker.heartbeat.interval.ms", "300");
    config.put("controller.quorum.fetch.timeout.ms", "800");
    config.put("controller.quorum.election.timeout.ms", "500");
    config.put("replica.lag.time.max.ms", "5000");
    // A firewall may forget a connection, and Kafka would wait 30 s for each such one in turn.
    config.put("replica.socket.timeout.ms", "5000");
    config.put("request.timeout.ms", "5000");
    config.put("controller.socket.timeout.ms", "10000");
    config.put("controller.quorum.append.linger.ms", "0");
    // After a change of leader, a write waits until the follower's fetcher has sat out these two.
    config.put("replica.fetch.backoff.ms", "50");
    config.put("replica.fetch.wait.max.ms", "100");
    config.put("auto.leader.rebalance.enable", "false"); // Handback does it.
    config.put("group.initial.rebalance.delay.ms", "0");
    config.put("group.min.session.timeout.ms", "2000");
    config.put("group.consumer.min.session.timeout.ms", "2000");
    config.put("group.consumer.session.timeout.ms", "6000");
    config.put("group.consumer.min.heartbeat.interval.ms", "1000");
    config.put("group.consumer.heartbeat.interval.ms", "1000");
    // Readers wait behind a transaction that has timed out until this finds it.
    config.put("transaction.abort.timed.out.transaction.cleanup.interval.ms", "1000");
    config.put("initial.broker.registration.timeout.ms", "600000");
  }

  /** Until a broker is back in sync, its queue cannot lose another. */
  private static void comingBack(Properties config) {
    // After a crash it reads every partition's last segment.
    config.put("log.segment.bytes", Integer.toString(64 << 20));
    config.put("num.recovery.threads.per.data.dir", "32");
    // A partition that has caught up shares its fetches with those that have not, and each write
    // to it waits for a whole fetch.
    config.put("replica.fetch.max.bytes", Integer.toString(256 << 10));
    config.put("replica.fetch.response.max.bytes", Integer.toString(2 << 20));
  }

  /**
   * Lets the kernel size the buffers. Kafka's fixed ones hold barely one loopback segment, so a
   * large batch can lose one, which TCP resends only after 200 ms.
   */
  private static void sockets(Properties config) {
    config.put("socket.receive.buffer.bytes", "-1");
    config.put("socket.send.buffer.bytes", "-1");
    config.put("replica.socket.receive.buffer.bytes", "-1");
    config.put("num.network.threads", "6"); // They also handle the QuickRequests.
  }

  private static void footprint(Properties config) {
    config.put("log.cleaner.dedupe.buffer.size", Integer.toString(8 << 20));
    config.put("offsets.topic.num.partitions", "6");
    // They would expire by the wall clock, and their group would begin as a new one.
    config.put("offsets.retention.minutes", Integer.toString(Integer.MAX_VALUE));
    config.put("transaction.state.log.num.partitions", "3");
    // Enough for a whole segment. The kernel may fill all of an index's pages at its first read.
    config.put("log.index.size.max.bytes", Integer.toString(200 << 10));
    // A node reads its newest KRaft segment whenever a starting peer asks where it ends.
    config.put("metadata.log.segment.bytes", Integer.toString(8 << 20));
  }

  /**
   * A fetcher waits, receives, appends and syncs in turn. Across a network, two from each leader
   * overlap those steps. On one machine they would only add fetches.
   */
  private static void fetchers(Properties config, KafkaCluster cluster) {
    boolean apart = cluster.brokers().stream().map(BrokerAddress::host).distinct().count() > 1;
    int leaders = Math.max(1, cluster.brokers().size() - 1);
    config.put("num.replica.fetchers", Integer.toString(apart ? (leaders + 3) / leaders : 1));
  }
}
