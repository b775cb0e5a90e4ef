package dev.pmesh.spring;

import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;
import org.springframework.kafka.support.KafkaUtils;

/**
 * Throws where Spring's {@code ErrorHandlingDeserializer} gives null and notes the failure in a
 * header. A listener would take that null for a tombstone.
 */
record FailingDeserializer(Deserializer<?> stock, boolean key) implements Deserializer<Object> {
  @Override
  public Object deserialize(String topic, byte[] data) {
    return stock.deserialize(topic, data);
  }

  @Override
  public @Nullable Object deserialize(String topic, Headers headers, byte[] data) {
    String failure =
        key
            ? KafkaUtils.KEY_DESERIALIZER_EXCEPTION_HEADER
            : KafkaUtils.VALUE_DESERIALIZER_EXCEPTION_HEADER;
    Header before = headers.lastHeader(failure);
    Object value = stock.deserialize(topic, headers, data);
    Header after = headers.lastHeader(failure);
    if (value == null && after != null && after != before) {
      headers.remove(failure);
      throw new SerializationException("a record of " + topic + " cannot be deserialized");
    }
    return value;
  }

  @Override
  public void close() {
    stock.close();
  }
}
