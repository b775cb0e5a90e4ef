package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.CharStreams;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.http.TrialFilter;
import dev.pmesh.jdbc.TrialSql;
import dev.pmesh.kafka.TrialKafka;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.testkit.TestMesh;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletInputStream;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Reader;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Import;
import org.springframework.http.MediaType;
import org.springframework.mock.web.MockHttpServletRequest;
import org.springframework.mock.web.MockHttpServletResponse;
import org.springframework.test.web.reactive.server.WebTestClient;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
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
  private static final CountDownLatch uploadHasBegun = new CountDownLatch(1);
  private static String profiles;
  private static String ads;
  private static String ranker;
  private static String edge;

  @Configuration(proxyBeanMethods = false)
  @EnableAutoConfiguration
  @Import(Pages.class)
  static class Application {}

  @RestController
  record Pages(
      Enforcer enforcer, RestClient.Builder rest, WebClient.Builder web, MeterRegistry meters) {
    @GetMapping("/count")
    String count() {
      String faith = String.valueOf(faith().toCharArray());
      List<String> faiths = new CopyOnWriteArrayList<>();
      faiths.add(faith);
      meters.counter("views", "faith", faith).increment();
      Gauge.builder("listed", faiths, List::size).strongReference(true).register(meters);
      return "counted";
    }

    @PostMapping("/without-blocking")
    void withoutBlocking(HttpServletRequest request, HttpServletResponse response)
        throws IOException {
      AsyncContext later = request.startAsync();
      ServletInputStream in = request.getInputStream();
      StringBuilder read = new StringBuilder();
      in.setReadListener(
          new ReadListener() {
            @Override
            public void onDataAvailable() throws IOException {
              while (!in.isFinished() && in.isReady()) {
                read.append((char) in.read());
              }
            }

            @Override
            public void onAllDataRead() throws IOException {
              response.getWriter().print(read);
              later.complete();
            }

            @Override
            public void onError(Throwable failure) {
              later.complete();
            }
          });
    }

    @PostMapping("/text")
    String text(Reader body) throws IOException {
      return CharStreams.toString(body);
    }

    @PostMapping("/download")
    String download(InputStream body) throws IOException {
      uploadHasBegun.countDown();
      return body.transferTo(OutputStream.nullOutputStream()) + " bytes";
    }

    /** Sends a second megabyte only if the first has begun to arrive. */
    @GetMapping("/upload")
    String upload(@RequestParam("to") String to) {
      return rest.build()
          .post()
          .uri(to)
          .contentType(MediaType.APPLICATION_OCTET_STREAM)
          .body(
              out -> {
                out.write(new byte[1_000_000]);
                out.flush();
                if (Uninterruptibles.awaitUninterruptibly(uploadHasBegun, 30, TimeUnit.SECONDS)) {
                  out.write(new byte[1_000_000]);
                }
              })
          .retrieve()
          .body(String.class);
    }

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
    edge =
        start(
            mesh.trial("ads"),
            "pmesh.edge=visitors",
            "management.server.port=0",
            "management.server.address=127.0.0.1",
            "management.endpoints.web.exposure.include=prometheus");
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
  void itsMetersAreAllThereAfterASensitiveRequest() {
    assertThat(get(edge + "/count")).isEqualTo("counted");
    ConfigurableApplicationContext app = started.get(3);
    String port = app.getEnvironment().getProperty("local.management.port");
    assertThat(get("http://127.0.0.1:" + port + "/actuator/prometheus"))
        .contains("views_total{faith=\"quaker\"} 1", "listed 1");
    // As a registry that pushes reads them.
    assertThat(app.getBean(MeterRegistry.class).getMeters())
        .extracting(meter -> meter.getId().getName())
        .contains("views", "listed");
  }

  @Test
  void anUploadIsNotHeldInMemory() {
    assertThat(get(profiles + "/upload?to=" + ranker + "/download")).isEqualTo("2000000 bytes");
  }

  @Test
  void aBodyCanBeReadInAnyWay() {
    for (String path : List.of("/text", "/without-blocking")) {
      var form = RestClient.create().post().uri(edge + path);
      form.contentType(MediaType.APPLICATION_FORM_URLENCODED).body("name=Ann");
      assertThat(form.retrieve().body(String.class)).isEqualTo("name=Ann");
    }
  }

  @Test
  void aFormReachesItsHandlerInAContainerThatIsNotTomcat() throws Exception {
    var request = new MockHttpServletRequest("POST", "/unlisted");
    request.setProtocol("HTTP/2.0");
    request.setContentType(MediaType.APPLICATION_FORM_URLENCODED_VALUE);
    request.setContent("name=Ann".getBytes(StandardCharsets.UTF_8));
    var response = new MockHttpServletResponse();
    new TrialFilter(mesh.trial("profiles"), "visitors")
        .doFilter(
            request, response, (in, out) -> in.getInputStream().transferTo(out.getOutputStream()));
    assertThat(response.getContentAsString()).isEqualTo("name=Ann");
  }

  @Test
  void aConnectionKeepsItsDriversInterfaces() {
    assertThat(watched(new SQLException())).isInstanceOf(PGConnection.class);
  }

  @Test
  void aConsumerThatIsShutOutOfATableLeavesItsRecordsToOthers() {
    var partition = new TopicPartition("t-views", 0);
    var stock = new MockConsumer<String, String>("earliest");
    stock.assign(Set.of(partition));
    stock.updateBeginningOffsets(Map.of(partition, 0L));
    Consumer<String, String> consumer =
        new TrialKafka(started.get(0).getBean(Enforcer.class)).watch(stock);

    stock.addRecord(new ConsumerRecord<>("t-views", 0, 0, "", "Ann"));
    assertThat(consumer.poll(Duration.ZERO)).hasSize(1);
    failToInsert(new SQLException("duplicate key", "23505"));
    consumer.commitSync();

    stock.addRecord(new ConsumerRecord<>("t-views", 0, 1, "", "Bob"));
    assertThat(consumer.poll(Duration.ZERO)).hasSize(1);
    failToInsert(new SQLException("visit has labelled data and answers only a guard", "42501"));
    assertThatThrownBy(consumer::commitSync).isInstanceOf(AuthorizationException.class);
    assertThatThrownBy(() -> consumer.poll(Duration.ZERO)).hasMessageContaining("shut out");
    assertThat(stock.position(partition)).as("what a commit at closing stores").isEqualTo(1);
    consumer.close();
    assertThat(stock.closed()).isTrue();
  }

  private static void failToInsert(SQLException failure) {
    assertThatThrownBy(
            () -> watched(failure).createStatement().execute("INSERT INTO visit VALUES (1)"))
        .isSameAs(failure);
  }

  /** A connection whose statements all fail. */
  private static Connection watched(SQLException failure) {
    Statement statement =
        Reflection.newProxy(
            Statement.class,
            (proxy, method, args) -> {
              throw failure;
            });
    Class<?>[] types = {Connection.class, PGConnection.class};
    var plain =
        (Connection)
            Proxy.newProxyInstance(
                TrialTest.class.getClassLoader(), types, (proxy, method, args) -> statement);
    return new TrialSql(started.get(0).getBean(Enforcer.class).trial().orElseThrow(), "profiles")
        .watch(plain);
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
