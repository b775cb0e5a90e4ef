package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.testkit.TestMesh;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.boot.actuate.info.InfoContributor;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.ReadinessState;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Actuator on a port of its own, in a process whose sockets are guarded and that holds a faith. */
class MonitoringTest {
  private static final String POLICY =
      Policies.DATING
          .replace(
              "destinations:\n", "destinations:\n  management: {kind: sink, purposes: [ads]}\n")
          .replace("sources:\n", "sources:\n  management: []\n  route:GET /actuator/**: []\n");

  @AutoClose private static final TestMesh mesh = TestMesh.start(POLICY);
  private static Exits guard;
  private static ConfigurableApplicationContext app;

  @Configuration(proxyBeanMethods = false)
  @EnableAutoConfiguration
  @Import(Pages.class)
  static class Application {
    @Bean
    InfoContributor lastFaith(Pages pages) {
      return info -> info.withDetail("last", pages.last.get());
    }
  }

  @RestController
  static class Pages {
    final AtomicReference<String> last = new AtomicReference<>("nobody");
    private final Enforcer enforcer;
    private final MeterRegistry meters;

    Pages(Enforcer enforcer, MeterRegistry meters) {
      this.enforcer = enforcer;
      this.meters = meters;
    }

    @GetMapping("/name")
    String name() {
      meters.counter("names").increment();
      return "Ann";
    }

    @GetMapping("/faith")
    String faith() {
      enforcer.enter("edit-faith").close();
      String faith = new StringBuilder("rekauq").reverse().toString();
      last.set(faith);
      meters.counter("views", "faith", faith).increment();
      meters.counter("of." + faith).increment();
      meters.counter("believers").increment();
      return faith;
    }
  }

  @BeforeAll
  static void start() throws IOException {
    Enforcer enforcer = mesh.enforcer("profiles");
    app =
        new SpringApplicationBuilder(Application.class)
            .initializers(it -> it.getBeanFactory().registerSingleton("enforcer", enforcer))
            .properties(
                "server.address=127.0.0.1",
                "server.port=0",
                "server.ssl.enabled=false",
                "pmesh.edge=visitors",
                "pmesh.kafka=127.0.0.1:1",
                "management.server.address=127.0.0.1",
                "management.server.port=0",
                "management.endpoints.web.exposure.include=health,info,prometheus",
                "management.endpoint.health.probes.enabled=true",
                "management.endpoint.health.probes.add-additional-paths=true")
            .run();
    guard = Exits.guard(enforcer.gate());
    assertThat(manage("/actuator/info")).contains(" 200", "nobody");
    assertThat(visit("/name")).contains(" 200", "Ann");
    assertThat(visit("/faith")).contains(" 403").doesNotContain("quaker");
  }

  @AfterEach
  void restore() {
    mesh.restoreLeases();
    mesh.apply(POLICY);
  }

  @AfterAll
  static void stop() {
    app.close();
    guard.close();
  }

  private static String manage(String path) throws IOException {
    return get("local.management.port", path);
  }

  private static String visit(String path) throws IOException {
    return get("local.server.port", path);
  }

  /** The whole reply, as a caller in another process would get it. */
  private static String get(String port, String path) throws IOException {
    int number = app.getEnvironment().getRequiredProperty(port, Integer.class);
    Runnable guardAgain = Agent.ownSocketsUntilRun();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), number)) {
      String request = "GET " + path + " HTTP/1.0\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    } finally {
      guardAgain.run();
    }
  }

  @Test
  void probesAnswerWithNoLeaseAndNoEntryInThePolicy() throws IOException {
    mesh.apply(POLICY.replace("  management: {kind: sink, purposes: [ads]}\n", ""));
    mesh.dropLeases();
    assertThat(visit("/name")).contains(" 503");
    assertThat(manage("/actuator/health/liveness")).contains(" 200", "{\"status\":\"UP\"}");
    assertThat(manage("/actuator/health/readiness")).contains(" 200");
    assertThat(visit("/livez")).contains(" 200");

    AvailabilityChangeEvent.publish(app, ReadinessState.REFUSING_TRAFFIC);
    assertThat(visit("/readyz")).contains(" 503", "OUT_OF_SERVICE");
    AvailabilityChangeEvent.publish(app, ReadinessState.ACCEPTING_TRAFFIC);
    assertThat(visit("/readyz")).contains(" 200");
  }

  @Test
  void aScrapeLeavesOutWhatIsLabelledAndTellsOfALostLease() throws IOException {
    assertThat(manage("/actuator/prometheus"))
        .contains(" 200", "names_total 1", "http_server_requests", "jvm_memory", "pmesh_trial 0")
        .containsPattern("pmesh_lease_seconds [1-9]")
        .doesNotContain("quaker", "believers");

    mesh.dropLeases();
    assertThat(visit("/name")).contains(" 503");
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(manage("/actuator/prometheus"))
                    .contains("pmesh_lease_seconds 0.0")
                    .containsPattern("pmesh_checks_total\\{result=\"allowed\"} [1-9]")
                    .containsPattern("pmesh_checks_total\\{result=\"blocked\"} [1-9]")
                    .containsPattern("pmesh_refusals_total\\{reason=\"no_lease\"} [1-9]"));
  }

  @Test
  void anyOtherEndpointIsChecked() throws IOException {
    assertThat(manage("/actuator/info")).contains(" 403").doesNotContain("quaker");
    assertThat(manage("/actuator/health")).contains(" 200", "UP");
    assertThat(manage("/actuator/health/liveness")).contains(" 200");
  }
}
