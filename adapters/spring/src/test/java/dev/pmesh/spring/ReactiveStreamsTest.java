package dev.pmesh.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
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
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;
import reactor.core.publisher.Flux;

/** Events that come after Spring has attached its handler, so that no race decides who sends. */
class ReactiveStreamsTest {
  private static final String LATER = "later";
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);
  @AutoClose private static ConfigurableApplicationContext app;

  @EnableAutoConfiguration
  @RestController
  static class Events {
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
    String open = get("ads", "/flux?about=weather");
    ExpectedFailure.of("spring-flux-stream-refused", () -> assertThat(open).contains("news"));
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
