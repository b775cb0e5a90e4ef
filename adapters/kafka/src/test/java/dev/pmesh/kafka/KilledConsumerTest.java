package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.Child;
import dev.pmesh.stores.Jvm;
import dev.pmesh.testkit.TestMesh;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Deserializer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process copies two batches to another topic, and is killed at one point on the way. */
class KilledConsumerTest extends KafkaScenario {
  /** Here matchmaking may not have a member's age, so the first batch has a block in it. */
  private static final String STRICT =
      POLICY.replace("product, allow: [\"*\"]", "product, allow: []");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "read a",
        "read faith",
        "begun a",
        "sent a",
        "sent faith",
        "blocked",
        "begun b",
        "sent b"
      })
  void everyRecordComesAgainWithItsOwnLabel(String point, @TempDir Path dir) {
    mesh.apply(STRICT);
    String out = broker.topic("out", 1);
    emit("a");
    emit("41", "age");
    emit("faith", RELIGION);
    emit("b");
    emit("Oslo", "city");
    String credentials = broker.credentials(Role.SERVICE, "matchmaking").dir().toString();
    List<String> args = List.of(credentials, broker.bootstrap(), events, out, point);
    try (Child doomed =
        Child.start(
            Jvm.launch(
                "copier",
                dir,
                96,
                List.of("-Djava.io.tmpdir=" + dir),
                Doomed.class.getName(),
                args))) {
      doomed.await(
          "the point", Duration.ofMinutes(2), () -> doomed.logTail().contains("at the point"));
    }
    assertThat(broker.committed(events, events))
        .isIn(point.endsWith(" b") ? List.of(0L, 3L) : List.of(0L));

    closing(copier(kafka("matchmaking"), producer("matchmaking"), events, out, reached -> {}));
    List<String> copies = watch("worker", out);
    until(() -> copies.contains("Oslo [city]"));
    assertThat(copies).containsOnly("a [religion]", "faith [religion]", "b [city]", "Oslo [city]");
  }

  private static GuardedConsumer copier(
      GuardedKafka kafka,
      GuardedProducer<String, String> producer,
      String from,
      String to,
      Consumer<String> reach) {
    Deserializer<String> values =
        (topic, bytes) -> {
          String value = READ.deserialize(topic, bytes);
          reach.accept("read " + value);
          return value;
        };
    return kafka
        .consumer(from, READ, values)
        .topics(from)
        .settings(QUICK)
        .settings(Map.of("group.instance.id", "copier"))
        .onBlocked(blocked -> reach.accept("blocked"))
        .startBatches(
            2,
            Duration.ofHours(1),
            batch -> {
              reach.accept("begun " + batch.get(0).value());
              for (ConsumerRecord<String, String> record : batch) {
                producer.send(new ProducerRecord<>(to, record.value())).get();
                reach.accept("sent " + record.value());
              }
            });
  }

  /** Stands still at the point, for the test to kill. */
  static final class Doomed {
    private Doomed() {}

    public static void main(String[] args) {
      GuardedKafka kafka =
          new GuardedKafka(
              TestMesh.start(STRICT).enforcer("matchmaking").boundary(),
              Credentials.load(Path.of(args[0])),
              args[1]);
      copier(
          kafka,
          kafka.producer(WRITE, WRITE),
          args[2],
          args[3],
          reached -> {
            if (reached.equals(args[4])) {
              System.out.println("at the point");
              new CompletableFuture<Void>().join();
            }
          });
    }
  }
}
