package dev.pmesh.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Seal;
import dev.pmesh.kafka.GuardedProducer;
import dev.pmesh.kafka.admin.TopicAdmin;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.HopContract;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each receiver is a stock consumer behind a sidecar, with a topic of its own that is a carrier.
 */
class SidecarKafkaContractTest extends HopContract {
  private static Broker broker;

  private final Rig rig = new Rig();
  private final Map<String, Reader> readers = new HashMap<>();
  private GuardedProducer<String, String> producer;
  private long faultOffset;

  private final class Reader implements AutoCloseable {
    final String name;
    final String topic;
    final KafkaConsumer<String, String> consumer;
    final Thread thread = new Thread(this::read);

    Reader(String name) throws IOException {
      this.name = name;
      topic = broker.topic(name);
      Map<String, Object> settings =
          Map.of(
              "bootstrap.servers",
              broker.behind(rig.sidecar(mesh, name)),
              "auto.offset.reset",
              "earliest",
              "isolation.level",
              "read_committed");
      consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
      thread.start();
    }

    /** An arrival has the label that any other instance of the service would now send under. */
    private void read() {
      Gate gate = mesh.enforcer(name).gate();

      try {
        consumer.assign(List.of(new TopicPartition(topic, 0)));
        while (true) {
          for (ConsumerRecord<String, String> record : consumer.poll(PATIENCE)) {
            try (Scope scope = gate.open(gate.heldBy(gate.self().asPeer()), name, null).bind()) {
              arrived(name, record.value());
            }
          }
        }
      } catch (WakeupException closing) {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
      }
    }

    @Override
    public void close() {
      consumer.wakeup();
      Uninterruptibles.joinUninterruptibly(thread);
    }
  }

  @BeforeAll
  static void startBroker(@TempDir Path dir) throws IOException {
    broker = new Broker(dir);
  }

  @AfterAll
  static void stopBroker() {
    broker.close();
  }

  @Override
  protected void start() throws IOException {
    producer =
        rig.keep(broker.guard(sender).producer(new StringSerializer(), new StringSerializer()));
    for (String name : RECEIVERS) {
      readers.put(name, rig.keep(new Reader(name)));
    }
  }

  @Override
  protected void stop() throws IOException {
    rig.close();
  }

  @Override
  protected void transfer(String to, String payload) throws Exception {
    producer.send(new ProducerRecord<>(readers.get(to).topic, payload)).get();
  }

  /** The record is stored, and can be fetched only when its transaction commits. */
  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    String topic = readers.get(to).topic;
    Map<String, Object> settings =
        Map.of("transactional.id", topic, "transaction.timeout.ms", 120_000);
    try (var slow =
        broker.guard(sender).producer(new StringSerializer(), new StringSerializer(), settings)) {
      slow.initTransactions();
      slow.beginTransaction();
      slow.send(new ProducerRecord<>(topic, payload)).get();
      meanwhile.run();
      slow.commitTransaction();
    }
  }

  @Override
  protected void transferWithFault(String to, String payload, Fault fault) throws Exception {
    Reader reader = readers.get(to);
    var record = new ProducerRecord<String, String>(reader.topic, payload);
    byte[] covered = (fault == Fault.COPIED ? "weather" : payload).getBytes(UTF_8);
    byte[] seal = Seal.seal(Label.PUBLIC, reader.topic.getBytes(UTF_8), null, covered);
    if (fault == Fault.DOUBLED) {
      record.headers().add(LabelHeader.NAME, seal);
    }
    if (fault != Fault.MISSING) {
      record
          .headers()
          .add(
              LabelHeader.NAME,
              Arrays.copyOf(seal, seal.length - (fault == Fault.DAMAGED ? 1 : 0)));
    }
    faultOffset = broker.sendRaw(record);
  }

  @Override
  protected void recoverFromFault() {
    new TopicAdmin(broker.brokers, mesh.registry(), decision -> {}, readers.get(ADS).topic)
        .skip(0, faultOffset, faultOffset);
  }

  @Override
  protected boolean answers() {
    return false;
  }

  @Override
  protected String moreDestinations() {
    return Broker.TOPICS;
  }

  @Override
  protected boolean carriesManyMembers() {
    return false;
  }
}
