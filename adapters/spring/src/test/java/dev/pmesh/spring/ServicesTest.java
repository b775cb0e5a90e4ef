package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import jakarta.servlet.Filter;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.restclient.RestTemplateBuilder;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ApplicationContext;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.core.Ordered;
import org.springframework.http.ResponseEntity;
import org.springframework.http.client.BufferingClientHttpRequestFactory;
import org.springframework.http.client.ClientHttpRequestExecution;
import org.springframework.http.client.ClientHttpResponse;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.ResourceAccessException;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.reactive.function.client.WebClient;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/** Three Spring services in one process, which call each other with Boot's own clients. */
class ServicesTest {
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);
  private static final List<ConfigurableApplicationContext> started = new ArrayList<>();
  private static final List<List<String>> filteredUnder = new CopyOnWriteArrayList<>();
  private static final CountDownLatch over = new CountDownLatch(1);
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

    @Bean
    RestTemplate impatient() {
      var factory = new SimpleClientHttpRequestFactory();
      factory.setReadTimeout(200);
      return new RestTemplate(factory);
    }

    @Bean
    RestTemplate logged() {
      var template =
          new RestTemplate(
              new BufferingClientHttpRequestFactory(new SimpleClientHttpRequestFactory()));
      template.getInterceptors().add(Application::readReply);
      return template;
    }

    /** No candidate for injection, so that Boot still makes its own. */
    @Bean(autowireCandidate = false)
    RestClient.Builder loggedBuilder() {
      return RestClient.builder()
          .requestFactory(
              new BufferingClientHttpRequestFactory(new SimpleClientHttpRequestFactory()))
          .requestInterceptor(Application::readReply);
    }

    private static ClientHttpResponse readReply(
        org.springframework.http.HttpRequest request, byte[] body, ClientHttpRequestExecution next)
        throws IOException {
      ClientHttpResponse reply = next.execute(request, body);
      reply.getBody().transferTo(OutputStream.nullOutputStream());
      return reply;
    }

    @Bean
    FilterRegistrationBean<Filter> eagerFilter() {
      var registration =
          new FilterRegistrationBean<Filter>(
              (request, response, chain) -> {
                filteredUnder.add(
                    Zone.find()
                        .map(zone -> mesh.policy().categories(zone.label()))
                        .orElse(List.of("no zone")));
                chain.doFilter(request, response);
              });
      registration.setOrder(Ordered.HIGHEST_PRECEDENCE);
      return registration;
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

    /** Another request has its news before Spring has attached a handler. */
    @GetMapping("/poll")
    DeferredResult<String> poll(@RequestParam("about") String about) {
      DeferredResult<String> result = new DeferredResult<>();
      try (Scope other = anotherRequest(about)) {
        result.setResult("news");
      }
      return result;
    }

    @GetMapping("/events")
    SseEmitter events(@RequestParam("about") String about) throws IOException {
      SseEmitter emitter = new SseEmitter();
      try (Scope other = anotherRequest(about)) {
        emitter.send("news");
      }
      emitter.complete();
      return emitter;
    }

    private static Scope anotherRequest(String about) {
      Label label = about.equals("faith") ? mesh.label("religion") : Label.PUBLIC;
      return Zone.current().gate().open(label, "a test", null).bind();
    }

    @GetMapping("/moved")
    ResponseEntity<Void> moved() {
      return ResponseEntity.status(302).location(URI.create("/name")).build();
    }

    @GetMapping("/stuck")
    void stuck() throws InterruptedException {
      over.await();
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
    over.countDown();
    started.forEach(ConfigurableApplicationContext::close);
  }

  @Test
  void restClientGetsWhatAnAsyncMethodReadOnlyIfItsServiceMay() {
    assertThat(rest(ranker, "/faith")).isEqualTo("quaker");
    assertThatThrownBy(() -> rest(ads, "/faith")).isInstanceOf(BlockedException.class);
    assertThat(rest(ads, "/name")).isEqualTo("Ann");
  }

  @Test
  void aResultThatComesBeforeItsHandlerKeepsItsLabel() {
    for (String path : List.of("/poll", "/events")) {
      assertThatThrownBy(() -> rest(ads, path + "?about=faith"))
          .isInstanceOf(BlockedException.class);
      assertThat(rest(ranker, path + "?about=faith")).contains("news");
      assertThat(rest(ads, path + "?about=weather")).contains("news");
    }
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
  @SuppressWarnings("removal")
  void andATemplateFromBootsBuilder() {
    try (Scope request = mesh.enforcer("ads").enter("job")) {
      RestTemplate template = ads.getBean(RestTemplateBuilder.class).build();
      assertThat(template.getForObject(profiles + "/name", String.class)).isEqualTo("Ann");
      assertThatThrownBy(() -> template.getForObject(profiles + "/faith", String.class))
          .isInstanceOf(BlockedException.class);
    }
  }

  @Test
  @SuppressWarnings("removal")
  void aClientKeepsTheWrappersOfItsFactory() {
    RestTemplate template = ads.getBean("logged", RestTemplate.class);
    RestClient client = ads.getBean("loggedBuilder", RestClient.Builder.class).build();
    for (UnaryOperator<String> get :
        List.<UnaryOperator<String>>of(
            url -> template.getForObject(url, String.class),
            url -> client.get().uri(url).retrieve().body(String.class))) {
      try (Scope request = mesh.enforcer("ads").enter("job")) {
        assertThat(get.apply(profiles + "/name")).isEqualTo("Ann");
        assertThatThrownBy(() -> get.apply(profiles + "/faith"))
            .isInstanceOf(BlockedException.class);
      }
    }
  }

  @Test
  void theApplicationsFirstFilterRunsInTheRequestsZone() {
    filteredUnder.clear();
    try (Scope request = mesh.enforcer("ranker").enter("edit-faith")) {
      assertThat(rest(ranker, "/name")).isEqualTo("Ann");
    }
    assertThat(filteredUnder).contains(List.of("religion")).doesNotContain(List.of("no zone"));
  }

  @Test
  void clientsFollowRedirectsUnlessBootIsToldNotTo() {
    assertThat(
            List.of(
                "" + rest(ads, "/moved"), "" + web(ads, "/moved"), "" + template(ads, "/moved")))
        .containsOnly("Ann");
    assertThat(rest(client("spring.http.clients.redirects=dont-follow"), "/moved")).isNull();
  }

  @Test
  @Timeout(120)
  @SuppressWarnings("removal")
  void clientsKeepBootsTimeoutAndATemplateItsOwn() {
    ApplicationContext hurried = client("spring.http.clients.read-timeout=200ms");
    assertThatThrownBy(() -> rest(hurried, "/stuck")).isInstanceOf(ResourceAccessException.class);
    assertThatThrownBy(() -> web(hurried, "/stuck")).hasCauseInstanceOf(HttpTimeoutException.class);
    try (Scope request = mesh.enforcer("ads").enter("job")) {
      for (RestTemplate own :
          List.of(
              ads.getBean("impatient", RestTemplate.class),
              ads.getBean(RestTemplateBuilder.class).readTimeout(Duration.ofMillis(200)).build())) {
        assertThatThrownBy(() -> own.getForObject(profiles + "/stuck", String.class))
            .hasCauseInstanceOf(HttpTimeoutException.class);
      }
    }
  }

  @Test
  void theServerShowsARenewedCertificate() throws Exception {
    Credentials own = mesh.enforcer("profiles").credentials();
    Certificate first = shownByProfiles();
    Path authority = own.dir().resolveSibling("authority");

    Authority.open(authority).issue(own.identity(), own.dir());

    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> !shownByProfiles().equals(first));
    assertThat(rest(ads, "/name")).isEqualTo("Ann");
  }

  private static Certificate shownByProfiles() throws Exception {
    SSLContext fresh = mesh.credentials(Role.SERVICE, "ads").sslContext(peer -> true);
    try (var socket =
        (SSLSocket)
            fresh.getSocketFactory().createSocket("127.0.0.1", URI.create(profiles).getPort())) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  private static ApplicationContext client(String property) {
    return start(
        "ads",
        "spring.main.web-application-type=none",
        "pmesh.services.profiles=" + profiles,
        property);
  }

  @Test
  void anEdgeServesACallerWithNoCertificateAsItsSink() throws Exception {
    var edge = start("profiles", "server.port=0", "pmesh.edge=visitors");
    String port = edge.getEnvironment().getProperty("local.server.port");
    assertThat(edge.getBean(UnlistedPaths.class).lines())
        .contains("  \"route:/error\": []")
        .anyMatch(line -> line.contains("route:POST /"))
        .noneMatch(line -> line.contains("GET /name\""));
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
      return caller
          .getBean("template", RestTemplate.class)
          .getForObject(profiles + path, String.class);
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
