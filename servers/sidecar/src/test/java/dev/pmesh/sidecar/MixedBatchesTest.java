package dev.pmesh.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.net.HostAndPort;
import dev.pmesh.expected.ExpectedFailure;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock producers put the records of members who have withdrawn into batches with the others'. */
class MixedBatchesTest extends BrokerScenario {
  private static final List<String> WITHDRAWN = List.of("0", "42", "43", "170", "299");
  private static final List<String> MEMBERS =
      IntStream.range(0, 300).mapToObj(Integer::toString).toList();
  private static final List<String> OTHERS =
      MEMBERS.stream().filter(member -> !WITHDRAWN.contains(member)).toList();

  private final String topic = broker.topic("ads");

  @BeforeEach
  void withdraw() {
    mesh.apply(
        POLICY + "  model: [city]\nconsent: {ads: opt_out}\nsubjects: {\"topic:t-ads-*\": key}\n");
    WITHDRAWN.forEach(member -> mesh.withdraw(member, "ads"));
  }

  @ParameterizedTest
  @CsvSource({"true, 16384, none", "true, 1000, none", "true, 1000, zstd", "false, 16384, gzip"})
  void javasClientLearnsEachRecordsOwnOutcome(boolean idempotent, int batchBytes, String packing)
      throws Exception {
    var producer =
        producer(
            Map.of(
                "enable.idempotence", idempotent,
                "batch.size", batchBytes,
                "compression.type", packing));
    var sends = MEMBERS.stream().map(member -> producer.send(record(member))).toList();
    producer.flush();

    for (int i = 0; i < sends.size(); i++) {
      if (WITHDRAWN.contains(MEMBERS.get(i))) {
        assertThat(catchThrowable(sends.get(i)::get))
            .hasCauseInstanceOf(PolicyViolationException.class);
      } else {
        assertThat(sends.get(i).get().offset()).isNotNegative();
      }
    }
    if (idempotent) {
      assertThat(stored()).isEqualTo(OTHERS);
    } else {
      assertThat(stored()).containsExactlyInAnyOrderElementsOf(OTHERS);
    }
    assertThat(blockedDestinations()).hasSameSizeAs(WITHDRAWN);
  }

  @Test
  void aRecordThatIsInvalidCostsTheOthersNothingEither() throws Exception {
    var producer = producer(Map.of());
    var forged = record("2");
    forged.headers().add("pm", new byte[1]);
    var sends = Stream.of(record("1"), forged, record("3")).map(producer::send).toList();
    producer.flush();

    assertThat(catchThrowable(sends.get(1)::get)).hasCauseInstanceOf(InvalidRecordException.class);
    assertThat(sends.get(2).get().offset()).isOne();
    assertThat(stored()).containsExactly("1", "3");
  }

  @Test
  void recordsTooSmallToBeSplitAreEachToldWhatBecameOfThem() throws Exception {
    var producer = producer(Map.of());
    var allowed = producer.send(new ProducerRecord<>(topic, "1", ""));
    var blocked = producer.send(new ProducerRecord<>(topic, "0", ""));
    producer.flush();

    assertThat(catchThrowable(allowed::get)).hasMessageContaining("this record is stored");
    assertThat(catchThrowable(blocked::get)).hasMessageContaining("blocked by policy");
    assertThat(stored()).containsExactly("1");
  }

  @Test
  void aTransactionsBatchFailsWholeAndNamesItsCulprits() throws Exception {
    var producer = producer(Map.of("transactional.id", topic));
    producer.initTransactions();
    producer.beginTransaction();
    List<Future<RecordMetadata>> sends =
        Stream.of("1", "42", "2", "43").map(member -> producer.send(record(member))).toList();
    producer.flush();

    assertThat(sends)
        .map(send -> catchThrowable(send::get).getMessage().contains("blocked by policy"))
        .containsExactly(false, true, false, true);
    producer.abortTransaction();
    assertThat(stored()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"False", "True"})
  void librdkafkaHasTheOthersStoredAndNoBlockedRecordConfirmed(String idempotent) throws Exception {
    String script =
        """
        producer = Producer({**brokers, 'linger.ms': 200, 'batch.num.messages': 40, 'enable.idempotence': sys.argv[2] == 'True'})
        producer.list_topics(sys.argv[1])
        def told(error, member):
            if not error or error.name() != 'POLICY_VIOLATION':
                print(error or member)
        for member in map(str, range(300)):
            producer.produce(sys.argv[1], 'Oslo', member, on_delivery=lambda error, record, m=member: told(error, m))
        producer.flush()
        """;
    List<String> confirmed = python("model", script, topic, idempotent).lines();

    assertThat(stored()).isEqualTo(OTHERS);
    assertThat(confirmed).isNotEmpty().isSubsetOf(OTHERS);
    ExpectedFailure.of("one-block-fails-batch", () -> assertThat(confirmed).isEqualTo(OTHERS));
  }

  @Test
  void aRepeatIsStoredOnceWhateverIsBlockedByThenAndWhicheverSidecarGetsIt() throws Exception {
    long id;
    try (Socket first = connect("librdkafka", "2.0.2")) {
      id = newProducerId(first);
      assertThat(produce(first, id, 0, "1", "2")).isEqualTo(Errors.NONE);
      mesh.withdraw("2", "ads");
      assertThat(produce(first, id, 0, "1", "2")).isEqualTo(Errors.POLICY_VIOLATION);
      assertThat(produce(first, id, 2, "3", "42", "4")).isEqualTo(Errors.POLICY_VIOLATION);
      assertThat(produce(first, id, 2, "3", "42", "4")).isEqualTo(Errors.POLICY_VIOLATION);
    }
    try (Socket next = connect("librdkafka", "2.0.2")) {
      // The brokers would call it out of order, and the client would send it under a new epoch.
      assertThat(produce(next, id, 0, "1", "2")).isEqualTo(Errors.POLICY_VIOLATION);
    }
    assertThat(stored()).containsExactly("1", "2", "3", "4");
  }

  /** KafkaJS, which gives no name, and franz-go number their next batch as the failed one. */
  @ParameterizedTest
  @CsvSource({"'', ''", "kgo, 1.18.0", "apache-kafka-java, 2.4.1"})
  void aClientThatUsesAFailedBatchsNumbersAgainLosesNoConfirmedRecord(String name, String release)
      throws Exception {
    try (Socket line = connect(name, release)) {
      long id = newProducerId(line);
      assertThat(produce(line, id, 0, "1", "42")).isEqualTo(Errors.POLICY_VIOLATION);
      assertThat(produce(line, id, 0, "2")).isEqualTo(Errors.NONE);
      assertThat(stored()).containsExactly("2");
      assertThat(produce(line, id, 1, "1", "3")).isEqualTo(Errors.NONE);
    }
    assertThat(stored()).containsExactly("2", "1", "3");
  }

  private Socket connect(String client, String release) throws Exception {
    HostAndPort address = HostAndPort.fromString(broker.behind(rig.sidecar(mesh, "model")));
    Socket line = new Socket(address.getHost(), address.getPort());
    if (!client.isEmpty()) {
      var hello =
          new ApiVersionsRequestData()
              .setClientSoftwareName(client)
              .setClientSoftwareVersion(release);
      ask(line, ApiKeys.API_VERSIONS, 3, hello);
    }
    return line;
  }

  private static long newProducerId(Socket line) {
    var start = new InitProducerIdRequestData().setTransactionalId(null);
    return Awaitility.await()
        .pollInSameThread()
        .atMost(PATIENCE)
        .until(
            () -> (InitProducerIdResponseData) ask(line, ApiKeys.INIT_PRODUCER_ID, 4, start),
            answer -> answer.errorCode() == 0)
        .producerId();
  }

  private Errors produce(Socket to, long id, int sequence, String... members) throws IOException {
    SimpleRecord[] records =
        Stream.of(members)
            .map(one -> new SimpleRecord(System.currentTimeMillis(), Utils.utf8(one), new byte[1]))
            .toArray(SimpleRecord[]::new);
    var batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, id, (short) 0, sequence, records);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(60_000);
    var data = List.of(new PartitionProduceData().setRecords(batch));
    request.topicData().add(new TopicProduceData().setName(topic).setPartitionData(data));
    var answer = (ProduceResponseData) ask(to, ApiKeys.PRODUCE, 9, request);
    return Errors.forCode(
        answer.responses().iterator().next().partitionResponses().get(0).errorCode());
  }

  private KafkaProducer<String, String> producer(Map<String, Object> more) throws Exception {
    Map<String, Object> settings = new HashMap<>(more);
    settings.put("bootstrap.servers", broker.behind(rig.sidecar(mesh, "model")));
    settings.put("linger.ms", 60_000);
    return rig.keep(new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
  }

  private ProducerRecord<String, String> record(String member) {
    return new ProducerRecord<>(topic, member, "lives in Oslo, near the harbour");
  }

  /** The keys in the topic, read past every guard. */
  private List<String> stored() {
    var partition = new TopicPartition(topic, 0);
    var text = new StringDeserializer();
    List<String> keys = new ArrayList<>();
    try (var reader = new KafkaConsumer<>(broker.directly(), text, text)) {
      reader.assign(List.of(partition));
      reader.seek(partition, 0);
      long end = reader.endOffsets(List.of(partition)).get(partition);
      while (reader.position(partition) < end) {
        reader.poll(Duration.ofMillis(100)).forEach(record -> keys.add(record.key()));
      }
    }
    return keys;
  }
}
