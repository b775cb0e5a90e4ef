package dev.pmesh.benchmarks.kafka;

import com.google.common.base.Preconditions;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.SilentBrokers;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.tls.Credentials;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Many small producers and a few consumers on one topic of running brokers, as in Tidewell. Events
 * of 150 to 600 bytes arrive in threes at random times, and their wait counts from then. What the
 * brokers promise goes to a {@link Ledger}, to be checked after a power cut.
 *
 * <p>Arguments: {@code BOOTSTRAP OPERATOR-DIR TOPIC PARTITIONS PRODUCERS EVENTS-A-SECOND SECONDS
 * LEDGER [PRODUCER-SETTING=VALUE...]}. With {@code home.broker=0}, the producers are numbered. It
 * prints the waits every five seconds.
 */
public final class EmitLoad {
  private static final int BURST = 3;
  private static final int PARTITIONS_A_CONSUMER = 4;
  private static final int PRODUCERS_A_THREAD = 25;

  private final String bootstrap;
  private final Credentials operator;
  private final String topic;
  private final Ledger ledger;
  private final AtomicInteger made = new AtomicInteger();
  final Recorder waits = new Recorder(2);
  final LongAdder failed = new LongAdder();
  private final LongAdder consumed = new LongAdder();

  EmitLoad(String bootstrap, Credentials operator, String topic, Ledger ledger) {
    this.bootstrap = bootstrap;
    this.operator = operator;
    this.topic = topic;
    this.ledger = ledger;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    Preconditions.checkArgument(args.length >= 8, "see the class's comment for the arguments");
    int[] numbers = Stream.of(args).skip(3).limit(4).mapToInt(Integer::parseInt).toArray();
    Ledger ledger = new Ledger(Path.of(args[7]));
    EmitLoad load = new EmitLoad(args[0], Credentials.load(Path.of(args[1])), args[2], ledger);
    load.start(numbers[0], numbers[1], numbers[2], settings(Stream.of(args).skip(8)));
    load.report(numbers[3]);
  }

  static Map<String, Object> settings(Stream<String> pairs) {
    Map<String, Object> settings = new HashMap<>();
    pairs.map(s -> s.split("=", 2)).forEach(s -> settings.put(s[0], s[1]));
    return settings;
  }

  void start(int partitions, int producers, int rate, Map<String, Object> settings) {
    try (Brokers brokers = Brokers.connect(operator, bootstrap)) {
      brokers.awaitReady(3, Duration.ofMinutes(3));
      brokers.createTopics(Map.of(topic, partitions));
    }
    for (int first = 0; first < partitions; first += PARTITIONS_A_CONSUMER) {
      List<TopicPartition> share =
          IntStream.range(first, Math.min(partitions, first + PARTITIONS_A_CONSUMER))
              .mapToObj(p -> new TopicPartition(topic, p))
              .toList();
      inBackground(() -> consume(share));
    }
    for (int first = 0; first < producers; first += PRODUCERS_A_THREAD) {
      List<Producer<byte[], byte[]>> share =
          Stream.generate(() -> producer(settings))
              .limit(Math.min(PRODUCERS_A_THREAD, producers - first))
              .toList();
      share.forEach(producer -> producer.partitionsFor(topic));
      SplittableRandom random = new SplittableRandom(topic.hashCode() + first);
      inBackground(() -> emit(share, (double) rate * share.size() / producers, random));
    }
    inBackground(this::transact);
  }

  private void emit(
      List<Producer<byte[], byte[]>> producers, double rate, SplittableRandom random) {
    for (long next = System.nanoTime(); ; ) {
      long due = next;
      next += (long) (random.nextExponential() * 1e9 * BURST / rate);
      while (due - System.nanoTime() > 0) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      Producer<byte[], byte[]> producer = producers.get(random.nextInt(producers.size()));
      for (int i = 0; i < BURST; i++) {
        long id = random.nextLong();
        var unused =
            producer.send(
                event(id, random.nextInt(150, 600)),
                (stored, error) -> {
                  if (error == null) {
                    waits.recordValue((System.nanoTime() - due) / 1000);
                    ledger.note(Ledger.Promise.ACKNOWLEDGED, stored.partition(), id);
                  } else {
                    failed.increment();
                  }
                });
      }
    }
  }

  private void transact() {
    Producer<byte[], byte[]> producer =
        producer(Map.of("transactional.id", topic, "transaction.timeout.ms", 5000));
    producer.initTransactions();
    for (long id = 0; ; id++) {
      producer.beginTransaction();
      var unused = producer.send(event(id, Long.BYTES));
      producer.commitTransaction();
      ledger.note(Ledger.Promise.TRANSACTION, 0, id);
      LockSupport.parkNanos(50_000_000);
    }
  }

  private void consume(List<TopicPartition> partitions) {
    ByteArrayDeserializer bytes = new ByteArrayDeserializer();
    var consumer =
        new KafkaConsumer<>(KafkaSettings.consumer(operator, bootstrap, topic), bytes, bytes);
    consumer.assign(partitions);
    for (long committedAt = 0; ; ) {
      for (var record : consumer.poll(Duration.ofMillis(100))) {
        ledger.note(Ledger.Promise.SEEN, record.partition(), Ledger.idOf(record));
        consumed.increment();
      }
      if (System.currentTimeMillis() - committedAt > 250) {
        committedAt = System.currentTimeMillis();
        consumer.commitAsync(
            (offsets, error) -> {
              if (error == null) {
                offsets.forEach(
                    (p, at) -> ledger.note(Ledger.Promise.OFFSET, p.partition(), at.offset()));
              }
            });
      }
    }
  }

  private void report(int seconds) throws InterruptedException {
    for (int second = 5; second <= seconds; second += 5) {
      Thread.sleep(5000);
      Histogram micros = waits.getIntervalHistogram();
      System.out.printf(
          "%3d s: %d acknowledged/s, %d consumed/s, %d failed, median %.1f ms, p99 %.1f ms%n",
          second,
          micros.getTotalCount() / 5,
          consumed.sumThenReset() / 5,
          failed.sumThenReset(),
          micros.getValueAtPercentile(50) / 1e3,
          micros.getValueAtPercentile(99) / 1e3);
    }
  }

  private ProducerRecord<byte[], byte[]> event(long id, int bytes) {
    return new ProducerRecord<>(topic, ByteBuffer.allocate(bytes).putLong(id).array());
  }

  private Producer<byte[], byte[]> producer(Map<String, Object> overrides) {
    Map<String, Object> settings = KafkaSettings.producer(operator, bootstrap);
    settings.putAll(overrides);
    settings.replace(KafkaSettings.HOME_BROKER, made.getAndIncrement());
    return SilentBrokers.leftBy(
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer()));
  }

  private static void inBackground(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }
}
