package dev.pmesh.webflux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.springframework.cloud.gateway.support.ServerWebExchangeUtils.CIRCUITBREAKER_EXECUTION_EXCEPTION_ATTR;

import com.google.common.base.Throwables;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.cloud.client.loadbalancer.LoadBalanced;
import org.springframework.cloud.gateway.filter.GlobalFilter;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.http.HttpHeaders;
import org.springframework.http.ResponseEntity;
import org.springframework.http.client.reactive.ReactorClientHttpConnector;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.bind.annotation.SessionAttribute;
import org.springframework.web.reactive.function.client.WebClient;
import org.springframework.web.server.ServerWebExchange;
import org.springframework.web.server.WebSession;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;
import reactor.core.scheduler.Schedulers;
import reactor.util.function.Tuple2;
import reactor.util.retry.Retry;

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
        "route:gateway /join#faith": [religion]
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
  private static final Duration FOREVER = Duration.ofDays(1);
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

    @GetMapping("/session/begin")
    String begin(WebSession session) {
      session.getAttributes().put("theme", "dark");
      return session.getId();
    }

    @GetMapping("/session/store")
    String store(WebSession session) {
      session.getAttributes().put("faith", readFaith());
      return "stored";
    }

    @GetMapping("/session/get/{name}")
    String attribute(WebSession session, @PathVariable("name") String name) {
      return session.getAttribute(name);
    }

    @GetMapping("/session/bound")
    String bound(@SessionAttribute("faith") String faith) {
      return faith;
    }

    @GetMapping("/session/all")
    Map<String, Object> all(WebSession session) {
      return session.getAttributes();
    }

    @GetMapping("/moved")
    ResponseEntity<Void> moved() {
      return ResponseEntity.status(302).header("Location", "/faith").build();
    }

    @GetMapping("/headers")
    String headers(@RequestHeader HttpHeaders headers) {
      return headers.get("X-Key") + " " + headers.get("X-Both");
    }

    @GetMapping("/packed")
    ResponseEntity<byte[]> packed() throws IOException {
      var bytes = new ByteArrayOutputStream();
      try (var out = new GZIPOutputStream(bytes)) {
        out.write("unpacked".getBytes(UTF_8));
      }
      return ResponseEntity.ok().header("Content-Encoding", "gzip").body(bytes.toByteArray());
    }

    @GetMapping(path = "/stalled", produces = "text/event-stream")
    Flux<String> stalled() {
      return Flux.just("begun").concatWith(Flux.never());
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
                  fetching.countDown();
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
      return token;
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

    private final Mono<String> kept =
        Mono.defer(this::pastBoot).cache(value -> FOREVER, failure -> Duration.ZERO, () -> FOREVER);

    @GetMapping("/netty/kept")
    Mono<String> kept() {
      return kept;
    }

    /** Calls with the setting of Reactor Netty's that the path tries. */
    @GetMapping("/set/{path}")
    Mono<String> withSettings(@PathVariable("path") String path) {
      var usual = reactor.netty.http.client.HttpClient.create();
      var netty =
          switch (path) {
            case "moved" -> usual.followRedirect(true);
            case "headers" -> usual.headers(all -> all.add("X-Key", "7").add("X-Both", "client"));
            case "packed" -> usual.compress(true);
            case "stalled" -> usual.responseTimeout(Duration.ofSeconds(2));
            default -> usual.doOnRequest((request, connection) -> request.header("X-Key", "7"));
          };
      return WebClient.builder()
          .clientConnector(new ReactorClientHttpConnector(netty))
          .build()
          .get()
          .uri(profiles + "/" + path)
          .header("X-Both", "request")
          .retrieve()
          .bodyToMono(String.class)
          .onErrorResume(failure -> Mono.just(Throwables.getRootCause(failure).toString()))
          .timeout(Duration.ofSeconds(30), Mono.just("no end"));
    }

    @PostMapping("/join")
    Mono<String> join(@RequestBody(required = false) String form) {
      return toAds(form == null ? "no form" : form);
    }

    @GetMapping("/fallback")
    String fallback(ServerWebExchange exchange) {
      return "failed: " + exchange.getAttributes().get(CIRCUITBREAKER_EXECUTION_EXCEPTION_ATTR);
    }

    @GetMapping("/netty/retried")
    Mono<String> retried() {
      var failed = new AtomicBoolean();
      return pastBoot()
          .flatMap(got -> failed.getAndSet(true) ? Mono.just(got) : Mono.error(new IOException()))
          .retryWhen(Retry.fixedDelay(1, Duration.ofMillis(5)));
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
            routes + "[2].uri=forward:/join",
            routes + "[2].predicates[0]=Path=/register",
            routes + "[3].uri=lb://profiles",
            routes + "[3].predicates[0]=Path=/broken/**",
            routes + "[3].filters[0]=StripPrefix=1",
            routes + "[3].filters[1].name=CircuitBreaker",
            routes + "[3].filters[1].args.statusCodes=500",
            routes + "[3].filters[1].args.fallbackUri=forward:/fallback",
            "resilience4j.timelimiter.configs.default.timeout-duration=60s",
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
  @ValueSource(
      strings = {
        "/profiles/faith",
        "/profiles/timer",
        "/netty/faith",
        "/netty/kept",
        "/netty/retried",
        "/set/moved"
      })
  void aReplyKeepsItsLabelAndPublicCallsGoOn(String path) throws Exception {
    assertThat(get("ranker", "/profiles/name")).isEqualTo("ann");
    assertThat(get("ranker", path)).contains("quaker");
    assertThat(get("ads", path)).contains("BlockedException").doesNotContain("quaker");
    assertThat(get("ads", "/profiles/name")).isEqualTo("ann");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/profiles/header", "/profiles/failure", "/broken/failure"})
  void headersAndErrorsAreCheckedToo(String path) throws Exception {
    assertThat(get("ranker", path)).doesNotContain("BlockedException");
    assertThat(get("ads", path)).contains("BlockedException");
  }

  @ParameterizedTest
  @ValueSource(strings = {"get/faith", "bound", "all"})
  void aSessionsAttributeKeepsItsOwnLabel(String path) throws Exception {
    String session = get("ads", "/profiles/session/begin");
    assertThat(call("ranker", inSession(session, "store"))).isEqualTo("stored");
    assertThat(call("ads", inSession(session, path))).contains("BlockedException");
    assertThat(call("ranker", inSession(session, path))).contains("quaker");
    assertThat(call("ads", inSession(session, "get/theme"))).isEqualTo("dark");
  }

  private static HttpRequest inSession(String session, String path) {
    return HttpRequest.newBuilder(gateway.resolve("/profiles/session/" + path))
        .header("Cookie", "SESSION=" + session)
        .build();
  }

  @ParameterizedTest
  @CsvSource({
    "headers, [7] [request]",
    "packed, unpacked",
    "stalled, ReadTimeoutException",
    "name, doOnRequest would not be used"
  })
  void reactorNettysSettingsHoldOrAreRefused(String path, String expected) throws Exception {
    assertThat(get("ads", "/set/" + path)).contains(expected);
  }

  @Test
  void aForwardedRequestGainsTheSourcesOfItsNewPath() throws Exception {
    assertThat(call("ranker", post("/register?name=ann", ""))).isEqualTo("no form");
    assertThat(call("ranker", post("/register?faith=1", ""))).contains("BlockedException");
    assertThat(call("ranker", post("/register", "{\"faith\": 1}"))).contains("BlockedException");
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
