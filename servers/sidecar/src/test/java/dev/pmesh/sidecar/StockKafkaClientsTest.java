package dev.pmesh.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.protocol.audit.FlowCount;
import dev.pmesh.protocol.audit.Tally;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.BuiltInDslStoreSuppliers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** confluent-kafka and Kafka Streams behind a sidecar, between guarded producers and consumers. */
class StockKafkaClientsTest extends BrokerScenario {
  @Test
  void whatAProgramProducesCarriesWhatItHasConsumed() throws Exception {
    String out = broker.topic("out");
    String ads = broker.topic("ads");
    Rig.Running model =
        python(
            "model",
            """
        source, out, ads = sys.argv[1:]
        producer = Producer({**brokers, 'enable.idempotence': True, 'compression.type': 'zstd'})
        send(producer, ads, 'before')
        print([(each.key(), each.value(), each.headers()) for each in read(source, 1)])
        send(producer, ads, 'after')
        send(producer, out, 'score', None, headers={'trace': 'a'})
        """,
            topicWith("faith"),
            out,
            ads);
    assertThat(model.lines())
        .containsExactly("sent", "[(b'ann', b'faith', None)]", "POLICY_VIOLATION", "sent");
    assertThat(read(out, 2)).containsExactly("score [religion]", "null [religion]");
    assertThat(broker.brokers.ends(List.of(ads)).values()).containsExactly(1L);
    assertThat(blockedDestinations()).containsOnly(ads);
  }

  @Test
  void aForbiddenRecordIsAuditedAndSkippedAndTheOthersKeepTheirOffsets() throws Exception {
    String topic = topicWith("faith", "open", "faith", "town", "birth", "faith", "town");
    assertThat(
            python(
                    "ads",
                    "for each in read(sys.argv[1], 3): print(each.offset(), each.value().decode())",
                    topic)
                .lines())
        .containsExactly("1 open", "3 town", "6 town");
    assertThat(mesh.audit().toString())
        .contains(topic + "-0@0", topic + "-0@2", topic + "-0@4", topic + "-0@5");
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(mesh.tallies())
                    .flatMap(Tally::flows)
                    .anyMatch(
                        flow ->
                            flow.source().endsWith(topic)
                                && flow.outcome() == FlowCount.Outcome.ALLOWED));
  }

  @Test
  void aJobThatIsCutOffDoesNotAuditItsRecordsAtEachRetry() throws Exception {
    String topic = topicWith("faith");
    Rig.Running job =
        python(
            "job",
            """
        print(len(read(sys.argv[1], 1)))
        consumer = Consumer({**brokers, 'group.id': input()})
        consumer.assign([TopicPartition(sys.argv[1], 0, 0)])
        while True: consumer.poll()
        """,
            topic);
    assertThat(job.line()).isEqualTo("1");
    mesh.apply(TIGHTER);
    job.tell("again");
    await().atMost(PATIENCE).until(() -> blockedDestinations().size() >= 4);
    assertThat(mesh.audit().toString()).doesNotContain(topic + "-0@0");
  }

  @Test
  void aWithdrawalStopsARecordThatWasAlreadyScreened() throws Exception {
    mesh.apply(POLICY + "consent: {ads: opt_out}\nsubjects: {\"topic:t-*\": key}\n");
    String topic = topicWith("faith");
    try (var producer =
        broker.guard(gateway).producer(new StringSerializer(), new StringSerializer())) {
      for (char member : "abcdefghijkl".toCharArray()) {
        request(
            "town", () -> producer.send(new ProducerRecord<>(topic, "" + member, "Oslo")).get());
      }
    }
    mesh.stallAudit();
    Rig.Running ads =
        python("ads", "print(b''.join(each.key() for each in read(sys.argv[1], 11)))", topic);
    await().atMost(PATIENCE).until(() -> isRunning("Denial.await"));
    mesh.withdraw("c", "ads");
    mesh.restoreAudit();
    assertThat(ads.lines()).containsExactly("b'abdefghijkl'");
  }

  @Test
  void aTransactionCommitsOnlyIfItsRecordsHaveTheLabelOfItsCommit() throws Exception {
    String out = broker.topic("out");
    Rig.Running model =
        python(
            "model",
            """
        source, out = sys.argv[1:]
        producer = Producer({**brokers, 'transactional.id': out})
        producer.init_transactions()
        producer.begin_transaction()
        send(producer, out, 'first')
        read(source, 1)
        try:
            producer.commit_transaction()
        except KafkaException as e:
            print('abort:', e.args[0].txn_requires_abort())
            producer.abort_transaction()
        producer.begin_transaction()
        send(producer, out, 'second')
        producer.commit_transaction()
        print(read(out, 1)[0].value().decode())
        """,
            topicWith("faith"),
            out);
    assertThat(model.lines()).containsExactly("sent", "abort: True", "sent", "second");
    assertThat(read(out, 1)).containsExactly("second [religion]");
  }

  @Test
  void aRecordWithARequestsTokenHasThatRequestsLabel() throws Exception {
    String out = broker.topic("out");
    Sidecar sidecar = rig.sidecar(mesh, "scorer");
    broker.behind(sidecar);
    String script =
        """
        producer = Producer(brokers)
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                token = {} if self.path == '/bare' else {'pmesh-token': self.headers['Pmesh-Token']}
                send(producer, sys.argv[1], self.path, headers=token)
                self.send_response(200)
                self.end_headers()
        server = http.server.HTTPServer(('127.0.0.1', 0), Handler)
        print(server.server_port)
        server.serve_forever()
        """;
    int port =
        rig.python(sidecar.environment(), "confluent_kafka, http.server", CLIENTS + script, out)
            .port();
    URI uri = URI.create("https://127.0.0.1:" + sidecar.serveHttp(Rig.ANY_PORT, port));
    MeshHttpClient client = MeshHttpClient.newBuilder(gateway).service("scorer", uri).build();
    for (String path : List.of("/faith", "/rain", "/bare")) {
      request(
          path.equals("/faith") ? "faith" : "open",
          () -> Rig.post(client, uri.resolve(path), HttpRequest.BodyPublishers.noBody()));
    }
    assertThat(read(out, 3)).containsExactly("/faith [religion]", "/rain []", "/bare [religion]");
  }

  @Test
  void fullBatchesStillFitOnceTheyHaveLabels() throws Exception {
    Rig.Running model =
        python(
            "model",
            """
        values = [b'%090d' % i for i in range(30000)]
        send(Producer({**brokers, 'enable.idempotence': True, 'linger.ms': 60000}), sys.argv[1], *values)
        print([each.value() for each in read(sys.argv[1], len(values))] == values)
        """,
            broker.topic("bulk"));
    assertThat(model.lines()).containsExactly("sent", "True");
  }

  @Test
  void anOffsetsMetadataHasALabelToo() throws Exception {
    TopicPartition partition = new TopicPartition(topicWith("faith"), 0);
    List<OffsetAndMetadata> seen = new ArrayList<>();
    for (String service : List.of("model", "matcher", "ads")) {
      Map<String, Object> settings =
          Map.of(
              "bootstrap.servers",
              broker.behind(rig.sidecar(mesh, service)),
              "group.id",
              partition.topic(),
              "auto.offset.reset",
              "earliest",
              "enable.auto.commit",
              false);
      try (var consumer =
          new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
        if (service.equals("model")) {
          consumer.assign(List.of(partition));
          consumer.commitSync(
              Map.of(
                  partition,
                  new OffsetAndMetadata(1, consumer.poll(PATIENCE).iterator().next().value())));
        }
        seen.add(consumer.committed(Set.of(partition)).get(partition));
      }
    }
    assertThat(seen)
        .extracting(each -> each.offset() + " " + each.metadata())
        .containsExactly("1 faith", "1 faith", "1 ");
    assertThat(blockedDestinations()).containsOnly("ads");
  }

  @Test
  void kafkaStreamsCountsAndRestoresItsStateUnderTheLabel(@TempDir Path dir) throws Exception {
    String in = topicWith("faith");
    String out = broker.topic("out");
    broker.brokers.createTopics(Map.of(in + "-counts-changelog", 1));
    try (KafkaStreams first = count(in, out, dir.resolve("first"))) {
      assertThat(read(out, 1)).containsExactly("1 [religion]");
    }
    try (var producer =
        broker.guard(gateway).producer(new StringSerializer(), new StringSerializer())) {
      request("open", () -> producer.send(new ProducerRecord<>(in, "ann", "rain")).get());
    }
    // The service is stateless, so this run has the label only from its changelog and its offsets.
    try (KafkaStreams second = count(in, out, dir.resolve("second"))) {
      assertThat(read(out, 1)).containsExactly("2 [religion]");
    }
  }

  @Test
  void kafkaStreamsGoesOnAfterACommitThatItsLabelHasOutgrown(@TempDir Path dir) throws Exception {
    String in = topicWith("open");
    String out = broker.topic("out");
    broker.brokers.createTopics(Map.of(in + "-counts-changelog", 1));
    Map<String, Object> slow = Map.of("commit.interval.ms", 5000, "statestore.cache.max.bytes", 0);
    try (KafkaStreams streams = count(in, out, dir, slow);
        var producer =
            broker.guard(gateway).producer(new StringSerializer(), new StringSerializer());
        var uncommitted = rawReader(out)) {
      await()
          .pollInSameThread()
          .atMost(PATIENCE)
          .until(() -> !uncommitted.poll(Duration.ofMillis(50)).isEmpty());
      request("faith", () -> producer.send(new ProducerRecord<>(in, "ann", "quaker")).get());
      assertThat(read(out, 2)).hasSize(2).last().isEqualTo("2 [religion]");
    }
  }

  /** Sees a transaction's records before its commit. */
  private KafkaConsumer<String, String> rawReader(String topic) throws IOException {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.behind(rig.sidecar(mesh, "matcher")),
            "auto.offset.reset",
            "earliest");
    var reader = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    reader.assign(List.of(new TopicPartition(topic, 0)));
    return reader;
  }

  private KafkaStreams count(String in, String out, Path dir) throws IOException {
    return count(in, out, dir, Map.of());
  }

  private KafkaStreams count(String in, String out, Path dir, Map<String, Object> more)
      throws IOException {
    StreamsBuilder builder = new StreamsBuilder();
    builder.stream(in)
        .groupByKey()
        .count(Materialized.as("counts"))
        .toStream()
        .mapValues(count -> "" + count)
        .to(out);
    Properties settings = new Properties();
    settings.putAll(
        Map.of(
            "bootstrap.servers",
            broker.behind(rig.sidecar(mesh, "scorer")),
            "application.id",
            in,
            "group.instance.id",
            "only",
            "processing.guarantee",
            "exactly_once_v2",
            "producer.transaction.timeout.ms",
            "60000",
            "state.dir",
            dir.toString(),
            "dsl.store.suppliers.class",
            BuiltInDslStoreSuppliers.InMemoryDslStoreSuppliers.class,
            "default.key.serde",
            Serdes.StringSerde.class,
            "default.value.serde",
            Serdes.StringSerde.class));
    settings.putAll(more);
    KafkaStreams streams = new KafkaStreams(builder.build(), settings);
    streams.start();
    return streams;
  }
}
