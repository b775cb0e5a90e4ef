package dev.pmesh.examples.kafka;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.GuardedConsumer;
import dev.pmesh.kafka.GuardedKafka;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** One service publishes profile edits, and others read those that they may have. */
public final class ProfileEvents {
  private ProfileEvents() {}

  /** Publishes two edits, each under the label that the policy gives its entry route. */
  public static void publish(Enforcer enforcer, String brokers)
      throws ExecutionException, InterruptedException {
    GuardedKafka kafka = new GuardedKafka(enforcer, brokers);
    try (Producer<String, String> producer =
        kafka.producer(new StringSerializer(), new StringSerializer())) {
      try (Scope request = enforcer.enter("edit-faith")) {
        producer.send(new ProducerRecord<>("member-events", "ann", "faith=quaker")).get();
      }
      try (Scope request = enforcer.enter("edit-profile")) {
        producer.send(new ProducerRecord<>("member-events", "ann", "hobby=chess")).get();
      }
    }
  }

  /** Passes on, in batches, the edits that the enforcer's service may have. */
  public static GuardedConsumer subscribe(
      Enforcer enforcer, String brokers, Consumer<String> edits) {
    return new GuardedKafka(enforcer, brokers)
        .consumer(enforcer.service(), new StringDeserializer(), new StringDeserializer())
        .topics("member-events")
        .startBatches(
            500, Duration.ofMillis(20), batch -> batch.forEach(edit -> edits.accept(edit.value())));
  }
}
