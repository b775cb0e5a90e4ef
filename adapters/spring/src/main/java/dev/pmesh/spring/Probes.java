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
  private static final String DOWN = "DOWN";
  private static final List<String> GOOD = List.of("UP", "UNKNOWN");
  private static final List<String> BAD = List.of(DOWN, "OUT_OF_SERVICE");

  private final transient ApplicationContext beans;
  private final transient Enforcer enforcer;

  /** The health groups, by their paths on this port. */
  private final transient Map<String, String> groups = new HashMap<>();

  Probes(ApplicationContext beans, Enforcer enforcer, boolean managementPort) {
    this.beans = beans;
    this.enforcer = enforcer;
    Environment settings = beans.getEnvironment();
    if (managementPort || !Management.hasOwnPort(settings)) {
      String health = Management.pathOf("health", settings);
      groups.put(health + "/liveness", "liveness");
      groups.put(health + "/readiness", "readiness");
    }
    String additional = "management.endpoint.health.probes.add-additional-paths";
    if (!managementPort && settings.getProperty(additional, Boolean.class, false)) {
      groups.put("/livez", "liveness");
      groups.put("/readyz", "readiness");
    }
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    String group = groups.get(Management.pathOfPlainGet(request));
    String state = group == null || !beans.containsBean(ENDPOINT) ? null : stateOf(group);
    if (state == null) {
      chain.doFilter(request, response);
      return;
    }
    response.setStatus(GOOD.contains(state) ? 200 : 503);
    response.setContentType("application/json");
    response.getOutputStream().write(("{\"status\":\"" + state + "\"}").getBytes(UTF_8));
  }

  /** Null if there is no such group. Boot 3 and 4 have the endpoint in different packages. */
  private @Nullable String stateOf(String group) {
    Zone zone = enforcer.boundary().open(Label.PUBLIC, "a probe");
    try (Scope task = Custody.NONE.resume(Custody.Tenure.CALLBACK);
        Scope scope = zone.bind()) {
      try {
        MethodInvoker ask = new MethodInvoker();
        ask.setTargetObject(beans.getBean(ENDPOINT));
        ask.setTargetMethod("healthForPath");
        ask.setArguments(new Object[] {new String[] {group}});
        ask.prepare();
        Object health = ask.invoke();
        if (health == null) {
          return null;
        }
        Object code = new BeanWrapperImpl(health).getPropertyValue("status.code");
        return GOOD.contains(code) || BAD.contains(code) ? (String) code : "UNKNOWN";
      } catch (ReflectiveOperationException | RuntimeException e) {
        LOG.warn("The probe of {} failed", group, e);
        return DOWN;
      }
    } finally {
      zone.end();
    }
  }
}
