package dev.pmesh.spring;

import dev.pmesh.kafka.GuardedKafka;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;
import org.springframework.core.env.Environment;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;

/** Spring's producer factory, with a guarded producer wherever it would make a stock one. */
final class GuardedProducers<K, V> extends DefaultKafkaProducerFactory<K, V> {
  private final GuardedKafka kafka;
  private final Environment environment;

  GuardedProducers(
      GuardedKafka kafka, Environment environment, DefaultKafkaProducerFactory<K, V> stock) {
    super(
        stock.getConfigurationProperties(),
        stock.getKeySerializerSupplier(),
        stock.getValueSerializerSupplier(),
        stock.isConfigureSerializers());
    this.kafka = kafka;
    this.environment = environment;
    kafka.checkProducerSettings(forAdapter(stock.getConfigurationProperties()));
    Optional.ofNullable(stock.getTransactionIdPrefix()).ifPresent(this::setTransactionIdPrefix);
    setProducerPerThread(stock.isProducerPerThread());
    setPhysicalCloseTimeout((int) stock.getPhysicalCloseTimeout().toSeconds());
    stock.getListeners().forEach(this::addListener);
    stock.getPostProcessors().forEach(this::addPostProcessor);
  }

  @Override
  protected Producer<K, V> createRawProducer(Map<String, Object> settings) {
    Producer<K, V> producer =
        kafka.producer(
            serializer(getKeySerializer(), settings, true),
            serializer(getValueSerializer(), settings, false),
            forAdapter(settings));
    for (var processor : getPostProcessors()) {
      producer = processor.apply(producer);
    }
    return producer;
  }

  private Map<String, Object> forAdapter(Map<String, Object> settings) {
    return ClientSettings.forAdapter(settings, environment, "producer");
  }

  private static <T> Serializer<T> serializer(
      @Nullable Serializer<T> given, Map<String, Object> settings, boolean key) {
    Serializer<T> serializer =
        ClientSettings.orConfigured(given, settings, key ? "key.serializer" : "value.serializer");
    if (given == null) {
      serializer.configure(settings, key);
    }
    return serializer;
  }
}
