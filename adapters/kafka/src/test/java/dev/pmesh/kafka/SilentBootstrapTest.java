package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.READ;
import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.admin.Calls;
import dev.pmesh.kafka.internal.client.ClientFields;
import dev.pmesh.kafka.internal.client.SilentBootstrap;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Most bootstrap addresses take a connection and say nothing, as a frozen broker does. */
class SilentBootstrapTest extends KafkaScenario {
  private static final int SILENT = 12;

  /** No timeout of its own takes such a client to another address. */
  private static final Map<String, Object> PATIENT =
      Map.of(
          "socket.connection.setup.timeout.ms", 3_600_000,
          "socket.connection.setup.timeout.max.ms", 3_600_000);

  private String addresses;
  private GuardedKafka kafka;

  @BeforeEach
  void listen() throws IOException {
    addresses = broker.bootstrap();
    for (int i = 0; i < SILENT; i++) {
      var silent = closing(new ServerSocket(0, 200, InetAddress.getLoopbackAddress()));
      addresses += ",127.0.0.1:" + silent.getLocalPort();
    }
    kafka =
        new GuardedKafka(
            mesh.enforcer("worker").boundary(),
            broker.credentials(Role.SERVICE, "worker"),
            addresses);
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void aProducerAndAConsumerFindTheBrokerThatAnswers(String protocol) {
    var producer = closing(kafka.producer(WRITE, WRITE, PATIENT));
    try (Scope scope = zone("worker")) {
      var unused = producer.send(new ProducerRecord<>(events, "a"));
    }
    List<String> seen = new CopyOnWriteArrayList<>();
    closing(
        kafka
            .consumer(group("worker", events), READ, READ)
            .topics(events)
            .settings(PATIENT)
            .settings(Map.of("group.protocol", protocol))
            .start(record -> seen.add(record.value())));
    expect(seen, "a");
  }

  @Test
  void soDoTheClientsOfAKeyedState() {
    var log = new TopicPartition(broker.changelog(1), 0);
    var state = closing(kafka.state(log, Serdes.String(), Serdes.Long()));
    try (Scope scope = zone("worker")) {
      state.put("a", 1L);
      assertThat(state.get("a")).contains(1L);
    }
  }

  @Test
  void aProducerThatNeedsNoIdTriesEveryAddress() throws IOException {
    var producer = amongSilentAddresses(false);
    wrapAndSend(producer);
    until(() -> connections(producer) == SILENT);
  }

  @Test
  void soDoesOneThatAlreadyWaitsForItsId() throws Exception {
    var producer = amongSilentAddresses(true);
    Thread sender = (Thread) ClientFields.read(producer, "ioThread");
    until(
        () ->
            Arrays.stream(sender.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("awaitReady")));
    wrapAndSend(producer);
    until(() -> connections(producer) == SILENT);
  }

  /** One in 13 of these begins with the broker, and so has no wait to end. */
  @RepeatedTest(3)
  void oneThatAlreadyWaitsForItsIdSendsThroughTheBrokerThatAnswers() {
    Map<String, Object> settings =
        new HashMap<>(KafkaSettings.producer(broker.credentials(Role.OPERATOR, "test"), addresses));
    settings.putAll(PATIENT);
    settings.put("request.timeout.ms", 3_600_000);
    settings.put("delivery.timeout.ms", 7_200_000);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    closing(() -> producer.close(Duration.ZERO));
    until(() -> connections(producer) > 0);
    var sent = SilentBrokers.leftBy(producer).send(new ProducerRecord<>(events, "a"));
    assertThat(Calls.await(sent).offset()).isZero();
  }

  @Test
  void theWaitForASilentAddressEndsIfTheBrokersAreAlreadyKnown() throws Exception {
    var settings =
        KafkaSettings.reader(broker.credentials(Role.OPERATOR, "test"), broker.bootstrap());
    settings.putAll(PATIENT);
    var consumer = closing(new KafkaConsumer<>(settings, READ, READ));
    Node known = consumer.partitionsFor(events).get(0).leader();
    var client = (KafkaClient) ClientFields.read(consumer, "delegate", "client", "client");
    var socket = closing(new ServerSocket(0, 200, InetAddress.getLoopbackAddress()));
    Node silent = new Node(-7, "127.0.0.1", socket.getLocalPort());
    var cluster = new Cluster("queue", List.of(known), List.of(), Set.of(), Set.of());

    Runnable stepOut = new SilentBootstrap(client, () -> cluster).reachInside();
    assertThatIOException()
        .isThrownBy(() -> NetworkClientUtils.awaitReady(client, silent, Time.SYSTEM, 60_000));
    assertThat(NetworkClientUtils.awaitReady(client, known, Time.SYSTEM, 60_000)).isTrue();
    stepOut.run();
  }

  @Test
  void theConnectionToAnAddressIsClosedOnceTheBrokersAreKnown() throws IOException {
    var settings =
        KafkaSettings.reader(broker.credentials(Role.OPERATOR, "test"), broker.bootstrap());
    var consumer = closing(new KafkaConsumer<>(settings, READ, READ));
    Node known = consumer.partitionsFor(events).get(0).leader();
    var client = (KafkaClient) ClientFields.read(consumer, "delegate", "client", "client");
    var address = new InetSocketAddress(known.host(), known.port());
    var cluster = new AtomicReference<>(Cluster.bootstrap(List.of(address, address)));
    Node used = cluster.get().nodeById(-1);
    assertThat(NetworkClientUtils.awaitReady(client, used, Time.SYSTEM, 60_000)).isTrue();
    var bootstrap = new SilentBootstrap(client, cluster::get);
    long now = System.currentTimeMillis();
    bootstrap.beforePoll(0, now);
    cluster.set(new Cluster("queue", List.of(known), List.of(), Set.of(), Set.of()));
    bootstrap.beforePoll(0, now + 1);
    assertThat(client.isReady(used, now)).isTrue();
    bootstrap.beforePoll(0, now + 60_000);
    assertThat(client.isReady(used, now)).isFalse();
  }

  private KafkaProducer<String, String> amongSilentAddresses(boolean idempotent)
      throws IOException {
    List<ServerSocket> sockets = new ArrayList<>();
    for (int i = 0; i < SILENT; i++) {
      sockets.add(new ServerSocket(0, 200, InetAddress.getLoopbackAddress()));
    }
    Map<String, Object> settings = new HashMap<>(PATIENT);
    settings.put(
        "bootstrap.servers", sockets.stream().map(s -> "127.0.0.1:" + s.getLocalPort()).toList());
    settings.put("enable.idempotence", idempotent);
    settings.put("request.timeout.ms", 3_600_000);
    settings.put("max.block.ms", 1);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    closing(() -> producer.close(Duration.ZERO));
    // These close first, which ends the sender's wait.
    sockets.forEach(this::closing);
    return producer;
  }

  private void wrapAndSend(KafkaProducer<String, String> producer) {
    var unused = SilentBrokers.leftBy(producer).send(new ProducerRecord<>(events, "a"));
  }

  private static int connections(KafkaProducer<?, ?> producer) {
    return producer.metrics().entrySet().stream()
        .filter(metric -> metric.getKey().name().equals("connection-count"))
        .mapToInt(metric -> ((Number) metric.getValue().metricValue()).intValue())
        .sum();
  }
}
