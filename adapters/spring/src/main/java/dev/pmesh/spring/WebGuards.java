package dev.pmesh.spring;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.http.MeshFilter;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.boot.SpringBootVersion;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.web.server.ConfigurableWebServerFactory;
import org.springframework.boot.web.server.Ssl;
import org.springframework.boot.web.server.WebServer;
import org.springframework.boot.web.server.WebServerFactoryCustomizer;
import org.springframework.boot.web.servlet.AbstractFilterRegistrationBean;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.boot.web.servlet.ServletContextInitializerBeans;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Conditional;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.env.Environment;
import org.springframework.util.ClassUtils;

/** Serves with the service's certificate, and runs each request in its zone. */
@AutoConfiguration
@Conditional(Guarded.class)
public final class WebGuards {

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  static class Servlets {
    @Bean
    FilterRegistrationBean<Probes> pmeshProbes(Enforcer enforcer, ApplicationContext beans) {
      return new FirstFilter<>(new Probes(beans, enforcer, false), 0);
    }

    @Bean
    FilterRegistrationBean<MeshFilter> pmeshFilter(Enforcer enforcer, Environment environment) {
      return new FirstFilter<>(filter(enforcer, environment), 1);
    }

    static MeshFilter filter(Enforcer enforcer, Environment environment) {
      String edge = Settings.of(environment).edge();
      return edge == null ? new MeshFilter(enforcer) : MeshFilter.atEdge(enforcer, edge);
    }

    @Bean
    FilterRegistrationBean<RefusedRequests> pmeshRefusedRequests() {
      return new FirstFilter<>(new RefusedRequests(), 2);
    }

    @Bean
    @Lazy(false)
    SmartInitializingSingleton pmeshFilterIsFirst(ListableBeanFactory beans) {
      return () -> {
        for (var each : new ServletContextInitializerBeans(beans)) {
          if (each instanceof AbstractFilterRegistrationBean<?> first && first.isEnabled()) {
            Preconditions.checkState(
                first instanceof FirstFilter,
                "the filter %s would see requests before the mesh has checked them: give it an order after Ordered.HIGHEST_PRECEDENCE",
                first.getFilterName());
            return;
          }
        }
      };
    }

    /**
     * Boot destroys the server after all beans, and only then does Tomcat save or end its sessions.
     * This bean depends on the enforcer, and so does that while the enforcer is still open.
     */
    @Bean
    @Lazy(false)
    DisposableBean pmeshServerEndsFirst(Enforcer enforcer, ApplicationContext context) {
      return () -> {
        // Boot 3 and 4 have the context's type in different packages.
        var properties = new BeanWrapperImpl(context);
        if (properties.isReadableProperty("webServer")
            && properties.getPropertyValue("webServer") instanceof WebServer server) {
          server.destroy();
        }
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication
  static class Tls {
    @Bean
    ServerCertificate pmeshCertificate(Enforcer enforcer) {
      return new ServerCertificate(enforcer.credentials());
    }

    /** Runs after Boot's own, and leaves TLS alone if {@code server.ssl} says anything. */
    @Bean
    WebServerFactoryCustomizer<ConfigurableWebServerFactory> pmeshTls(
        ServerCertificate certificate, Environment environment) {
      Ssl own = Binder.get(environment).bind("server.ssl", Ssl.class).orElse(null);
      boolean atEdge = Settings.of(environment).edge() != null;
      if (own != null) {
        return server ->
            Preconditions.checkState(
                atEdge || asksForCertificates(own),
                "under these server.ssl properties no caller could show its certificate: leave server.ssl.enabled on and set server.ssl.client-auth=need, or set pmesh.edge");
      }
      Ssl ssl = Ssl.forBundle(ServerCertificate.BUNDLE);
      ssl.setClientAuth(atEdge ? Ssl.ClientAuth.WANT : Ssl.ClientAuth.NEED);
      return server -> {
        server.setSslBundles(certificate.bundles());
        server.setSsl(ssl);
      };
    }

    private static boolean asksForCertificates(Ssl ssl) {
      return ssl.isEnabled() && Ssl.ClientAuth.map(ssl.getClientAuth(), false, true, true);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  @ConditionalOnClass(name = "org.springframework.web.servlet.DispatcherServlet")
  @ConditionalOnProperty("pmesh.edge")
  static class Edge {
    @Bean
    UnlistedPaths pmeshUnlistedPaths(Enforcer enforcer, ApplicationContext context) {
      return new UnlistedPaths(enforcer, context);
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.REACTIVE)
  static class Reactive {
    private static final String ADAPTER = "dev.pmesh.http.webflux.WebFluxGuards";

    @Bean
    static BeanFactoryPostProcessor pmeshRefusesWebFlux() {
      return beans ->
          Preconditions.checkState(
              ClassUtils.isPresent(ADAPTER, WebGuards.class.getClassLoader())
                  && SpringBootVersion.getVersion().compareTo("4") >= 0,
              "a WebFlux server needs Boot 4 and the dependency dev.pmesh:pmesh-spring-boot-starter-webflux: add that, use Spring MVC, or set spring.main.web-application-type=none if only WebClient is wanted");
    }
  }

  /** That dependency brings the servlet API, and puts the filter in front of the handler. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.REACTIVE)
  @ConditionalOnClass(name = Reactive.ADAPTER)
  static class ReactiveFilter {
    @Bean
    Probes pmeshReactiveProbes(Enforcer enforcer, ApplicationContext beans) {
      return new Probes(beans, enforcer, false);
    }

    @Bean
    MeshFilter pmeshReactiveFilter(Enforcer enforcer, Environment environment) {
      return Servlets.filter(enforcer, environment);
    }
  }
}
