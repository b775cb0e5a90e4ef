package dev.pmesh.spring;

import static java.util.Objects.requireNonNull;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.kafka.ConsumerBuilder;
import dev.pmesh.kafka.GuardedKafka;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.Deserializer;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.context.ApplicationContext;
import org.springframework.core.MethodIntrospector;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.core.env.Environment;
import org.springframework.kafka.annotation.RetryableTopic;
import org.springframework.kafka.config.AbstractKafkaListenerEndpoint;
import org.springframework.kafka.config.ContainerCustomizer;
import org.springframework.kafka.config.KafkaListenerContainerFactory;
import org.springframework.kafka.config.KafkaListenerEndpoint;
import org.springframework.kafka.config.MethodKafkaListenerEndpoint;
import org.springframework.kafka.config.MultiMethodKafkaListenerEndpoint;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.AfterRollbackProcessor;
import org.springframework.kafka.listener.BatchInterceptor;
import org.springframework.kafka.listener.CommonErrorHandler;
import org.springframework.kafka.listener.ConsumerAwareRebalanceListener;
import org.springframework.kafka.listener.ConsumerSeekAware;
import org.springframework.kafka.listener.RecordInterceptor;
import org.springframework.kafka.listener.adapter.RecordFilterStrategy;
import org.springframework.kafka.retrytopic.RetryTopicConfiguration;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.kafka.support.TopicPartitionOffset;
import org.springframework.kafka.support.converter.BatchMessageConverter;
import org.springframework.kafka.support.converter.BatchMessagingMessageConverter;
import org.springframework.kafka.support.converter.RecordMessageConverter;
import org.springframework.kafka.transaction.KafkaAwareTransactionManager;
import org.springframework.util.ReflectionUtils.MethodFilter;

/** Makes a guarded consumer for each {@code @KafkaListener}, and refuses what that cannot do. */
final class GuardedListeners implements KafkaListenerContainerFactory<GuardedContainer> {
  private static final List<Class<?>> UNUSED_BEANS =
      List.of(
          CommonErrorHandler.class,
          RecordInterceptor.class,
          BatchInterceptor.class,
          RecordFilterStrategy.class,
          ConsumerAwareRebalanceListener.class,
          AfterRollbackProcessor.class,
          KafkaAwareTransactionManager.class,
          ContainerCustomizer.class);

  private final ApplicationContext beans;

  GuardedListeners(ApplicationContext beans) {
    this.beans = beans;
  }

  @Override
  public GuardedContainer createListenerContainer(KafkaListenerEndpoint endpoint) {
    requireSupported(endpoint);
    Environment environment = beans.getEnvironment();
    Binder binder = Binder.get(environment);
    boolean batch =
        Objects.requireNonNullElse(
            endpoint.getBatchListener(),
            "batch".equalsIgnoreCase(environment.getProperty("spring.kafka.listener.type")));
    if (endpoint instanceof AbstractKafkaListenerEndpoint<?, ?> method) {
      method.setBatchListener(batch);
      KafkaTemplate<?, ?> replies = beans.getBeanProvider(KafkaTemplate.class).getIfUnique();
      if (replies != null) {
        method.setReplyTemplate(replies);
      }
    }
    int concurrency =
        Objects.requireNonNullElse(
            endpoint.getConcurrency(),
            binder.bind("spring.kafka.listener.concurrency", Integer.class).orElseGet(() -> 1));
    GuardedContainer container =
        new GuardedContainer(
            endpoint,
            index -> consumer(endpoint, index, concurrency),
            () -> group(endpoint),
            () -> batchSize(endpoint),
            concurrency,
            Objects.requireNonNullElse(
                endpoint.getAutoStartup(),
                binder
                    .bind("spring.kafka.listener.auto-startup", Boolean.class)
                    .orElseGet(() -> true)));
    RecordMessageConverter records =
        beans.getBeanProvider(RecordMessageConverter.class).getIfUnique();
    BatchMessageConverter batches =
        beans
            .getBeanProvider(BatchMessageConverter.class)
            .getIfUnique(() -> new BatchMessagingMessageConverter(records));
    endpoint.setupListenerContainer(container, batch ? batches : records);
    return container;
  }

  private Map<String, Object> settings(KafkaListenerEndpoint endpoint) {
    ConsumerFactory<?, ?> stock = beans.getBean(ConsumerFactory.class);
    Map<String, Object> settings = new HashMap<>(stock.getConfigurationProperties());
    if (!choosesIsolation()) {
      // Boot fills in read_uncommitted, also for a factory that is built from its properties.
      settings.remove(ConsumerConfig.ISOLATION_LEVEL_CONFIG);
    }
    Optional.ofNullable(endpoint.getConsumerProperties())
        .ifPresent(own -> own.forEach((name, value) -> settings.put(name.toString(), value)));
    return settings;
  }

  private boolean choosesIsolation() {
    Binder binder = Binder.get(beans.getEnvironment());
    return binder.bind("spring.kafka.consumer.isolation-level", String.class).isBound()
        || binder
            .bind("spring.kafka.consumer.properties", Bindable.mapOf(String.class, String.class))
            .orElseGet(Map::of)
            .containsKey(ConsumerConfig.ISOLATION_LEVEL_CONFIG);
  }

  private String group(KafkaListenerEndpoint endpoint) {
    Object configured = settings(endpoint).get(ConsumerConfig.GROUP_ID_CONFIG);
    Object group = endpoint.getGroupId() != null ? endpoint.getGroupId() : configured;
    return group != null ? group.toString() : beans.getBean(Enforcer.class).service();
  }

  /** In Spring a batch is one poll. A guarded consumer gathers it from several. */
  private int batchSize(KafkaListenerEndpoint endpoint) {
    String name = ConsumerConfig.MAX_POLL_RECORDS_CONFIG;
    Object size = settings(endpoint).getOrDefault(name, ConsumerConfig.DEFAULT_MAX_POLL_RECORDS);
    return (Integer) ConfigDef.parseType(name, size, ConfigDef.Type.INT);
  }

  /** Tells a listener's consumers apart, as Spring's own container does. */
  private void number(
      Map<String, Object> settings, KafkaListenerEndpoint endpoint, int index, int concurrency) {
    Optional.ofNullable(endpoint.getClientIdPrefix())
        .filter(prefix -> !prefix.isEmpty())
        .or(
            () ->
                Optional.ofNullable(
                    beans.getEnvironment().getProperty("spring.kafka.listener.client-id")))
        .ifPresent(prefix -> settings.put(ConsumerConfig.CLIENT_ID_CONFIG, prefix));
    settings.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (name, id) -> id + "-" + index);
    if (concurrency > 1) {
      settings.computeIfPresent(
          ConsumerConfig.GROUP_INSTANCE_ID_CONFIG, (name, id) -> id + "-" + index);
    }
  }

  private ConsumerBuilder<Object, Object> consumer(
      KafkaListenerEndpoint endpoint, int index, int concurrency) {
    ConsumerFactory<?, ?> stock = beans.getBean(ConsumerFactory.class);
    Map<String, Object> settings = settings(endpoint);
    settings.remove(ConsumerConfig.GROUP_ID_CONFIG);
    number(settings, endpoint, index, concurrency);
    ConsumerBuilder<Object, Object> consumer =
        beans
            .getBean(GuardedKafka.class)
            .consumer(
                group(endpoint),
                deserializer(stock, settings, true),
                deserializer(stock, settings, false))
            .topics(requireNonNull(endpoint.getTopics()).toArray(String[]::new))
            .settings(ClientSettings.forAdapter(settings, beans.getEnvironment(), "consumer"));
    beans
        .getBeanProvider(ListenerCustomizer.class)
        .orderedStream()
        .forEach(customizer -> customizer.customize(endpoint, consumer));
    return consumer;
  }

  private static Deserializer<Object> deserializer(
      ConsumerFactory<?, ?> stock, Map<String, Object> settings, boolean key) {
    Deserializer<?> given = key ? stock.getKeyDeserializer() : stock.getValueDeserializer();
    Deserializer<?> deserializer =
        ClientSettings.orConfigured(
            given, settings, key ? "key.deserializer" : "value.deserializer");
    if (given == null || configuresDeserializers(stock)) {
      deserializer.configure(settings, key);
    }
    return new FailingDeserializer(deserializer, key);
  }

  /** The setting has no getter. */
  private static boolean configuresDeserializers(ConsumerFactory<?, ?> stock) {
    return stock instanceof DefaultKafkaConsumerFactory<?, ?>
        && Boolean.TRUE.equals(
            new DirectFieldAccessor(stock).getPropertyValue("configureDeserializers"));
  }

  private void requireSupported(KafkaListenerEndpoint endpoint) {
    if (requireNonNull(endpoint.getTopics()).isEmpty()) {
      throw unsupported("a pattern or fixed partitions", "list its topics");
    }
    if (beans.getEnvironment().containsProperty("spring.kafka.producer.transaction-id-prefix")) {
      throw unsupported(
          "Spring's Kafka transactions", "use GuardedKafka's consumer with its transactions");
    }
    for (Class<?> type : UNUSED_BEANS) {
      if (beans.getBeanNamesForType(type).length > 0) {
        throw unsupported(
            "a " + type.getSimpleName() + " bean",
            "remove the bean, and do its work in the listener or with a ListenerCustomizer");
      }
    }
    List<String> ignored = ClientSettings.notForListeners(beans.getEnvironment());
    if (!ignored.isEmpty()) {
      throw unsupported(
          String.join(", ", ignored),
          "remove that, since the consumer polls and commits by itself");
    }
    if (beans.getBeanProvider(ConsumerFactory.class).stream()
        .anyMatch(stock -> !stock.getPostProcessors().isEmpty())) {
      throw unsupported(
          "a ConsumerPostProcessor, which would see unchecked records",
          "do its work in the listener");
    }
    if (endpoint instanceof MethodKafkaListenerEndpoint<?, ?> listener) {
      if (listener.getBean() instanceof ConsumerSeekAware) {
        throw unsupported("ConsumerSeekAware", "use GuardedKafka's consumer, which can rewind");
      }
      if (listener instanceof MultiMethodKafkaListenerEndpoint<?, ?> several) {
        several.getMethods().forEach(GuardedListeners::requireDoneOnReturn);
      } else {
        requireDoneOnReturn(requireNonNull(listener.getMethod()));
      }
    }
  }

  /** Spring sets these up before it asks for a container, and needs a factory of its own class. */
  static void refuseRetryTopics(Object bean) {
    Class<?> type = bean.getClass();
    if (bean instanceof RetryTopicConfiguration
        || AnnotatedElementUtils.hasAnnotation(type, RetryableTopic.class)
        || !MethodIntrospector.selectMethods(
                type,
                (MethodFilter) it -> AnnotatedElementUtils.hasAnnotation(it, RetryableTopic.class))
            .isEmpty()) {
      throw unsupported(
          "@RetryableTopic or Spring's retry topics",
          "call the consumer's retries and deadLetters in a ListenerCustomizer bean");
    }
  }

  private static void requireDoneOnReturn(Method method) {
    List<Class<?>> parameters = List.of(method.getParameterTypes());
    if (parameters.contains(Acknowledgment.class) || parameters.contains(Consumer.class)) {
      throw unsupported(
          "the Acknowledgment or Consumer of " + method.getName(),
          "remove the parameter: a record is done when the method returns");
    }
    Class<?> result = method.getReturnType();
    // Spring goes by the value, and only logs an asynchronous one's failure.
    if (result == Object.class) {
      throw unsupported(
          method.getName()
              + ", which is a suspend function or returns Object, and so may go on after it returns",
          "wait in the method, as with runBlocking, and declare its result's own type");
    }
    if (Future.class.isAssignableFrom(result)
        || result.getName().startsWith("org.reactivestreams.")
        || CompletionStage.class.isAssignableFrom(result)
        || result.getName().startsWith("reactor.")) {
      throw unsupported(
          "the asynchronous result of " + method.getName(), "wait for it in the method");
    }
  }

  private static IllegalStateException unsupported(String what, String cure) {
    return new IllegalStateException("a guarded @KafkaListener cannot use " + what + ": " + cure);
  }

  @Override
  public GuardedContainer createContainer(TopicPartitionOffset... partitions) {
    throw withoutAnnotation();
  }

  @Override
  public GuardedContainer createContainer(String... topics) {
    throw withoutAnnotation();
  }

  @Override
  public GuardedContainer createContainer(Pattern topics) {
    throw withoutAnnotation();
  }

  private static IllegalStateException withoutAnnotation() {
    return unsupported("a container made by hand", "use the GuardedKafka bean's consumer");
  }
}
