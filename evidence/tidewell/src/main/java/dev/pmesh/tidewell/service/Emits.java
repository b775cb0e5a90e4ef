package dev.pmesh.tidewell.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.checker.Provenance;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.tidewell.meter.Count;
import dev.pmesh.tidewell.meter.Part;
import dev.pmesh.tidewell.meter.Wait;
import dev.pmesh.tidewell.plan.Plan;
import dev.pmesh.tidewell.plan.PolicyText;
import dev.pmesh.tidewell.plan.Spread;
import dev.pmesh.tidewell.platform.Platform.Emitter;
import dev.pmesh.tidewell.traffic.Draws;
import dev.pmesh.tidewell.wire.Message;
import dev.pmesh.tidewell.wire.Outcome;
import dev.pmesh.tidewell.workload.Step;
import dev.pmesh.tidewell.workload.Workload.Topic;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Events to topics, through one producer. */
final class Emits {
  private static final Map<String, Object> SETTINGS =
      Map.of(
          // A send runs on the event loop, or on the producer's own thread.
          ProducerConfig.MAX_BLOCK_MS_CONFIG,
          0,
          ProducerConfig.METADATA_MAX_IDLE_CONFIG,
          TimeUnit.DAYS.toMillis(1),
          ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG,
          15_000,
          ProducerConfig.BATCH_SIZE_CONFIG,
          128 << 10,
          ProducerConfig.BUFFER_MEMORY_CONFIG,
          16L << 20);

  /** With so many a queue, a service loads the brokers evenly though each instance keeps to one. */
  private static final int INSTANCES_FOR_HOMES = 6;

  private static final long METADATA_PAUSE_MILLIS = 20;

  private final Setting setting;
  private final boolean namesMembers;
  private final Spread spread;
  private final int queue;
  private final @Nullable Emitter emitter;

  Emits(Setting setting, int instance) {
    this.setting = setting;
    this.namesMembers = !setting.workload().needingConsent().isEmpty();
    this.spread = setting.plan().spread();
    int number = instance + setting.service().name().hashCode();
    boolean emits = !setting.destinations(Step.Op.EMIT).isEmpty();
    this.queue = emits ? spread.queueWrittenBy(number) : 0;
    this.emitter = emits ? connect(number) : null;
  }

  private Emitter connect(int number) {
    Plan plan = setting.plan();
    String service = setting.service().name();
    Map<String, Object> settings = new HashMap<>(SETTINGS);
    if (plan.addresses(service).size() >= INSTANCES_FOR_HOMES * plan.queues().size()) {
      settings.put(KafkaSettings.HOME_BROKER, spread.homeBrokerOf(number));
      settings.put(ProducerConfig.CONNECTIONS_MAX_IDLE_MS_CONFIG, 30_000);
    }
    return setting.platform().emitter(plan.queues().get(queue), settings);
  }

  /** Sends every copy of a step. They share one future, since a request has many. */
  CompletableFuture<Outcome> runCopies(Step step, Work work, long parentSeed) {
    int copies = Draws.copies(step, parentSeed);
    if (copies == 0) {
      return Interpreter.DONE;
    }
    Copies all = new Copies(copies);
    for (int copy = copies - 1; copy >= 0; copy--) {
      new Send(step, work, Draws.seed(step, parentSeed, copy), all).start();
    }
    return all.outcome;
  }

  private static final class Copies {
    final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
    private int left;
    private Outcome worst = Outcome.OK;

    Copies(int count) {
      left = count;
    }

    void ended(Outcome one) {
      Outcome all;
      synchronized (this) {
        worst = worst.worse(one);
        if (--left > 0) {
          return;
        }
        all = worst;
      }
      outcome.complete(all);
    }
  }

  /** One try at one copy. */
  private final class Send implements Callback {
    private final Step step;
    private final Work work;
    private final long seed;
    private final Copies all;
    private final Message event;
    private final AtomicBoolean answered = new AtomicBoolean();
    private @Nullable Thread starting;

    Send(Step step, Work work, long seed, Copies all) {
      this.step = step;
      this.work = work;
      this.seed = seed;
      this.all = all;
      this.event = work.message(step, seed, 0, setting.now());
    }

    void start() {
      Topic topic = topic(step.to());
      // With no key, the producer fills one partition's batch at a time, which costs fewest
      // requests.
      var record =
          new ProducerRecord<byte[], byte[]>(
              topic.name(), event.encode(Draws.bytes(topic.size(), seed)));
      if (namesMembers) {
        record
            .headers()
            .add(PolicyText.MEMBER_HEADER, Integer.toString(work.cause.actor()).getBytes(UTF_8));
      }
      starting = Thread.currentThread();
      try {
        Objects.requireNonNull(emitter).send(work.unit, record, this);
      } catch (RuntimeException e) {
        onCompletion(null, e);
      } finally {
        starting = null;
      }
    }

    @Override
    public void onCompletion(@Nullable RecordMetadata stored, @Nullable Exception error) {
      // Kafka can throw from a send whose callback it calls as well.
      if (answered.getAndSet(true)) {
        return;
      }
      if (error != null && lacksMetadata(error) && setting.now() < work.deadline) {
        Executor later =
            CompletableFuture.delayedExecutor(
                METADATA_PAUSE_MILLIS, TimeUnit.MILLISECONDS, setting.loop().executor());
        var unused =
            Interpreter.DONE.thenRunAsync(() -> new Send(step, work, seed, all).start(), later);
        return;
      }
      if (seed % Interpreter.TIME_ONE_IN == 0) {
        long took = setting.now() - event.sentAt();
        setting.meter().time(work.second, Wait.EMIT, took);
        setting.meter().time(work.second, Part.QUEUE, queue, Wait.EMIT, took);
      }
      all.ended(
          error == null
              ? acknowledged(work, event, Objects.requireNonNull(stored))
              : setting.recorder().failed(work, step.to(), Provenance.NONE, event.sentAt(), error));
    }

    /** Until the producer knows a topic's partitions, it fails each send at once and asks. */
    private boolean lacksMetadata(Exception error) {
      return starting == Thread.currentThread() && error.getClass() == TimeoutException.class;
    }
  }

  private Outcome acknowledged(Work work, Message event, RecordMetadata stored) {
    setting.meter().count(work.second, Count.EMITTED);
    setting.recorder().delivered(work, stored.topic(), event.truth(), event.sentAt());
    // A broker that drops a resend as a duplicate may not say where the first copy went.
    if (stored.hasOffset()) {
      setting
          .recorder()
          .record(
              work.second,
              h ->
                  h.acknowledged(
                      stored.topic(), spread.numberOf(queue, stored.partition()), stored.offset()));
    }
    return Outcome.OK;
  }

  private Topic topic(String name) {
    return Objects.requireNonNull(setting.workload().topics().get(name));
  }

  void close() {
    if (emitter != null) {
      emitter.close(Duration.ofSeconds(2));
    }
  }
}
