package dev.pmesh.http.webflux;

import jakarta.servlet.Filter;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.web.server.WebServerFactoryCustomizer;
import org.springframework.boot.web.server.reactive.ReactiveWebServerFactory;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.http.server.reactive.HttpHandler;

/** Guards Actuator's own server, with the filters that Spring MVC's has. */
@Configuration(proxyBeanMethods = false)
@ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.REACTIVE)
final class ManagementPort {
  /** Without those filters, as on trial or with a shared port, it changes nothing. */
  @Bean
  WebServerFactoryCustomizer<ReactiveWebServerFactory> pmeshManagementServer(
      @Qualifier("pmeshManagementProbes") ObjectProvider<Filter> probes,
      @Qualifier("pmeshManagementFilter") ObjectProvider<Filter> filter,
      ObjectProvider<HttpHandler> handler) {
    return server ->
        filter.ifAvailable(
            own -> WebFluxGuards.behind(probes.getObject(), own, handler).customize(server));
  }
}
