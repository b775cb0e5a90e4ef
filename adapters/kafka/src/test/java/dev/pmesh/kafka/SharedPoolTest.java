package dev.pmesh.kafka;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inputs wait for a pool that others use too, and are not done if it drops their tasks. */
@SuppressWarnings("FutureReturnValueIgnored")
class SharedPoolTest extends TasksScenario {

  private GuardedConsumer sendThrough(ConsumerBuilder<String, String> builder, Executor tasks) {
    var producer = producer("worker");
    return closing(
        builder.start(
            record -> {
              try {
                tasks.execute(() -> producer.send(new ProducerRecord<>(out, record.value())));
              } finally {
                seen.add(record.value());
              }
            }));
  }

  @Test
  void inputsWaitBehindAnothersTaskAlsoOnceThatIsReported() {
    List<String> errors = errors();
    emit("a", RELIGION);
    var running = sendThrough(consumer("worker", events).settings(HASTY), pool);
    until(
        () -> errors.stream().anyMatch(line -> line.startsWith(events + "-0@0 is not committed")));
    emit("b");
    expect(seen, "a", "b");
    assertHeldAt(0, running);
    free.complete(null);
    awaitCommitted(2);
    expect(watch("matchmaking", out), "a [religion]", "b []");
  }

  @ParameterizedTest
  @ValueSource(strings = {"execute", "submit", "stage", "interrupted", "timer", "in a transaction"})
  void anInputWhoseTaskAClosingPoolDropsIsLeftForTheNextConsumer(String way) {
    var timers = new ScheduledThreadPoolExecutor(1);
    timers.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    var begun = new CountDownLatch(1);
    Executor tasks =
        switch (way) {
          case "submit" -> pool::submit;
          case "stage" -> task -> CompletableFuture.runAsync(() -> {}, pool).thenRun(task);
          case "timer" -> task -> timers.schedule(task, 1, HOURS);
          case "interrupted" ->
              task ->
                  pool.submit(
                      () -> {
                        begun.countDown();
                        new CountDownLatch(1).await();
                        return Executors.callable(task).call();
                      });
          default -> pool;
        };
    List<String> errors = errors();
    String dead = broker.topic("dead", 1);
    var builder = consumer("worker", events).deadLetters(dead);
    if (way.equals("in a transaction")) {
      builder.transactions(transactional(PATIENT));
    }
    emit("a", RELIGION);
    var first = sendThrough(builder, tasks);
    expect(seen, "a");
    if (way.equals("interrupted")) {
      free.complete(null);
      until(() -> begun.getCount() == 0);
    }
    timers.shutdown();
    // As Spring's executors do.
    Iterables.filter(pool.shutdownNow(), Future.class).forEach(task -> task.cancel(true));
    until(
        () ->
            errors.stream().anyMatch(line -> line.contains("Close the consumer before its pools")));
    until(() -> seen.size() > 2);
    first.close();
    assertThat(committed()).isZero();
    assertThat(broker.readRaw(dead)).isEmpty();

    sendThrough(consumer("worker", events), Runnable::run);
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInputWhoseTaskAFullPoolDiscardsComesAgain(boolean oldest) {
    var small =
        new ThreadPoolExecutor(
            1,
            1,
            1,
            HOURS,
            new ArrayBlockingQueue<>(1),
            oldest
                ? new ThreadPoolExecutor.DiscardOldestPolicy()
                : new ThreadPoolExecutor.DiscardPolicy());
    closing(small::shutdown);
    small.execute(free::join);
    emit("a");
    emit("b");
    sendThrough(consumer("worker", events), small);
    until(() -> seen.contains("b"));
    free.complete(null);
    awaitCommitted(2);
    assertThat(values(broker.readRaw(out))).contains("a", "b");
  }
}
