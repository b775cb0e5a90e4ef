package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.http.MeshHttpClient;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.http.client.ClientHttpRequestFactoryBuilder;
import org.springframework.boot.http.client.HttpClientSettings;
import org.springframework.boot.http.client.HttpRedirects;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.env.Environment;
import org.springframework.http.client.AbstractClientHttpRequestFactoryWrapper;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.http.client.reactive.ClientHttpConnector;
import org.springframework.http.client.reactive.JdkClientHttpConnector;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Mono;

/** Puts the guarded client under Boot's builders of HTTP clients, and under template beans. */
@AutoConfiguration(beforeName = HttpClientGuards.BOOTS_FACTORIES)
public final class HttpClientGuards {
  static final String BOOTS_FACTORIES =
      "org.springframework.boot.http.client.autoconfigure.imperative.ImperativeHttpClientAutoConfiguration";
  private static final String NO_ROUTES =
      "this HTTP client has no destination: set pmesh.services.NAME or pmesh.outside.NAME to the"
          + " address that it calls";

  @Bean
  Routes pmeshRoutes(Enforcer enforcer, Environment environment) {
    Options defaults =
        new Options(
            !bootsSetting(environment, "redirects", String.class)
                .orElse("follow")
                .matches("(?i)dont.?follow"),
            bootsSetting(environment, "read-timeout", Duration.class).orElse(null));
    Settings settings = Settings.of(environment);
    if (settings.services() == null && settings.outside() == null) {
      return new Routes(null, null, defaults);
    }
    MeshHttpClient.Routes routes = MeshHttpClient.newBuilder(enforcer);
    Objects.requireNonNullElse(settings.services(), Map.<String, List<URI>>of())
        .forEach((name, origins) -> routes.service(name, origins.toArray(URI[]::new)));
    Objects.requireNonNullElse(settings.outside(), Map.<String, List<URI>>of())
        .forEach((name, origins) -> routes.outside(name, origins.toArray(URI[]::new)));
    bootsSetting(environment, "connect-timeout", Duration.class)
        .ifPresent(limit -> routes.settings(client -> client.connectTimeout(limit)));
    HttpClient staying = routes.build();
    return new Routes(staying, routes.followRedirects().build(), defaults);
  }

  /** Some clients take zero or less for no limit, which the JDK's rejects. */
  private static @Nullable Duration positive(@Nullable Duration limit) {
    return limit == null || limit.isZero() || limit.isNegative() ? null : limit;
  }

  /** Boot 4 has these under {@code clients}, and Boot 3 under {@code client}. */
  private static <T> Optional<T> bootsSetting(Environment environment, String name, Class<T> type) {
    Binder binder = Binder.get(environment);
    return Optional.ofNullable(binder.bind("spring.http.clients." + name, type).orElse(null))
        .or(
            () ->
                Optional.ofNullable(binder.bind("spring.http.client." + name, type).orElse(null)));
  }

  /** What a client asks for. Null leaves it open. */
  record Options(@Nullable Boolean follow, @Nullable Duration readTimeout) {
    static final Options NONE = new Options(null, null);

    Options or(Options other) {
      return new Options(
          follow != null ? follow : other.follow,
          readTimeout != null ? readTimeout : other.readTimeout);
    }
  }

  /** The two clients for the declared origins, which share their connections. */
  record Routes(@Nullable HttpClient staying, @Nullable HttpClient following, Options defaults) {
    /** Null if no origin is declared. */
    @Nullable HttpClient client(Options options) {
      return Boolean.TRUE.equals(options.follow()) ? following : staying;
    }
  }

  /** What Boot's {@code RestTemplateBuilder} makes its clients with. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(value = RestClient.class, name = BOOTS_FACTORIES)
  static class Factories {
    @Bean
    ClientHttpRequestFactoryBuilder<ClientHttpRequestFactory> pmeshRequestFactories(Routes routes) {
      return settings ->
          Blocking.requests(routes, settings == null ? Options.NONE : options(settings));
    }

    private static Options options(HttpClientSettings settings) {
      HttpRedirects redirects = settings.redirects();
      return new Options(
          redirects == null ? null : redirects != HttpRedirects.DONT_FOLLOW,
          settings.readTimeout());
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(RestClient.class)
  static class Blocking {
    /** The field in which templates, builders and wrappers all keep their factory. */
    private static final String FACTORY = "requestFactory";

    @Bean
    static BeanPostProcessor pmeshRestClients(ObjectProvider<Routes> routes) {
      return new BeanPostProcessor() {
        // RestTemplate is on its way out of Spring, and still in wide use.
        @SuppressWarnings("removal")
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          if (bean instanceof RestClient.Builder builder) {
            guard(builder, builder::requestFactory, routes.getObject());
          } else if (bean instanceof RestTemplate template) {
            guard(template, template::setRequestFactory, routes.getObject());
          }
          return bean;
        }
      };
    }

    /** Replaces the factory that connects. Wrappers around it, as for buffering, stay. */
    private static void guard(
        Object holder, Consumer<ClientHttpRequestFactory> replace, Routes routes) {
      Object factory = field(holder, FACTORY);
      if (factory instanceof AbstractClientHttpRequestFactoryWrapper wrapper) {
        guard(
            wrapper,
            guarded -> new DirectFieldAccessor(wrapper).setPropertyValue(FACTORY, guarded),
            routes);
      } else {
        replace.accept(requests(routes, factory == null ? Options.NONE : options(factory)));
      }
    }

    private static @Nullable Object field(Object holder, String name) {
      var fields = new DirectFieldAccessor(holder);
      return fields.isReadableProperty(name) ? fields.getPropertyValue(name) : null;
    }

    /** Spring's factories keep these in fields of the same names, and have no getters. */
    private static Options options(Object factory) {
      Duration readTimeout = timeout(factory, "readTimeout");
      if (field(factory, "httpClient") instanceof HttpClient jdk) {
        return new Options(jdk.followRedirects() != HttpClient.Redirect.NEVER, readTimeout);
      }
      return new Options(null, readTimeout);
    }

    private static @Nullable Duration timeout(Object factory, String name) {
      Object limit = field(factory, name);
      if (limit instanceof Number millis) {
        return positive(Duration.ofMillis(millis.longValue()));
      }
      return limit instanceof Duration duration ? duration : null;
    }

    private static ClientHttpRequestFactory requests(Routes routes, Options own) {
      Options options = own.or(routes.defaults());
      HttpClient client = routes.client(options);
      if (client != null) {
        var factory = new JdkClientHttpRequestFactory(client);
        Optional.ofNullable(options.readTimeout()).ifPresent(factory::setReadTimeout);
        return factory;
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
            builder.clientConnector(connector(routes.getObject()));
          }
          return bean;
        }
      };
    }

    private static ClientHttpConnector connector(Routes routes) {
      HttpClient client = routes.client(routes.defaults());
      if (client == null) {
        return (method, uri, request) -> Mono.error(new IllegalStateException(NO_ROUTES));
      }
      var connector = new JdkClientHttpConnector(client);
      Optional.ofNullable(routes.defaults().readTimeout()).ifPresent(connector::setReadTimeout);
      return connector;
    }
  }
}
