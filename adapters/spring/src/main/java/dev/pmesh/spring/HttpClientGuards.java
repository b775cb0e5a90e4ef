package dev.pmesh.spring;

import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.http.DiscoveredAddresses;
import dev.pmesh.http.MeshHttpClient;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.http.client.ClientHttpRequestFactoryBuilder;
import org.springframework.boot.http.client.autoconfigure.ClientHttpRequestFactoryBuilderCustomizer;
import org.springframework.boot.http.client.autoconfigure.reactive.ClientHttpConnectorBuilderCustomizer;
import org.springframework.boot.http.client.reactive.ClientHttpConnectorBuilder;
import org.springframework.boot.ssl.SslBundles;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Conditional;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.env.Environment;
import org.springframework.http.client.AbstractClientHttpRequestFactoryWrapper;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.http.client.SimpleClientHttpRequestFactory;
import org.springframework.http.client.reactive.ClientHttpConnector;
import org.springframework.http.client.reactive.JdkClientHttpConnector;
import org.springframework.util.ClassUtils;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Mono;

/** Puts the guarded client under Boot's builders of HTTP clients, and under template beans. */
@AutoConfiguration(
    beforeName = {HttpClientGuards.BOOTS_FACTORIES, HttpClientGuards.BOOTS_CONNECTORS})
@Conditional(Guarded.class)
public final class HttpClientGuards {
  static final String BOOTS_FACTORIES =
      "org.springframework.boot.http.client.autoconfigure.imperative.ImperativeHttpClientAutoConfiguration";
  static final String BOOTS_CONNECTORS =
      "org.springframework.boot.http.client.autoconfigure.reactive.ReactiveHttpClientAutoConfiguration";

  /** It only gives Reactor Netty its threads. */
  private static final String BOOTS_CUSTOMIZER =
      "reactorResourceFactoryClientHttpConnectorBuilderCustomizer";

  /** The field in which Spring's factory and connector keep the JDK's client. */
  private static final String CLIENT = "httpClient";

  @Bean
  static BeanFactoryPostProcessor pmeshFollowsLoadBalancers() {
    return ChosenInstances::follow;
  }

  @Bean
  @Lazy(false)
  GuardedClients pmeshRoutes(
      Enforcer enforcer, Environment environment, DiscoveredAddresses instances) {
    HttpOptions.check(environment);
    return new GuardedClients(enforcer, Settings.of(environment), instances);
  }

  private static HttpOptions defaults(ApplicationContext beans, String olderGroup) {
    return HttpOptions.of(
        beans.getEnvironment(),
        olderGroup,
        name -> beans.getBean(SslBundles.class).getBundle(name));
  }

  /** Spring's factories and builders have no getters. Null if there is no such field. */
  static @Nullable Object field(Object holder, String name) {
    var fields = new DirectFieldAccessor(holder);
    return fields.isReadableProperty(name) ? fields.getPropertyValue(name) : null;
  }

  private static @Nullable Duration timeout(Object factory, String name) {
    Object limit = field(factory, name);
    if (limit instanceof Number millis) {
      return Duration.ofMillis(millis.longValue());
    }
    return limit instanceof Duration duration ? duration : null;
  }

  private static void refuseCustomizers(ApplicationContext beans, Class<?> type) {
    for (String name : beans.getBeanNamesForType(type)) {
      if (name.equals(BOOTS_CUSTOMIZER)) {
        continue;
      }
      throw new IllegalStateException(
          "the %s '%s' would not be used: set spring.http.clients, or give the builder a JDK client with those settings"
              .formatted(type.getSimpleName(), name));
    }
  }

  /**
   * Makes request factories or connectors over the guarded clients.
   *
   * @param over makes one for a client and its options
   * @param failing is for a service that has declared no origin
   */
  private record Maker<T>(
      GuardedClients clients,
      HttpOptions defaults,
      BiFunction<HttpClient, HttpOptions, T> over,
      T failing) {
    T make(HttpOptions own) {
      HttpOptions options = own.or(defaults);
      HttpClient client = clients.client(options);
      return client == null ? failing : over.apply(client, options);
    }

    T inPlaceOf(@Nullable T given) {
      if (given == null || given.equals(failing)) {
        return make(HttpOptions.NONE);
      }
      if (field(given, CLIENT) instanceof HttpClient jdk) {
        return jdk instanceof MeshHttpClient ? given : withGuardedClient(given, jdk);
      }
      return make(
          new HttpOptions(
              null,
              timeout(given, "connectTimeout"),
              timeout(given, "readTimeout"),
              transportOf(given),
              null));
    }

    /** Changed in place, so that it keeps all its other settings. */
    private T withGuardedClient(T given, HttpClient jdk) {
      HttpClient guarded = clients.client(HttpOptions.of(jdk).or(defaults));
      if (guarded == null) {
        return failing;
      }
      var fields = new DirectFieldAccessor(given);
      fields.setPropertyValue(CLIENT, guarded);
      if (field(given, "readTimeout") == null) {
        fields.setPropertyValue("readTimeout", defaults.readTimeout());
      }
      return given;
    }

    private @Nullable Object transportOf(T given) {
      if (given.getClass() == SimpleClientHttpRequestFactory.class) {
        return field(given, "proxy");
      }
      // Boot 3 itself takes any library that it finds, and gives it the properties' settings.
      if (!ClassUtils.isPresent(BOOTS_FACTORIES, HttpClientGuards.class.getClassLoader())) {
        return defaults.transport();
      }
      throw new IllegalStateException(
          "the settings of "
              + given.getClass().getName()
              + " would not be used: give them to a JdkClientHttpRequestFactory or a JdkClientHttpConnector, or set spring.http.clients");
    }
  }

  /** What Boot's builders make their request factories with. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(value = RestClient.class, name = BOOTS_FACTORIES)
  static class Factories {
    @Bean
    ClientHttpRequestFactoryBuilder<ClientHttpRequestFactory> pmeshRequestFactories(
        ApplicationContext beans) {
      refuseCustomizers(beans, ClientHttpRequestFactoryBuilderCustomizer.class);
      Maker<ClientHttpRequestFactory> maker = Blocking.maker(beans);
      return settings -> maker.make(BootsHttpSettings.read(settings));
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(value = WebClient.class, name = BOOTS_CONNECTORS)
  static class Connectors {
    @Bean
    ClientHttpConnectorBuilder<ClientHttpConnector> pmeshConnectors(ApplicationContext beans) {
      refuseCustomizers(beans, ClientHttpConnectorBuilderCustomizer.class);
      Maker<ClientHttpConnector> maker = Reactive.maker(beans);
      return settings -> maker.make(BootsHttpSettings.read(settings));
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(RestClient.class)
  static class Blocking {
    /** The field in which templates, builders and wrappers all keep their factory. */
    private static final String FACTORY = "requestFactory";

    @Bean
    static BeanPostProcessor pmeshRestClients(ApplicationContext beans) {
      Supplier<Maker<ClientHttpRequestFactory>> maker = Suppliers.memoize(() -> maker(beans));
      return new BeanPostProcessor() {
        // RestTemplate is on its way out of Spring, and still in wide use.
        @SuppressWarnings("removal")
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          if (bean instanceof RestClient.Builder builder) {
            guard(builder, builder::requestFactory, maker.get());
          } else if (bean instanceof RestTemplate template) {
            guard(template, template::setRequestFactory, maker.get());
          }
          return bean;
        }
      };
    }

    /** Replaces the factory that connects. Wrappers around it, as for buffering, stay. */
    private static void guard(
        Object holder,
        Consumer<ClientHttpRequestFactory> replace,
        Maker<ClientHttpRequestFactory> maker) {
      Object factory = field(holder, FACTORY);
      if (factory instanceof AbstractClientHttpRequestFactoryWrapper wrapper) {
        guard(
            wrapper,
            guarded -> new DirectFieldAccessor(wrapper).setPropertyValue(FACTORY, guarded),
            maker);
      } else {
        replace.accept(maker.inPlaceOf((ClientHttpRequestFactory) factory));
      }
    }

    private static Maker<ClientHttpRequestFactory> maker(ApplicationContext beans) {
      return new Maker<>(
          beans.getBean(GuardedClients.class),
          defaults(beans, "client"),
          (client, options) -> {
            var factory = new JdkClientHttpRequestFactory(client);
            Optional.ofNullable(options.readTimeout()).ifPresent(factory::setReadTimeout);
            return factory;
          },
          (uri, method) -> {
            throw new IllegalStateException(GuardedClients.NO_ROUTES);
          });
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(WebClient.class)
  static class Reactive {
    @Bean
    static BeanPostProcessor pmeshWebClients(ApplicationContext beans) {
      Supplier<Maker<ClientHttpConnector>> maker = Suppliers.memoize(() -> maker(beans));
      return new BeanPostProcessor() {
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          if (bean instanceof WebClient.Builder builder) {
            builder.clientConnector(
                maker.get().inPlaceOf((ClientHttpConnector) field(builder, "connector")));
          }
          return bean;
        }
      };
    }

    private static Maker<ClientHttpConnector> maker(ApplicationContext beans) {
      return new Maker<>(
          beans.getBean(GuardedClients.class),
          defaults(beans, "reactiveclient"),
          (client, options) -> {
            var connector = new JdkClientHttpConnector(client);
            Optional.ofNullable(options.readTimeout()).ifPresent(connector::setReadTimeout);
            return connector;
          },
          (method, uri, request) ->
              Mono.error(new IllegalStateException(GuardedClients.NO_ROUTES)));
    }
  }
}
