package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.adapter.Agent;
import dev.pmesh.enforcer.exits.Exits;
import dev.pmesh.testkit.TestMesh;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.actuate.info.InfoContributor;
import org.springframework.boot.actuate.web.exchanges.InMemoryHttpExchangeRepository;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.availability.AvailabilityChangeEvent;
import org.springframework.boot.availability.ReadinessState;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.core.env.MapPropertySource;
import org.springframework.http.HttpStatus;
import org.springframework.mock.web.MockHttpServletRequest;
import org.springframework.mock.web.MockHttpServletResponse;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.reactive.function.client.ClientResponse;
import org.springframework.web.reactive.function.client.DefaultClientRequestObservationConvention;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Mono;

/** Actuator on a port of its own, in a process whose sockets are guarded and that holds a faith. */
class MonitoringTest {
  private static final String POLICY =
      Policies.DATING
          .replace(
              "destinations:\n", "destinations:\n  management: {kind: sink, purposes: [ads]}\n")
          .replace(
              "sources:\n",
              """
              sources:
                management: []
                route:GET /actuator/**: []
                route:GET /search: [religion]
              """);

  @AutoClose private static final TestMesh mesh = TestMesh.start(POLICY);
  private static final AtomicReference<String> disk = new AtomicReference<>("UP");
  private static final AtomicBoolean detailed = new AtomicBoolean();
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

    @Bean
    HealthIndicator disk() {
      return () -> Health.status(disk.get()).build();
    }

    @Bean
    HealthIndicator latest(Pages pages) {
      return () ->
          Health.up().withDetail("last", detailed.get() ? pages.last.get() : "nobody").build();
    }

    @Bean
    InMemoryHttpExchangeRepository exchanges() {
      return new InMemoryHttpExchangeRepository();
    }
  }

  @RestController
  static class Pages {
    final AtomicReference<String> last = new AtomicReference<>("nobody");
    private final List<String> faiths = new CopyOnWriteArrayList<>();
    private final Enforcer enforcer;
    private final MeterRegistry meters;

    Pages(Enforcer enforcer, MeterRegistry meters, PrometheusRegistry prometheus) {
      this.enforcer = enforcer;
      this.meters = meters;
      Gauge.builder("listed.now", faiths, List::size).register(meters);
      FunctionCounter.builder("listed.ever", faiths, List::size).register(meters);
      FunctionTimer.builder("listed.time", faiths, List::size, List::size, TimeUnit.SECONDS)
          .register(meters);
      GaugeWithCallback.builder()
          .name("listed_back")
          .callback(it -> it.call(faiths.size()))
          .register(prometheus);
      FunctionCounter.builder("answer", this, pages -> 42).register(meters);
    }

    @GetMapping("/search")
    String search(@RequestParam("faith") String faith) {
      return "found";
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
      faiths.add(faith);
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
                "management.endpoints.web.exposure.include=*",
                "management.endpoint.info.cache.time-to-live=1h",
                "management.endpoint.health.group.members.include=latest",
                "management.endpoint.health.group.members.show-details=always",
                "management.endpoint.health.group.readiness.include=readinessState,disk",
                "management.endpoint.health.group.liveness.include=livenessState",
                "management.endpoint.health.status.order=fatal,down,out-of-service,degraded,up",
                "management.endpoint.health.status.http-mapping.fatal=500",
                "management.endpoint.health.status.http-mapping.out-of-service=503",
                "management.endpoint.health.probes.enabled=true",
                "management.endpoint.health.probes.add-additional-paths=true")
            .run();
    guard = Exits.guard(enforcer.gate());
    assertThat(manage("/actuator/health/members")).contains(" 200", "nobody");
    assertThat(manage("/actuator/httpexchanges")).contains(" 200");
    assertThat(manage("/actuator/prometheus"))
        .contains("listed_now", "listed_ever", "listed_time", "listed_back");
    assertThat(visit("/name")).contains(" 200", "Ann");
    assertThat(visit("/faith")).contains(" 403").doesNotContain("quaker");
  }

  @AfterEach
  void restore() {
    disk.set("UP");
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
        .contains("answer_total 42")
        .doesNotContain("quaker", "believers", "listed_");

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
  void aStateOfTheApplicationsOwnHasTheCodeThatItIsMappedTo() throws IOException {
    disk.set("FATAL");
    assertThat(visit("/readyz")).contains(" 503", "DOWN").doesNotContain("FATAL");
    disk.set("DEGRADED");
    assertThat(visit("/readyz")).contains(" 200").doesNotContain("DEGRADED");
  }

  @Test
  void probesAreFoundUnderTheServletsPathAndAtAGroupsOwn() throws Exception {
    var settings = app.getEnvironment().getPropertySources();
    settings.addFirst(
        new MapPropertySource(
            "moved",
            Map.of(
                "management.server.port", "",
                "spring.mvc.servlet.path", "/api",
                "management.endpoint.health.group.liveness.additional-path", "server:/healthz")));
    Probes probes = new Probes(app, app.getBean(Enforcer.class), false);
    settings.remove("moved");
    for (String path : List.of("/actuator/health/readiness", "/healthz", "/readyz")) {
      var request = new MockHttpServletRequest("GET", "/api" + path);
      request.setServletPath("/api");
      request.setPathInfo(path);
      var response = new MockHttpServletResponse();
      probes.doFilter(request, response, (in, out) -> out.getWriter().print("passed on"));
      assertThat(response.getContentAsString()).as(path).contains("UP");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWebClientsAddressIsNotScrapedThoughAnotherThreadTimesIt(boolean inATemplate)
      throws IOException {
    WebClient client =
        app.getBean(WebClient.Builder.class)
            .observationConvention(
                new DefaultClientRequestObservationConvention("calls." + inATemplate))
            .exchangeFunction(
                call ->
                    Mono.delay(Duration.ofMillis(50))
                        .map(tick -> ClientResponse.create(HttpStatus.OK).build()))
            .build();
    MeterRegistry meters = app.getBean(MeterRegistry.class);
    for (boolean withData : List.of(false, true)) {
      try (Scope request = app.getBean(Enforcer.class).enter("edit-faith")) {
        String faith = app.getBean(Pages.class).last.get();
        var call = client.get();
        if (!withData) {
          call.uri(inATemplate ? "http://ranker/members/{id}" : "http://ranker/members", 1);
        } else if (inATemplate) {
          call.uri("http://ranker/search?faith=" + faith + "&page={page}", 1);
        } else {
          call.uri("http://ranker/search?faith=" + faith);
        }
        call.retrieve().toBodilessEntity().block();
        // The timer is made after the reply has been handed over.
        await()
            .pollInSameThread()
            .atMost(Duration.ofMinutes(1))
            .until(() -> meters.find("calls." + inATemplate).timers().size() == (withData ? 2 : 1));
      }
      String scrape = manage("/actuator/prometheus");
      assertThat(scrape).contains(" 200").doesNotContain("quaker");
      assertThat(scrape.contains("calls_" + inATemplate + "_seconds_count")).isEqualTo(!withData);
    }
  }

  @Test
  void whatSpringHasRecordedOfRequestsIsNotPublic() throws IOException {
    visit("/search?faith=quaker");
    assertThat(manage("/actuator/httpexchanges")).doesNotContain("quaker").contains(" 403");
    assertThat(manage("/actuator/loggers/ROOT")).contains(" 200");
  }

  @Test
  void aReplyThatActuatorHasCachedKeepsItsLabel() throws IOException {
    for (int i = 0; i < 2; i++) {
      assertThat(manage("/actuator/info")).doesNotContain("quaker").contains(" 403");
    }
  }

  @Test
  void anyOtherEndpointIsChecked() throws IOException {
    detailed.set(true);
    assertThat(manage("/actuator/health/members")).contains(" 403").doesNotContain("quaker");
    detailed.set(false);
    assertThat(manage("/actuator/metrics")).doesNotContain("quaker");
    assertThat(manage("/actuator/metrics/views")).doesNotContain("quaker");
    assertThat(manage("/actuator/health")).contains(" 200", "UP");
    assertThat(manage("/actuator/health/liveness")).contains(" 200");
  }
}
