package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.policy.RequestSources;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.context.ApplicationContext;
import org.springframework.web.bind.annotation.RequestMethod;
import org.springframework.web.servlet.mvc.method.RequestMappingInfo;
import org.springframework.web.servlet.mvc.method.RequestMappingInfoHandlerMapping;

/**
 * Says at the start which of an edge's mappings the public cannot reach, for want of a source. The
 * audit cannot name them, since a request's path may be data.
 */
final class UnlistedPaths implements SmartInitializingSingleton {
  private static final Logger log = LoggerFactory.getLogger(UnlistedPaths.class);

  /** A variable's regular expression, which a source cannot have. */
  private static final Pattern CONSTRAINT = Pattern.compile("(\\{\\w+):(?:[^{}]|\\{[^{}]*})*}");

  private final Enforcer enforcer;
  private final ApplicationContext context;

  UnlistedPaths(Enforcer enforcer, ApplicationContext context) {
    this.enforcer = enforcer;
    this.context = context;
  }

  @Override
  public void afterSingletonsInstantiated() {
    Set<String> lines = lines();
    if (!lines.isEmpty()) {
      log.warn(
          "Callers with no certificate are blocked at these paths. To let them in, add each to the policy's sources, with the categories of its input:\n{}",
          String.join("\n", lines));
    }
  }

  Set<String> lines() {
    var sources = new RequestSources(enforcer.gate().lastPolicy(), enforcer.service());
    String base =
        context.getEnvironment().getProperty("server.servlet.context-path", "")
            + context.getEnvironment().getProperty("spring.mvc.servlet.path", "");
    Set<String> lines = new TreeSet<>();
    for (var mappings : context.getBeansOfType(RequestMappingInfoHandlerMapping.class).values()) {
      for (RequestMappingInfo mapping : mappings.getHandlerMethods().keySet()) {
        Set<RequestMethod> methods = mapping.getMethodsCondition().getMethods();
        for (String pattern : mapping.getPatternValues()) {
          String path =
              (base + "/" + CONSTRAINT.matcher(pattern).replaceAll("$1}")).replaceAll("/+", "/");
          for (String method : methods.isEmpty() ? Set.of("") : names(methods)) {
            if (sources.at(path).stream().noneMatch(source -> source.lists(method))) {
              lines.add("  \"route:%s\": []".formatted((method + " " + path).strip()));
            }
          }
        }
      }
    }
    return lines;
  }

  private static Iterable<String> names(Set<RequestMethod> methods) {
    return methods.stream().map(RequestMethod::name).toList();
  }
}
