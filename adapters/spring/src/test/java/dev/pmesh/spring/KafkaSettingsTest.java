package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import javax.management.ObjectName;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.kafka.autoconfigure.KafkaAutoConfiguration;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;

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
    "security.protocol=SASL_SSL, security.protocol cannot be set",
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
}
