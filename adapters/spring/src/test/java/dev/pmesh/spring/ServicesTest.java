package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.testkit.TestMesh;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ApplicationContext;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.WebClient;

/** Three Spring services in one process, which call each other with Boot's own clients. */
class ServicesTest {
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);
  private static final List<ConfigurableApplicationContext> started = new ArrayList<>();
  private static String profiles;
  private static ApplicationContext ranker;
  private static ApplicationContext ads;

  @Configuration(proxyBeanMethods = false)
  @EnableAutoConfiguration
  @EnableAsync
  @EnableScheduling
  @Import({Pages.class, Background.class})
  @SuppressWarnings("removal") // Of RestTemplate.
  static class Application {
    @Bean
    RestTemplate template() {
      return new RestTemplate();
    }
  }

  @RestController
  static class Pages {
    @Autowired Background background;

    @GetMapping("/name")
    String name() {
      return "Ann";
    }

    @GetMapping("/faith")
    String faith() {
      return background.faith().join();
    }

    @PostMapping("/echo")
    String echo(@RequestBody String text) {
      return text;
    }
  }

  static class Background {
    static final List<Zone> runs = new CopyOnWriteArrayList<>();
    static final List<Boolean> beganPublic = new CopyOnWriteArrayList<>();

    @Async
    CompletableFuture<String> faith() {
      Zone.current().join(mesh.label("religion"), "a test");
      return CompletableFuture.completedFuture("quaker");
    }

    @Scheduled(fixedDelay = 100)
    void tick() {
      beganPublic.add(!Zone.current().label().covers(mesh.label("religion")));
      Zone.current().join(mesh.label("religion"), "a test");
      runs.add(Zone.current());
    }
  }

  @BeforeAll
  static void start() {
    profiles =
        "https://127.0.0.1:"
            + start("profiles", "server.port=0").getEnvironment().getProperty("local.server.port");
    String[] client = {
      "spring.main.web-application-type=none", "pmesh.services.profiles=" + profiles
    };
    ranker = start("ranker", client);
    ads = start("ads", client);
  }

  private static ApplicationContext start(String service, String... properties) {
    ConfigurableApplicationContext app =
        new SpringApplicationBuilder(Application.class)
            .initializers(
                it -> it.getBeanFactory().registerSingleton("enforcer", mesh.enforcer(service)))
            .properties("server.address=127.0.0.1", "pmesh.kafka=127.0.0.1:1")
            .properties(properties)
            .run();
    started.add(app);
    return app;
  }

  @AfterAll
  static void stop() {
    started.forEach(ConfigurableApplicationContext::close);
  }

  @Test
  void restClientGetsWhatAnAsyncMethodReadOnlyIfItsServiceMay() {
    assertThat(rest(ranker, "/faith")).isEqualTo("quaker");
    assertThatThrownBy(() -> rest(ads, "/faith")).isInstanceOf(BlockedException.class);
    assertThat(rest(ads, "/name")).isEqualTo("Ann");
  }

  @Test
  void soDoesWebClient() {
    assertThat(web(ranker, "/faith")).isEqualTo("quaker");
    assertThatThrownBy(() -> web(ads, "/faith")).hasRootCauseInstanceOf(BlockedException.class);
    assertThat(web(ads, "/name")).isEqualTo("Ann");
  }

  @Test
  void andATemplateBean() {
    assertThat(template(ranker, "/faith")).isEqualTo("quaker");
    assertThatThrownBy(() -> template(ads, "/faith")).isInstanceOf(BlockedException.class);
  }

  @Test
  void anEdgeServesACallerWithNoCertificateAsItsSink() throws Exception {
    String port =
        start("profiles", "server.port=0", "pmesh.edge=visitors")
            .getEnvironment()
            .getProperty("local.server.port");
    SSLContext anonymous = SSLContext.getInstance("TLS");
    anonymous.init(
        null, new TrustManager[] {mesh.enforcer("ads").credentials().trustManager()}, null);
    HttpClient browser = HttpClient.newBuilder().sslContext(anonymous).build();
    for (var page : Map.of("/name", 200, "/faith", 403).entrySet()) {
      HttpRequest get =
          HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + page.getKey())).build();
      assertThat(browser.send(get, BodyHandlers.discarding()).statusCode())
          .isEqualTo(page.getValue());
    }
  }

  @Test
  void aPostedBodyCarriesItsLabelThereAndBack() {
    try (Scope request = mesh.enforcer("ranker").enter("edit-faith")) {
      assertThat(
              ranker
                  .getBean(RestClient.Builder.class)
                  .build()
                  .post()
                  .uri(profiles + "/echo")
                  .body("sikh")
                  .retrieve()
                  .body(String.class))
          .isEqualTo("sikh");
      assertThat(
              ranker
                  .getBean(WebClient.Builder.class)
                  .build()
                  .post()
                  .uri(profiles + "/echo")
                  .bodyValue("sikh")
                  .retrieve()
                  .bodyToMono(String.class)
                  .block())
          .isEqualTo("sikh");
    }
  }

  @Test
  void aReplyRaisesTheCallersZone() {
    for (Runnable call :
        List.<Runnable>of(() -> rest(ranker, "/faith"), () -> web(ranker, "/faith"))) {
      try (Scope request = mesh.enforcer("ranker").enter("job")) {
        call.run();
        assertThat(request.zone().label()).isEqualTo(mesh.label("religion"));
      }
    }
  }

  @Test
  void aClientWithNoDeclaredDestinationNamesTheProperty() {
    assertThatThrownBy(() -> rest(started.get(0), "/name")).hasMessageContaining("pmesh.services");
    assertThatThrownBy(() -> web(started.get(0), "/name")).hasMessageContaining("pmesh.services");
  }

  @Test
  void eachScheduledRunHasAFreshZone() {
    await().atMost(Duration.ofMinutes(1)).until(() -> Background.runs.size() > 10);
    assertThat(List.copyOf(Background.runs)).doesNotHaveDuplicates();
    assertThat(Background.beganPublic).containsOnly(true);
  }

  @SuppressWarnings("removal")
  private static String template(ApplicationContext caller, String path) {
    try (Scope request = caller.getBean(Enforcer.class).enter("job")) {
      return caller.getBean(RestTemplate.class).getForObject(profiles + path, String.class);
    }
  }

  private static String rest(ApplicationContext caller, String path) {
    try (Scope request = caller.getBean(Enforcer.class).enter("job")) {
      return caller
          .getBean(RestClient.Builder.class)
          .build()
          .get()
          .uri(profiles + path)
          .retrieve()
          .body(String.class);
    }
  }

  private static String web(ApplicationContext caller, String path) {
    try (Scope request = caller.getBean(Enforcer.class).enter("job")) {
      return caller
          .getBean(WebClient.Builder.class)
          .build()
          .get()
          .uri(profiles + path)
          .retrieve()
          .bodyToMono(String.class)
          .block();
    }
  }
}
