package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.http.MeshFilter;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.http.HttpServletRequest;
import java.util.Objects;
import org.springframework.boot.autoconfigure.condition.ConditionalOnWebApplication;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Condition;
import org.springframework.context.annotation.ConditionContext;
import org.springframework.context.annotation.Conditional;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.env.Environment;
import org.springframework.core.type.AnnotatedTypeMetadata;

/** Guards Actuator's own server, which {@code management.server.port} starts. */
@Configuration(proxyBeanMethods = false)
@Conditional(Management.OfAnEnforcer.class)
final class Management {
  /** The source and sink of that port's callers. */
  private static final String CALLERS = "management";

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.SERVLET)
  static class Servlets {
    @Bean
    FilterRegistrationBean<Probes> pmeshManagementProbes(
        Enforcer enforcer, ApplicationContext beans) {
      return new FirstFilter<>(new Probes(beans, enforcer, true), 0);
    }

    @Bean
    FilterRegistrationBean<PublicScrapes> pmeshManagementFilter(
        Enforcer enforcer, Environment settings) {
      return new FirstFilter<>(filter(enforcer, settings, false), 1);
    }
  }

  /** The starter for WebFlux puts these in front of the port's handler. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnWebApplication(type = ConditionalOnWebApplication.Type.REACTIVE)
  static class Reactive {
    @Bean
    Probes pmeshManagementProbes(Enforcer enforcer, ApplicationContext beans) {
      return new Probes(beans, enforcer, true, basePath(beans.getEnvironment()));
    }

    @Bean
    PublicScrapes pmeshManagementFilter(Enforcer enforcer, Environment settings) {
      return filter(enforcer, settings, true);
    }

    /** A servlet container would have taken it off. */
    private static String basePath(Environment settings) {
      return settings.getProperty("management.server.base-path", "").replaceAll("/$", "");
    }
  }

  private static PublicScrapes filter(Enforcer enforcer, Environment settings, boolean reactive) {
    String base = reactive ? Reactive.basePath(settings) : "";
    MeshFilter others = MeshFilter.atEdge(enforcer, CALLERS);
    return new PublicScrapes(enforcer, others, base + pathOf("prometheus", settings), reactive);
  }

  /** By Boot's rule. */
  static boolean hasOwnPort(Environment settings) {
    Integer port = settings.getProperty("management.server.port", Integer.class);
    return port != null
        && (port == 0 || !port.equals(settings.getProperty("server.port", Integer.class, 8080)));
  }

  /** An endpoint's path within its application. */
  static String pathOf(String endpoint, Environment settings) {
    String base = settings.getProperty("management.endpoints.web.base-path", "/actuator");
    String own =
        settings.getProperty("management.endpoints.web.path-mapping." + endpoint, endpoint);
    return (base + "/" + own).replaceAll("/+", "/");
  }

  /** Empty for any other request, such as a guarded client's, which expects a label. */
  static String pathOfPlainGet(HttpServletRequest request) {
    return request.getDispatcherType() == DispatcherType.REQUEST
            && request.getMethod().equals("GET")
            && request.getHeader("Pmesh-Label") == null
        ? request.getServletPath() + Objects.toString(request.getPathInfo(), "")
        : "";
  }

  /** Boot also reads this class into the application's context, if both share a port. */
  static final class OfAnEnforcer implements Condition {
    @Override
    public boolean matches(ConditionContext context, AnnotatedTypeMetadata configuration) {
      var beans = Objects.requireNonNull(context.getBeanFactory());
      // Any other service may lack the servlet API, which the outer class needs.
      return (beans.containsBean("pmeshFilter") || beans.containsBean("pmeshReactiveFilter"))
          && hasOwnPort(context.getEnvironment());
    }
  }
}
