package dev.pmesh.kafka.internal.produce;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.kafka.internal.client.ClientVersion;
import dev.pmesh.kafka.internal.client.StandIn;
import dev.pmesh.kafka.internal.label.LabelHeader;
import dev.pmesh.kafka.internal.label.Topic;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.util.List;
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
  private final ProducerRecord<byte[], byte[]> bytes;
  private final Policy policy;

  /** Whether the partitioner has thrown at it, so that the client is not to blame. */
  boolean turnedAway;

  Checked(
      ProducerRecord<?, ?> given,
      ProducerRecord<byte[], byte[]> bytes,
      Zone zone,
      Label label,
      Topic topic,
      Policy policy) {
    if (bytes.headers().lastHeader(LabelHeader.NAME) != null) {
      throw new IllegalArgumentException(
          "the record has a label header already: read it through a guarded consumer");
    }
    this.given = given;
    this.bytes = bytes;
    this.zone = zone;
    this.label = label;
    this.topic = topic;
    this.policy = policy;
  }

  ProducerRecord<byte[], Checked> forTheClient() {
    return new ProducerRecord<>(
        topic.name, bytes.partition(), bytes.timestamp(), bytes.key(), this, bytes.headers());
  }

  /**
   * Seals inside the client, since a tracing agent adds its headers as the client's send begins.
   */
  static class Sealer extends StandIn implements Serializer<Checked> {
    private Sealer(List<?> plugins) {
      super(plugins);
    }

    static Sealer of(List<?> plugins) {
      return ClientVersion.IS_RECENT ? Monitored.over(plugins) : new Sealer(plugins);
    }

    private static final class Monitored extends Sealer implements Monitorable {
      Monitored(List<?> plugins) {
        super(plugins);
      }

      static Sealer over(List<?> plugins) {
        return new Monitored(plugins);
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
      byte[] value = record.bytes.value();
      LabelHeader.add(
          headers, record.bytes.key(), value, record.topic, record.label, record.policy);
      return value;
    }
  }
}
