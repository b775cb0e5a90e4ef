package dev.pmesh.kafka.internal.client;

import static dev.pmesh.kafka.admin.Calls.await;
import static org.apache.kafka.common.config.TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG;

import com.google.common.base.Joiner;
import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.errors.UnsupportedVersionException;

/**
 * What a topic needs so that an acknowledged record is on two disks, or on the only one that its
 * cluster has. Writers, the doctor and {@code pmesh kafka create} all go by it.
 */
public final class TopicNeeds {
  private static final int DISKS = 2;

  /** So that writes go on while one is away. */
  private static final int COPIES = 3;

  private static final Map<String, String> OURS =
      Map.of(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
  private static final Map<String, String> STOCK =
      Map.of(UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false", FLUSH_MESSAGES_INTERVAL_CONFIG, "1");

  private final Map<String, String> settings;

  /** Never unlearnt, as older brokers and clients do not show a broker that is down. */
  private volatile boolean severalBrokers;

  private TopicNeeds(Map<String, String> settings) {
    this.settings = settings;
  }

  /** For one cluster of unmodified Kafka. */
  public static TopicNeeds onStockBrokers() {
    return new TopicNeeds(STOCK);
  }

  /** For one cluster that pmesh started, which waits for its disks by itself. */
  public static TopicNeeds onOurBrokers() {
    return new TopicNeeds(OURS);
  }

  /** How many copies to give a new topic. */
  public static short copiesFor(Admin cluster) {
    return (short) Math.min(COPIES, brokersOf(cluster));
  }

  /** The settings for a new topic on unmodified Kafka. */
  public static Map<String, String> stockSettings(short copies) {
    Map<String, String> all = new TreeMap<>(STOCK);
    all.put(MIN_IN_SYNC_REPLICAS_CONFIG, Integer.toString(Math.min(DISKS, copies)));
    return all;
  }

  /** Counts those that are down too, where the client and the brokers can. */
  public static int brokersOf(Admin cluster) {
    if (ClientVersion.IS_RECENT) {
      try {
        var all = new DescribeClusterOptions().includeFencedBrokers(true);
        return await(cluster.describeCluster(all).nodes()).size();
      } catch (UnsupportedVersionException beforeKafka4) {
        // They name only those that are up.
      }
    }
    return await(cluster.describeCluster().nodes()).size();
  }

  /** What a topic lacks, with the cure. */
  public Optional<String> flawOf(TopicDescription topic, Config config, Admin cluster) {
    Map<String, String> lacked = new TreeMap<>(settings);
    lacked.entrySet().removeIf(needed -> needed.getValue().equals(value(config, needed.getKey())));
    List<String> cures = new ArrayList<>();
    IntSummaryStatistics copies =
        topic.partitions().stream().mapToInt(one -> one.replicas().size()).summaryStatistics();
    if (severalBrokers || copies.getMax() > 1 || brokersOf(cluster) > 1) {
      severalBrokers = true;
      // Kafka lowers min.insync.replicas to a partition's copies, so that alone proves nothing.
      if (copies.getMin() < DISKS) {
        cures.add(
            "Its replication factor is 1: give each partition %d replicas or more with kafka-reassign-partitions.sh"
                .formatted(DISKS));
      }
      Integer inSync = Ints.tryParse(value(config, MIN_IN_SYNC_REPLICAS_CONFIG));
      if (inSync == null || inSync < DISKS) {
        lacked.put(MIN_IN_SYNC_REPLICAS_CONFIG, Integer.toString(DISKS));
      }
    }
    if (!lacked.isEmpty()) {
      cures.add(
          "Run: kafka-configs.sh --alter --topic %s --add-config %s"
              .formatted(topic.name(), Joiner.on(',').withKeyValueSeparator('=').join(lacked)));
    }
    return cures.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "topic %s could lose acknowledged records. %s"
                .formatted(topic.name(), String.join(". ", cures)));
  }

  private static String value(Config config, String name) {
    ConfigEntry entry = config.get(name);
    return entry == null ? "" : Objects.toString(entry.value(), "");
  }
}
