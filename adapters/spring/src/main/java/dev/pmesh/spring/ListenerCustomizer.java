package dev.pmesh.spring;

import dev.pmesh.kafka.ConsumerBuilder;
import org.springframework.kafka.config.KafkaListenerEndpoint;

/**
 * A bean that changes each {@code @KafkaListener}'s consumer, as to give it a dead-letter topic.
 */
@FunctionalInterface
public interface ListenerCustomizer {
  void customize(KafkaListenerEndpoint listener, ConsumerBuilder<?, ?> consumer);
}
