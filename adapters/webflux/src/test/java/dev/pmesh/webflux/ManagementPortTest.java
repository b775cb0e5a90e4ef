package dev.pmesh.webflux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.testkit.TestMesh;
import io.micrometer.core.instrument.MeterRegistry;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.boot.actuate.info.InfoContributor;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.web.server.context.WebServerApplicationContext;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** Actuator's port of a WebFlux service, whose sockets are guarded and which holds a faith. */
class ManagementPortTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [matchmaking]}
      destinations:
        profiles: {kind: service, carrier: true}
        visitors: {kind: sink, purposes: [ads]}
        management: {kind: sink, purposes: [ads]}
      sources:
        visitors: []
        management: []
        route:GET /actuator/**: []
        route:GET /name: []
        route:GET /faith: [religion]
      """;

  @AutoClose private static final TestMesh mesh = TestMesh.start(POLICY);
  private static String trialsServer;
  private static String trialsReplies;
  private static Exits guard;
  private static ConfigurableApplicationContext app;

  @EnableAutoConfiguration
  @RestController
  static class Service {
    final AtomicReference<String> last = new AtomicReference<>("nobody");

    @Bean
    InfoContributor lastFaith() {
      return info -> info.withDetail("last", last.get());
    }

    @GetMapping("/name")
    String name() {
      app.getBean(MeterRegistry.class).counter("names").increment();
      return "Ann";
    }

    @GetMapping("/faith")
    String faith() {
      String faith = new StringBuilder("rekauq").reverse().toString();
      last.set(faith);
      app.getBean(MeterRegistry.class).counter("views", "faith", faith).increment();
      return faith;
    }
  }

  private static ConfigurableApplicationContext run(Enforcer enforcer, String... more) {
    return new SpringApplicationBuilder(Service.class)
        .initializers(it -> it.getBeanFactory().registerSingleton("enforcer", enforcer))
        .properties(
            "server.address=127.0.0.1",
            "server.port=0",
            "server.shutdown=immediate",
            "server.ssl.enabled=false",
            "pmesh.edge=visitors",
            "management.server.address=127.0.0.1",
            "management.server.port=0",
            "management.endpoints.web.exposure.include=health,info,prometheus")
        .properties(more)
        .run();
  }

  /** First, as the newest enforcer says whether the process is on trial. */
  private static void runOnTrial() throws IOException {
    Enforcer trial = mesh.trial("profiles");
    app = run(trial, "pmesh.credentials=" + trial.credentials().dir());
    trialsServer = ((WebServerApplicationContext) app).getWebServer().getClass().getSimpleName();
    trialsReplies = get("local.server.port", "/faith") + manage("/actuator/prometheus");
    app.close();
  }

  @BeforeAll
  static void start() throws IOException {
    runOnTrial();
    Enforcer enforcer = mesh.enforcer("profiles");
    app = run(enforcer);
    guard = Exits.guard(enforcer.gate());
    assertThat(manage("/actuator/info")).contains(" 200", "nobody");
    assertThat(get("local.server.port", "/name")).contains(" 200", "Ann");
    assertThat(get("local.server.port", "/faith")).contains(" 403").doesNotContain("quaker");
  }

  @AfterEach
  void restore() {
    mesh.restoreLeases();
  }

  @AfterAll
  static void stop() {
    app.close();
    guard.close();
  }

  private static String manage(String path) throws IOException {
    return get("local.management.port", path);
  }

  /** The whole reply, as a caller in another process would get it. */
  private static String get(String port, String path) throws IOException {
    int number = app.getEnvironment().getRequiredProperty(port, Integer.class);
    Runnable guardAgain = Agent.ownSocketsUntilRun();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), number)) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } finally {
      guardAgain.run();
    }
  }

  @Test
  void aTrialKeepsBootsOwnServerAndAllItsMeters() {
    assertThat(trialsServer).isEqualTo("NettyWebServer");
    assertThat(trialsReplies).contains("\r\n\r\nquaker", "views_total{faith=\"quaker\"} 1");
  }

  @Test
  void probesAndScrapesAnswerWithNoLease() throws IOException {
    mesh.dropLeases();
    assertThat(manage("/actuator/health/liveness")).contains(" 200", "UP");
    assertThat(manage("/actuator/health/readiness")).contains(" 200", "UP");
    assertThat(manage("/actuator/prometheus"))
        .contains(" 200", "names_total 1", "pmesh_lease_seconds 0.0")
        .doesNotContain("quaker");
  }

  @Test
  void aScrapeThatHasReadLabelledDataOrFailedWithItIsWithheld() throws IOException {
    AtomicReference<String> last = app.getBean(Service.class).last;
    Collector showing = () -> GaugeSnapshot.builder().name("of_" + last.get()).build();
    Collector failing =
        () -> {
          throw new IllegalStateException(last.get());
        };
    PrometheusRegistry registry = app.getBean(PrometheusRegistry.class);
    for (Collector own : new Collector[] {showing, failing}) {
      registry.register(own);
      String reply = manage("/actuator/prometheus");
      registry.unregister(own);
      assertThat(reply).contains(" 500").doesNotContain("quaker", "names_total");
    }
    assertThat(manage("/actuator/prometheus")).contains(" 200", "names_total 1");
  }

  @Test
  void anyOtherEndpointIsChecked() throws IOException {
    assertThat(manage("/actuator/info")).contains(" 403").doesNotContain("quaker");
    assertThat(manage("/actuator/health")).contains(" 200", "UP");
  }
}
