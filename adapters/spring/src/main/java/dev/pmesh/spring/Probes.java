package dev.pmesh.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.BeanWrapperImpl;
import org.springframework.context.ApplicationContext;
import org.springframework.core.env.Environment;
import org.springframework.util.MethodInvoker;

/**
 * Answers the probes of liveness and readiness, before the mesh's filter. They need neither a lease
 * nor an entry in the policy, since all that gets out is one of four states. See journal/probes.md.
 */
final class Probes extends HttpFilter {
  private static final Logger LOG = LoggerFactory.getLogger(Probes.class);
  private static final String ENDPOINT = "healthEndpoint";
  private static final String GROUPS = "healthEndpointGroups";
  private static final String HEALTH = "management.endpoint.health.";
  private static final List<String> STATES = List.of("UP", "DOWN", "OUT_OF_SERVICE", "UNKNOWN");
  private static final Map<String, String> SHORT_PATHS =
      Map.of("liveness", "/livez", "readiness", "/readyz");

  /** The application may have states of its own, and say which of them fail a probe. */
  private record State(boolean good, String name) {}

  private final transient ApplicationContext beans;
  private final transient Enforcer enforcer;

  /** The health groups, by their paths on this port. */
  private final transient Map<String, String> groups = new HashMap<>();

  Probes(ApplicationContext beans, Enforcer enforcer, boolean managementPort) {
    this(beans, enforcer, managementPort, managementPort ? "" : basePath(beans.getEnvironment()));
  }

  /** {@code base} comes before each path within the servlet context. */
  Probes(ApplicationContext beans, Enforcer enforcer, boolean managementPort, String base) {
    this.beans = beans;
    this.enforcer = enforcer;
    Environment settings = beans.getEnvironment();
    String port = managementPort ? "management:" : "server:";
    boolean hasEndpoints = managementPort || !Management.hasOwnPort(settings);
    boolean hasShortPaths =
        !managementPort
            && settings.getProperty(HEALTH + "probes.add-additional-paths", Boolean.class, false);
    SHORT_PATHS.forEach(
        (group, shortPath) -> {
          if (hasEndpoints) {
            add(group, base, Management.pathOf("health", settings) + "/" + group);
          }
          if (hasShortPaths) {
            add(group, base, shortPath);
          }
          String own = settings.getProperty(HEALTH + "group." + group + ".additional-path", "");
          if (own.startsWith(port)) {
            add(group, base, own.substring(port.length()));
          }
        });
  }

  private static String basePath(Environment settings) {
    return settings.getProperty(
        "spring.mvc.servlet.path", settings.getProperty("spring.webflux.base-path", ""));
  }

  private void add(String group, String base, String path) {
    groups.put(("/" + base + "/" + path).replaceAll("/+", "/"), group);
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    String group = groups.get(Management.pathOfPlainGet(request));
    State state = group == null || !beans.containsBean(ENDPOINT) ? null : stateOf(group);
    if (state == null) {
      chain.doFilter(request, response);
      return;
    }
    response.setStatus(state.good ? 200 : 503);
    response.setContentType("application/json");
    response.getOutputStream().write(("{\"status\":\"" + state.name + "\"}").getBytes(UTF_8));
  }

  /** Null if there is no such group. Boot 3 and 4 have the endpoint in different packages. */
  private @Nullable State stateOf(String group) {
    Zone zone = enforcer.boundary().open(Label.PUBLIC, "a probe");
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
        Scope scope = zone.bind()) {
      try {
        Object health = call(beans.getBean(ENDPOINT), "healthForPath", new String[] {group});
        if (health == null) {
          return null;
        }
        var answer = new BeanWrapperImpl(health);
        Object codes =
            new BeanWrapperImpl(Objects.requireNonNull(call(beans.getBean(GROUPS), "get", group)))
                .getPropertyValue("httpCodeStatusMapper");
        Object status = Objects.requireNonNull(answer.getPropertyValue("status"));
        boolean good =
            call(Objects.requireNonNull(codes), "getStatusCode", status) instanceof Integer http
                && http < HttpServletResponse.SC_BAD_REQUEST;
        String code = String.valueOf(answer.getPropertyValue("status.code"));
        return new State(good, STATES.contains(code) ? code : good ? "UNKNOWN" : "DOWN");
      } catch (ReflectiveOperationException | RuntimeException e) {
        LOG.warn("The probe of {} failed", group, e);
        return new State(false, "DOWN");
      }
    } finally {
      zone.end();
    }
  }

  private static @Nullable Object call(Object target, String method, Object argument)
      throws ReflectiveOperationException {
    MethodInvoker ask = new MethodInvoker();
    ask.setTargetObject(target);
    ask.setTargetMethod(method);
    ask.setArguments(new Object[] {argument});
    ask.prepare();
    return ask.invoke();
  }
}
