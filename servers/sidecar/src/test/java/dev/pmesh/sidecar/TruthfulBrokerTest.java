package dev.pmesh.sidecar;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.stores.Ports;
import java.io.DataInputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** To a stock client, a sidecar is a broker that holds only the permitted records. */
class TruthfulBrokerTest extends BrokerScenario {
  private KafkaConsumer<String, String> consumer(String address, String topic) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            address,
            "auto.offset.reset",
            "earliest",
            "metadata.recovery.strategy",
            "none",
            "fetch.max.wait.ms",
            50);
    var consumer =
        rig.keep(new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer()));
    consumer.assign(List.of(new TopicPartition(topic, 0)));
    return consumer;
  }

  private static String next(KafkaConsumer<String, String> consumer) {
    return await()
        .pollInSameThread()
        .atMost(Duration.ofMinutes(1))
        .until(() -> consumer.poll(Duration.ofSeconds(1)), records -> !records.isEmpty())
        .iterator()
        .next()
        .value();
  }

  private void emit(String topic, String route, long timestamp) throws Exception {
    try (var producer =
        broker.guard(gateway).producer(new StringSerializer(), new StringSerializer())) {
      request(
          route,
          () -> producer.send(new ProducerRecord<>(topic, 0, timestamp, "ann", route)).get());
    }
  }

  @Test
  void aSearchByTimeFindsOnlyPermittedRecords() throws Exception {
    String topic = broker.topic("times");
    var partition = new TopicPartition(topic, 0);
    long now = System.currentTimeMillis();
    List<String> routes = List.of("faith", "open", "faith", "town", "faith");
    for (int i = 0; i < routes.size(); i++) {
      emit(topic, routes.get(i), now + i);
    }

    for (String service : List.of("ads", "model")) {
      String address = broker.behind(rig.sidecar(mesh, service));
      var consumer = consumer(address, topic);
      List<String> found = new ArrayList<>();
      for (int i = 0; i < routes.size(); i++) {
        var first = consumer.offsetsForTimes(Map.of(partition, now + i)).get(partition);
        found.add(first == null ? "none" : first.offset() + "@" + (first.timestamp() - now));
      }
      try (Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", address))) {
        var newest =
            admin
                .listOffsets(Map.of(partition, OffsetSpec.maxTimestamp()))
                .partitionResult(partition)
                .get();
        found.add(newest.offset() + "@" + (newest.timestamp() - now));
      }
      assertThat(String.join(" ", found))
          .isEqualTo(
              service.equals("ads") ? "1@1 1@1 3@3 3@3 none 3@3" : "0@0 1@1 2@2 3@3 4@4 4@4");
    }
    assertThat(
            python("model", "send(Producer(brokers), sys.argv[1], 'times')", broker.topic("ads"))
                .lines())
        .containsExactly("POLICY_VIOLATION");
  }

  @Test
  void aProbeStopsNoReader() throws Exception {
    String topic = broker.topic("probed");
    broker.sendRaw(new ProducerRecord<>(topic, "pmesh.probe", null));
    emit(topic, "open", System.currentTimeMillis());

    assertThat(next(consumer(broker.behind(rig.sidecar(mesh, "ads")), topic))).isEqualTo("open");
    assertThat(blockedDestinations()).isEmpty();
  }

  @Test
  void answersWithOnlyForbiddenRecordsUpsetNoClient() throws Exception {
    String topic = topicWith("open");
    Rig.Running ads =
        python(
            "ads",
            """
        consumer = Consumer({**brokers, 'group.id': sys.argv[1]})
        consumer.assign([TopicPartition(sys.argv[1], 0, 0)])
        for _ in range(2):
            record = consumer.poll()
            print(record.error() or record.value().decode())
        """,
            topic);
    assertThat(ads.line()).isEqualTo("open");
    for (int i = 1; i <= 15; i++) {
      int blocks = i;
      emit(topic, "faith", System.currentTimeMillis());
      await().atMost(PATIENCE).until(() -> blockedDestinations().size() >= blocks);
    }
    emit(topic, "town", System.currentTimeMillis());
    assertThat(ads.line()).isEqualTo("town");
  }

  @Test
  void anAnswerKeepsToTheClientsLimitOnceUnpacked() throws Exception {
    Rig.Running model =
        python(
            "model",
            """
        values = [b'%02d' % i * 35000 for i in range(60)]
        send(Producer({**brokers, 'compression.type': 'zstd', 'batch.num.messages': 1}), sys.argv[1], *values)
        def fail(error):
            if 'response size' in error.str():
                os._exit(1)
        consumer = Consumer({**brokers, 'group.id': sys.argv[1], 'fetch.max.bytes': 1000000, 'receive.message.max.bytes': 1000512, 'error_cb': fail})
        consumer.assign([TopicPartition(sys.argv[1], 0, 0)])
        print(sorted(consumer.poll().value() for _ in values) == values)
        """,
            broker.topic("packed"));
    assertThat(model.lines()).containsExactly("sent", "True");
  }

  @Test
  void aLongLabelMakesNoBatchTooLarge() throws Exception {
    List<String> names = IntStream.range(0, 1600).mapToObj(i -> "c" + i).toList();
    String some = IntStream.range(0, 160).mapToObj(i -> names.get(10 * i)).collect(joining(", "));
    mesh.apply(
        POLICY.replace(
                "categories:\n",
                names.stream()
                    .map("  %s: {owner: geo, allow: [matchmaking]}\n"::formatted)
                    .collect(joining("", "categories:\n", "")))
            + "  model: ["
            + some
            + "]\n");
    Rig.Running model =
        python(
            "model",
            """
        values = [b'%023d' % i for i in range(10000)]
        producer = Producer({**brokers, 'enable.idempotence': True, 'linger.ms': 60000})
        send(producer, sys.argv[1], b'first')
        send(producer, sys.argv[1], *values)
        print([each.value() for each in read(sys.argv[1], 1 + len(values))][1:] == values)
        """,
            broker.topic("long"));
    assertThat(List.of(model.line(), model.line())).containsOnly("sent");
    assertThat(model.lines()).containsExactly("True");
  }

  @Test
  void theBrokersHaveTheSameAddressesUnderTheNextSidecar() throws Exception {
    String topic = topicWith("open");
    Sidecar first = rig.sidecar(mesh, "model");
    int port = Ports.free();
    var consumer = consumer(broker.behind(first, port), topic);
    assertThat(next(consumer)).isEqualTo("open");

    first.close();
    broker.behind(rig.sidecar(mesh, "model"), port);
    emit(topic, "town", System.currentTimeMillis());

    assertThat(next(consumer)).isEqualTo("town");
  }

  /** Asks as a client does that has had no answer yet, and gives the first final one. */
  private static Errors commit(
      String address, TransactionDescription open, String id, int version) {
    var header = new RequestHeader(ApiKeys.END_TXN, (short) version, "test", 1);
    var end =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(open.producerId())
            .setProducerEpoch((short) open.producerEpoch())
            .setCommitted(true);
    byte[] request =
        Utils.toArray(
            RequestUtils.serialize(
                header.data(), header.headerVersion(), end, header.apiVersion()));
    Callable<Errors> once =
        () -> {
          try (var socket =
              new Socket(
                  InetAddress.getLoopbackAddress(), HostAndPort.fromString(address).getPort())) {
            socket.getOutputStream().write(Bytes.concat(Ints.toByteArray(request.length), request));
            var in = new DataInputStream(socket.getInputStream());
            return ((EndTxnResponse)
                    AbstractResponse.parseResponse(
                        ByteBuffer.wrap(in.readNBytes(in.readInt())), header))
                .error();
          }
        };
    return await().atMost(PATIENCE).until(once, error -> error != Errors.CONCURRENT_TRANSACTIONS);
  }

  @ParameterizedTest
  @CsvSource({"true, 5, NONE", "false, 5, TRANSACTION_ABORTABLE", "false, 3, UNKNOWN_PRODUCER_ID"})
  void theNextSidecarTellsHowATransactionReallyEnded(boolean committed, int version, Errors told)
      throws Exception {
    String topic = broker.topic("charges");
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.behind(rig.sidecar(mesh, "model")),
            "transactional.id",
            topic);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    rig.<AutoCloseable>keep(() -> producer.close(Duration.ZERO));
    producer.initTransactions();
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(topic, "charge")).get();
    var open = broker.brokers.admin().describeTransactions(List.of(topic)).description(topic).get();
    if (committed) {
      producer.commitTransaction();
    }

    assertThat(commit(broker.behind(rig.sidecar(mesh, "model")), open, topic, version))
        .isEqualTo(told);

    emit(topic, "open", System.currentTimeMillis());
    assertThat(read(topic, 1)).first().isEqualTo(committed ? "charge []" : "open []");
  }

  @Test
  void aRequestsTransactionIsJudgedByThatRequest() throws Exception {
    String out = broker.topic("out");
    Sidecar sidecar = rig.sidecar(mesh, "scorer");
    broker.behind(sidecar);
    String script =
        """
        producer = Producer({**brokers, 'transactional.id': sys.argv[1]})
        producer.init_transactions()
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                producer.begin_transaction()
                send(producer, sys.argv[1], self.path, headers={'pmesh-token': self.headers['Pmesh-Token']})
                if self.path == '/reads':
                    read(sys.argv[2], 1)
                try:
                    producer.commit_transaction()
                    self.send_response(200)
                except KafkaException:
                    producer.abort_transaction()
                    self.send_response(409)
                self.end_headers()
        server = http.server.HTTPServer(('127.0.0.1', 0), Handler)
        print(server.server_port)
        server.serve_forever()
        """;
    int port =
        rig.python(
                sidecar.environment(),
                "confluent_kafka, http.server",
                CLIENTS + script,
                out,
                topicWith("faith"))
            .port();
    URI uri = URI.create("https://127.0.0.1:" + sidecar.serveHttp(Rig.ANY_PORT, port));
    MeshHttpClient client = MeshHttpClient.newBuilder(gateway).service("scorer", uri).build();

    List<String> answers = new ArrayList<>();
    for (String path : List.of("/faith", "/rain", "/reads")) {
      answers.add(
          request(
              path.equals("/faith") ? "faith" : "open",
              () -> Rig.post(client, uri.resolve(path), HttpRequest.BodyPublishers.noBody())));
    }

    assertThat(answers).containsExactly(" [religion]", " []", "status 409 [religion]");
    assertThat(read(out, 2)).containsExactly("/faith [religion]", "/rain []");
  }

  @Test
  void aFencedProducersAbortDoesNotClearItsSuccessorsCommit() throws Exception {
    String out = broker.topic("out");
    Rig.Running model =
        python(
            "model",
            """
        producers = [Producer({**brokers, 'transactional.id': sys.argv[1]}) for _ in range(2)]
        for producer in producers:
            producer.init_transactions()
            producer.begin_transaction()
            send(producer, sys.argv[1], 'public')
        read(sys.argv[2], 1)
        for end in producers[0].abort_transaction, producers[1].commit_transaction:
            try:
                end()
                print('ended')
            except KafkaException:
                print('failed')
        """,
            out,
            topicWith("faith"));
    assertThat(model.lines()).containsExactly("sent", "sent", "failed", "failed");
    emit(out, "open", System.currentTimeMillis());
    assertThat(read(out, 1)).containsExactly("open []");
  }

  @Test
  void aTransactionStandsThoughItsProgramGetsAnotherMemberBeforeTheCommit() throws Exception {
    String out = broker.topic("out");
    assertThat(commitAfterAnotherMember(out, "{}")).containsExactly("sent");
    assertThat(read(out, 1)).containsExactly("copy [city]");
  }

  @Test
  void itIsMadeAgainIfOnlyItsRecordsLabelCanNameMembers() throws Exception {
    assertThat(commitAfterAnotherMember(broker.topic("out"), "{'pmesh.omitted': 'x'}"))
        .containsExactly("sent", "again");
  }

  private List<String> commitAfterAnotherMember(String out, String headers) throws Exception {
    mesh.apply(POLICY + "consent: {ads: opt_out}\nsubjects: {\"topic:t-*\": key}\n");
    List<String> inputs = List.of(broker.topic("in"), broker.topic("in"));
    try (var producer =
        broker.guard(gateway).producer(new StringSerializer(), new StringSerializer())) {
      for (String topic : inputs) {
        String member = "" + inputs.indexOf(topic);
        request("town", () -> producer.send(new ProducerRecord<>(topic, member, "Oslo")).get());
      }
    }
    Rig.Running job =
        python(
            "scorer",
            """
        producer = Producer({**brokers, 'transactional.id': sys.argv[1]})
        producer.init_transactions()
        read(sys.argv[2], 1)
        producer.begin_transaction()
        send(producer, sys.argv[1], 'copy', key='0', headers=%s)
        read(sys.argv[3], 1)
        try:
            producer.commit_transaction()
        except KafkaException:
            print('again')
        """
                .formatted(headers),
            out,
            inputs.get(0),
            inputs.get(1));
    return job.lines();
  }

  private static String topicOfAtMost(int bytes) {
    String topic = broker.topic("out") + "-small";
    var limit = Map.of("max.message.bytes", "" + bytes);
    broker.brokers.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(limit)));
    return topic;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullBatchesThatAreSentAgainAreKnownAsRepeats(boolean kafkasOwnLimit) throws Exception {
    String topic = kafkasOwnLimit ? topicOfAtMost(1_048_588) : broker.topic("out");
    HostAndPort address = HostAndPort.fromString(broker.behind(rig.sidecar(mesh, "model")));
    SimpleRecord[] records = new SimpleRecord[9000];
    Random random = new Random(1);
    for (int i = 0; i < records.length; i++) {
      byte[] value = new byte[100];
      random.nextBytes(value);
      records[i] = new SimpleRecord(System.currentTimeMillis(), value);
    }

    List<Long> offsets = new ArrayList<>();
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      for (int sent = 0; sent < 10; sent++) {
        var batch =
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, 1L << 40, (short) 0, sent % 5 * records.length, records);
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
        request
            .topicData()
            .add(
                new ProduceRequestData.TopicProduceData()
                    .setName(topic)
                    .setPartitionData(
                        List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
        var answer = (ProduceResponseData) ask(socket, ApiKeys.PRODUCE, 9, request);
        offsets.add(answer.responses().iterator().next().partitionResponses().get(0).baseOffset());
      }
    }
    assertThat(offsets.subList(0, 5)).containsExactly(0L, 9000L, 18_000L, 27_000L, 36_000L);
    assertThat(offsets.subList(5, 10)).isEqualTo(offsets.subList(0, 5));
  }

  /** The lower limit takes the batch as the program sent it, and not with labels even if packed. */
  @ParameterizedTest
  @CsvSource({"1048588, True", "1048588, False", "1000000, False"})
  void aFullBatchPassesWhereItsTopicTakesOnlyAMegabyte(int limit, String idempotent)
      throws Exception {
    String topic = topicOfAtMost(limit);
    String script =
        """
        values = [os.urandom(90) for _ in range(10000)]
        producer = Producer({**brokers, 'enable.idempotence': sys.argv[2] == 'True', 'linger.ms': 60000})
        send(producer, sys.argv[1], b'first')
        send(producer, sys.argv[1], *values)
        print([each.value() for each in read(sys.argv[1], 1 + len(values))][1:] == values)
        """;
    assertThat(python("model", script, topic, idempotent).lines())
        .containsExactly("sent", "sent", "True");
  }

  @Test
  void aPartIsSkippedOnceAnotherInstanceWasClearedForTheOther() throws Exception {
    String key = "cleared/" + mesh.policy().idsSetAside() + "/peers/sent/0/ads";
    assertThat(mesh.registry().compareAndSet(key, null, mesh.label("city").encode())).isTrue();
    String topic = topicWith("birth", "town");
    assertThat(next(consumer(broker.behind(rig.sidecar(mesh, "ads")), topic))).isEqualTo("town");
  }

  @Test
  void anIdempotentProducerSplitsABatchThatIsTooLargeEvenPacked() throws Exception {
    String topic = topicOfAtMost(500_000);
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.behind(rig.sidecar(mesh, "model")),
            "linger.ms",
            60_000,
            "batch.size",
            1_000_000);
    var producer =
        rig.keep(new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer()));
    Random random = new Random(1);
    List<Future<RecordMetadata>> sends = new ArrayList<>();
    for (int i = 0; i < 900; i++) {
      byte[] value = new byte[1000];
      random.nextBytes(value);
      sends.add(producer.send(new ProducerRecord<>(topic, value)));
    }
    producer.flush();
    for (int i = 0; i < sends.size(); i++) {
      assertThat(sends.get(i).get().offset()).isEqualTo(i);
    }
  }

  @Test
  void anOffsetTakesAsMuchMetadataAsOnStockBrokers() throws Exception {
    var partition = new TopicPartition(topicWith("faith"), 0);
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.behind(rig.sidecar(mesh, "model")),
            "group.id",
            partition.topic(),
            "enable.auto.commit",
            false);
    var consumer =
        rig.keep(new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer()));
    String note = "n".repeat(4096);
    consumer.commitSync(Map.of(partition, new OffsetAndMetadata(1, note)));
    assertThat(consumer.committed(Set.of(partition)).get(partition).metadata()).isEqualTo(note);
  }

  @Test
  void aTopicThatTheBrokersKeepFromItsServiceIsEmptyAndComesOnceItIsOpened() throws Exception {
    String closed = topicWith("open");
    String open = topicWith("town");
    String strict = POLICY + "  " + closed + ": [religion]\n";
    mesh.apply(strict);
    broker.brokers.applyAcls(mesh.policy());
    try {
      var consumer = consumer(broker.behind(rig.sidecar(mesh, "ads")), closed);
      var partition = new TopicPartition(closed, 0);
      consumer.assign(List.of(partition, new TopicPartition(open, 0)));
      assertThat(next(consumer)).isEqualTo("town");
      assertThat(consumer.offsetsForTimes(Map.of(partition, 0L)).get(partition)).isNull();
      await().atMost(PATIENCE).until(() -> !blockedDestinations().isEmpty());

      mesh.apply(strict.replace("allow: [matchmaking]", "allow: [matchmaking, ads]"));
      assertThat(consumer.poll(Duration.ofSeconds(1))).isEmpty();
      broker.openAll();
      assertThat(next(consumer)).isEqualTo("open");
      assertThat(blockedDestinations()).containsExactly("ads");
    } finally {
      broker.openAll();
    }
  }
}
