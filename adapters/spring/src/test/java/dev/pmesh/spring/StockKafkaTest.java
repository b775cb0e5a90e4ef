package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.kafka.admin.Brokers;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.kafka.StockKafka;
import dev.pmesh.testkit.TestMesh;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.kafka.autoconfigure.KafkaAutoConfiguration;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.kafka.annotation.KafkaListener;
import org.springframework.kafka.core.KafkaTemplate;

/** An application keeps its own brokers and its {@code spring.kafka} settings. */
@Timeout(120)
class StockKafkaTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        profiles: {kind: service, carrier: true}
        ads: {kind: service, purposes: [ads]}
        views: {kind: topic, carrier: true}
      sources:
        browse: []
        edit-faith: [religion]
      """;

  @AutoClose private final TestMesh mesh = TestMesh.start(POLICY);

  static class Views {
    final List<String> seen = new CopyOnWriteArrayList<>();

    @KafkaListener(topics = "views")
    void on(String value) {
      seen.add(value);
    }
  }

  private ApplicationContextRunner application(String service, Map<String, String> login) {
    var runner =
        new ApplicationContextRunner()
            .withConfiguration(
                AutoConfigurations.of(
                    MeshAutoConfiguration.class, KafkaGuards.class, KafkaAutoConfiguration.class))
            .withBean(Enforcer.class, () -> mesh.newEnforcer(service))
            .withPropertyValues(
                "spring.kafka.bootstrap-servers=" + login.remove("bootstrap.servers"),
                "spring.kafka.security.protocol=" + login.remove("security.protocol"));
    for (var setting : login.entrySet()) {
      runner = runner.withPropertyValues("spring.kafka.properties." + setting);
    }
    return runner;
  }

  @Test
  @SuppressWarnings("unchecked")
  void aTemplateAndAListenerLogInAndAreGuarded(@TempDir Path dir) throws IOException {
    try (var stock = new StockKafka(dir, mesh.credentials(Role.PLAIN, "kafka"));
        var brokers =
            Brokers.connect(stock.login("SASL_SSL", "PLAIN", "admin"), List.of("User:app"))) {
      brokers.applyAcls(mesh.policy());
      brokers.createTopics(Map.of("views", 1));
      var profiles = application("profiles", stock.login("SASL_SSL", "SCRAM-SHA-512", "app"));
      profiles.run(
          app -> {
            KafkaTemplate<String, String> template = app.getBean(KafkaTemplate.class);
            for (String route : List.of("edit-faith", "browse")) {
              try (Scope request = app.getBean(Enforcer.class).enter(route)) {
                template.send("views", route).get();
              }
            }
          });
      application("ads", stock.login("SASL_PLAINTEXT", "PLAIN", "app"))
          .withBean(Views.class)
          .run(
              app -> {
                List<String> seen = app.getBean(Views.class).seen;
                await().atMost(Duration.ofMinutes(1)).until(() -> !seen.isEmpty());
                assertThat(seen).containsExactly("browse");
              });
      profiles
          .withPropertyValues("spring.kafka.producer.transaction-id-prefix=tx-")
          .run(
              app ->
                  assertThat(app)
                      .getFailure()
                      .hasStackTraceContaining("transactional.id cannot be used"));
    }
  }
}
