package dev.pmesh.spring;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.kafka.ConsumerBuilder;
import dev.pmesh.kafka.GuardedConsumer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.kafka.config.KafkaListenerEndpoint;
import org.springframework.kafka.listener.AcknowledgingConsumerAwareMessageListener;
import org.springframework.kafka.listener.BatchAcknowledgingConsumerAwareMessageListener;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.MessageListenerContainer;
import org.springframework.kafka.support.KafkaUtils;

/** Runs one listener on guarded consumers, each record or batch in a zone with its label. */
final class GuardedContainer implements MessageListenerContainer {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedContainer.class);
  private static final Duration BATCH_WAIT = Duration.ofMillis(20);

  private final KafkaListenerEndpoint endpoint;
  private final IntFunction<ConsumerBuilder<Object, Object>> consumers;
  private final Supplier<String> group;
  private final IntSupplier batchSize;
  private final int concurrency;
  private final boolean autoStartup;
  private final ContainerProperties properties;
  private final List<GuardedConsumer> running = new CopyOnWriteArrayList<>();

  /** Completes when all the consumers that were told to stop have ended, in whichever way. */
  private CompletableFuture<?> stopped = CompletableFuture.completedFuture(null);

  GuardedContainer(
      KafkaListenerEndpoint endpoint,
      IntFunction<ConsumerBuilder<Object, Object>> consumers,
      Supplier<String> group,
      IntSupplier batchSize,
      int concurrency,
      boolean autoStartup) {
    this.endpoint = endpoint;
    this.consumers = consumers;
    this.group = group;
    this.batchSize = batchSize;
    this.concurrency = concurrency;
    this.autoStartup = autoStartup;
    this.properties =
        new ContainerProperties(requireNonNull(endpoint.getTopics()).toArray(String[]::new));
  }

  @Override
  public void setupMessageListener(Object listener) {
    properties.setMessageListener(listener);
  }

  @Override
  public synchronized void start() {
    Object listener = requireNonNull(properties.getMessageListener());
    for (int index = 0; index < concurrency; index++) {
      if (index == running.size()) {
        running.add(startOne(index, listener));
      } else if (running.get(index).ended().isDone()) {
        running.set(index, startOne(index, listener));
      }
    }
  }

  @SuppressWarnings("unchecked") // Spring's adapters take records of any type.
  private GuardedConsumer startOne(int index, Object listener) {
    String id = group.get();
    if (listener instanceof BatchAcknowledgingConsumerAwareMessageListener<?, ?>) {
      var batches = (BatchAcknowledgingConsumerAwareMessageListener<Object, Object>) listener;
      return consumers
          .apply(index)
          .startBatches(
              batchSize.getAsInt(), BATCH_WAIT, batch -> inGroup(id, () -> hand(batches, batch)));
    }
    var records = (AcknowledgingConsumerAwareMessageListener<Object, Object>) listener;
    return consumers
        .apply(index)
        .start(record -> inGroup(id, () -> records.onMessage(record, null, null)));
  }

  @SuppressWarnings("NullAway") // A listener that takes the consumer is refused at the start.
  private static void hand(
      BatchAcknowledgingConsumerAwareMessageListener<Object, Object> listener,
      List<ConsumerRecord<Object, Object>> batch) {
    if (listener.wantsPollResult()) {
      Map<TopicPartition, List<ConsumerRecord<Object, Object>>> byPartition =
          batch.stream().collect(groupingBy(r -> new TopicPartition(r.topic(), r.partition())));
      listener.onMessage(new ConsumerRecords<>(byPartition, Map.of()), null, null);
    } else {
      listener.onMessage(batch, null, null);
    }
  }

  /** Spring takes a listener's group from its thread. */
  private static void inGroup(String id, Runnable call) {
    KafkaUtils.setConsumerGroupId(id);
    try {
      call.run();
    } finally {
      KafkaUtils.clearConsumerGroupId();
    }
  }

  /** A listener does not wait, since the consumers could be waiting for it or for each other. */
  @Override
  public void stop() {
    CountDownLatch ended = new CountDownLatch(1);
    stop(ended::countDown);
    boolean inListener = KafkaUtils.getConsumerGroupId() != null;
    Duration limit = Duration.ofMillis(properties.getShutdownTimeout());
    if (!inListener && !Uninterruptibles.awaitUninterruptibly(ended, limit)) {
      LOG.warn("The listener {} is still at work, and stops when it returns", getListenerId());
    }
  }

  @Override
  public void stop(Runnable callback) {
    var unused = closeAll().whenComplete((done, failure) -> callback.run());
  }

  private synchronized CompletableFuture<?> closeAll() {
    for (GuardedConsumer consumer : running) {
      stopped = CompletableFuture.allOf(stopped, consumer.closeAsync());
    }
    running.clear();
    return stopped;
  }

  @Override
  public boolean isRunning() {
    return running.stream().anyMatch(consumer -> !consumer.ended().isDone());
  }

  @Override
  public boolean isAutoStartup() {
    return autoStartup;
  }

  @Override
  public ContainerProperties getContainerProperties() {
    return properties;
  }

  @Override
  public String getListenerId() {
    return requireNonNull(endpoint.getId());
  }

  @Override
  public Map<String, Map<MetricName, ? extends Metric>> metrics() {
    return Map.of();
  }
}
