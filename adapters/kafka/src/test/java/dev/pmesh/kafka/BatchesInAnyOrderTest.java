package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many batches are under way, and end or fail in any order while members come and go. */
class BatchesInAnyOrderTest extends KafkaScenario {
  private static final int PARTITIONS = 3;
  private static final int EACH = 400;

  private record Call(List<String> places, CompletableFuture<Boolean> stage) {}

  private final List<Call> calls = new CopyOnWriteArrayList<>();
  private final Set<String> done = ConcurrentHashMap.newKeySet();

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void noCommitPassesARecordWhoseBatchHasNotSucceeded(long seed) throws Exception {
    String topic = broker.topic("moves", PARTITIONS);
    try (Scope scope = zone("gateway")) {
      for (int n = 0; n < PARTITIONS * EACH; n++) {
        var unused = gateway.send(new ProducerRecord<>(topic, n % PARTITIONS, "key", "value"));
      }
    }
    gateway.flush();
    Random random = new Random(seed);
    AtomicBoolean over = new AtomicBoolean();
    Thread sink = new Thread(() -> endCalls(random, over));
    sink.start();
    try {
      GuardedConsumer first = join(topic, random);
      awaitCommits(topic, 100);
      var unused = join(topic, random);
      awaitCommits(topic, 600);
      first.close();
      awaitCommits(topic, PARTITIONS * EACH);
    } finally {
      over.set(true);
      sink.join();
    }
  }

  private GuardedConsumer join(String topic, Random random) {
    return closing(
        consumer("worker", topic)
            .settings(Map.of("heartbeat.interval.ms", 100, "fetch.max.wait.ms", 50))
            .startBatchesAsync(7, Duration.ofMillis(5), 16, batch -> begin(batch, random)));
  }

  private CompletionStage<Boolean> begin(
      List<ConsumerRecord<String, String>> batch, Random random) {
    if (random.nextInt(50) == 0) {
      throw new IllegalStateException("at once");
    }
    List<String> places = batch.stream().map(one -> one.partition() + "@" + one.offset()).toList();
    Call call = new Call(places, new CompletableFuture<>());
    calls.add(call);
    return call.stage;
  }

  private void endCalls(Random random, AtomicBoolean over) {
    while (!over.get() || !calls.isEmpty()) {
      LockSupport.parkNanos(15_000_000);
      if (!calls.isEmpty()) {
        Call call = calls.remove(random.nextInt(calls.size()));
        try (Scope scope = zone("worker")) {
          if (random.nextInt(20) == 0) {
            call.stage.completeExceptionally(new IllegalStateException("later"));
          } else {
            done.addAll(call.places);
            call.stage.complete(true);
          }
        }
      }
    }
  }

  private void awaitCommits(String topic, long records) {
    until(() -> checkedCommits(topic) >= records);
  }

  private long checkedCommits(String topic) {
    Map<TopicPartition, OffsetAndMetadata> commits = broker.commits(group("worker", topic));
    long sum = 0;
    for (var commit : commits.entrySet()) {
      int partition = commit.getKey().partition();
      long next = commit.getValue().offset();
      assertThat(LongStream.range(0, next).mapToObj(offset -> partition + "@" + offset))
          .allMatch(done::contains);
      sum += next;
    }
    return sum;
  }
}
