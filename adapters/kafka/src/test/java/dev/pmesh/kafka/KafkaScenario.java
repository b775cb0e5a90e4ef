package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.admin.TopicAdmin;
import dev.pmesh.kafka.internal.call.Membership;
import dev.pmesh.kafka.internal.client.ClientFields;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.TestMesh;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.slf4j.LoggerFactory;

/** The setting of the Kafka tests: religion may reach matchmaking, and never ads. */
@ExtendWith(SharedBroker.Starter.class)
@Timeout(240)
abstract class KafkaScenario {
  static final String RELIGION = "religion";
  static final String POLICY =
      """
      purposes: [matchmaking, ads, training]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
        city: {owner: geo, allow: ["*"]}
        age: {owner: product, allow: ["*"]}
      combinations:
        - {all_of: [city, age], deny: [training]}
      destinations:
        gateway: {kind: service, carrier: true}
        worker: {kind: service, carrier: true}
        matchmaking: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        trainer: {kind: service, purposes: [training]}
        "t-*": {kind: topic, carrier: true}
        "t-ads-*": {kind: topic, purposes: [ads]}
      sources:
        entry: []
      """;

  /** The policy, with a compacted topic whose label is religion. */
  static String compacting(String topic) {
    return POLICY.replace(
        "sources:",
        "  %1$s: {kind: topic, carrier: true, compacted: true}\nsources:\n  %1$s: [religion]"
            .formatted(topic));
  }

  final SharedBroker broker = SharedBroker.get();
  final List<String> decisions = new CopyOnWriteArrayList<>();
  private final Deque<AutoCloseable> open = new ArrayDeque<>();
  TestMesh mesh;
  String events;
  GuardedProducer<String, String> gateway;

  @BeforeEach
  void startMesh() {
    mesh = closing(TestMesh.start(POLICY));
    events = broker.topic("events", 1);
    gateway = producer("gateway");
  }

  @AfterEach
  void stopAll() throws Exception {
    mesh.restoreAudit();
    while (!open.isEmpty()) {
      open.pop().close();
    }
  }

  <T extends AutoCloseable> T closing(T resource) {
    open.push(resource);
    return resource;
  }

  GuardedKafka kafka(String service) {
    return broker.guard(mesh.enforcer(service));
  }

  GuardedProducer<String, String> producer(String service) {
    return closing(kafka(service).producer(WRITE, WRITE));
  }

  /** The worker's producer for transactions, ready to begin one. */
  GuardedProducer<String, String> transactional(Map<String, ?> overrides) {
    Map<String, Object> settings = new HashMap<>(overrides);
    settings.putIfAbsent("transactional.id", events);
    var producer = closing(kafka("worker").producer(WRITE, WRITE, settings));
    producer.initTransactions();
    return producer;
  }

  /** Stands for a look-up of a member's faith. */
  void readReligion() {
    Zone.current().join(mesh.label(RELIGION), "profiles");
  }

  void awaitCommitted(long offset) {
    until(() -> broker.committed(group("worker", events), events) == offset);
  }

  /** Requires this offset, once the consumer waits inside a call or has had rounds to commit in. */
  void assertHeldAt(long offset, GuardedConsumer consumer) {
    Thread thread = (Thread) ClientFields.read(consumer, "thread");
    var member = (Membership) ClientFields.read(consumer, "loop", "membership");
    long polls = member.polls();
    until(
        () ->
            isWaitingForACall(thread)
                || (member.polls() > polls + 2
                    && !(boolean) ClientFields.read(consumer, "loop", "lanes", "committing")));
    assertThat(broker.committed(group("worker", events), events)).isEqualTo(offset);
  }

  private static boolean isWaitingForACall(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getClassName().endsWith(".call.Wait"));
  }

  /** Collects what the adapter logs, each with its exception's message. */
  List<String> errors() {
    return logOf("dev.pmesh.kafka");
  }

  List<String> logOf(String logger) {
    List<String> lines = new CopyOnWriteArrayList<>();
    var appender =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            var thrown = event.getThrowableProxy();
            lines.add(
                event.getFormattedMessage() + (thrown == null ? "" : " " + thrown.getMessage()));
          }
        };
    var adapter = (Logger) LoggerFactory.getLogger(logger);
    appender.start();
    adapter.addAppender(appender);
    closing(() -> adapter.detachAppender(appender));
    return lines;
  }

  /** A member of the service's group for this test. */
  ConsumerBuilder<String, String> consumer(String service, String topic) {
    return kafka(service).consumer(group(service, topic), READ, READ).topics(topic).settings(QUICK);
  }

  /** Closing a consumer waits for its last fetch. */
  static final Map<String, Object> QUICK = Map.of("fetch.max.wait.ms", 50);

  static String group(String service, String topic) {
    return service + "." + topic;
  }

  /** Collects what a service is given, each value followed by its zone's categories. */
  List<String> watch(String service, String topic) {
    List<String> seen = new CopyOnWriteArrayList<>();
    closing(consumer(service, topic).start(record -> seen.add(labelled(record.value()))));
    return seen;
  }

  String labelled(Object value) {
    return value + " " + mesh.policy().categories(Zone.current().label());
  }

  static List<String> values(List<ConsumerRecord<String, String>> batch) {
    return batch.stream().map(ConsumerRecord::value).toList();
  }

  Scope zone(String service, String... categories) {
    return mesh.enforcer(service).enter("entry", mesh.label(categories));
  }

  void emit(String value, String... categories) {
    emit(new ProducerRecord<>(events, "key", value), categories);
  }

  void emit(ProducerRecord<String, String> record, String... categories) {
    try (Scope scope = zone("gateway", categories)) {
      Calls.await(gateway.send(record));
    }
  }

  TopicAdmin admin(String topic) {
    return new TopicAdmin(broker.brokers, mesh.registry(), decisions::add, topic);
  }

  List<String> auditedRules() {
    return mesh.audit().stream().map(AuditEvent::rule).toList();
  }

  static void until(Callable<Boolean> condition) {
    Awaitility.await()
        .pollInterval(Duration.ofMillis(20))
        .atMost(Duration.ofSeconds(90))
        .until(condition);
  }

  /** Waits for that many, then requires exactly these. */
  static void expect(List<String> seen, String... values) {
    until(() -> seen.size() >= values.length);
    assertThat(seen).containsExactly(values);
  }

  static void forAWhile(Callable<Boolean> holds) {
    Awaitility.await()
        .during(Duration.ofMillis(700))
        .atMost(Duration.ofSeconds(90))
        .failFast(() -> !holds.call())
        .until(() -> true);
  }
}
