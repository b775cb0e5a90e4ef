package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.pki.Authority;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.TestMesh;
import dev.pmesh.testkit.WebServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.boot.http.client.FilteredHostException;
import org.springframework.boot.http.client.HttpRedirects;
import org.springframework.boot.http.client.InetAddressFilter;
import org.springframework.boot.restclient.RestTemplateBuilder;
import org.springframework.context.ApplicationContext;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.http.ResponseEntity;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.WebClient;

/** The settings that one template has of its own. */
@SuppressWarnings("removal") // Of RestTemplate.
class TemplatesTest {
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);
  private static final List<ConfigurableApplicationContext> started = new ArrayList<>();
  private static String profiles;
  private static ApplicationContext ranker;
  private static ApplicationContext ads;

  @EnableAutoConfiguration
  @RestController
  static class Application {
    @Bean
    RestTemplate staying(RestTemplateBuilder builder) {
      return builder.redirects(HttpRedirects.DONT_FOLLOW).build();
    }

    @Bean
    RestTemplate stayingOnTheJdk() {
      return new RestTemplate(new JdkClientHttpRequestFactory(HttpClient.newHttpClient()));
    }

    @Bean
    RestTemplate quickToConnect() {
      var factory = new SimpleClientHttpRequestFactory();
      factory.setConnectTimeout(200);
      return new RestTemplate(factory);
    }

    @Bean
    RestTemplate builtQuickToConnect(RestTemplateBuilder builder) {
      return builder.connectTimeout(Duration.ofMillis(200)).build();
    }

    @GetMapping("/name")
    String name() {
      return "Ann";
    }

    @GetMapping("/faith")
    String faith() {
      Zone.current().join(mesh.label("religion"), "a test");
      return "quaker";
    }

    @GetMapping("/moved")
    ResponseEntity<Void> moved() {
      return ResponseEntity.status(302).location(URI.create("/name")).build();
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
    // Started under Spring's frames, it would have the agent take Spring for the application.
    Enforcer enforcer = mesh.enforcer(service);
    ConfigurableApplicationContext app =
        new SpringApplicationBuilder(Application.class)
            .initializers(it -> it.getBeanFactory().registerSingleton("enforcer", enforcer))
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

  private static ApplicationContext client(String property) {
    return start(
        "ads",
        "spring.main.web-application-type=none",
        "pmesh.services.profiles=" + profiles,
        property);
  }

  @Test
  void aTemplateKeepsItsOwnChoiceOfRedirects() {
    RestTemplateBuilder builder =
        client("spring.http.clients.redirects=dont-follow").getBean(RestTemplateBuilder.class);
    try (Scope request = mesh.enforcer("ads").enter("job")) {
      for (RestTemplate staying :
          List.of(
              ads.getBean(RestTemplateBuilder.class).redirects(HttpRedirects.DONT_FOLLOW).build(),
              ads.getBean("staying", RestTemplate.class),
              ads.getBean("stayingOnTheJdk", RestTemplate.class),
              builder.build())) {
        assertThat(staying.getForEntity(profiles + "/moved", String.class).getStatusCode().value())
            .isEqualTo(302);
        assertThatThrownBy(() -> staying.getForObject(profiles + "/faith", String.class))
            .isInstanceOf(BlockedException.class);
      }
      RestTemplate following = builder.redirects(HttpRedirects.FOLLOW).build();
      assertThat(following.getForObject(profiles + "/moved", String.class)).isEqualTo("Ann");
    }
  }

  @Test
  void aTemplateKeepsItsOwnConnectTimeout() throws IOException {
    try (var mute = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String url = "https://127.0.0.1:" + mute.getLocalPort();
      ApplicationContext caller =
          start(
              "ads",
              "spring.main.web-application-type=none",
              "pmesh.services.profiles=" + url,
              "spring.http.clients.read-timeout=30s");
      try (Scope request = mesh.enforcer("ads").enter("job")) {
        List<RestTemplate> templates =
            List.of(
                caller.getBean("quickToConnect", RestTemplate.class),
                caller.getBean("builtQuickToConnect", RestTemplate.class));
        for (RestTemplate own : templates) {
          assertThatThrownBy(() -> own.getForObject(url, String.class))
              .hasCauseInstanceOf(HttpConnectTimeoutException.class);
        }
      }
    }
  }

  @Test
  void manyTemplatesShareOneSetOfClients() {
    List<Object> clients = new ArrayList<>();
    for (int i = 1; i <= 20; i++) {
      RestTemplate template =
          ads.getBean(RestTemplateBuilder.class)
              .connectTimeout(Duration.ofSeconds(i))
              .redirects(i % 2 == 0 ? HttpRedirects.FOLLOW : HttpRedirects.DONT_FOLLOW)
              .build();
      clients.add(
          new DirectFieldAccessor(template).getPropertyValue("requestFactory.httpClient.settings"));
    }
    assertThat(clients.stream().distinct()).hasSize(1).hasOnlyElementsOfType(HttpClient.class);
  }

  @Test
  void aClientThatOneRequestMadeGivesTheNextOnlyTheLabelOfItsReply() {
    RestTemplateBuilder builder =
        ranker.getBean(RestTemplateBuilder.class).connectTimeout(Duration.ofSeconds(77));
    RestTemplate first;
    try (Scope request = mesh.enforcer("ranker").enter("edit-faith")) {
      first = builder.build();
    }
    for (RestTemplate template : List.of(builder.build(), first)) {
      try (Scope request = mesh.enforcer("ranker").enter("job")) {
        assertThat(template.getForObject(profiles + "/name", String.class)).isEqualTo("Ann");
        assertThat(request.zone().label()).isEqualTo(Label.PUBLIC);
        assertThat(template.getForObject(profiles + "/faith", String.class)).isEqualTo("quaker");
        assertThat(request.zone().label()).isEqualTo(mesh.label("religion"));
      }
    }
  }

  @Test
  void aTemplateKeepsItsFilterOfAddresses() {
    RestTemplate fenced =
        ads.getBean(RestTemplateBuilder.class)
            .clientSettings(it -> it.withInetAddressFilter(InetAddressFilter.none()))
            .build();
    try (Scope request = mesh.enforcer("ads").enter("job")) {
      assertThat(
              ads.getBean("staying", RestTemplate.class)
                  .getForObject(profiles + "/name", String.class))
          .isEqualTo("Ann");
      assertThatThrownBy(() -> fenced.getForObject(profiles + "/name", String.class))
          .isInstanceOf(FilteredHostException.class);
    }
  }

  @Test
  void anSslBundleIsUsedForAServerOutsideTheMesh(@TempDir Path dir) throws Exception {
    Credentials partner =
        Authority.open(dir.resolve("authority"))
            .issue(new Identity(Role.PLAIN, "partner"), dir.resolve("partner"), "127.0.0.1");
    try (var server =
        new WebServer(dir, partner, none -> {}, (in, out) -> out.getWriter().print("hello"))) {
      URI uri = server.uri("/");
      ApplicationContext caller =
          start(
              "ads",
              "spring.main.web-application-type=none",
              "pmesh.outside.visitors=" + uri,
              "spring.ssl.bundle.pem.partner.truststore.certificate=file:" + partner.caFile(),
              "spring.http.clients.ssl.bundle=partner");
      try (Scope request = mesh.enforcer("ads").enter("job")) {
        assertThat(caller.getBean("staying", RestTemplate.class).getForObject(uri, String.class))
            .isEqualTo("hello");
        WebClient reactive = caller.getBean(WebClient.Builder.class).build();
        assertThat(reactive.get().uri(uri).retrieve().bodyToMono(String.class).block())
            .isEqualTo("hello");
        assertThatThrownBy(
                () ->
                    caller
                        .getBean("stayingOnTheJdk", RestTemplate.class)
                        .getForObject(uri, String.class))
            .hasStackTraceContaining("SSLHandshakeException");
      }
    }
  }
}
