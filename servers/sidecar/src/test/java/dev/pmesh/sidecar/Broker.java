package dev.pmesh.sidecar;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.kafka.Borrowed;
import dev.pmesh.kafka.GuardedKafka;
import dev.pmesh.kafka.KafkaSettings;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** One real broker for a class's tests, which keep apart by their topics' names. */
final class Broker implements AutoCloseable {
  static final String TOPICS = "\"t-*\": {kind: topic, carrier: true}";

  private final Credentials service;
  private final Credentials operator;
  private final LocalKafka kafka;
  private final AtomicInteger names = new AtomicInteger();
  final Brokers brokers;

  Broker(Path dir) throws IOException {
    Authority authority = Authority.open(dir.resolve("ca"));
    Function<Identity, Credentials> issuer =
        id -> authority.issue(id, dir.resolve("of-" + id.name()));
    service = issuer.apply(new Identity(Role.SERVICE, "any"));
    operator = issuer.apply(new Identity(Role.OPERATOR, "test"));
    kafka = LocalKafka.start(dir, 1, issuer);
    brokers = Brokers.connect(operator, kafka.bootstrap());
    brokers.awaitReady(1, Duration.ofMinutes(3));
    openAll();
  }

  /** Opens each topic to every service. */
  void openAll() {
    brokers.applyAcls(
        Policy.EMPTY.next(
            "{purposes: [any], categories: {any: {owner: test}}, destinations: {" + TOPICS + "}}"));
  }

  String topic(String kind) {
    String name = "t-" + kind + "-" + names.incrementAndGet();
    brokers.createTopics(Map.of(name, 1));
    return name;
  }

  GuardedKafka guard(Enforcer enforcer) {
    return Borrowed.guard(enforcer, service, kafka.bootstrap());
  }

  /** Opens a sidecar's port for this broker, and gives its address. */
  String behind(Sidecar sidecar) throws IOException {
    return behind(sidecar, 0);
  }

  String behind(Sidecar sidecar, int port) throws IOException {
    sidecar.kafka(port, kafka.bootstrap(), service);
    return sidecar.environment().get("KAFKA_BOOTSTRAP_SERVERS");
  }

  /** How Java's client reaches the broker with no sidecar, which only an operator can. */
  Map<String, Object> directly() {
    return KafkaSettings.client(operator, kafka.bootstrap());
  }

  /** The same for librdkafka. */
  Map<String, Object> directlyFromC() {
    return Map.of(
        "bootstrap.servers", kafka.bootstrap(),
        "security.protocol", "SSL",
        "ssl.endpoint.identification.algorithm", "none",
        "ssl.ca.location", operator.caFile(),
        "ssl.certificate.location", operator.certFile(),
        "ssl.key.location", operator.keyFile());
  }

  /** Sends past every guard, which only an operator can. */
  long sendRaw(ProducerRecord<String, String> record) throws Exception {
    try (var raw =
        new KafkaProducer<>(
            KafkaSettings.producer(operator, kafka.bootstrap()),
            new StringSerializer(),
            new StringSerializer())) {
      return raw.send(record).get().offset();
    }
  }

  @Override
  public void close() {
    try (kafka) {
      brokers.close();
    }
  }
}
