package dev.pmesh.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.protocol.tls.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka Streams gives a join's output the headers of whichever record triggered it. */
class StreamsJoinTest extends KafkaScenario {

  @Test
  void aCopiedHeaderIsNeverAccepted(@TempDir Path dir) {
    String faiths = broker.topic("faiths", 1);
    String joined = broker.topic("joined", 1);
    String filtered = broker.topic("filtered", 1);
    long now = System.currentTimeMillis();
    emit(new ProducerRecord<>(faiths, 0, now, "ann", "faith"), RELIGION);
    emit(new ProducerRecord<>(events, 0, now + 1, "ann", "click"));

    StreamsBuilder topology = new StreamsBuilder();
    KTable<String, String> table =
        topology.table(faiths, Materialized.as(Stores.inMemoryKeyValueStore("faiths")));
    KStream<String, String> clicks = topology.stream(events);
    clicks.join(table, (click, faith) -> click + "+" + faith).to(joined);
    // Key, value and header are the public click's own, yet only believers' clicks get through.
    clicks.join(table, (click, faith) -> click).to(filtered);
    closing(new KafkaStreams(topology.build(), settings(dir))).start();

    byte[] publicLabel = header(broker.readRaw(events).get(0));
    for (String output : List.of(joined, filtered)) {
      until(() -> !broker.readRaw(output).isEmpty());
      assertThat(header(broker.readRaw(output).get(0))).isEqualTo(publicLabel);

      List<String> seen = new CopyOnWriteArrayList<>();
      List<StoppedPartitionException> stops = new CopyOnWriteArrayList<>();
      closing(consumer("ads", output).onStopped(stops::add).start(r -> seen.add(r.value())));
      until(() -> !stops.isEmpty());
      assertThat(stops.get(0)).hasMessageContaining("damaged label");
      assertThat(seen).isEmpty();
    }
    expect(watch("matchmaking", faiths), "faith [religion]");
  }

  private static byte[] header(ConsumerRecord<String, String> record) {
    return record.headers().lastHeader(LabelHeader.NAME).value();
  }

  private Properties settings(Path dir) {
    Properties settings = new Properties();
    // Only an operator's certificate lets a client without an enforcer this far.
    settings.putAll(
        KafkaSettings.client(broker.credentials(Role.OPERATOR, "test"), broker.bootstrap()));
    settings.put(StreamsConfig.APPLICATION_ID_CONFIG, broker.name("streams"));
    settings.put(StreamsConfig.STATE_DIR_CONFIG, dir.toString());
    settings.put(StreamsConfig.DEFAULT_KEY_SERDE_CLASS_CONFIG, Serdes.StringSerde.class);
    settings.put(StreamsConfig.DEFAULT_VALUE_SERDE_CLASS_CONFIG, Serdes.StringSerde.class);
    settings.put(StreamsConfig.MAX_TASK_IDLE_MS_CONFIG, 0);
    return settings;
  }
}
