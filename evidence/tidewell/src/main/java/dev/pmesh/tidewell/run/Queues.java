package dev.pmesh.tidewell.run;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.UncheckedExecutionException;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.tidewell.peer.BlockTopic;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.RunClock;
import dev.pmesh.tidewell.workload.Flow;
import dev.pmesh.tidewell.workload.Workload;
import dev.pmesh.tidewell.workload.Workload.Topic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's work on Kafka: topics before a run, and consumers' progress after it. */
final class Queues {
  private static final Logger log = LoggerFactory.getLogger(Queues.class);
  private static final double SET_UP_SECONDS = 300;
  private static final int COPIES = 3;

  /** Where consumers commit. It is flushed as often as a busy topic. */
  private static final String GROUPS_TOPIC = "__consumer_offsets";

  private final Workload workload;
  private final Plan plan;
  private final Credentials operator;

  Queues(Workload workload, Plan plan, Credentials operator) {
    this.workload = workload;
    this.plan = plan;
    this.operator = operator;
  }

  /** Topics come last, so that whoever sees them may use them. */
  void setUp(int queue, Policy policy) {
    try (Brokers brokers = connect(queue)) {
      if (plan.options().peer()) {
        await(
            brokers
                .admin()
                .createAcls(List.of(BlockTopic.OPEN_TO_WRITERS))
                .all()
                .thenApply(none -> true));
      }
      if (plan.options().baseline()) {
        brokers.admitUnguarded(policy);
      } else {
        brokers.applyAcls(policy);
      }
      brokers.createTopics(dealtOut(queue, groupPartitions(brokers)));
    }
  }

  /**
   * The topics with their leaders dealt out in order. Kafka would start each at a random broker, so
   * that two runs of the same workload would wait differently for their events.
   */
  private List<NewTopic> dealtOut(int queue, int groupPartitions) {
    int brokers = Splitter.on(',').splitToList(plan.queues().get(queue)).size();
    List<NewTopic> topics = new ArrayList<>();
    int dealt = 0;
    Map<String, Integer> all = new LinkedHashMap<>(Map.of(GROUPS_TOPIC, groupPartitions));
    all.putAll(partitions(queue));
    for (var topic : all.entrySet()) {
      Map<Integer, List<Integer>> copies = new HashMap<>();
      for (int partition = 0; partition < topic.getValue(); partition++, dealt++) {
        copies.put(
            partition,
            IntStream.range(dealt, dealt + Math.min(COPIES, brokers))
                .mapToObj(broker -> broker % brokers)
                .toList());
      }
      topics.add(new NewTopic(topic.getKey(), copies));
    }
    topics
        .get(0)
        .configs(Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT));
    return topics;
  }

  private static int groupPartitions(Brokers brokers) {
    ConfigResource first = new ConfigResource(ConfigResource.Type.BROKER, "0");
    Config config = await(brokers.admin().describeConfigs(List.of(first)).all()).get(first);
    return Integer.parseInt(
        Objects.requireNonNull(config).get("offsets.topic.num.partitions").value());
  }

  /** Waits for the machines that set the queues up. */
  void awaitTopics() {
    long limit = plan.clock().micros() + RunClock.micros(SET_UP_SECONDS);
    for (int queue = 0; queue < plan.queues().size(); queue++) {
      try (Brokers brokers = connect(queue)) {
        while (!hasTopics(brokers, queue)) {
          if (plan.clock().micros() > limit) {
            throw new IllegalStateException("the topics of queue " + queue + " did not appear");
          }
          plan.clock().sleep(2);
        }
      }
    }
  }

  /**
   * Waits until the consumers whose first instance runs here have committed all there is, twice in
   * a row, since a batch may emit more. Says whether they did in time.
   */
  boolean drain(long limit) {
    List<Flow.Consumer> mine = mine();
    Map<Integer, Brokers> open = new HashMap<>();
    try {
      Optional<Long> before = Optional.empty();
      while (true) {
        Optional<Long> now = caughtUpAt(mine, open);
        if ((now.isPresent() && now.equals(before)) || plan.clock().micros() > limit) {
          return now.isPresent();
        }
        before = now;
        plan.clock().sleep(0.5);
      }
    } finally {
      open.values().forEach(Brokers::close);
    }
  }

  /** The sum of the consumers' offsets, if none of them lags. */
  private Optional<Long> caughtUpAt(List<Flow.Consumer> consumers, Map<Integer, Brokers> open) {
    long sum = 0;
    try {
      for (Flow.Consumer consumer : consumers) {
        for (int queue = 0; queue < plan.queues().size(); queue++) {
          Brokers brokers = open.computeIfAbsent(queue, this::connect);
          Map<TopicPartition, OffsetAndMetadata> committed = committed(brokers, consumer);
          for (var end : brokers.ends(List.of(consumer.topic())).entrySet()) {
            OffsetAndMetadata at = committed.get(end.getKey());
            if ((at == null ? 0 : at.offset()) < end.getValue()) {
              return Optional.empty();
            }
            sum += end.getValue();
          }
        }
      }
      return Optional.of(sum);
    } catch (KafkaException | UncheckedExecutionException e) {
      log.warn("Cannot read the consumers' offsets yet: {}", e.toString());
      return Optional.empty();
    }
  }

  /** The commits of the consumers whose first instance runs here, as far as brokers answer. */
  Map<String, Map<Integer, Long>> committed() {
    Map<String, Map<Integer, Long>> all = new HashMap<>();
    for (int queue = 0; queue < plan.queues().size() && !mine().isEmpty(); queue++) {
      try (Brokers brokers = connect(queue)) {
        for (Flow.Consumer consumer : mine()) {
          Map<Integer, Long> own = all.computeIfAbsent(consumer.name(), name -> new HashMap<>());
          for (var at : committed(brokers, consumer).entrySet()) {
            if (at.getValue() != null) {
              own.put(
                  plan.spread().numberOf(queue, at.getKey().partition()), at.getValue().offset());
            }
          }
        }
      } catch (KafkaException | UncheckedExecutionException e) {
        log.warn("Cannot read the consumers' last commits: {}", e.toString());
      }
    }
    return all;
  }

  private static Map<TopicPartition, OffsetAndMetadata> committed(
      Brokers brokers, Flow.Consumer consumer) {
    return await(
        brokers.admin().listConsumerGroupOffsets(consumer.name()).partitionsToOffsetAndMetadata());
  }

  private List<Flow.Consumer> mine() {
    return workload.flows(Flow.Consumer.class).stream().filter(this::isMine).toList();
  }

  private boolean hasTopics(Brokers brokers, int queue) {
    try {
      return await(brokers.admin().listTopics().names()).containsAll(partitions(queue).keySet());
    } catch (UncheckedExecutionException notUpYet) {
      return false;
    }
  }

  private static <T> T await(Future<T> answer) {
    return Objects.requireNonNull(Futures.getUnchecked(answer));
  }

  private boolean isMine(Flow.Consumer consumer) {
    return plan.instances().stream()
        .anyMatch(
            i ->
                i.service().equals(consumer.service())
                    && i.index() == 0
                    && i.host() == plan.host());
  }

  private Map<String, Integer> partitions(int queue) {
    Map<String, Integer> partitions = new LinkedHashMap<>();
    workload.topics().values().stream()
        .sorted(Comparator.comparing(Topic::name))
        .forEach(
            topic ->
                partitions.put(topic.name(), plan.spread().partitionsInEach(topic.partitions())));
    // Last, so that the workload's topics are dealt as on the other sides.
    if (queue == 0 && plan.options().peer()) {
      partitions.put(BlockTopic.NAME, BlockTopic.PARTITIONS);
    }
    return partitions;
  }

  private Brokers connect(int queue) {
    return Brokers.connect(operator, plan.queues().get(queue));
  }
}
