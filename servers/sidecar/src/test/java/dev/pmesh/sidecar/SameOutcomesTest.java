package dev.pmesh.sidecar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.stores.Ports;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A stock client stores and reads each record once and in order, whether it reaches the broker
 * itself or through a sidecar that is replaced while its sends are under way.
 */
class SameOutcomesTest extends BrokerScenario {
  private static final int ROUNDS = 3;
  private static final int A_ROUND = 1000;
  private static final List<String> EACH_AT_ITS_OFFSET =
      IntStream.range(0, ROUNDS * A_ROUND).mapToObj(i -> i + " at " + i).toList();

  private final int port = Ports.free();
  private Sidecar sidecar;

  @CanIgnoreReturnValue
  private Map<String, Object> throughANewSidecar() throws IOException {
    if (sidecar != null) {
      sidecar.close();
    }
    sidecar = rig.sidecar(mesh, "model");
    return Map.of("bootstrap.servers", broker.behind(sidecar, port));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void javasClient(boolean directly) throws Exception {
    String topic = broker.topic("same");
    Map<String, Object> settings =
        new HashMap<>(directly ? broker.directly() : throughANewSidecar());
    settings.putAll(Map.of("batch.size", 500, "auto.offset.reset", "earliest"));
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    rig.<AutoCloseable>keep(() -> producer.close(Duration.ZERO));
    var consumer =
        rig.keep(new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer()));
    consumer.assign(List.of(new TopicPartition(topic, 0)));

    List<Future<RecordMetadata>> sends = new ArrayList<>();
    List<String> read = new ArrayList<>();
    for (int round = 0; round < ROUNDS; round++) {
      for (int i = 0; i < A_ROUND; i++) {
        sends.add(producer.send(new ProducerRecord<>(topic, "" + sends.size())));
      }
      readUntil(round * A_ROUND + 1, consumer, read);
      if (!directly) {
        throughANewSidecar();
      }
    }
    for (int i = 0; i < sends.size(); i++) {
      assertThat(sends.get(i).get().offset()).isEqualTo(i);
    }
    readUntil(sends.size(), consumer, read);
    assertThat(read).isEqualTo(EACH_AT_ITS_OFFSET);
    assertThat(broker.brokers.ends(List.of(topic))).containsValue((long) sends.size());
  }

  private static void readUntil(int count, KafkaConsumer<String, String> from, List<String> read) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .atMost(PATIENCE)
        .until(
            () -> {
              from.poll(Duration.ofMillis(100))
                  .forEach(record -> read.add(record.value() + " at " + record.offset()));
              return read.size() >= count;
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pythonsClient(boolean directly) throws Exception {
    String script =
        """
        from confluent_kafka import Consumer, Producer, TopicPartition
        topic, rounds, a_round = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
        brokers = {'log_level': 0, **dict(each.split('=', 1) for each in sys.argv[4:])}
        producer = Producer({**brokers, 'enable.idempotence': True, 'batch.num.messages': 50})
        consumer = Consumer({**brokers, 'group.id': topic, 'enable.auto.commit': False})
        consumer.assign([TopicPartition(topic, 0, 0)])
        errors, read = [], []
        def read_until(count):
            while len(read) < count:
                record = consumer.poll()
                read.append(record.error() or '%s at %d' % (record.value().decode(), record.offset()))
        for first in range(0, rounds * a_round, a_round):
            for i in range(first, first + a_round):
                producer.produce(topic, str(i), on_delivery=lambda error, record: errors.append(error))
            read_until(first + 1)
            print('under way')
            input()
        producer.flush()
        read_until(rounds * a_round)
        print(*set(errors), *read, sep='\\n')
        """;
    String topic = broker.topic("same");
    String[] settings =
        (directly ? broker.directlyFromC() : throughANewSidecar())
            .entrySet().stream().map(Object::toString).toArray(String[]::new);
    String[] job = {topic, "" + ROUNDS, "" + A_ROUND};
    Rig.Running program =
        rig.python(
            Map.of(), "confluent_kafka", script, ObjectArrays.concat(job, settings, String.class));
    for (int round = 0; round < ROUNDS; round++) {
      assertThat(program.line()).isEqualTo("under way");
      if (!directly) {
        throughANewSidecar();
      }
      program.tell("");
    }
    assertThat(program.line()).isEqualTo("None");
    assertThat(program.lines()).isEqualTo(EACH_AT_ITS_OFFSET);
    assertThat(broker.brokers.ends(List.of(topic))).containsValue((long) ROUNDS * A_ROUND);
  }

  /** As Kafka Streams does with what it has read of a repartition topic. */
  @Test
  void onlyAnOperatorCanPurgeATopic() throws Exception {
    var partition = new TopicPartition(topicWith("open", "open"), 0);
    var first = Map.of(partition, RecordsToDelete.beforeOffset(1));
    Throwable failure;
    try (Admin admin = Admin.create(throughANewSidecar())) {
      failure = catchThrowable(admin.deleteRecords(first).all()::get);
    }
    broker.brokers.admin().deleteRecords(first).all().get();
    ExpectedFailure.of("streams-cannot-purge", () -> assertThat(failure).isNull());
  }
}
