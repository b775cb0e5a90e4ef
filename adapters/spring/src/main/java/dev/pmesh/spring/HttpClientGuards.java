package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.http.MeshHttpClient;
import java.net.URI;
import java.net.http.HttpClient;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.env.Environment;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.http.client.reactive.JdkClientHttpConnector;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Mono;

/** Puts the guarded client under Boot's builders of HTTP clients, and under template beans. */
@AutoConfiguration
public final class HttpClientGuards {
  private static final String NO_ROUTES =
      "this HTTP client has no destination: set pmesh.services.NAME or pmesh.outside.NAME to the"
          + " address that it calls";

  @Bean
  Routes pmeshRoutes(Enforcer enforcer, Environment environment) {
    Settings settings = Settings.of(environment);
    if (settings.services() == null && settings.outside() == null) {
      return new Routes(null);
    }
    MeshHttpClient.Routes routes = MeshHttpClient.newBuilder(enforcer);
    Objects.requireNonNullElse(settings.services(), Map.<String, List<URI>>of())
        .forEach((name, origins) -> routes.service(name, origins.toArray(URI[]::new)));
    Objects.requireNonNullElse(settings.outside(), Map.<String, List<URI>>of())
        .forEach((name, origins) -> routes.outside(name, origins.toArray(URI[]::new)));
    return new Routes(routes.build());
  }

  /** The client for the declared origins, if there are any. */
  record Routes(@Nullable HttpClient client) {}

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(RestClient.class)
  static class Blocking {
    @Bean
    static BeanPostProcessor pmeshRestClients(ObjectProvider<Routes> routes) {
      return new BeanPostProcessor() {
        // RestTemplate is on its way out of Spring, and still in wide use.
        @SuppressWarnings("removal")
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          if (bean instanceof RestClient.Builder builder) {
            builder.requestFactory(requests(routes.getObject().client()));
          } else if (bean instanceof RestTemplate template) {
            template.setRequestFactory(requests(routes.getObject().client()));
          }
          return bean;
        }
      };
    }

    private static ClientHttpRequestFactory requests(@Nullable HttpClient client) {
      if (client != null) {
        return new JdkClientHttpRequestFactory(client);
      }
      return (uri, method) -> {
        throw new IllegalStateException(NO_ROUTES);
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(WebClient.class)
  static class Reactive {
    @Bean
    static BeanPostProcessor pmeshWebClients(ObjectProvider<Routes> routes) {
      return new BeanPostProcessor() {
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          if (bean instanceof WebClient.Builder builder) {
            HttpClient client = routes.getObject().client();
            builder.clientConnector(
                client != null
                    ? new JdkClientHttpConnector(client)
                    : (method, uri, request) -> Mono.error(new IllegalStateException(NO_ROUTES)));
          }
          return bean;
        }
      };
    }
  }
}
