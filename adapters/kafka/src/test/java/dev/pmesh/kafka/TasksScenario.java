package dev.pmesh.kafka;

import static java.util.concurrent.TimeUnit.HOURS;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.internal.call.Attempt;
import dev.pmesh.kafka.internal.call.Terms;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A pool for a handler's tasks, which is busy until the test frees it. */
abstract class TasksScenario extends KafkaScenario {
  static final Map<String, Object> PATIENT = Map.of("transaction.timeout.ms", 200_000);

  /** Has slow work reported after 5 s. */
  static final Map<String, Object> HASTY = Map.of("max.poll.interval.ms", 10_000);

  final List<String> seen = new CopyOnWriteArrayList<>();
  final String out = broker.topic("out", 1);
  final TopicPartition log = new TopicPartition(broker.changelog(1), 0);
  final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(1, 1, 1, HOURS, new LinkedBlockingQueue<>());
  final CompletableFuture<Void> free = new CompletableFuture<>();

  @BeforeEach
  void occupyPool() {
    pool.execute(free::join);
  }

  @AfterEach
  void endPool() {
    free.complete(null);
    pool.shutdown();
  }

  long committed() {
    return broker.committed(group("worker", events), events);
  }

  KeyedState<String, Long> open() {
    return closing(kafka("worker").state(log, Serdes.String(), Serdes.Long()));
  }

  static void count(KeyedState<String, Long> state, String key) {
    state.put(key, state.get(key).orElse(0L) + 1);
  }

  long stored(String key) {
    var state = open();
    try (Scope scope = zone("worker")) {
      return state.get(key).orElse(0L);
    }
  }

  /** Has no partition for an empty value. */
  public static final class Picky implements Partitioner {
    @Override
    public int partition(
        String topic, Object key, byte[] keyBytes, Object value, byte[] bytes, Cluster cluster) {
      Preconditions.checkState(bytes.length > 0);
      return 0;
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }

  /** Such a pool queues a task as it is, so nothing tells two runs of one object apart. */
  ThreadPoolExecutor lookingPool(int room) {
    var looking =
        new ThreadPoolExecutor(1, 1, 1, HOURS, new ArrayBlockingQueue<>(room)) {
          @Override
          protected void afterExecute(Runnable task, Throwable failure) {}
        };
    closing(looking::shutdownNow);
    looking.execute(free::join);
    return looking;
  }

  record Job(Runnable work) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  void withNoLease(Runnable work) {
    mesh.dropLeases();
    try {
      work.run();
    } finally {
      mesh.restoreLeases();
    }
  }

  Attempt callThat(Runnable handler) {
    try (Scope scope = zone("worker");
        Attempt call = callIn(scope)) {
      handler.run();
      return call;
    }
  }

  Attempt callIn(Scope scope) {
    var terms = new Terms(kafka("worker").clients(), Terms.PATIENCE);
    return new Attempt(scope.zone(), null, false, terms, "events-0", 7);
  }
}
