package dev.pmesh.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.TestMesh;
import jakarta.servlet.Filter;
import jakarta.servlet.ServletRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.test.system.CapturedOutput;
import org.springframework.boot.test.system.OutputCaptureExtension;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;
import reactor.core.publisher.Flux;

/** What a controller answers, at once or as a stream. */
class ReactiveStreamsTest {
  private static final String LATER = "later";

  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);

  private static final Map<Integer, Boolean> othersHadAZone = new ConcurrentHashMap<>();
  @AutoClose private static ConfigurableApplicationContext app;

  @EnableAutoConfiguration
  @RestController
  static class Events {
    /** Emits after Spring has attached its handler, so that no race decides who sends. */
    @Bean
    Filter afterTheController() {
      return (request, response, chain) -> {
        chain.doFilter(request, response);
        if (request.getAttribute(LATER) instanceof Runnable emit) {
          request.removeAttribute(LATER);
          emit.run();
        }
      };
    }

    @GetMapping(path = "/flux", produces = "text/event-stream")
    Flux<String> flux(@RequestParam("about") String about, ServletRequest request) {
      return Flux.create(sink -> later(request, about, () -> sink.next("news").complete()));
    }

    @GetMapping(path = "/reading", produces = "application/x-ndjson")
    Flux<Integer> reading() {
      Label faith = mesh.label("religion");
      return Flux.range(1001, 4)
          .doOnNext(row -> Zone.current().join(row == 1003 ? faith : Label.PUBLIC, "a test"));
    }

    @GetMapping(path = "/ticks", produces = "text/event-stream")
    Flux<String> ticks(@RequestParam("about") String about) {
      Label label = about.equals("faith") ? mesh.label("religion") : Label.PUBLIC;
      var latest = new CompletableFuture<String>();
      try (Scope another = Zone.current().gate().open(label, "a test", null).bind()) {
        latest.complete("news");
      }
      return Flux.interval(Duration.ofMillis(1))
          .onBackpressureDrop()
          .take(3)
          .map(tick -> latest.join());
    }

    @GetMapping(path = "/shared", produces = "application/x-ndjson")
    Flux<Integer> shared() {
      Flux<Integer> shared = Flux.range(1, 3).publish().autoConnect(2);
      shared.subscribe(item -> othersHadAZone.put(item, Zone.find().isPresent()));
      return shared;
    }

    @GetMapping("/refused")
    String refused() throws IOException {
      throw new IOException(
          "cannot send to the issuer",
          new RefusedException(RefusedException.Reason.UNTRACEABLE, "list it"));
    }

    @GetMapping("/emitter")
    SseEmitter emitter(@RequestParam("about") String about, ServletRequest request) {
      SseEmitter emitter = new SseEmitter();
      later(
          request,
          about,
          () -> {
            try {
              emitter.send("news");
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
            emitter.complete();
          });
      return emitter;
    }

    private static void later(ServletRequest request, String about, Runnable emit) {
      Label label = about.equals("faith") ? mesh.label("religion") : Label.PUBLIC;
      request.setAttribute(
          LATER,
          (Runnable)
              () -> {
                Zone.current().join(label, "a test");
                emit.run();
              });
    }
  }

  @BeforeAll
  static void start() {
    Enforcer profiles = mesh.enforcer("profiles");
    app =
        new SpringApplicationBuilder(Events.class)
            .initializers(it -> it.getBeanFactory().registerSingleton("enforcer", profiles))
            .properties("server.address=127.0.0.1", "server.port=0", "pmesh.kafka=127.0.0.1:1")
            .run();
  }

  @Test
  void anEmitterStreams() throws InterruptedException {
    assertThat(get("ads", "/emitter?about=weather")).contains("news");
    assertThat(get("ranker", "/emitter?about=faith")).contains("news");
    assertThat(get("ads", "/emitter?about=faith")).doesNotContain("news");
  }

  @Test
  void aFluxStreams() throws InterruptedException {
    assertThat(get("ads", "/flux?about=faith")).doesNotContain("news");
    assertThat(get("ads", "/flux?about=weather")).isEqualTo("data: news\n\n");
    assertThat(get("ranker", "/flux?about=faith")).isEqualTo("data: news\n\n");
  }

  @Test
  void aFluxReadsAsItGoesAndStopsAtTheFirstForbiddenEvent() throws InterruptedException {
    assertThat(get("ranker", "/reading")).isEqualTo("1001\n1002\n1003\n1004\n");
    assertThat(get("ads", "/reading")).doesNotContain("1003\n").contains("Exception");
  }

  @Test
  void anEventFromATimerHasTheLabelOfWhatThatRead() throws InterruptedException {
    assertThat(get("ads", "/ticks?about=weather")).isEqualTo("data: news\n\n".repeat(3));
    assertThat(get("ranker", "/ticks?about=faith")).isEqualTo("data: news\n\n".repeat(3));
    assertThat(get("ads", "/ticks?about=faith")).doesNotContain("news");
  }

  @Test
  void anotherSubscriberOfASharedFluxDoesNotGetTheRequestsZone() throws InterruptedException {
    assertThat(get("ads", "/shared")).isEqualTo("1\n2\n3\n");
    assertThat(othersHadAZone).containsEntry(3, false);
  }

  @Test
  @ExtendWith(OutputCaptureExtension.class)
  void aSwallowedRefusalReachesTheLog(CapturedOutput log) {
    assertThatThrownBy(Zone::current).isInstanceOf(RefusedException.class);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> log.getAll().contains("route:listener [count"));
  }

  @Test
  @ExtendWith(OutputCaptureExtension.class)
  void aRefusedRequestLogsWhatItTried(CapturedOutput log) throws InterruptedException {
    assertThat(get("ads", "/refused")).contains("cannot be traced");
    assertThat(log).contains("cannot send to the issuer");
  }

  /** All that arrived, and then the failure if there was one. */
  private static String get(String caller, String path) throws InterruptedException {
    URI origin =
        URI.create("https://127.0.0.1:" + app.getEnvironment().getProperty("local.server.port"));
    Enforcer enforcer = mesh.enforcer(caller);
    var client = MeshHttpClient.newBuilder(enforcer).service("profiles", origin).build();
    var got = new ByteArrayOutputStream();
    HttpRequest get = HttpRequest.newBuilder(origin.resolve(path)).build();
    try (Scope request = enforcer.enter("job");
        InputStream body = client.send(get, BodyHandlers.ofInputStream()).body()) {
      body.transferTo(got);
      return got.toString(UTF_8);
    } catch (IOException | FlowException e) {
      return got.toString(UTF_8) + e;
    }
  }
}
