package dev.pmesh.kafka.internal.produce;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Store;
import dev.pmesh.kafka.internal.client.ClientVersion;
import dev.pmesh.kafka.internal.client.StandIn;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.metrics.Monitorable;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;

/**
 * A record that has passed its check. Kafka's client gets this in the place of the record's value.
 */
final class Checked {
  /** As the application gave it. */
  final ProducerRecord<?, ?> given;

  final Zone zone;
  final Label label;
  final Topic topic;
  final Store.Write write;
  private final ProducerRecord<byte[], byte[]> bytes;

  /** Whether the partitioner has thrown at it, so that the client is not to blame. */
  boolean turnedAway;

  Checked(
      ProducerRecord<?, ?> given,
      ProducerRecord<byte[], byte[]> bytes,
      Zone zone,
      Label label,
      Topic topic,
      Store.Write write) {
    if (bytes.headers().lastHeader(LabelHeader.NAME) != null) {
      throw new IllegalArgumentException(
          "the record has a label header already: read it through a guarded consumer");
    }
    this.given = given;
    this.bytes = bytes;
    this.zone = zone;
    this.label = label;
    this.topic = topic;
    this.write = write;
  }

  ProducerRecord<byte[], Checked> forTheClient() {
    return new ProducerRecord<>(
        topic.name, bytes.partition(), bytes.timestamp(), bytes.key(), this, bytes.headers());
  }

  /**
   * Seals inside the client, since a tracing agent adds its headers as the client's send begins.
   */
  static class Sealer extends StandIn implements Serializer<Checked> {
    private final Consumer<String> requireDurable;

    private Sealer(List<?> plugins, Consumer<String> requireDurable) {
      super(plugins);
      this.requireDurable = requireDurable;
    }

    /**
     * @param requireDurable runs here, where the client has found the topic, and turns a timeout
     *     into a failed future
     */
    static Sealer of(List<?> plugins, Consumer<String> requireDurable) {
      return ClientVersion.IS_RECENT
          ? Monitored.over(plugins, requireDurable)
          : new Sealer(plugins, requireDurable);
    }

    private static final class Monitored extends Sealer implements Monitorable {
      Monitored(List<?> plugins, Consumer<String> requireDurable) {
        super(plugins, requireDurable);
      }

      static Sealer over(List<?> plugins, Consumer<String> requireDurable) {
        return new Monitored(plugins, requireDurable);
      }
    }

    @Override
    public byte[] serialize(String topic, Checked record) {
      throw new UnsupportedOperationException("a label needs the record's headers");
    }

    /** Only a probe has no record. */
    @Override
    public byte @Nullable [] serialize(String topic, Headers headers, @Nullable Checked record) {
      if (record == null) {
        return null;
      }
      requireDurable.accept(topic);
      byte[] value = record.bytes.value();
      LabelHeader.add(headers, record.bytes.key(), value, record.write);
      return value;
    }
  }
}
