package dev.pmesh.kafka;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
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
final class Interceptors implements AutoCloseable {
  static final String SETTING = ProducerConfig.INTERCEPTOR_CLASSES_CONFIG;

  private static final Logger LOG = LoggerFactory.getLogger(Interceptors.class);

  private final List<ProducerInterceptor<byte[], byte[]>> all;

  // Kafka can only name the raw class, and casts in the same way.
  @SuppressWarnings("unchecked")
  Interceptors(Map<String, ?> settings) {
    ConfigDef one =
        new ConfigDef().define(SETTING, ConfigDef.Type.LIST, "", ConfigDef.Importance.LOW, "");
    List<?> made =
        new AbstractConfig(one, settings, false)
            .getConfiguredInstances(SETTING, ProducerInterceptor.class);
    this.all = (List<ProducerInterceptor<byte[], byte[]>>) made;
  }

  ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> record) {
    ProducerRecord<byte[], byte[]> changed = record;
    for (ProducerInterceptor<byte[], byte[]> interceptor : all) {
      try {
        changed = interceptor.onSend(changed);
      } catch (RuntimeException e) {
        LOG.warn("An interceptor failed before a send", e);
      }
    }
    return changed;
  }

  /** A callback that first tells the interceptors. */
  @Nullable Callback before(@Nullable Callback callback, Headers headers) {
    if (all.isEmpty()) {
      return callback;
    }
    return (metadata, failure) -> {
      for (ProducerInterceptor<byte[], byte[]> interceptor : all) {
        try {
          interceptor.onAcknowledgement(metadata, failure, headers);
        } catch (RuntimeException e) {
          LOG.warn("An interceptor failed after a send", e);
        }
      }
      if (callback != null) {
        callback.onCompletion(metadata, failure);
      }
    };
  }

  @Override
  public void close() {
    all.forEach(interceptor -> Utils.closeQuietly(interceptor, "a producer's interceptor"));
  }
}
