package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.kafka.GuardedKafka;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Conditional;
import org.springframework.core.env.Environment;
import org.springframework.kafka.config.AbstractKafkaListenerContainerFactory;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.KafkaAdmin;
import org.springframework.kafka.core.KafkaTemplate;

/** Puts guarded clients under {@code KafkaTemplate} and {@code @KafkaListener}. */
@AutoConfiguration(
    beforeName = {
      "org.springframework.boot.autoconfigure.kafka.KafkaAutoConfiguration",
      "org.springframework.boot.kafka.autoconfigure.KafkaAutoConfiguration"
    })
@ConditionalOnClass(KafkaTemplate.class)
@Conditional(Guarded.class)
public final class KafkaGuards {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaGuards.class);

  @Bean
  @ConditionalOnMissingBean
  GuardedKafka pmeshKafka(
      Enforcer enforcer, Environment environment, ObjectProvider<ConsumerFactory<?, ?>> consumers) {
    String ofMesh = Settings.of(environment).kafka();
    Map<String, Object> stock =
        consumers
            .orderedStream()
            .findFirst()
            .map(ConsumerFactory::getConfigurationProperties)
            .orElse(Map.of());
    Map<String, Object> own = ClientSettings.toConnect(stock, environment, ofMesh);
    return own == null
        ? new GuardedKafka(enforcer, Settings.require(ofMesh, "kafka"))
        : new GuardedKafka(enforcer, own);
  }

  @Bean
  @ConditionalOnMissingBean(name = "kafkaListenerContainerFactory")
  GuardedListeners kafkaListenerContainerFactory(ApplicationContext beans) {
    return new GuardedListeners(beans);
  }

  @Bean
  static BeanPostProcessor pmeshKafkaFactories(
      ObjectProvider<GuardedKafka> kafka, Environment environment) {
    return new BeanPostProcessor() {
      @Override
      public Object postProcessBeforeInitialization(Object bean, String name) {
        if (bean instanceof AbstractKafkaListenerContainerFactory<?, ?, ?>) {
          throw new IllegalStateException(
              "the listener container factory "
                  + name
                  + " would read records unchecked: remove"
                  + " it, and set up consumers with a ListenerCustomizer bean");
        }
        GuardedListeners.refuseRetryTopics(bean);
        if (bean instanceof KafkaAdmin admin) {
          keepFromWaiting(admin, environment);
        }
        return bean instanceof DefaultKafkaProducerFactory<?, ?> stock
                && !(bean instanceof GuardedProducers<?, ?>)
            ? new GuardedProducers<>(kafka.getObject(), environment, stock)
            : bean;
      }
    };
  }

  /** Its stock client would wait for brokers that never answer it: in a send, and at the start. */
  private static void keepFromWaiting(KafkaAdmin admin, Environment environment) {
    if (admin.getClusterId() == null) {
      admin.setClusterId("pmesh");
    }
    if (ClientSettings.isShutOut(admin.getConfigurationProperties(), environment)) {
      admin.setCreateOrModifyTopic(
          topic -> {
            LOG.warn("KafkaAdmin has no certificate, so it does not create {}", topic.name());
            return false;
          });
    }
  }
}
