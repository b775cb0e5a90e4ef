package dev.pmesh.sidecar;

import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.GuardedConsumer;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A broker, and stock clients that reach it through sidecars. */
abstract class BrokerScenario extends Scenario {
  static final String CLIENTS =
      """
      from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
      brokers = {'bootstrap.servers': os.environ['KAFKA_BOOTSTRAP_SERVERS']}
      def read(topic, count):
          consumer = Consumer({**brokers, 'group.id': topic + str(os.getpid()), 'auto.offset.reset': 'earliest', 'check.crcs': True})
          consumer.subscribe([topic])
          records = consumer.consume(count)
          consumer.close()
          return records
      def send(producer, topic, *values, **more):
          outcomes = set()
          for value in values:
              producer.produce(topic, value, on_delivery=lambda error, record: outcomes.add(error.name() if error else 'sent'), **more)
          producer.flush()
          print(*outcomes)
      """;

  static Broker broker;

  @BeforeAll
  static void startBroker(@TempDir Path dir) throws IOException {
    broker = new Broker(dir);
  }

  @AfterAll
  static void stopBroker() {
    broker.close();
  }

  Rig.Running python(String service, String script, String... topics) throws Exception {
    Sidecar sidecar = rig.sidecar(mesh, service);
    broker.behind(sidecar);
    return rig.python(sidecar.environment(), "confluent_kafka", CLIENTS + script, topics);
  }

  /** Sends one batch, with a record from each route that has the route's name as its value. */
  String topicWith(String... routes) {
    String topic = broker.topic("in");
    Map<String, Object> together = Map.of("linger.ms", 60_000, "compression.type", "gzip");
    try (var producer =
        broker.guard(gateway).producer(new StringSerializer(), new StringSerializer(), together)) {
      for (String route : routes) {
        try (Scope scope = gateway.enter(route)) {
          Future<?> unused = producer.send(new ProducerRecord<>(topic, "ann", route));
        }
      }
    }
    return topic;
  }

  /** The first records of a topic, each with its categories. */
  List<String> read(String topic, int count) {
    List<String> records = Collections.synchronizedList(new ArrayList<>());
    try (GuardedConsumer consumer =
        broker
            .guard(gateway)
            .consumer(topic, new StringDeserializer(), new StringDeserializer())
            .topics(topic)
            .start(record -> records.add(labelled(record.value())))) {
      await().atMost(PATIENCE).until(() -> records.size() >= count);
    }
    return records;
  }

  /** One request, with no client. */
  static ApiMessage ask(Socket socket, ApiKeys key, int version, ApiMessage request)
      throws IOException {
    var header = new RequestHeader(key, (short) version, "test", 1);
    byte[] bytes =
        Utils.toArray(
            RequestUtils.serialize(
                header.data(), header.headerVersion(), request, header.apiVersion()));
    socket.getOutputStream().write(Bytes.concat(Ints.toByteArray(bytes.length), bytes));
    var in = new DataInputStream(socket.getInputStream());
    return AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header)
        .data();
  }
}
