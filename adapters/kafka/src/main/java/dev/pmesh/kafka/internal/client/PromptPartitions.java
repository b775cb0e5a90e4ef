package dev.pmesh.kafka.internal.client;

import dev.pmesh.kafka.KafkaSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.internals.Plugin;
import org.jspecify.annotations.Nullable;

/**
 * Places records as Kafka does, except that those with no key leave a slow broker at once. Kafka's
 * own choice stays until a batch's bytes are sent, which takes a small producer many seconds.
 */
public final class PromptPartitions implements Partitioner {
  /** About what a record takes in a batch, besides its value. */
  private static final int RECORD_BYTES = 16;

  private static final class Choice {
    final PartitionInfo place;
    final Cluster madeIn;

    /** Whether its leader answered. If not, there was no better one. */
    final boolean answered;

    /** Threads that race may lose a count, and then stay a little longer. */
    int bytes;

    Choice(PartitionInfo place, Cluster madeIn, boolean answered) {
      this.answered = answered;
      this.place = place;
      this.madeIn = madeIn;
    }
  }

  private final BrokerLags lags;
  private final int batchBytes;
  private final @Nullable Integer home;
  private final Map<String, Choice> choices = new ConcurrentHashMap<>();

  PromptPartitions(BrokerLags lags, int batchBytes, @Nullable Integer home) {
    this.lags = lags;
    this.batchBytes = batchBytes;
    this.home = home;
  }

  /** Gives null, and changes nothing, if the producer's settings say how to place records. */
  public static @Nullable PromptPartitions insertInto(KafkaProducer<?, ?> producer) {
    var config = (ProducerConfig) ClientFields.read(producer, "producerConfig");
    Map<String, Object> settings = config.originals();
    if (settings.keySet().stream().anyMatch(name -> name.startsWith("partitioner."))) {
      return null;
    }
    String name = KafkaSettings.HOME_BROKER;
    var home = (Integer) ConfigDef.parseType(name, settings.get(name), ConfigDef.Type.INT);
    var own =
        new PromptPartitions(
            new BrokerLags(), config.getInt(ProducerConfig.BATCH_SIZE_CONFIG), home);
    if (ClientVersion.IS_RECENT) {
      ClientFields.write(
          producer,
          "partitionerPlugin",
          Plugin.wrapInstance(own, null, ProducerConfig.PARTITIONER_CLASS_CONFIG));
    } else {
      ClientFields.write(producer, "partitioner", own);
    }
    return own;
  }

  public BrokerLags lags() {
    return lags;
  }

  public boolean hasHome() {
    return home != null;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each update of the metadata makes a new cluster.
  public int partition(
      String topic,
      @Nullable Object key,
      byte @Nullable [] keyBytes,
      @Nullable Object value,
      byte @Nullable [] valueBytes,
      Cluster cluster) {
    if (keyBytes != null) {
      return BuiltInPartitioner.partitionForKey(keyBytes, cluster.partitionsForTopic(topic).size());
    }
    Choice choice = choices.get(topic);
    if (choice == null
        || choice.madeIn != cluster
        || choice.bytes >= batchBytes
        || (choice.answered && !answers(choice.place.leader()))) {
      PartitionInfo place = choose(cluster.partitionsForTopic(topic));
      choice = new Choice(place, cluster, answers(place.leader()));
      choices.put(topic, choice);
    }
    choice.bytes += RECORD_BYTES + (valueBytes == null ? 0 : valueBytes.length);
    return choice.place.partition();
  }

  private boolean answers(@Nullable Node leader) {
    return leader != null && !lags.isSlow(leader);
  }

  private PartitionInfo choose(List<PartitionInfo> all) {
    List<PartitionInfo> led = preferring(all, leader -> leader != null);
    List<PartitionInfo> best = preferring(led, this::answers);
    if (home != null && led.get(0).leader() != null) {
      int[] leaders = led.stream().mapToInt(one -> one.leader().id()).distinct().sorted().toArray();
      int own = leaders[Math.floorMod(home, leaders.length)];
      best = preferring(best, leader -> leader.id() == own);
    }
    return best.get(ThreadLocalRandom.current().nextInt(best.size()));
  }

  private static List<PartitionInfo> preferring(List<PartitionInfo> all, Predicate<Node> leader) {
    List<PartitionInfo> some = all.stream().filter(one -> leader.test(one.leader())).toList();
    return some.isEmpty() ? all : some;
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
