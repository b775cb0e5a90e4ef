package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Preconditions;
import com.google.common.util.concurrent.ExecutionSequencer;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Runnables;
import com.google.common.util.concurrent.SettableFuture;
import dev.pmesh.enforcer.Denial;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.Zones;
import dev.pmesh.enforcer.internal.carry.Errand;
import dev.pmesh.expected.ExpectedFailure;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultEventExecutorGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tasks that a handler hands on are part of its call, however that is committed. */
@SuppressWarnings("FutureReturnValueIgnored")
class HandlerTasksTest extends KafkaScenario {
  private static final Map<String, Object> PATIENT = Map.of("transaction.timeout.ms", 200_000);

  /** Makes a call give its tasks 5 s. */
  private static final Map<String, Object> HASTY = Map.of("max.poll.interval.ms", 10_000);

  private final List<String> seen = new CopyOnWriteArrayList<>();
  private final String out = broker.topic("out", 1);
  private final TopicPartition log = new TopicPartition(broker.changelog(1), 0);
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(1, 1, 1, HOURS, new LinkedBlockingQueue<>());
  private final CompletableFuture<Void> free = new CompletableFuture<>();

  private final Tasks tasks = new Tasks(Duration.ZERO, () -> false);

  @BeforeEach
  void occupyPool() {
    pool.execute(free::join);
  }

  @AfterEach
  void endPool() {
    free.complete(null);
    pool.shutdown();
  }

  private long committed() {
    return broker.committed(group("worker", events), events);
  }

  private KeyedState<String, Long> open() {
    return closing(kafka("worker").state(log, Serdes.String(), Serdes.Long()));
  }

  private static void count(KeyedState<String, Long> state, String key) {
    state.put(key, state.get(key).orElse(0L) + 1);
  }

  private long stored(String key) {
    var state = open();
    try (Scope scope = zone("worker")) {
      return state.get(key).orElse(0L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"in the transaction", "beside it", "state", "parked", "blocked"})
  void anInputWaitsForItsTask(String kind) {
    var builder = consumer("worker", events).deadLetters(broker.topic("dead", 1));
    var producer = kind.equals("in the transaction") ? transactional(PATIENT) : producer("worker");
    if (kind.equals("in the transaction")) {
      builder.transactions(producer);
    } else if (kind.equals("beside it") || kind.equals("blocked")) {
      builder.transactions(transactional(PATIENT));
    }
    var state = open();
    String ads = broker.topic("ads", 1);
    emit("a", RELIGION);
    closing(
        builder.start(
            record -> {
              pool.execute(() -> producer.send(new ProducerRecord<>(out, record.value())));
              seen.add(record.value());
              switch (kind) {
                case "state" -> count(state, "calls");
                case "parked" -> throw new IllegalStateException("a bug");
                case "blocked" -> producer.send(new ProducerRecord<>(ads, record.value()));
                default -> {}
              }
            }));
    expect(seen, "a");
    forAWhile(() -> committed() == 0);
    forAWhile(() -> committed() == 0);
    free.complete(null);
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInputWaitsForATaskThatASendsCallbackHandsOn(boolean transactions) {
    Map<String, Object> slow = Map.of("linger.ms", 500, "transaction.timeout.ms", 200_000);
    var builder = consumer("worker", events);
    var producer =
        transactions ? transactional(slow) : closing(kafka("worker").producer(WRITE, WRITE, slow));
    if (transactions) {
      builder.transactions(producer);
    }
    emit("a");
    closing(
        builder.start(
            record ->
                producer.send(
                    new ProducerRecord<>(out, "first"),
                    (stored, failure) -> {
                      pool.execute(() -> producer.send(new ProducerRecord<>(out, "second")));
                      seen.add("stored");
                    })));
    expect(seen, "stored");
    forAWhile(() -> committed() == 0);
    forAWhile(() -> committed() == 0);
    free.complete(null);
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("first", "second");
  }

  @Test
  void aTaskThatHasBegunIsWaitedForThoughItsFutureIsDone() {
    var idle = Executors.newCachedThreadPool();
    List<Function<Runnable, Future<?>>> ways =
        List.of(idle::submit, task -> CompletableFuture.runAsync(task, idle));
    try {
      assertThat(ways)
          .allMatch(
              way ->
                  isWaitedFor(
                      new Tasks(Duration.ZERO, () -> false),
                      () -> {
                        var begun = new Phaser(2);
                        Future<?> result =
                            way.apply(
                                () -> {
                                  begun.arrive();
                                  free.join();
                                });
                        begun.arriveAndAwaitAdvance();
                        result.cancel(false);
                      }));
    } finally {
      idle.shutdown();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"send", "state", "trySend", "visit", "commit", "in the caller", "stage"})
  void anInputComesAgainIfItsTaskWasRefused(String kind) {
    var producer = kind.equals("commit") ? transactional(PATIENT) : producer("worker");
    var state = open();
    var output = new ProducerRecord<String, String>(out, "a");
    Runnable work =
        switch (kind) {
          case "state" -> () -> count(state, "a");
          case "trySend" ->
              () -> Denial.requireNone(producer.trySend(Zone.current(), output, null));
          case "visit" ->
              () -> {
                state.forEach((key, value) -> {});
                producer.send(output);
              };
          case "commit" -> producer::commitTransaction;
          default -> () -> producer.send(output);
        };
    if (!kind.equals("in the caller")) {
      free.complete(null);
    }
    var full =
        new ThreadPoolExecutor(
            1, 1, 1, HOURS, new SynchronousQueue<>(), new ThreadPoolExecutor.CallerRunsPolicy());
    closing(full::shutdown);
    full.execute(free::join);
    emit("a");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  boolean first = seen.isEmpty();
                  seen.add(record.value());
                  if (kind.equals("stage")) {
                    free.thenRun(first ? () -> withNoLease(work) : work);
                    return;
                  }
                  (free.isDone() ? pool : full)
                      .submit(
                          () -> {
                            if (kind.equals("commit")) {
                              producer.beginTransaction();
                              producer.send(output);
                              readReligion();
                            }
                            if (first) {
                              withNoLease(work);
                            } else {
                              work.run();
                            }
                          });
                }));
    awaitCommitted(1);
    assertThat(seen).hasSizeGreaterThan(1);
    if (kind.equals("commit")) {
      // Readers see a transaction only once its markers have followed its commit.
      until(() -> !broker.readRaw(out).isEmpty());
    }
    assertThat(kind.equals("state") ? stored("a") : broker.readRaw(out).size()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"send", "state", "next task", "next stage", "next thread"})
  void anInputComesAgainIfItsTaskHadLostItsZone(String kind) {
    var producer = producer("worker");
    var state = open();
    var buffers = new ArrayBlockingQueue<>(1, false, List.of("a"));
    Runnable send = () -> producer.send(new ProducerRecord<>(out, "a"));
    Runnable work =
        switch (kind) {
          case "state" -> () -> count(state, "a");
          case "next task" -> () -> pool.submit(send);
          case "next stage" -> () -> CompletableFuture.runAsync(send, pool);
          case "next thread" -> () -> new Thread(new FutureTask<>(send, null)).start();
          default -> send;
        };
    emit("a");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  seen.add(record.value());
                  pool.submit(
                      () -> {
                        if (!buffers.isEmpty()) {
                          buffers.poll(); // This makes the first call's task a worker.
                        }
                        work.run();
                      });
                }));
    expect(seen, "a");
    free.complete(null);
    awaitCommitted(1);
    assertThat(kind.equals("state") ? stored("a") : broker.readRaw(out).size()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatATaskWithNoneEntersIsPartOfItsCall(boolean refused) {
    var slow = closing(kafka("worker").producer(WRITE, WRITE, Map.of("linger.ms", 200_000)));
    var buffers = new ArrayBlockingQueue<>(2, false, List.of("a", "b"));
    var sent = new CompletableFuture<Void>();
    Runnable work =
        () -> {
          try (Scope scope = zone("worker")) {
            slow.send(new ProducerRecord<>(out, "a"));
            sent.complete(null);
          }
        };
    free.complete(null);
    emit("a");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  Runnable task = refused && seen.isEmpty() ? () -> withNoLease(work) : work;
                  seen.add(record.value());
                  pool.submit(
                      () -> {
                        buffers.poll(); // This makes the task a worker.
                        task.run();
                      });
                }));
    until(() -> sent.isDone() || committed() == 1);
    forAWhile(() -> committed() == 0);
    forAWhile(() -> committed() == 0);
    slow.flush();
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @Test
  void aWorkerThatIsNoLongerWaitedForEntersZonesOfItsOwn() {
    var jobs = new LinkedBlockingQueue<String>();
    free.complete(null);
    var owner = new AtomicReference<Future<Object>>();
    Callable<Object> worker =
        () -> {
          jobs.take();
          try (Scope scope = zone("worker")) {
            return scope.zone().owner();
          }
        };
    assertThat(isWaitedFor(() -> owner.set(pool.submit(worker)))).isTrue();
    jobs.add("another request's");
    assertThat(Futures.getUnchecked(owner.get())).isNull();
  }

  @Test
  void aMinimalStageIsWaitedForUntilItIsDone() {
    assertThat(isWaitedFor(() -> CompletableFuture.completedStage(1).thenRun(() -> {}))).isFalse();
    Attempt call;
    var reply = new CompletableFuture<String>();
    try (Scope scope = zone("worker")) {
      call = new Attempt(scope.zone(), null, false, tasks);
      reply.minimalCompletionStage().thenAccept(seen::add);
    }
    assertThat(call.isConfirmed()).isFalse();
    reply.complete("a");
    assertThat(call.isConfirmed()).isTrue();
  }

  @Test
  void aTaskThatCombinesGuavasFuturesHasTheZoneOfItsCaller() {
    free.complete(null);
    SettableFuture<String> reply = SettableFuture.create();
    Zone own;
    Future<Zone> found;
    try (Scope scope = zone("worker")) {
      own = scope.zone();
      found = Futures.whenAllComplete(reply).call(Zone::current, pool);
    }
    try (Scope other = zone("worker", RELIGION)) {
      reply.set("quaker");
    }
    assertThat(Futures.getUnchecked(found)).isSameAs(own);
    assertThat(own.label()).isEqualTo(mesh.label(RELIGION));
  }

  @Test
  void aLibrarysTaskIsWaitedForThoughItHasNoZone() {
    assertThat(isWaitedFor(() -> pool.execute(Runnables.doNothing()))).isTrue();
  }

  @Test
  void anItemInAQueueIsNotWaitedFor() {
    var outbox = new LinkedBlockingQueue<String>();
    boolean waited = isWaitedFor(() -> outbox.add("a"));
    ExpectedFailure.of("K3", () -> assertThat(waited).isTrue());
  }

  @Test
  void aSendThatAClosedProducerThrowsAtATaskFailsItsCall() {
    free.complete(null);
    var producer = producer("worker");
    for (boolean closed : List.of(false, true)) {
      if (closed) {
        producer.close();
      }
      Attempt call;
      try (Scope scope = zone("worker")) {
        call = new Attempt(scope.zone(), null, false, tasks);
        pool.submit(() -> producer.send(new ProducerRecord<>(out, "a")));
      }
      assertThat(catchThrowable(call::confirm) instanceof Output.Lost).isEqualTo(closed);
    }
    assertThat(values(broker.readRaw(out))).containsExactly("a");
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

  @Test
  void anInputWhosePartitionerThrowsInATaskIsParked() {
    String dead = broker.topic("dead", 1);
    var producer =
        closing(kafka("worker").producer(WRITE, WRITE, Map.of("partitioner.class", Picky.class)));
    emit("");
    emit("a");
    closing(
        consumer("worker", events)
            .deadLetters(dead)
            .start(
                record ->
                    CompletableFuture.supplyAsync(
                            () -> producer.send(new ProducerRecord<>(out, record.value())))
                        .join()));
    awaitCommitted(2);
    assertThat(broker.readRaw(dead)).hasSize(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"guava", "jdk", "replaced", "followed", "replaced by the handler"})
  void aTooLargeRecordOfAFutureThatTheHandlerRunsStopsItsPartition(String way) {
    var producer = producer("worker");
    Runnable small = () -> producer.send(new ProducerRecord<>(out, "small"));
    Callable<Object> large =
        () -> {
          try {
            return producer.send(new ProducerRecord<>(out, "x".repeat(2_000_000))).get();
          } finally {
            if (way.equals("replaced")) {
              small.run();
            }
          }
        };
    emit("a");
    closing(
        consumer("worker", events)
            .onStopped(stop -> seen.add("stopped"))
            .start(
                record -> {
                  if (way.equals("jdk")) {
                    new FutureTask<>(large).run();
                  } else if (way.equals("replaced by the handler")) {
                    var sent = Futures.submit(large, MoreExecutors.directExecutor());
                    if (catchThrowable(sent::get) != null) {
                      small.run();
                    }
                  } else {
                    var unused = Futures.submit(large, MoreExecutors.directExecutor());
                  }
                  if (way.equals("followed")) {
                    var unused = Futures.submit(small, MoreExecutors.directExecutor());
                  }
                }));
    until(() -> !seen.isEmpty() || committed() == 1);
    assertThat(seen.isEmpty()).isEqualTo(way.startsWith("replaced"));
    if (way.startsWith("replaced")) {
      assertThat(values(broker.readRaw(out))).containsExactly("small");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "get, true",
    "getUnchecked, true",
    "jdk, true",
    "derived, true",
    "nothing, false",
    "list, false",
    "text, false",
    "another failure, false",
    "another future, false"
  })
  void onlyCodeThatTookADirectFuturesFailureReplacesItsRecord(String taken, boolean replaced) {
    var producer = producer("worker");
    var direct = MoreExecutors.directExecutor();
    Callable<Object> large =
        () -> producer.send(new ProducerRecord<>(out, "x".repeat(2 << 20))).get();
    Runnable work =
        () -> {
          if (taken.equals("jdk")) {
            var task = new FutureTask<>(large);
            task.run();
            var unused = catchThrowable(task::get);
          } else {
            var sent = Futures.submit(large, direct);
            var unused =
                switch (taken) {
                  case "get" -> catchThrowable(sent::get);
                  case "getUnchecked" -> catchThrowable(() -> Futures.getUnchecked(sent));
                  case "derived" -> catchThrowable(Futures.transform(sent, x -> x, direct)::get);
                  case "list" -> Futures.allAsList(List.of(sent));
                  case "text" -> sent.toString();
                  case "another failure" ->
                      catchThrowable(Futures.immediateFailedFuture(new Exception())::get);
                  case "another future" -> Futures.submit(() -> sent.get(), direct);
                  default -> sent;
                };
          }
          producer.send(new ProducerRecord<>(out, "small"));
        };
    free.complete(null);
    for (Executor where : List.of(direct, pool)) {
      Attempt call;
      try (Scope scope = zone("worker")) {
        call = new Attempt(scope.zone(), null, false, new Tasks(Tasks.LIMIT, () -> false));
        where.execute(work);
      }
      Throwable lost = catchThrowable(call::confirm);
      if (replaced) {
        assertThat(lost).as("in %s", where).isNull();
      } else {
        assertThat(lost).as("in %s", where).isNotNull().matches(Output::isUnsendable);
      }
    }
  }

  @Test
  void aListenerOfGuavasIsWaitedForUntilItHasRun() {
    SettableFuture<String> reply = SettableFuture.create();
    Attempt call;
    try (Scope scope = zone("worker")) {
      call = new Attempt(scope.zone(), null, false, tasks);
      reply.addListener(() -> seen.add("heard"), pool);
    }
    assertThat(call.isConfirmed()).isFalse();
    reply.set("a");
    assertThat(call.isConfirmed()).isFalse();
    free.complete(null);
    CompletableFuture.runAsync(() -> {}, pool).join();
    assertThat(call.isConfirmed()).isTrue();
    assertThat(seen).containsExactly("heard");
  }

  @Test
  void aThreadThatATaskStartsHasItsZoneWhileTheInputWaits() {
    var producer = producer("worker");
    emit("a", RELIGION);
    emit("b");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  seen.add(record.value());
                  Runnable send = () -> producer.send(new ProducerRecord<>(out, record.value()));
                  pool.execute(() -> new Thread(send).start());
                }));
    expect(seen, "a", "b");
    free.complete(null);
    awaitCommitted(2);
    assertThat(values(broker.readRaw(out))).containsExactlyInAnyOrder("a", "b");
    expect(watch("ads", out), "b []");
  }

  @Test
  void anInputComesAgainIfItsTaskTookAFailedSendFromItsFuture() {
    var producer = producer("worker");
    var hasty =
        closing(
            kafka("worker")
                .producer(SharedBroker.WRITE, SharedBroker.WRITE, Map.of("max.block.ms", 0)));
    free.complete(null);
    emit("a");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  // Its first send finds no metadata, and times out.
                  var through = seen.isEmpty() ? hasty : producer;
                  seen.add(record.value());
                  pool.submit(() -> through.send(new ProducerRecord<>(out, "a")).get());
                }));
    awaitCommitted(1);
    assertThat(values(broker.readRaw(out))).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"throws", "swallows", "another task sends", "sends a shorter one"})
  void anInputIsParkedIfItsTaskLeftARecordThatIsTooLarge(String kind) {
    var producer = producer("worker");
    String dead = broker.topic("dead", 1);
    boolean mends = kind.equals("sends a shorter one");
    var shorter = new ProducerRecord<String, String>(out, "short");
    free.complete(null);
    emit("a");
    closing(
        consumer("worker", events)
            .deadLetters(dead)
            .start(
                record -> {
                  pool.submit(
                      () -> {
                        var sent = producer.send(new ProducerRecord<>(out, "x".repeat(2 << 20)));
                        if (!mends) {
                          return kind.equals("throws") ? sent.get() : catchThrowable(sent::get);
                        }
                        Thread.sleep(700); // The consumer sees the failure before the task does.
                        assertThat(catchThrowable(sent::get)).isNotNull();
                        return producer.send(shorter);
                      });
                  if (!mends) {
                    // The task takes the failure before the consumer looks.
                    pool.submit(() -> kind.startsWith("another") ? producer.send(shorter) : null)
                        .get();
                  }
                }));
    awaitCommitted(1);
    if (mends) {
      assertThat(broker.readRaw(dead)).isEmpty();
      assertThat(values(broker.readRaw(out))).containsExactly("short");
    } else {
      assertThat(values(broker.readRaw(dead))).containsExactly("a");
    }
  }

  /** Such a pool queues a task as it is, so nothing tells two runs of one object apart. */
  private ThreadPoolExecutor lookingPool(int room) {
    var looking =
        new ThreadPoolExecutor(1, 1, 1, HOURS, new ArrayBlockingQueue<>(room)) {
          @Override
          protected void afterExecute(Runnable task, Throwable failure) {}
        };
    closing(looking::shutdownNow);
    looking.execute(free::join);
    return looking;
  }

  private record Job(Runnable work) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachRunOfOneTaskObjectIsWaitedFor(int callers) {
    var looking = lookingPool(2);
    var turns = new Semaphore(0);
    var begun = new Semaphore(0);
    Job job =
        new Job(
            () -> {
              begun.release();
              turns.acquireUninterruptibly();
            });
    var patient = new Tasks(Tasks.LIMIT, () -> false);
    List<Attempt> calls = new ArrayList<>();
    for (int i = 0; i <= callers; i++) {
      try (Scope scope = zone("worker")) {
        calls.add(new Attempt(scope.zone(), null, false, patient));
        if (i == callers) {
          assertThat(catchThrowable(() -> looking.execute(job))).isNotNull();
        } else {
          IntStream.range(0, 2 / callers).forEach(run -> looking.execute(job));
        }
      }
    }
    assertThat(calls.remove(callers).isConfirmed()).as("the call that was turned down").isTrue();
    assertThat(calls).noneMatch(Attempt::isConfirmed);
    free.complete(null);
    turns.release();
    begun.acquireUninterruptibly(2);
    assertThat(calls.get(0).isConfirmed()).isEqualTo(callers == 2);
    assertThat(calls.get(callers - 1).isConfirmed()).isFalse();
    turns.release();
    CompletableFuture.runAsync(() -> {}, looking).join();
    assertThat(calls).allMatch(Attempt::isConfirmed);
  }

  @Test
  void inputsComeAgainIfTheirCallsSharedATaskObjectAndSoItHadNoZone() {
    var producer = producer("worker");
    var looking = lookingPool(10);
    Runnable send = () -> producer.send(new ProducerRecord<>(out, "sent"));
    Job job = new Job(() -> new FutureTask<>(send, null).run());
    emit("a");
    emit("b");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  looking.execute(job);
                  seen.add(record.value());
                }));
    expect(seen, "a", "b");
    free.complete(null);
    awaitCommitted(2);
    assertThat(broker.readRaw(out)).hasSizeGreaterThanOrEqualTo(2);
    assertThat(seen.subList(2, seen.size())).contains("a", "b");
  }

  @Test
  void aBacklogThatSharedATaskObjectComesAgainOnlyOnce() {
    int inputs = 20;
    var producer = producer("worker");
    var looking = lookingPool(1000);
    Runnable send = () -> producer.send(new ProducerRecord<>(out, "sent"));
    Job job = new Job(() -> new FutureTask<>(send, null).run());
    IntStream.rangeClosed(1, inputs).forEach(i -> emit(i == inputs ? "last" : "earlier"));
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  looking.execute(job);
                  seen.add(record.value());
                }));
    until(() -> seen.contains("last"));
    free.complete(null);
    awaitCommitted(inputs);
    assertThat(broker.readRaw(out)).hasSizeGreaterThanOrEqualTo(inputs);
    assertThat(seen).filteredOn("last"::equals).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pool", "timer"})
  void aTaskThatKillsItsThreadIsOver(String kind) throws InterruptedException {
    var runner = new CompletableFuture<Thread>();
    var fail = new CompletableFuture<Void>();
    Runnable faulty =
        () -> {
          Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {});
          runner.complete(Thread.currentThread());
          fail.join();
          throw new IllegalArgumentException("a bug");
        };
    var timer = new Timer(true);
    closing(timer::cancel);
    free.complete(null);
    Attempt call;
    try (Scope scope = zone("worker")) {
      call = new Attempt(scope.zone(), null, false, tasks);
      if (kind.equals("pool")) {
        pool.execute(new Job(faulty));
      } else {
        timer.schedule(timerTask(faulty), 0);
      }
    }
    Thread thread = runner.join();
    assertThat(call.isConfirmed()).isFalse();
    fail.complete(null);
    thread.join();
    assertThat(call.isConfirmed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"stage", "guava", "stage sends a shorter one", "handler catches"})
  void aCallbackOfAFinishedFutureIsATask(String kind) {
    var producer = producer("worker");
    Runnable send =
        () -> Futures.getUnchecked(producer.send(new ProducerRecord<>(out, "x".repeat(2 << 20))));
    free.complete(null);
    Attempt call;
    try (Scope scope = zone("worker")) {
      call = new Attempt(scope.zone(), null, false, tasks);
      switch (kind) {
        case "stage" -> free.thenRun(send);
        case "guava" -> Futures.immediateVoidFuture().addListener(send, Runnable::run);
        case "stage sends a shorter one" ->
            free.thenRun(
                () -> {
                  seen.add("caught " + catchThrowable(send::run));
                  Futures.getUnchecked(producer.send(new ProducerRecord<>(out, "short")));
                });
        default -> {
          free.thenRun(() -> {});
          seen.add("caught " + catchThrowable(send::run));
        }
      }
    }
    Throwable lost = catchThrowable(call::confirm);
    if (kind.equals("stage") || kind.equals("guava")) {
      assertThat(lost).isInstanceOf(Output.Lost.class).matches(Output::isUnsendable);
    } else {
      assertThat(seen).singleElement().asString().contains("RecordTooLarge");
      assertThat(lost).isNull();
    }
  }

  @Test
  void timeInAPoolsQueueDoesNotCountWhileEarlierTasksEnd() throws InterruptedException {
    long limit = Duration.ofSeconds(3).toNanos();
    List<Errands> calls = List.of(new Errands(tasks), new Errands(tasks));
    List<Future<?>> handedOn = List.of(free, new CompletableFuture<>());
    for (int i = 0; i < 2; i++) {
      try (Scope scope = zone("worker")) {
        Errand.Sender call = calls.get(i)::add;
        scope.zone().belongTo(call);
        Errand.begin(scope.zone(), handedOn.get(i));
      }
      assertThat(calls.get(i).remain(limit)).isTrue();
    }
    Thread.sleep(3100);
    free.complete(null);
    assertThat(List.of(calls.get(0).remain(limit), calls.get(1).remain(limit)))
        .containsExactly(false, true);
    until(() -> !calls.get(1).remain(limit));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTaskThatEndedLongAgoGivesALaterOneNoMoreTime(boolean tellsItsEnd)
      throws InterruptedException {
    long limit = Duration.ofMillis(300).toNanos();
    List<Errands> calls = List.of(new Errands(tasks), new Errands(tasks), new Errands(tasks));
    for (int i = 0; i < 3; i++) {
      try (Scope scope = zone("worker")) {
        Errand.Sender call = calls.get(i)::add;
        scope.zone().belongTo(call);
        Errand errand = Errand.begin(scope.zone(), i == 1 ? free : new CompletableFuture<>());
        assertThat(calls.get(i).remain(limit)).isTrue();
        if (i == 1 && tellsItsEnd) {
          Errand.end(errand);
        }
      }
    }
    free.complete(null);
    Thread.sleep(400);
    assertThat(calls).noneMatch(call -> call.remain(limit));
  }

  private void withNoLease(Runnable work) {
    mesh.dropLeases();
    try {
      work.run();
    } finally {
      mesh.restoreLeases();
    }
  }

  @Test
  void whatATaskSendsAndWritesIsUndoneWithItsCall() {
    var producer = transactional(PATIENT);
    var state = open();
    emit("a");
    closing(
        consumer("worker", events)
            .transactions(producer)
            .start(
                record -> {
                  String call = "call " + seen.size();
                  pool.execute(
                      () -> {
                        count(state, "a");
                        producer.send(new ProducerRecord<>(out, call));
                      });
                  seen.add(call);
                  if (call.equals("call 0")) {
                    throw new IllegalStateException("once");
                  }
                }));
    expect(seen, "call 0");
    forAWhile(() -> seen.size() == 1);
    free.complete(null);
    awaitCommitted(1);
    expect(watch("ads", out), "call 1 []");
    assertThat(stored("a")).isEqualTo(1);
  }

  @Test
  void aStateOfTheConsumersOwnTakesATasksWriteOnlyWithItsInput() {
    var state = new AtomicReference<KeyedState<String, Long>>();
    emit("a");
    closing(
        consumer("worker", events)
            .onPartitions(
                new PartitionListener() {
                  @Override
                  public void assigned(Collection<TopicPartition> partitions) {
                    state.set(open());
                  }
                })
            .start(
                record -> {
                  pool.execute(() -> count(state.get(), "a"));
                  seen.add(record.value());
                  if (seen.size() == 1) {
                    throw new IllegalStateException("once");
                  }
                }));
    until(() -> !seen.isEmpty());
    free.complete(null);
    awaitCommitted(1);
    assertThat(stored("a")).isEqualTo(1);
  }

  @Test
  void aFirstWriteLetsTheTasksOfEarlierCallsGoFirst() {
    var state = open();
    emit("by a task");
    emit("at once");
    closing(
        consumer("worker", events)
            .start(
                record -> {
                  seen.add(record.value());
                  if (record.offset() == 0) {
                    pool.execute(() -> state.put("last", 1L));
                  } else {
                    state.put("last", 2L);
                  }
                }));
    expect(seen, "by a task", "at once");
    forAWhile(() -> committed() == 0);
    forAWhile(() -> committed() == 0);
    free.complete(null);
    awaitCommitted(2);
    assertThat(stored("last")).isEqualTo(2);
  }

  @Test
  void tasksThatNeverRunAreWaitedForOnceAndOthersStillAre() {
    var producer = transactional(PATIENT);
    List<Runnable> dropped = new CopyOnWriteArrayList<>();
    // More than the test has time for, if each call waited.
    int inputs = 40;
    for (int i = 0; i < inputs; i++) {
      emit("drop");
    }
    emit("send");
    closing(
        consumer("worker", events)
            .settings(HASTY)
            .transactions(producer)
            .start(
                record -> {
                  Runnable send = () -> producer.send(new ProducerRecord<>(out, record.value()));
                  if (record.value().equals("drop")) {
                    dropped.add(Zone.current().wrap(send));
                  } else {
                    pool.execute(send);
                    seen.add("too late: " + catchThrowable(dropped.get(0)::run));
                    free.complete(null);
                  }
                }));
    awaitCommitted(inputs + 1);
    assertThat(seen).first().asString().contains("its handler's call has ended");
    expect(watch("ads", out), "send []");
  }

  @Test
  void aConsumerThatClosesLeavesAnInputWhoseTaskHasNotRun() {
    var producer = producer("worker");
    var closed = new AtomicReference<GuardedConsumer>();
    closed.set(
        consumer("worker", events)
            .settings(HASTY)
            .transactions(transactional(PATIENT))
            .start(
                record -> {
                  pool.execute(() -> producer.send(new ProducerRecord<>(out, record.value())));
                  closed.get().close();
                }));
    emit("a");
    closed.get().ended().join();
    assertThat(committed()).isZero();
  }

  @Test
  void aTaskThatWasCancelledOrTurnedDownIsNotWaitedFor() {
    ScheduledExecutorService timers = Executors.newSingleThreadScheduledExecutor();
    Timer timer = new Timer(true);
    timer.schedule(timerTask(free::join), 0);
    var full = new ThreadPoolExecutor(1, 1, 1, HOURS, new SynchronousQueue<>());
    full.execute(free::join);
    Runnable task = () -> {};
    Map<String, Runnable> ways =
        Map.ofEntries(
            Map.entry("cancel", () -> pool.submit(task).cancel(false)),
            Map.entry("stage", () -> CompletableFuture.runAsync(task, pool).cancel(false)),
            Map.entry("schedule", () -> timers.schedule(task, 1, HOURS).cancel(false)),
            Map.entry(
                "zoned schedule",
                () -> Zones.scheduler(timers).schedule(task, 1, HOURS).cancel(false)),
            Map.entry(
                "zoned call",
                () -> Zones.scheduler(timers).schedule(() -> 1, 1, HOURS).cancel(false)),
            Map.entry(
                "timer",
                () -> {
                  TimerTask alarm = timerTask(task);
                  timer.schedule(alarm, HOURS.toMillis(1));
                  alarm.cancel();
                }),
            Map.entry(
                "sequencer",
                () -> {
                  var sequencer = ExecutionSequencer.create();
                  var first = sequencer.submit(() -> 1, pool);
                  sequencer.submit(() -> 2, pool).cancel(false);
                  first.cancel(false);
                }),
            Map.entry(
                "remove",
                () -> {
                  pool.execute(task);
                  pool.remove(task);
                }),
            Map.entry(
                "reject",
                () -> {
                  full.setRejectedExecutionHandler(new ThreadPoolExecutor.AbortPolicy());
                  var unused = catchThrowable(() -> full.execute(task));
                  unused = catchThrowable(() -> full.submit(task));
                  unused = catchThrowable(() -> CompletableFuture.runAsync(task, full));
                  unused = catchThrowable(() -> Zones.executor(full).execute(task));
                  Futures.immediateVoidFuture().addListener(task, full);
                }),
            Map.entry(
                "caller runs",
                () -> {
                  full.setRejectedExecutionHandler(new ThreadPoolExecutor.CallerRunsPolicy());
                  full.execute(task);
                }));
    try {
      assertThat(ways.keySet()).filteredOn(way -> isWaitedFor(ways.get(way))).isEmpty();
      assertThat(isWaitedFor(() -> ExecutionSequencer.create().submit(() -> 1, pool).isDone()))
          .isTrue();
    } finally {
      timers.shutdownNow();
      timer.cancel();
      full.shutdown();
    }
  }

  private static TimerTask timerTask(Runnable task) {
    return new TimerTask() {
      @Override
      public void run() {
        task.run();
      }
    };
  }

  @Test
  void aLibrarysOwnPoolIsWaitedForToo() {
    var netty = new DefaultEventExecutorGroup(1);
    try {
      Attempt call;
      try (Scope scope = zone("worker")) {
        call = new Attempt(scope.zone(), null, false, tasks);
        netty.execute(free::join);
      }
      assertThat(call.isConfirmed()).isFalse();
      free.complete(null);
      netty.submit(() -> {}).syncUninterruptibly();
      assertThat(call.isConfirmed()).isTrue();
    } finally {
      netty.shutdownGracefully();
    }
  }

  @Test
  void tasksFromOnePlaceAreWaitedForAgainOnceOneHasEnded() {
    List<Runnable> late = new CopyOnWriteArrayList<>();
    List<Boolean> waited = new CopyOnWriteArrayList<>();
    for (int call = 0; call < 3; call++) {
      if (call == 2) {
        late.forEach(Runnable::run);
      }
      waited.add(isWaitedFor(() -> late.add(Zone.current().wrap(() -> {}))));
    }
    assertThat(waited).containsExactly(true, false, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"the slow one", "a later one"})
  void theyAreSoAfterEachSlowTaskWhicheverHasEnded(String which) {
    List<Runnable> late = new CopyOnWriteArrayList<>();
    List<Boolean> waited = new CopyOnWriteArrayList<>();
    for (int call = 0; call < 6; call++) {
      waited.add(isWaitedFor(() -> late.add(Zone.current().wrap(() -> {}))));
      if (call % 2 == 1) {
        late.get(which.equals("the slow one") ? call - 1 : call).run();
      }
    }
    assertThat(waited).containsExactly(true, false, true, false, true, false);
  }

  /** More are cancelled than are watched at once. */
  @Test
  void theyAreSoOnlyOnceOneHasRunHoweverManyWereCancelled() {
    List<Integer> waited = new CopyOnWriteArrayList<>();
    List<@Nullable Errand> errands = new ArrayList<>();
    for (int call = 0; call < 100; call++) {
      FutureTask<?> timer = new FutureTask<>(() -> 1);
      if (isWaitedFor(() -> errands.add(Errand.begin(Zone.current(), timer)))) {
        waited.add(call);
      }
      if (call == 98) {
        Errand.start(errands.get(call));
        Errand.end(errands.get(call));
      }
      timer.cancel(false);
    }
    assertThat(waited).containsExactly(0, 99);
  }

  /** Nobody tells when a stage begins, so one that is cancelled may well have run. */
  @Test
  void aCancelledStageCountsAsOneThatHasRun() {
    List<Boolean> waited = new ArrayList<>();
    for (int call = 0; call < 2; call++) {
      CompletableFuture<?> stage = new CompletableFuture<>();
      List<@Nullable Errand> errands = new ArrayList<>();
      waited.add(isWaitedFor(() -> errands.add(Errand.begin(Zone.current(), stage))));
      stage.cancel(false);
    }
    assertThat(waited).containsExactly(true, true);
  }

  private boolean isWaitedFor(Runnable handler) {
    return isWaitedFor(tasks, handler);
  }

  private boolean isWaitedFor(Tasks tasks, Runnable handler) {
    try (Scope scope = zone("worker");
        Attempt call = new Attempt(scope.zone(), null, false, tasks)) {
      handler.run();
      boolean waited = !call.isConfirmed();
      call.awaitTasks();
      return waited;
    }
  }
}
