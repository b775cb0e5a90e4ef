package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.TestMesh;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.test.web.reactive.server.WebTestClient;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.reactive.function.client.WebClient;
import org.springframework.web.server.WebHandler;

/** Services on trial that call each other over plain HTTP, with Boot's own clients. */
class TrialTest {
  private static final String NO_DATABASE =
      "org.springframework.boot.jdbc.autoconfigure.DataSourceAutoConfiguration";

  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);
  private static final List<ConfigurableApplicationContext> started = new ArrayList<>();
  private static String profiles;
  private static String ads;
  private static String ranker;

  @Configuration(proxyBeanMethods = false)
  @EnableAutoConfiguration
  @Import(Pages.class)
  static class Application {}

  @RestController
  record Pages(Enforcer enforcer, RestClient.Builder rest, WebClient.Builder web) {
    @GetMapping("/faith")
    String faith() {
      enforcer.enter("edit-faith", enforcer.label("religion")).close();
      return "quaker";
    }

    @GetMapping("/name")
    String name() {
      return "Ann";
    }

    @GetMapping("/rest")
    String rest(@RequestParam("from") String from) {
      return rest.build().get().uri(from).retrieve().body(String.class);
    }

    @GetMapping("/web")
    String web(@RequestParam("from") String from) {
      return web.build().get().uri(from).retrieve().bodyToMono(String.class).block();
    }

    @GetMapping("/counted")
    String counted() {
      return enforcer.declassify("unheard-of", this::faith).open();
    }
  }

  @BeforeAll
  static void start() {
    profiles = start(mesh.trial("profiles"));
    ads = start(mesh.trial("ads"));
    ranker = start(mesh.trialCutOff("ranker"), "pmesh.edge=visitors");
    mesh.dropLeases();
  }

  private static String start(Enforcer trial, String... properties) {
    ConfigurableApplicationContext app =
        new SpringApplicationBuilder(Application.class)
            .initializers(it -> it.getBeanFactory().registerSingleton("enforcer", trial))
            .properties("server.address=127.0.0.1", "server.port=0")
            .properties("spring.kafka.bootstrap-servers=127.0.0.1:1")
            .properties("pmesh.credentials=" + trial.credentials().dir())
            .properties("spring.autoconfigure.exclude=" + NO_DATABASE)
            .properties(properties)
            .run();
    started.add(app);
    return "http://127.0.0.1:" + app.getEnvironment().getProperty("local.server.port");
  }

  @AfterAll
  static void stop() {
    started.forEach(ConfigurableApplicationContext::close);
  }

  private static String get(String address) {
    return RestClient.create().get().uri(address).retrieve().body(String.class);
  }

  private static List<String> findings() {
    mesh.reportFindings();
    assertThat(mesh.audit()).extracting(AuditEvent::kind).doesNotContain(AuditEvent.Kind.BLOCK);
    return mesh.audit().stream()
        .map(it -> it.source() + " -> " + it.destination() + ": " + it.rule())
        .toList();
  }

  @Test
  void aForbiddenReplyArrivesAndIsFoundByItsReceiver() {
    String finding = "profiles -> ads: categories/religion";
    assertThat(get(ads + "/rest?from=" + profiles + "/name")).isEqualTo("Ann");
    assertThat(findings()).doesNotContain(finding);

    assertThat(get(ads + "/rest?from=" + profiles + "/faith")).isEqualTo("quaker");
    assertThat(findings()).contains(finding);
    assertThat(mesh.audit().toString()).doesNotContain("quaker");
  }

  @Test
  void aLabelPassesThroughWebClientToACallerWithNoEnforcer() {
    String port = profiles.substring(profiles.lastIndexOf(':') + 1);
    assertThat(get(profiles + "/web?from=" + ads + "/faith")).isEqualTo("quaker");
    // The reply may arrive before its filter has returned.
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(findings())
                    .contains("profiles -> port:" + port + ": unknown-destination"));
  }

  @Test
  void aWebFluxGatewayLearnsTheLabelOfTheReplyThatItPassesOn() {
    WebHandler proxy =
        exchange ->
            WebClient.create(profiles + exchange.getRequest().getPath())
                .get()
                .headers(headers -> headers.addAll(exchange.getRequest().getHeaders()))
                .retrieve()
                .toBodilessEntity()
                .flatMap(
                    reply -> {
                      exchange.getResponse().getHeaders().addAll(reply.getHeaders());
                      exchange.getResponse().getHeaders().setContentLength(0);
                      return exchange.getResponse().setComplete();
                    });
    var filter = new TrialWebFilter(mesh.trial("ranker"), "visitors");
    WebTestClient visitor =
        WebTestClient.bindToWebHandler(proxy)
            .webFilter(filter)
            .configureClient()
            .responseTimeout(Duration.ofMinutes(1))
            .build();
    String finding = "ranker -> visitors: categories/religion";

    visitor.get().uri("/name").exchange().expectStatus().isOk();
    assertThat(findings()).doesNotContain(finding);
    visitor.get().uri("/faith").exchange().expectHeader().doesNotExist("Pmesh-Trial");
    assertThat(findings()).contains(finding);
  }

  @Test
  void oneThatHasNeverSeenThePolicyServesEverything() {
    assertThat(get(ranker + "/faith")).isEqualTo("quaker");
    assertThat(get(ranker + "/counted")).isEqualTo("quaker");
    assertThat(get(ranker + "/rest?from=" + profiles + "/faith")).isEqualTo("quaker");
    assertThat(get(ranker + "/web?from=" + profiles + "/faith")).isEqualTo("quaker");
    assertThat(get(profiles + "/rest?from=" + ranker + "/faith")).isEqualTo("quaker");
  }

  @Test
  void aHintThatIsDamagedOrMadeUpIsIgnored() {
    for (String hint : List.of("", " ", "!!! ads", "AQ nobody", "_____w ads", "AQ")) {
      var reply =
          RestClient.create().get().uri(profiles + "/name").header("Pmesh-Trial", hint).retrieve();
      assertThat(reply.body(String.class)).isEqualTo("Ann");
    }
    assertThat(findings()).noneMatch(one -> one.contains("nobody"));
  }
}
