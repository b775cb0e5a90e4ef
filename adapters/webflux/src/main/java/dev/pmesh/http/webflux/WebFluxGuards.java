package dev.pmesh.http.webflux;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.http.MeshFilter;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterRegistration;
import java.util.EnumSet;
import org.apache.catalina.Container;
import org.apache.catalina.Context;
import org.apache.catalina.startup.Tomcat;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.tomcat.reactive.TomcatReactiveWebServerFactory;
import org.springframework.boot.web.server.WebServerFactoryCustomizer;
import org.springframework.boot.web.server.reactive.ReactiveWebServerFactory;
import org.springframework.cloud.gateway.config.HttpClientProperties;
import org.springframework.cloud.gateway.filter.GlobalFilter;
import org.springframework.cloud.gateway.filter.NettyRoutingFilter;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.Order;
import org.springframework.http.server.reactive.HttpHandler;
import org.springframework.web.server.WebExceptionHandler;
import reactor.core.publisher.Mono;

/**
 * Serves WebFlux on Tomcat, behind the same filter as any servlet. Its place between Boot's two
 * configurations makes Boot choose Tomcat where it has Netty too.
 */
@AutoConfiguration(
    afterName = {
      "dev.pmesh.spring.WebGuards",
      "org.springframework.boot.tomcat.autoconfigure.reactive.TomcatReactiveWebServerAutoConfiguration"
    },
    beforeName =
        "org.springframework.boot.reactor.netty.autoconfigure.NettyReactiveWebServerAutoConfiguration")
@ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.REACTIVE)
@ConditionalOnBean(MeshFilter.class)
public final class WebFluxGuards {
  private static final String SERVLET = "pmesh-webflux";

  @Bean
  WebServerFactoryCustomizer<ReactiveWebServerFactory> pmeshWebFluxServer(
      @Qualifier("pmeshReactiveProbes") Filter probes,
      MeshFilter filter,
      ObjectProvider<HttpHandler> handler) {
    return behind(probes, filter, handler);
  }

  /** Has a server pass each request through both filters to the handler. */
  static WebServerFactoryCustomizer<ReactiveWebServerFactory> behind(
      Filter probes, Filter filter, ObjectProvider<HttpHandler> handler) {
    return server -> {
      Preconditions.checkState(
          server instanceof TomcatReactiveWebServerFactory,
          "only Tomcat can be guarded: remove the bean of type %s",
          server.getClass().getName());
      ((TomcatReactiveWebServerFactory) server)
          .addContextCustomizers(context -> serve(context, probes, filter, handler));
    };
  }

  @SuppressWarnings("deprecation") // The Tomcat of Boot 4.0 has no other way to map a servlet.
  private static void serve(
      Context context, Filter probes, Filter filter, ObjectProvider<HttpHandler> handler) {
    context.removeServletMapping("/");
    for (Container boots : context.findChildren()) {
      context.removeChild(boots);
    }
    Tomcat.addServlet(context, SERVLET, new HandlerServlet(handler::getObject))
        .setAsyncSupported(true);
    context.addServletMappingDecoded("/", SERVLET);
    context.addServletContainerInitializer(
        (classes, application) -> {
          FilterRegistration.Dynamic first = application.addFilter("pmesh-probes", probes);
          first.setAsyncSupported(true);
          first.addMappingForUrlPatterns(null, false, "/*");
          FilterRegistration.Dynamic second = application.addFilter("pmesh", filter);
          second.setAsyncSupported(true);
          second.addMappingForUrlPatterns(EnumSet.allOf(DispatcherType.class), false, "/*");
        },
        null);
  }

  @Bean
  ChangedPaths pmeshChangedPaths(MeshFilter filter) {
    return new ChangedPaths(filter);
  }

  /** A block or refusal reaches the caller as that, and not as Boot's page for a 500. */
  @Bean
  @Order(Ordered.HIGHEST_PRECEDENCE)
  WebExceptionHandler pmeshOutcomes() {
    return (exchange, failure) -> {
      FlowException denied = FlowException.behind(failure);
      Serving serving = denied == null ? null : Serving.of(exchange);
      if (serving != null) {
        serving.end(denied);
        return Mono.empty();
      }
      return Mono.error(failure);
    };
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(GlobalFilter.class)
  static class Gateway {
    @Bean
    static BeanPostProcessor pmeshGatewayRouting(ObjectProvider<HttpClientProperties> properties) {
      return new BeanPostProcessor() {
        @Override
        public Object postProcessAfterInitialization(Object bean, String name) {
          return bean instanceof NettyRoutingFilter netty
              ? new GatewayRouting(netty, properties.getObject())
              : bean;
        }
      };
    }

    @Bean
    GatewayReplies pmeshGatewayReplies() {
      return new GatewayReplies();
    }
  }
}
