package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.testkit.TestMesh;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.kafka.autoconfigure.KafkaAutoConfiguration;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.boot.test.context.runner.ReactiveWebApplicationContextRunner;
import org.springframework.core.env.StandardEnvironment;
import org.springframework.kafka.annotation.EnableKafka;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.annotation.RetryableTopic;
import org.springframework.kafka.config.ConcurrentKafkaListenerContainerFactory;
import org.springframework.kafka.config.KafkaListenerEndpointRegistry;
import org.springframework.kafka.listener.ConsumerAwareRebalanceListener;
import org.springframework.kafka.listener.DefaultErrorHandler;
import org.springframework.kafka.support.Acknowledgment;
import org.springframework.kafka.support.converter.BatchMessageConverter;
import org.springframework.kafka.support.converter.BatchMessagingMessageConverter;
import org.springframework.mock.env.MockEnvironment;

/** What the starter cannot guard stops the start, and the error says what to do. */
class RefusalsTest {
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);

  private final ApplicationContextRunner application =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(MeshAutoConfiguration.class, KafkaGuards.class))
          .withUserConfiguration(Listening.class)
          .withBean(Enforcer.class, () -> mesh.newEnforcer("profiles"))
          .withPropertyValues(
              "pmesh.kafka=127.0.0.1:1", "spring.kafka.listener.auto-startup=false");

  @EnableKafka
  static class Listening {}

  static class Plain {
    @KafkaListener(topics = "views")
    void on(String value) {}
  }

  static class Acknowledging {
    @KafkaListener(topics = "views")
    void on(String value, Acknowledgment done) {}
  }

  static class ByPattern {
    @KafkaListener(topicPattern = "v.*")
    void on(String value) {}
  }

  /** Kotlin compiles a suspending function to one that returns Object too. */
  static class PerhapsLater {
    @KafkaListener(topics = "views")
    Object on(String value) {
      return value;
    }
  }

  static class Later {
    @KafkaListener(topics = "views")
    CompletableFuture<Void> on(String value) {
      return new CompletableFuture<>();
    }
  }

  static class Retrying {
    @RetryableTopic
    @KafkaListener(topics = "views")
    void on(String value) {}
  }

  @Test
  void springsRetryTopics() {
    var booted = application.withConfiguration(AutoConfigurations.of(KafkaAutoConfiguration.class));
    assertRefused(booted.withBean(Retrying.class), "retries and deadLetters");
    assertRefused(
        booted.withBean(Plain.class).withPropertyValues("spring.kafka.retry.topic.enabled=true"),
        "retries and deadLetters");
  }

  @Test
  void aPlainListenerGetsAGuardedContainer() {
    application
        .withBean(Plain.class)
        .run(
            app ->
                assertThat(app.getBean(KafkaListenerEndpointRegistry.class).getListenerContainers())
                    .singleElement()
                    .isInstanceOf(GuardedContainer.class));
  }

  @Test
  void aRebalanceListenerBeanIsRefusedAndABatchConverterIsUsed() {
    assertRefused(
        application
            .withBean(Plain.class)
            .withBean(
                ConsumerAwareRebalanceListener.class,
                () -> new ConsumerAwareRebalanceListener() {}),
        "ConsumerAwareRebalanceListener");
    var converter = new BatchMessagingMessageConverter();
    application
        .withConfiguration(AutoConfigurations.of(KafkaAutoConfiguration.class))
        .withPropertyValues("spring.kafka.listener.type=batch")
        .withBean(Plain.class)
        .withBean(BatchMessageConverter.class, () -> converter)
        .run(
            app ->
                assertThat(app.getBean(KafkaListenerEndpointRegistry.class).getListenerContainers())
                    .singleElement()
                    .extracting("containerProperties.messageListener.batchMessageConverter")
                    .isSameAs(converter));
  }

  @Test
  void listenersThatAGuardedConsumerCannotServe() {
    assertRefused(application.withBean(Acknowledging.class), "remove the parameter");
    assertRefused(application.withBean(ByPattern.class), "list its topics");
    assertRefused(application.withBean(PerhapsLater.class), "suspend function");
    assertRefused(application.withBean(Later.class), "wait for it in the method");
    assertRefused(
        application.withBean(Plain.class).withBean(DefaultErrorHandler.class),
        "ListenerCustomizer");
  }

  @Test
  void aStockContainerFactory() {
    assertRefused(
        application.withBean(ConcurrentKafkaListenerContainerFactory.class),
        "would read records unchecked");
  }

  @Test
  void aMissingAddress() {
    assertRefused(
        new ApplicationContextRunner().withUserConfiguration(MeshAutoConfiguration.class),
        "pmesh.credentials is not set");
  }

  @Test
  void aDatabaseUrlThatWouldBeIgnored() {
    var environment =
        new MockEnvironment()
            .withProperty("spring.datasource.url", "jdbc:mysql://db/app?password=secret");
    assertThatThrownBy(
            () -> new DatabaseGuards().dataSource(mesh.enforcer("profiles"), environment))
        .hasMessageContaining("spring.datasource.url")
        .hasMessageNotContaining("secret");
  }

  @Test
  void aWebFluxServer() {
    new ReactiveWebApplicationContextRunner()
        .withConfiguration(AutoConfigurations.of(WebGuards.class))
        .run(app -> assertThat(app).getFailure().hasStackTraceContaining("use Spring MVC"));
  }

  @Test
  void flywayWithoutAnOperator() {
    var none = new StandardEnvironment();
    assertThatThrownBy(() -> new Logins(none).ofOperator("spring.flyway.", "enabled=false"))
        .hasMessageContaining("set pmesh.operator");
  }

  private static void assertRefused(ApplicationContextRunner application, String cure) {
    application.run(app -> assertThat(app).getFailure().hasStackTraceContaining(cure));
  }
}
