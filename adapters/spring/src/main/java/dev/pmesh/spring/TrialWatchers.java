package dev.pmesh.spring;

import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Trial;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Pass;
import dev.pmesh.http.TrialFilter;
import dev.pmesh.jdbc.TrialSql;
import dev.pmesh.kafka.TrialKafka;
import jakarta.servlet.DispatcherType;
import java.lang.reflect.Modifier;
import java.sql.Connection;
import java.util.EnumSet;
import java.util.Objects;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Conditional;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.Ordered;
import org.springframework.core.env.Environment;
import org.springframework.http.client.ClientHttpRequestInitializer;
import org.springframework.kafka.core.ConsumerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.core.ProducerFactory;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.ClientRequest;
import org.springframework.web.reactive.function.client.ExchangeFilterFunction;
import org.springframework.web.reactive.function.client.WebClient;

/**
 * In an instance on trial, Boot makes its own server, pool and clients, with all their settings.
 * These only watch them. See journal/trial.md.
 */
@AutoConfiguration
@Conditional(OnTrial.class)
public final class TrialWatchers {
  private static Trial trial(ApplicationContext beans) {
    return beans.getBean(Enforcer.class).trial().orElseThrow();
  }

  private static Supplier<TrialCalls> calls(ApplicationContext beans) {
    return Suppliers.memoize(
        () -> new TrialCalls(trial(beans), Settings.of(beans.getEnvironment())));
  }

  /** The bean keeps its class if it can, since Boot and applications ask for a pool's. */
  @Bean
  static BeanPostProcessor pmeshWatchedDataSources(ApplicationContext beans) {
    return new BeanPostProcessor() {
      @Override
      public Object postProcessAfterInitialization(Object bean, String name) {
        if (!(bean instanceof DataSource)) {
          return bean;
        }
        String database = Settings.of(beans.getEnvironment()).database();
        String service = beans.getBean(Enforcer.class).service();
        TrialSql sql = new TrialSql(trial(beans), Objects.requireNonNullElse(database, service));
        ProxyFactory watched = new ProxyFactory(bean);
        watched.setProxyTargetClass(!Modifier.isFinal(bean.getClass().getModifiers()));
        watched.addAdvice(
            (MethodInterceptor)
                call -> {
                  if (call.getMethod().getReturnType() != Connection.class) {
                    return call.proceed();
                  }
                  try (Pass login = Pass.withoutData()) {
                    return sql.watch((Connection) Objects.requireNonNull(call.proceed()));
                  }
                });
        return watched.getProxy(beans.getClassLoader());
      }
    };
  }

  @Configuration(proxyBeanMethods = false)
  @Conditional(OnTrial.class)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  static class Servlets {
    @Bean
    FilterRegistrationBean<TrialFilter> pmeshTrialFilter(
        Enforcer enforcer, Environment environment) {
      var filter =
          new FilterRegistrationBean<>(new TrialFilter(enforcer, Settings.of(environment).edge()));
      // After the filter that sets the encoding, as a form may be read here.
      filter.setOrder(Ordered.HIGHEST_PRECEDENCE + 1);
      filter.setDispatcherTypes(
          EnumSet.of(DispatcherType.REQUEST, DispatcherType.ASYNC, DispatcherType.ERROR));
      return filter;
    }
  }

  @Configuration(proxyBeanMethods = false)
  @Conditional(OnTrial.class)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.REACTIVE)
  static class WebFlux {
    @Bean
    TrialWebFilter pmeshTrialWebFilter(Enforcer enforcer, Environment environment) {
      return new TrialWebFilter(enforcer, Settings.of(environment).edge());
    }
  }

  @Configuration(proxyBeanMethods = false)
  @Conditional(OnTrial.class)
  @ConditionalOnClass(KafkaTemplate.class)
  static class Kafka {
    @Bean
    static BeanPostProcessor pmeshWatchedKafka(ApplicationContext beans) {
      return new BeanPostProcessor() {
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          if (bean instanceof ProducerFactory<?, ?> producers) {
            watch(producers, new TrialKafka(beans.getBean(Enforcer.class)));
          } else if (bean instanceof ConsumerFactory<?, ?> consumers) {
            watch(consumers, new TrialKafka(beans.getBean(Enforcer.class)));
          }
          return bean;
        }
      };
    }

    private static <K, V> void watch(ProducerFactory<K, V> producers, TrialKafka kafka) {
      producers.addPostProcessor(kafka::watch);
    }

    private static <K, V> void watch(ConsumerFactory<K, V> consumers, TrialKafka kafka) {
      consumers.addPostProcessor(kafka::watch);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @Conditional(OnTrial.class)
  @ConditionalOnClass(RestClient.class)
  static class Blocking {
    @Bean
    static BeanPostProcessor pmeshWatchedRestClients(ApplicationContext beans) {
      ClientHttpRequestInitializer watcher = TrialRequests.Binding.watcher(calls(beans));
      return new BeanPostProcessor() {
        // RestTemplate is on its way out of Spring, and still in wide use.
        @SuppressWarnings("removal")
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          if (bean instanceof RestClient.Builder builder) {
            builder.requestInitializer(watcher);
          } else if (bean instanceof RestTemplate template) {
            template.getClientHttpRequestInitializers().add(watcher);
          }
          return bean;
        }
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @Conditional(OnTrial.class)
  @ConditionalOnClass(WebClient.class)
  static class Reactive {
    @Bean
    static BeanPostProcessor pmeshWatchedWebClients(ApplicationContext beans) {
      ExchangeFilterFunction watcher = watcher(calls(beans));
      return new BeanPostProcessor() {
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          if (bean instanceof WebClient.Builder builder) {
            builder.filter(watcher);
          }
          return bean;
        }
      };
    }

    private static ExchangeFilterFunction watcher(Supplier<TrialCalls> calls) {
      return (request, next) -> {
        Zone zone = Zone.find().orElse(null);
        if (zone == null) {
          return next.exchange(request);
        }
        ClientRequest hinted =
            ClientRequest.from(request)
                .headers(headers -> calls.get().begin(zone, request.url(), headers))
                .build();
        return next.exchange(hinted)
            .doOnNext(
                response ->
                    calls
                        .get()
                        .end(
                            zone,
                            request.url(),
                            response.headers().asHttpHeaders().getFirst(Trial.HEADER)));
      };
    }
  }
}
