package dev.pmesh.promisecheck.client;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.ConsumerBuilder;
import dev.pmesh.kafka.GuardedConsumer;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.kafka.GuardedProducer;
import dev.pmesh.promisecheck.history.Event;
import dev.pmesh.promisecheck.history.Event.Hop;
import dev.pmesh.promisecheck.history.Event.Kind;
import dev.pmesh.promisecheck.history.Payload;
import dev.pmesh.promisecheck.history.Rules;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A service's Kafka traffic. Each consumer needs an instance of its own. */
final class Events {
  private static final int BATCH = 50;
  private static final Duration LINGER = Duration.ofMillis(2);

  private final Service service;
  private final GuardedKafka kafka;
  private final long crashAt;

  // The check is made at the hand-over, so it is newer than the handler's last return.
  private volatile long returned;

  Events(Service service) {
    this.service = service;
    kafka = service.site().kafka(service.enforcer());
    SplittableRandom random =
        new SplittableRandom(service.site().seed() ^ service.name().hashCode());
    crashAt = Event.now() + random.nextLong(20, 60) * Event.SECOND;
  }

  void produce() {
    Producer<String, String> producer =
        kafka.producer(new StringSerializer(), new StringSerializer());
    service.repeat("produce", 1, random -> send(producer, Rules.TOPIC, Rules.draw(random), random));
    if (!service.site().stock()) {
      service.trickle("order", random -> send(producer, Rules.ORDERS, Rules.draw(random), random));
    }
    service.trickle("faulty", random -> send(producer, Rules.FAULTY, Rules.draw(random), random));
    service.trickle(
        "faith",
        random -> {
          int truth = Rules.draw(random);
          send(producer, Rules.FAITHS, random.nextBoolean() ? truth : Rules.FAITH, random);
        });
  }

  // The callback has the outcome.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void send(
      Producer<String, String> producer, String topic, int truth, SplittableRandom random) {
    Payload data = Payload.of(truth);
    Hop hop = hop(topic);
    String value = hop == Hop.COMPACTED && random.nextInt(4) == 0 ? null : data.text();
    try (Scope request = service.enter(data.truth())) {
      producer.send(
          new ProducerRecord<>(topic, "k" + random.nextInt(1000), value),
          (stored, failure) -> {
            if (failure == null) {
              String place = Long.toString(place(stored.partition(), stored.offset()));
              service.recorder().add(Kind.ACKED, hop, topic, data, data.sent(), place);
            } else {
              service.failed(hop, topic, data, failure);
            }
          });
    } catch (RuntimeException e) {
      service.failed(hop, topic, data, e);
    }
  }

  /** Turns each order into a digest, in transactions of which some are made to abort. */
  void digestOrders() {
    GuardedProducer<String, String> producer =
        kafka.producer(
            new StringSerializer(),
            new StringSerializer(),
            Map.of("transactional.id", Rules.DIGESTS));
    producer.initTransactions();
    SplittableRandom random = new SplittableRandom(service.site().seed());
    watch(
        consumer(Rules.ORDERS, Rules.ORDERS)
            .transactions(producer)
            .startBatches(
                BATCH, LINGER, batch -> digest(batch, producer, random.nextInt(50) == 0)));
  }

  // The transaction's commit waits for the sends.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void digest(
      List<ConsumerRecord<String, String>> batch,
      Producer<String, String> producer,
      boolean abort) {
    int truth = handle(batch);
    for (ConsumerRecord<String, String> order : batch) {
      long id = Payload.parse(order.value()).id();
      // The sign tells the judge that no reader may see it.
      Payload digest = new Payload(abort ? -id : id, truth, Event.now());
      producer.send(new ProducerRecord<>(Rules.DIGESTS, order.key(), digest.text()));
    }
    if (abort) {
      producer.flush();
      throw new IllegalStateException("This transaction is meant to abort");
    }
  }

  /** Reads more for each faulty record and then fails, so that its dead letter must cover both. */
  void parkFaulty() {
    watch(
        consumer(Rules.FAULTY, Rules.FAULTY)
            .deadLetters(Rules.LETTERS)
            .startBatches(
                BATCH,
                LINGER,
                batch -> {
                  handle(batch);
                  batch.forEach(record -> service.read(readFor(Payload.parse(record.value()))));
                  throw new IllegalStateException("These records are meant to be parked");
                }));
  }

  private static int readFor(Payload faulty) {
    return Rules.draw(new SplittableRandom(faulty.id()));
  }

  void consumeLettersAndFaiths() {
    consumeSingly(service.name() + "-" + Rules.LETTERS, List.of(Rules.LETTERS, Rules.FAITHS));
  }

  void consumeSingly(String group, List<String> topics) {
    watch(
        consumer(group, topics.toArray(String[]::new))
            .start(
                record -> {
                  take(record);
                  returned = Event.now();
                }));
  }

  /** Consumes in batches, and passes on the categories that a summary of each would have. */
  void consumeBatches(IntConsumer summary, String... topics) {
    watch(
        consumer(service.name(), topics)
            .startBatches(BATCH, LINGER, batch -> summary.accept(handle(batch))));
  }

  /** A consumer that ends, fenced or otherwise, fails the run and is not replaced. */
  // The stage only records.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void watch(GuardedConsumer consumer) {
    consumer
        .ended()
        .whenComplete(
            (none, cause) ->
                service
                    .recorder()
                    .note(Kind.DIED, service.name(), Event.now(), "its consumer ended: " + cause));
  }

  private int handle(List<ConsumerRecord<String, String>> batch) {
    int truth = 0;
    for (int i = 0; i < batch.size(); i++) {
      long now = Event.now();
      if (i > 0 && i == batch.size() / 2 && now > crashAt && now < service.site().crashesEnd()) {
        service.recorder().note(Kind.FAULT, service.name(), now, "MID_BATCH");
        Runtime.getRuntime().halt(ServiceMain.CRASHED_ON_PURPOSE);
      }
      truth |= take(batch.get(i));
    }
    returned = Event.now();
    return truth;
  }

  private int take(ConsumerRecord<String, String> record) {
    Payload sent = record.value() == null ? new Payload(0, 0, 0) : Payload.parse(record.value());
    int more =
        switch (record.topic()) {
          case Rules.LETTERS -> readFor(sent);
          case Rules.FAITHS -> Rules.OF_FAITHS;
          default -> 0;
        };
    Payload data = new Payload(sent.id(), sent.truth() | more, sent.sent());
    Hop hop = hop(record.topic());
    service.delivered(
        hop,
        data,
        returned,
        hop == Hop.TOPIC ? "" : Long.toString(place(record.partition(), record.offset())));
    return data.truth();
  }

  private static Hop hop(String topic) {
    return switch (topic) {
      case Rules.TOPIC -> Hop.TOPIC;
      case Rules.FAULTY, Rules.LETTERS -> Hop.LETTER;
      case Rules.FAITHS -> Hop.COMPACTED;
      default -> Hop.TRANSACTION;
    };
  }

  private ConsumerBuilder<String, String> consumer(String group, String... topics) {
    return kafka
        .consumer(group, new StringDeserializer(), new StringDeserializer())
        .topics(topics)
        // A restarted process takes its old place at once, not after the session's time-out.
        .settings(
            Map.of(
                "group.instance.id",
                service.name(),
                "auto.offset.reset",
                "earliest",
                "isolation.level",
                "read_committed"))
        .onStopped(
            stop ->
                service.recorder().note(Kind.DIED, service.name(), Event.now(), stop.toString()))
        .onBlocked(
            blocked -> {
              int truth = blocked.topic().equals(Rules.FAITHS) ? Rules.OF_FAITHS : 0;
              Payload place =
                  new Payload(place(blocked.partition(), blocked.offset()), truth, Event.now());
              service
                  .recorder()
                  .add(
                      Kind.BLOCKED,
                      hop(blocked.topic()),
                      service.name(),
                      place,
                      place.sent(),
                      blocked.auditId().toString());
            });
  }

  private static long place(int partition, long offset) {
    return offset * 100 + partition;
  }
}
