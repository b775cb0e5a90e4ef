package dev.pmesh.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.testkit.TestMesh;
import java.net.CookieManager;
import java.net.http.HttpClient;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;
import org.springframework.boot.tomcat.servlet.TomcatServletWebServerFactory;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.mock.env.MockEnvironment;
import org.springframework.web.client.RestTemplate;

/** A setting that would have no effect stops the start with its name. */
@SuppressWarnings("removal") // Of RestTemplate.
class UnusedSettingsTest {
  @AutoClose private static final TestMesh mesh = TestMesh.start(Policies.DATING);

  private final Enforcer enforcer = mesh.enforcer("profiles");
  private final ApplicationContextRunner application =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(HttpClientGuards.class))
          .withBean(Enforcer.class, () -> enforcer, bean -> bean.setDestroyMethodName(""))
          .withPropertyValues("pmesh.services.ads=https://127.0.0.1:1");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "spring.http.clients.imperative.factory=jetty",
        "spring.http.clients.reactive.connector=reactor",
        "spring.http.clients.cookie-handling=enable"
      })
  void ofAllHttpClients(String setting) {
    application
        .withPropertyValues(setting)
        .run(
            app ->
                assertThat(app)
                    .getFailure()
                    .hasStackTraceContaining(setting.substring(0, setting.indexOf('='))));
  }

  @Test
  void thoseThatHoldAnywayAreTaken() {
    application
        .withPropertyValues(
            "spring.http.clients.imperative.factory=jdk",
            "spring.http.clients.cookie-handling=disable")
        .run(app -> assertThat(app).hasNotFailed());
    try (HikariDataSource pool = pool("driver-class-name", "org.postgresql.Driver");
        HikariDataSource named = pool("name", "members")) {
      assertThat(named.getPoolName()).isEqualTo("members").isNotEqualTo(pool.getPoolName());
    }
  }

  @Test
  void ofOneTemplate() {
    assertRefused(
        new SimpleClientHttpRequestFactory() {}, "the settings of " + getClass().getName());
    assertRefused(
        new JdkClientHttpRequestFactory(
            HttpClient.newBuilder().cookieHandler(new CookieManager()).build()),
        "a cookie handler");
  }

  private void assertRefused(ClientHttpRequestFactory factory, String name) {
    application
        .withBean(RestTemplate.class, () -> new RestTemplate(factory))
        .run(app -> assertThat(app).getFailure().hasStackTraceContaining(name));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "username",
        "type",
        "driver-class-name",
        "jndi-name",
        "connection-fetch",
        "hikari.jdbc-url",
        "hikari.data-source-properties.misspelt"
      })
  void ofTheDataSource(String name) {
    assertThatThrownBy(() -> pool(name, "other")).hasMessageContaining("spring.datasource." + name);
  }

  private HikariDataSource pool(String name, String value) {
    return new DatabaseGuards()
        .dataSource(
            enforcer,
            new MockEnvironment()
                .withProperty("pmesh.postgres", "127.0.0.1:1")
                .withProperty("spring.datasource." + name, value));
  }

  @Test
  void tlsThatAsksForNoCertificateIsOnlyForTheEdge() {
    var environment = new MockEnvironment().withProperty("server.ssl.enabled", "false");
    try (var certificate = new ServerCertificate(enforcer.credentials())) {
      Runnable start =
          () ->
              new WebGuards.Tls()
                  .pmeshTls(certificate, environment)
                  .customize(new TomcatServletWebServerFactory());
      assertThatThrownBy(start::run).hasMessageContaining("server.ssl.client-auth");
      environment.setProperty("pmesh.edge", "members");
      start.run();
    }
  }
}
