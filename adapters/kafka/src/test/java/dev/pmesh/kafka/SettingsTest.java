package dev.pmesh.kafka;

import static dev.pmesh.kafka.SharedBroker.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Sets;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.kafka.internal.client.ClientFields;
import dev.pmesh.kafka.internal.client.Clients;
import dev.pmesh.kafka.internal.client.Overrides;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.apache.kafka.common.metrics.Monitorable;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of Kafka's settings works as on a stock client, or is refused by its name. */
class SettingsTest extends KafkaScenario {
  private final Set<String> heard = ConcurrentHashMap.newKeySet();

  private void sendWith(Map<String, ?> settings) {
    gateway = closing(kafka("gateway").producer(WRITE, WRITE, settings));
  }

  /** A new release of Kafka's client fails this until somebody has looked at its new settings. */
  @Test
  void everySettingOfKafkasIsClassified() {
    Clients clients = kafka("worker").clients();
    for (String name : Sets.union(ProducerConfig.configNames(), ConsumerConfig.configNames())) {
      Map<String, String> one = Map.of(name, "");
      assertThat(
              catchThrowable(() -> Overrides.ofProducer(clients, one))
                  + " "
                  + catchThrowable(() -> Overrides.ofConsumer(clients, "group", one)))
          .doesNotContain("is unknown");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "security.protocol, SASL_SSL",
    "security.protocol, PLAINTEXT",
    "sasl.jaas.config, secret",
    "ssl.truststore.location, secret",
    "ssl.cipher.suites, secret",
    "security.providers, secret",
    "bootstrap.servers, 127.0.0.1:1"
  })
  void anotherWayToConnectIsRefusedByNameAndNotQuoted(String name, String value) {
    assertThatThrownBy(() -> sendWith(Map.of(name, value)))
        .hasMessageStartingWith(name + " cannot be set")
        .hasMessageNotContaining("secret");
    assertThatThrownBy(
            () ->
                closing(consumer("ads", events).settings(Map.of(name, value)).start(record -> {})))
        .hasMessageStartingWith(name + " cannot be set");
  }

  @Test
  void anAcknowledgementThatACrashCouldUndoIsRefused() {
    for (Object acks : List.of("0", "1", " 1 ", 1)) {
      assertThatThrownBy(() -> sendWith(Map.of("acks", acks)))
          .hasMessageStartingWith("acks cannot be set");
    }
    sendWith(Map.of("acks", "-1"));
    emit("weather");
    expect(watch("ads", events), "weather []");
  }

  @Test
  void whatTheAdapterDoesAnywayMayBeSaid() {
    sendWith(
        KafkaSettings.producer(broker.credentials(Role.SERVICE, "gateway"), broker.bootstrap()));
    emit("weather");
    expect(watch("ads", events), "weather []");
  }

  @Test
  void noDefaultOfTheAdaptersUndoesAChoice() {
    sendWith(Map.of("retries", 0, "buffer.memory", 32_768, "retry.backoff.ms", 700));
    emit("weather");
    assertThat(
            ClientFields.read(
                gateway.writer.client(), "accumulator", "retryBackoff", "initialInterval"))
        .isEqualTo(700L);
  }

  @Test
  void aProvidersVariableCountsAlsoWhereTheAdapterReadsIt(@TempDir Path dir) throws IOException {
    Path file = Files.writeString(dir.resolve("kafka.properties"), "from=earliest");
    emit("weather");
    closing(
        consumer("ads", events)
            .settings(
                Map.of(
                    "config.providers",
                    "file",
                    "config.providers.file.class",
                    FileConfigProvider.class.getName(),
                    "auto.offset.reset",
                    "${file:" + file + ":from}"))
            .start(record -> heard.add(record.value())));
    until(() -> heard.contains("weather"));
  }

  /** Goes by the key's length, and looks up the faith of a member whose value says so. */
  public static final class ByLength implements Partitioner {
    private SettingsTest test;

    @Override
    public void configure(Map<String, ?> settings) {
      test = (SettingsTest) settings.get("test");
    }

    @Override
    public int partition(
        String topic, Object key, byte[] keyBytes, Object value, byte[] bytes, Cluster cluster) {
      if ("look up".equals(value)) {
        test.readReligion();
      }
      return ((String) key).length() % cluster.partitionCountForTopic(topic);
    }

    @Override
    public void close() {}
  }

  @Test
  void aPartitionerGetsTheKeyAndValueAndWhatItReadsIsInTheLabel() {
    String wide = broker.topic("wide", 3);
    String ads = broker.topic("ads", 1);
    sendWith(Map.of("partitioner.class", ByLength.class.getName(), "test", this));
    emit(new ProducerRecord<>(wide, "al", "weather"));
    emit(new ProducerRecord<>(wide, "al", "look up"));
    expect(watch("matchmaking", wide), "weather []", "look up [religion]");
    assertThat(broker.brokers.ends(List.of(wide))).containsEntry(new TopicPartition(wide, 2), 2L);
    assertThatThrownBy(() -> emit(new ProducerRecord<>(ads, "al", "look up")))
        .isInstanceOf(BlockedException.class);
    assertThat(broker.readRaw(ads)).isEmpty();
  }

  /** Hides digits, and notes all that a stock client tells an interceptor. */
  public static final class Mask
      implements ProducerInterceptor<String, String>, ClusterResourceListener, Monitorable {
    private Set<String> heard;

    @Override
    public void configure(Map<String, ?> settings) {
      heard = ((SettingsTest) settings.get("test")).heard;
      heard.add(settings.containsKey("client.id") ? "id" : "no id");
    }

    @Override
    public ProducerRecord<String, String> onSend(ProducerRecord<String, String> record) {
      return new ProducerRecord<>(record.topic(), record.value().replaceAll("[0-9]", "#"));
    }

    @Override
    public void onAcknowledgement(RecordMetadata at, Exception failure) {
      heard.add(failure == null ? "stored" : "failed");
    }

    @Override
    public void onUpdate(ClusterResource cluster) {
      heard.add("cluster");
    }

    @Override
    public void withPluginMetrics(PluginMetrics metrics) {
      heard.add("metrics");
    }

    @Override
    public void close() {}
  }

  @Test
  void anInterceptorGetsTheRecordBeforeItIsSerialized() {
    sendWith(Map.of("interceptor.classes", Mask.class.getName(), "test", this));
    emit("card 1234");
    assertThatThrownBy(() -> emit(new ProducerRecord<>("unknown", "a")))
        .isInstanceOf(BlockedException.class);
    expect(watch("ads", events), "card #### []");
    assertThat(heard).containsExactlyInAnyOrder("id", "stored", "failed", "cluster", "metrics");
  }
}
