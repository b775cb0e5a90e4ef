package dev.pmesh.kafka.internal.produce;

import dev.pmesh.kafka.internal.client.ClientVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A producer's interceptors, which are application code. Kafka's client would run them after the
 * check, and give them a record's headers in no zone. As there, their failures are only logged.
 */
public final class Interceptors<K, V> implements AutoCloseable {
  private static final String SETTING = ProducerConfig.INTERCEPTOR_CLASSES_CONFIG;

  private static final Logger LOG = LoggerFactory.getLogger(Interceptors.class);

  private final List<ProducerInterceptor<K, V>> all;

  // Kafka can only name the raw class, and casts in the same way.
  @SuppressWarnings("unchecked")
  public Interceptors(Map<String, ?> settings) {
    ConfigDef one =
        new ConfigDef().define(SETTING, ConfigDef.Type.LIST, "", ConfigDef.Importance.LOW, "");
    List<?> made =
        new AbstractConfig(one, settings, false)
            .getConfiguredInstances(SETTING, ProducerInterceptor.class);
    this.all = List.copyOf((List<ProducerInterceptor<K, V>>) made);
  }

  public ProducerRecord<K, V> onSend(ProducerRecord<K, V> record) {
    if (all.isEmpty()) {
      return record;
    }
    ProducerRecord<K, V> changed = record;
    for (ProducerInterceptor<K, V> interceptor : all) {
      try {
        changed = interceptor.onSend(changed);
      } catch (RuntimeException e) {
        LOG.warn("An interceptor failed before a send", e);
      }
    }
    return changed;
  }

  public List<?> all() {
    return all;
  }

  /** A callback that first tells the interceptors. */
  public @Nullable Callback before(@Nullable Callback callback, Headers headers) {
    if (all.isEmpty()) {
      return callback;
    }
    return (metadata, failure) -> {
      tell(metadata, failure, headers);
      if (callback != null) {
        callback.onCompletion(metadata, failure);
      }
    };
  }

  /** For a send that has thrown, and so calls no callback. */
  public void onThrown(ProducerRecord<K, V> record, RuntimeException thrown) {
    int partition =
        Objects.requireNonNullElse(record.partition(), RecordMetadata.UNKNOWN_PARTITION);
    var nowhere =
        new RecordMetadata(new TopicPartition(record.topic(), partition), -1, -1, -1, -1, -1);
    tell(nowhere, thrown, record.headers());
  }

  private void tell(RecordMetadata metadata, @Nullable Exception failure, Headers headers) {
    for (ProducerInterceptor<K, V> interceptor : all) {
      try {
        if (ClientVersion.IS_RECENT) {
          interceptor.onAcknowledgement(metadata, failure, headers);
        } else {
          interceptor.onAcknowledgement(metadata, failure);
        }
      } catch (RuntimeException e) {
        LOG.warn("An interceptor failed after a send", e);
      }
    }
  }

  @Override
  public void close() {
    all.forEach(interceptor -> Utils.closeQuietly(interceptor, "a producer's interceptor"));
  }
}
