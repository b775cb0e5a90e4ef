package dev.pmesh.webflux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.cloud.client.loadbalancer.LoadBalanced;
import org.springframework.cloud.gateway.filter.GlobalFilter;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Schedulers;
import reactor.util.function.Tuple2;

/** A stock gateway in front of WebFlux services, which it finds through its load balancer. */
@Timeout(120)
class WebFluxTest {
  private static final String POLICY =
      """
      purposes: [matchmaking, ads]
      categories:
        religion: {owner: privacy, allow: [%s]}
      destinations:
        gateway: {kind: service, carrier: true}
        profiles: {kind: service, carrier: true}
        ranker: {kind: service, purposes: [matchmaking]}
        ads: {kind: service, purposes: [ads]}
        "net:127.0.0.1:*": {kind: sink, purposes: [matchmaking], stateless: true}
        visitors: {kind: sink, purposes: [ads]}
      sources:
        visitors: []
        job: []
        "route:gateway /profiles/**": []
        "route:gateway /ads/**": []
        "route:gateway /ads/**#faith": [religion]
      """;

  private static final TestMesh mesh = TestMesh.start(POLICY.formatted("matchmaking"));
  private static final Label RELIGION = mesh.label("religion");
  private static final List<ConfigurableApplicationContext> apps = new ArrayList<>();
  private static final Map<String, HttpClient> clients = new ConcurrentHashMap<>();
  private static final Map<String, Enforcer> callers =
      Map.of("ads", mesh.enforcer("ads"), "ranker", mesh.enforcer("ranker"));
  private static final CountDownLatch cancelled = new CountDownLatch(1);
  private static final CountDownLatch fetching = new CountDownLatch(1);
  private static final CountDownLatch waiting = new CountDownLatch(1);
  private static URI gateway;
  private static URI profiles;

  @EnableAutoConfiguration
  @RestController
  static class Service {
    private final AtomicInteger visits = new AtomicInteger();
    private final AtomicInteger attempts = new AtomicInteger();

    private static String readFaith() {
      Zone.current().join(RELIGION, "a table");
      return "quaker";
    }

    @GetMapping("/count")
    int count() {
      return visits.incrementAndGet();
    }

    @GetMapping("/name")
    Mono<String> name() {
      return Mono.just("ann");
    }

    @GetMapping("/faith")
    Mono<String> faith() {
      return Mono.delay(Duration.ofMillis(1)).map(tick -> readFaith());
    }

    @GetMapping("/header")
    ResponseEntity<Void> header() {
      return ResponseEntity.noContent().header("X-Faith", readFaith()).build();
    }

    @GetMapping("/failure")
    String failure() {
      throw new IllegalStateException(readFaith());
    }

    @GetMapping(path = "/rows", produces = "application/x-ndjson")
    Flux<Integer> rows() {
      return Flux.range(1, 4).map(row -> row == 3 ? readFaith().length() * 1111 : row);
    }

    @GetMapping(path = "/timer", produces = "text/event-stream")
    Flux<String> timer() {
      var latest = new CompletableFuture<String>();
      try (Scope another = Zone.current().boundary().open(RELIGION, "a test").bind()) {
        latest.complete("quaker");
      }
      return Flux.interval(Duration.ofMillis(1))
          .onBackpressureDrop()
          .take(2)
          .map(tick -> latest.join());
    }

    @GetMapping(path = "/endless", produces = "text/event-stream")
    Flux<String> endless() {
      String faith = readFaith();
      return Flux.interval(Duration.ofMillis(20)).onBackpressureDrop().map(tick -> faith);
    }

    @GetMapping(path = "/watched", produces = "text/event-stream")
    Flux<Long> watched() {
      return Flux.interval(Duration.ofMillis(20))
          .onBackpressureDrop()
          .doOnCancel(cancelled::countDown);
    }

    @PostMapping("/echo")
    Mono<String> echo(@RequestBody Mono<String> body) {
      return body;
    }

    @PostMapping("/flaky")
    ResponseEntity<String> flaky(@RequestBody String body) {
      return ResponseEntity.status(attempts.incrementAndGet() == 1 ? 502 : 200).body(body);
    }
  }

  @EnableAutoConfiguration
  @RestController
  static class Gateway {
    private final ObjectProvider<WebClient.Builder> builders;

    private final Mono<String> token =
        Mono.fromCallable(
                () -> {
                  waiting.await();
                  return "token";
                })
            .subscribeOn(Schedulers.boundedElastic())
            .cache();

    Gateway(ObjectProvider<WebClient.Builder> builders) {
      this.builders = builders;
    }

    @Bean
    @LoadBalanced
    static WebClient.Builder balanced() {
      return WebClient.builder();
    }

    private Mono<String> relay(String path) {
      return builders
          .getObject()
          .build()
          .get()
          .uri("http://profiles" + path)
          .retrieve()
          .bodyToMono(String.class)
          .flatMap(this::toAds);
    }

    @GetMapping("/relay/name")
    Mono<String> relayName() {
      return relay("/name");
    }

    @GetMapping("/relay/faith")
    Mono<String> relayFaith() {
      return relay("/faith");
    }

    /** The first request fetches a token for all, and the second waits for it beside a faith. */
    @GetMapping("/token/first")
    Mono<String> fetchToken() {
      return token.doOnSubscribe(subscription -> fetching.countDown());
    }

    @GetMapping("/token/second")
    Mono<String> sendWithToken() {
      return Mono.zip(Mono.just(Service.readFaith()), token, waitingForToken())
          .map(Tuple2::getT1)
          .flatMap(this::toAds);
    }

    /** Goes on in no zone, as a rate limiter does on its client's thread. */
    @Bean
    GlobalFilter later() {
      return (exchange, chain) ->
          exchange.getRequest().getHeaders().containsHeader("X-Later")
              ? Flux.interval(Duration.ofMillis(1)).next().then(chain.filter(exchange))
              : chain.filter(exchange);
    }

    /** It has no order, as many have. */
    @Bean
    GlobalFilter turnAway() {
      return (exchange, chain) ->
          exchange.getRequest().getHeaders().containsHeader("X-Stranger")
              ? exchange
                  .getResponse()
                  .writeWith(
                      Mono.just(
                          exchange.getResponse().bufferFactory().wrap("go away".getBytes(UTF_8))))
              : chain.filter(exchange);
    }

    private static Mono<Boolean> waitingForToken() {
      return Mono.fromCallable(
          () -> {
            waiting.countDown();
            return true;
          });
    }

    private Mono<String> toAds(String body) {
      return builders
          .getObject()
          .build()
          .post()
          .uri("http://ads/echo")
          .bodyValue(body)
          .retrieve()
          .bodyToMono(String.class);
    }

    @GetMapping("/netty/faith")
    Mono<String> pastBoot() {
      return WebClient.create().get().uri(profiles + "/faith").retrieve().bodyToMono(String.class);
    }
  }

  @BeforeAll
  static void start() {
    profiles = start(Service.class, "profiles");
    URI ads = start(Service.class, "ads");
    String routes = "spring.cloud.gateway.server.webflux.routes";
    String instances = "spring.cloud.discovery.client.simple.instances.";
    gateway =
        start(
            Gateway.class,
            "gateway",
            "pmesh.edge=visitors",
            "spring.cloud.loadbalancer.cache.ttl=20ms",
            instances + "profiles[0].uri=http://" + profiles.getAuthority(),
            instances + "ads[0].uri=http://" + ads.getAuthority(),
            routes + "[0].uri=lb://profiles",
            routes + "[0].predicates[0]=Path=/profiles/**",
            routes + "[0].filters[0]=StripPrefix=1",
            routes + "[0].filters[1].name=Retry",
            routes + "[0].filters[1].args.methods=POST",
            routes + "[1].uri=lb://ads",
            routes + "[1].predicates[0]=Path=/ads/**",
            routes + "[1].filters[0]=StripPrefix=1");
    callers.forEach(
        (name, enforcer) ->
            clients.put(
                name, MeshHttpClient.newBuilder(enforcer).service("gateway", gateway).build()));
  }

  private static URI start(Class<?> application, String service, String... more) {
    Enforcer enforcer = mesh.enforcer(service);
    ConfigurableApplicationContext app =
        new SpringApplicationBuilder(application)
            .initializers(it -> it.getBeanFactory().registerSingleton("enforcer", enforcer))
            .properties(
                "server.address=127.0.0.1",
                "server.port=0",
                "server.shutdown=immediate",
                "spring.http.codecs.max-in-memory-size=8MB")
            .properties(more)
            .run();
    apps.add(app);
    return URI.create("https://127.0.0.1:" + app.getEnvironment().getProperty("local.server.port"));
  }

  @AfterAll
  static void stop() {
    apps.forEach(ConfigurableApplicationContext::close);
    mesh.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/profiles/faith", "/profiles/timer", "/netty/faith"})
  void aReplyKeepsItsLabelAndPublicCallsGoOn(String path) throws Exception {
    assertThat(get("ranker", "/profiles/name")).isEqualTo("ann");
    assertThat(get("ranker", path)).contains("quaker");
    assertThat(get("ads", path)).contains("BlockedException").doesNotContain("quaker");
    assertThat(get("ads", "/profiles/name")).isEqualTo("ann");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/profiles/header", "/profiles/failure"})
  void headersAndErrorsAreCheckedToo(String path) throws Exception {
    assertThat(get("ranker", path)).doesNotContain("BlockedException");
    assertThat(get("ads", path)).contains("BlockedException");
  }

  @Test
  void aRequestThatWaitsForAnothersFetchGoesOnInItsOwnZone() throws Exception {
    ExecutorService pool = Executors.newSingleThreadExecutor();
    Future<String> first = pool.submit(() -> get("ads", "/token/first"));
    pool.shutdown();
    fetching.await();
    assertThat(get("ranker", "/token/second")).contains("BlockedException");
    assertThat(first.get()).isEqualTo("token");
  }

  @Test
  void aRouteGoesOnInItsRequestsZoneAfterAFilterHasLeftIt() throws Exception {
    for (String body : List.of("{\"name\": 1}", "{\"faith\": 1}")) {
      HttpRequest later =
          HttpRequest.newBuilder(post("/ads/echo", body), (name, value) -> true)
              .header("X-Later", "1")
              .build();
      assertThat(call("ranker", later)).contains(body.contains("name") ? body : "BlockedException");
    }
  }

  @Test
  void theApplicationsFiltersRunBeforeARequestIsSent() throws Exception {
    HttpRequest stranger =
        HttpRequest.newBuilder(gateway.resolve("/profiles/count"))
            .header("X-Stranger", "1")
            .build();
    assertThat(call("ads", stranger)).isEqualTo("go away");
    assertThat(get("ads", "/profiles/count")).isEqualTo("1");
  }

  @Test
  void aStreamStopsAtItsFirstForbiddenEvent() throws Exception {
    assertThat(get("ranker", "/profiles/rows")).isEqualTo("1\n2\n6666\n4\n");
    assertThat(get("ads", "/profiles/rows")).doesNotContain("6666").contains("Exception");
  }

  @Test
  void requestsSideBySideKeepTheirOwnLabelsThroughTheBalancersCache() throws Exception {
    ExecutorService pool = Executors.newFixedThreadPool(8);
    Callable<String> sensitive = () -> get("ranker", "/relay/faith");
    Callable<String> harmless = () -> get("ads", "/relay/name");
    List<Future<String>> answers = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      answers.add(pool.submit(i % 2 == 0 ? sensitive : harmless));
    }
    pool.shutdown();
    for (int i = 0; i < answers.size(); i++) {
      try (Scope request = callers.get("ranker").enter("job")) {
        assertThat(answers.get(i).get()).contains(i % 2 == 0 ? "BlockedException" : "ann");
      }
    }
  }

  @Test
  void bodiesArriveWholeAlsoWhenLargeOrRetried() throws Exception {
    String large = "0123456789".repeat(300_000);
    assertThat(call("ads", post("/profiles/echo", large)).equals(large)).isTrue();
    assertThat(call("ads", post("/profiles/flaky", "again"))).isEqualTo("again");
  }

  @Test
  void thePublicReachesListedPathsUnderTheirSources() throws Exception {
    HttpClient browser = HttpClient.newBuilder().sslContext(trustingTheMesh()).build();
    try (Scope request = callers.get("ads").enter("job")) {
      assertThat(status(browser, post("/ads/echo", "{\"name\": \"ann\"}"))).isEqualTo(200);
      assertThat(status(browser, post("/ads/echo", "{\"faith\": \"quaker\"}"))).isEqualTo(403);
      assertThat(status(browser, request("/profiles/faith"))).isEqualTo(403);
      assertThat(status(browser, request("/relay/name"))).isEqualTo(403);
      assertThat(status(browser, request("/actuator/health/liveness"))).isEqualTo(200);
    }
  }

  private static SSLContext trustingTheMesh() throws Exception {
    var tls = SSLContext.getInstance("TLS");
    tls.init(null, new TrustManager[] {callers.get("ads").credentials().trustManager()}, null);
    return tls;
  }

  private static int status(HttpClient client, HttpRequest request) throws Exception {
    return client.send(request, BodyHandlers.discarding()).statusCode();
  }

  @Test
  void aCallerThatLeavesCancelsTheStream() throws Exception {
    try (Scope request = callers.get("ads").enter("job");
        InputStream body = open("ads", request("/profiles/watched")).body()) {
      assertThat(body.read()).isEqualTo('d');
    }
    cancelled.await();
  }

  @Test
  void aTighteningEndsAStreamInFlight() throws Exception {
    try (Scope request = callers.get("ranker").enter("job");
        InputStream body = open("ranker", request("/profiles/endless")).body()) {
      assertThat(body.read()).isEqualTo('d');
      mesh.apply(POLICY.formatted(""));
      assertThat(catchIOException(body::readAllBytes)).isNotNull();
    } finally {
      mesh.apply(POLICY.formatted("matchmaking"));
    }
  }

  private static HttpRequest request(String path) {
    return HttpRequest.newBuilder(gateway.resolve(path)).build();
  }

  private static HttpRequest post(String path, String body) {
    return HttpRequest.newBuilder(gateway.resolve(path))
        .header("Content-Type", "application/json")
        .POST(BodyPublishers.ofString(body))
        .build();
  }

  private static HttpResponse<InputStream> open(String caller, HttpRequest request)
      throws IOException, InterruptedException {
    return clients.get(caller).send(request, BodyHandlers.ofInputStream());
  }

  private static String get(String caller, String path) throws InterruptedException {
    return call(caller, request(path));
  }

  /** All that arrived, and then the failure if there was one. */
  private static String call(String caller, HttpRequest request) throws InterruptedException {
    var got = new ByteArrayOutputStream();
    try (Scope scope = callers.get(caller).enter("job")) {
      try (InputStream body = open(caller, request).body()) {
        body.transferTo(got);
        return got.toString(UTF_8);
      } catch (IOException | FlowException e) {
        return got.toString(UTF_8) + e + FlowException.behind(e);
      }
    }
  }
}
