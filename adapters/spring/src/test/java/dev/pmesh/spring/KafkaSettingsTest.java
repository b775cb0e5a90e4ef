package dev.pmesh.spring;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.kafka.GuardedProducer;
import dev.pmesh.testkit.TestMesh;
import io.micrometer.observation.ObservationRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.management.ObjectName;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.kafka.autoconfigure.DefaultKafkaProducerFactoryCustomizer;
import org.springframework.boot.kafka.autoconfigure.KafkaAutoConfiguration;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.DefaultTransactionIdSuffixStrategy;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.core.NoProducerAvailableException;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.mock.env.MockEnvironment;

/** A property under {@code spring.kafka} that cannot have its effect stops the start. */
class KafkaSettingsTest {
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);

  /** Stands for the brokers, and answers nothing. */
  @AutoClose
  private final ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  private final String brokers = "127.0.0.1:" + silent.getLocalPort();
  private final ApplicationContextRunner application =
      new ApplicationContextRunner()
          .withConfiguration(
              AutoConfigurations.of(
                  MeshAutoConfiguration.class, KafkaGuards.class, KafkaAutoConfiguration.class))
          .withBean(Enforcer.class, () -> mesh.newEnforcer("profiles"))
          .withBean(RefusalsTest.Plain.class)
          .withPropertyValues("pmesh.kafka=" + brokers);

  KafkaSettingsTest() throws IOException {}

  @ParameterizedTest
  @CsvSource({
    "producer.security.protocol=SASL_SSL, security.protocol cannot be set",
    "producer.properties.sasl.mechanism=PLAIN, sasl.mechanism cannot be set",
    "consumer.ssl.protocol=TLSv1.2, ssl.protocol cannot be set",
    "bootstrap-servers=localhost:9092, bootstrap.servers cannot be set",
    "listener.ack-mode=count, cannot use spring.kafka.listener.ack-mode"
  })
  void itIsNamed(String property, String error) {
    application
        .withPropertyValues("spring.kafka." + property)
        .run(app -> assertThat(app).getFailure().hasStackTraceContaining(error));
  }

  @Test
  void thoseThatAgreeWithTheAdapterAreTaken() {
    application
        .withPropertyValues(
            "spring.kafka.bootstrap-servers=" + brokers,
            "spring.kafka.security.protocol=SSL",
            "spring.kafka.listener.concurrency=2",
            "spring.kafka.listener.client-id=views")
        .run(
            app -> {
              assertThat(app).hasNotFailed();
              var clients = new ObjectName("kafka.consumer:type=app-info,id=views-*");
              assertThat(ManagementFactory.getPlatformMBeanServer().queryNames(clients, null))
                  .hasSize(2);
            });
  }

  @Test
  void aProducerFactoryKeepsItsAgeLimitAndItsSuffixes() {
    withProducers(stock -> stock.setMaxAge(Duration.ofMillis(1)))
        .run(
            app -> {
              ProducerFactory<?, ?> factory = app.getBean(ProducerFactory.class);
              Object first = factory.createProducer();
              await().untilAsserted(() -> assertThat(factory.createProducer()).isNotSameAs(first));
            });
    var onlyOne = new DefaultTransactionIdSuffixStrategy(1);
    assertThat(onlyOne.acquireSuffix("tx-")).isEqualTo("0");
    withProducers(stock -> stock.setTransactionIdSuffixStrategy(onlyOne))
        .withPropertyValues("spring.kafka.producer.properties.max.block.ms=1")
        .run(
            app ->
                assertThatThrownBy(() -> app.getBean(ProducerFactory.class).createProducer("tx-"))
                    .isInstanceOf(NoProducerAvailableException.class));
  }

  @Test
  void aTemplateWithSettingsOfItsOwnHasGuardedProducers() {
    application.run(
        app -> {
          ProducerFactory<?, ?> factory = app.getBean(ProducerFactory.class);
          assertThat(madeByACopyOf(factory)).singleElement().isInstanceOf(GuardedProducer.class);
        });
  }

  @Test
  void anObservedTemplateAsksNoBrokerForTheClustersId() {
    application
        .withBean(ObservationRegistry.class, ObservationRegistry::create)
        .withPropertyValues(
            "spring.kafka.template.observation-enabled=true",
            "spring.kafka.bootstrap-servers=" + brokers,
            "spring.kafka.admin.operation-timeout=1s",
            "spring.kafka.admin.properties.default.api.timeout.ms=1000",
            "spring.kafka.admin.properties.request.timeout.ms=1000")
        .run(
            app ->
                assertThat(app.getBean(KafkaTemplate.class).getKafkaAdmin().clusterId())
                    .isNotNull());
  }

  @Test
  void aTopicBeanIsLeftToAnAdminThatCanConnect() {
    ApplicationContextRunner withATopic =
        application
            .withBean(NewTopic.class, () -> new NewTopic("views", 1, (short) 1))
            .withPropertyValues(
                "spring.kafka.bootstrap-servers=" + brokers,
                "spring.kafka.admin.fail-fast=true",
                "spring.kafka.admin.operation-timeout=1s",
                "spring.kafka.admin.close-timeout=1s");
    withATopic.run(app -> assertThat(app).hasNotFailed());
    withATopic
        .withPropertyValues("spring.kafka.admin.properties.ssl.protocol=TLSv1.3")
        .run(app -> assertThat(app).getFailure().hasStackTraceContaining("configure topics"));
  }

  @ParameterizedTest
  @CsvSource({"localhost:9092, true", "mesh:9093, true", "elsewhere:9092, false"})
  void anAdminIsShutOutOnlyOfTheMeshsBrokers(String address, boolean shutOut) {
    Map<String, Object> admin = Map.of("bootstrap.servers", List.of(address));
    var environment = new MockEnvironment();
    assertThat(ClientSettings.isShutOut(admin, environment)).isFalse();
    environment.setProperty("pmesh.kafka", "mesh:9093");
    assertThat(ClientSettings.isShutOut(admin, environment)).isEqualTo(shutOut);
  }

  private <K, V> List<Object> madeByACopyOf(ProducerFactory<K, V> factory) {
    List<Object> made = new ArrayList<>();
    factory.addPostProcessor(
        producer -> {
          made.add(producer);
          return producer;
        });
    var template =
        new KafkaTemplate<>(
            factory, Map.of("bootstrap.servers", brokers, "enable.idempotence", false));
    template.getProducerFactory().createProducer().close();
    template.destroy();
    return made;
  }

  static final class OwnProducers extends DefaultKafkaProducerFactory<Object, Object> {
    OwnProducers() {
      super(Map.of());
    }

    @Override
    protected Map<String, Object> getProducerConfigs() {
      return Map.of("linger.ms", 1);
    }
  }

  @Test
  void aProducerFactorysOwnMethodIsNamed() {
    application
        .withBean(OwnProducers.class, OwnProducers::new)
        .run(
            app ->
                assertThat(app)
                    .getFailure()
                    .hasStackTraceContaining("OwnProducers overrides getProducerConfigs"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConsumerFactorysDeserializerIsConfiguredIfTheFactorySaysSo(boolean configures) {
    var text = new StringDeserializer();
    Map<String, Object> settings = Map.of("deserializer.encoding", "UTF-16");
    application
        .withBean(
            ConsumerFactory.class,
            () -> new DefaultKafkaConsumerFactory<>(settings, text, text, configures))
        .run(app -> assertThat(app).hasNotFailed());
    assertThat(text.deserialize("views", "a".getBytes(configures ? UTF_16 : UTF_8))).isEqualTo("a");
  }

  private ApplicationContextRunner withProducers(DefaultKafkaProducerFactoryCustomizer change) {
    // An idempotent producer would wait for its id as it closes.
    return application
        .withPropertyValues("spring.kafka.producer.properties.enable.idempotence=false")
        .withBean(DefaultKafkaProducerFactoryCustomizer.class, () -> change);
  }
}
