package dev.pmesh.spring;

import dev.pmesh.kafka.GuardedKafka;
import java.lang.reflect.Method;
import java.util.Map;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;
import org.springframework.core.env.Environment;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.util.ReflectionUtils;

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
    Map<String, Object> settings = forAdapter(stock.getConfigurationProperties());
    settings.computeIfAbsent("transactional.id", name -> stock.getTransactionIdPrefix());
    kafka.checkProducerSettings(settings);
    refuseOverrides(stock.getClass());
    // Several of its settings have no getter.
    ReflectionUtils.doWithFields(
        DefaultKafkaProducerFactory.class,
        field -> {
          ReflectionUtils.makeAccessible(field);
          field.set(this, field.get(stock));
        },
        ReflectionUtils.COPYABLE_FIELDS.and(
            field -> !Producer.class.isAssignableFrom(field.getType())));
    stock.getListeners().forEach(this::addListener);
    stock.getPostProcessors().forEach(this::addPostProcessor);
  }

  private static void refuseOverrides(Class<?> type) {
    Class<?> stock = DefaultKafkaProducerFactory.class;
    for (Method own : ReflectionUtils.getAllDeclaredMethods(type)) {
      if (!own.getDeclaringClass().isAssignableFrom(stock)
          && ReflectionUtils.findMethod(stock, own.getName(), own.getParameterTypes()) != null) {
        throw new IllegalStateException(
            "%s overrides %s, which a guarded producer factory would not call: use a DefaultKafkaProducerFactory, with a ProducerPostProcessor"
                .formatted(type.getName(), own.getName()));
      }
    }
  }

  /** A template with settings of its own asks for this. */
  @Override
  public ProducerFactory<K, V> copyWithConfigurationOverride(
      @Nullable Map<String, Object> overrides) {
    var stock = (DefaultKafkaProducerFactory<K, V>) super.copyWithConfigurationOverride(overrides);
    return new GuardedProducers<>(kafka, environment, stock);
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
