package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.internal.client.ClientFields;
import dev.pmesh.protocol.tls.Role;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class HomeBrokerTest extends KafkaScenario {
  private final AtomicBoolean armed = new AtomicBoolean();
  private final AtomicBoolean sent = new AtomicBoolean();
  private final AtomicInteger wakeUps = new AtomicInteger();
  private final CompletableFuture<Void> waiting = new CompletableFuture<>();
  private final CompletableFuture<Void> answered = new CompletableFuture<>();

  @Test
  void aNewBatchWakesNobodyWhileARequestIsOutAndGoesWithTheAnswer() {
    String other = broker.topic("other", 1);
    var settings =
        KafkaSettings.producer(broker.credentials(Role.OPERATOR, "test"), broker.bootstrap());
    settings.put(KafkaSettings.HOME_BROKER, 0);
    var producer =
        closing(SilentBrokers.leftBy(tapped(new KafkaProducer<>(settings, WRITE, WRITE))));
    closing(() -> answered.complete(null));
    Calls.await(producer.send(new ProducerRecord<>(events, "first")));
    Calls.await(producer.send(new ProducerRecord<>(other, "first")));
    // At least so long, the connection that it started with still counts as used.
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(1100));

    armed.set(true);
    var out = producer.send(new ProducerRecord<>(events, "out"));
    waiting.join();
    wakeUps.set(0);
    var behind = producer.send(new ProducerRecord<>(other, "behind"));
    assertThat(wakeUps).hasValue(0);
    answered.complete(null);
    assertThat(Calls.await(out).offset()).isEqualTo(1);
    assertThat(Calls.await(behind).offset()).isEqualTo(1);
  }

  /** Counts wake-ups, and once armed, holds the poll that follows a request. */
  private KafkaProducer<String, String> tapped(KafkaProducer<String, String> producer) {
    Object sender = ClientFields.read(producer, "sender");
    Object real = ClientFields.read(sender, "client");
    KafkaClient tap =
        Reflection.newProxy(
            KafkaClient.class,
            (proxy, method, args) -> {
              if (method.getName().equals("wakeup")) {
                wakeUps.incrementAndGet();
              } else if (method.getName().equals("send")) {
                sent.set(armed.get());
              } else if (method.getName().equals("poll") && sent.get()) {
                waiting.complete(null);
                answered.join();
              }
              return method.invoke(real, args);
            });
    ClientFields.write(sender, "client", tap);
    return producer;
  }
}
