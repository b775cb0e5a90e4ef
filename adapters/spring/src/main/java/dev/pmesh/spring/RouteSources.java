package dev.pmesh.spring;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.PerVersion;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import jakarta.servlet.Filter;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.http.server.PathContainer;
import org.springframework.http.server.RequestPath;
import org.springframework.web.util.pattern.PathPattern;
import org.springframework.web.util.pattern.PathPatternParser;
import org.springframework.web.util.pattern.PatternParseException;

/** Gives a request the label of each source that matches it, such as {@code route:PUT /a/{id}}. */
final class RouteSources extends PerVersion<List<RouteSources.Route>, RuntimeException>
    implements Filter {
  private static final Pattern NAME = Pattern.compile("route:(?:([A-Za-z]+) +)?(/.*)");

  private final Enforcer enforcer;

  record Route(String name, @Nullable String method, PathPattern path) {
    boolean takes(String used) {
      return method == null
          || method.equalsIgnoreCase(used)
          || (used.equals("HEAD") && takes("GET"));
    }
  }

  RouteSources(Enforcer enforcer) {
    this.enforcer = enforcer;
  }

  @Override
  protected List<Route> lookUp(Policy policy) {
    return policy.rules().sources().names().stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(RouteSources::parse)
        .toList();
  }

  private static Route parse(Matcher source) {
    String path = source.group(2);
    PathPattern pattern;
    try {
      pattern = PathPatternParser.defaultInstance.parse(path);
    } catch (PatternParseException slip) {
      // No source can be taken away, so it stands for all below its literal segments.
      pattern = PathPatternParser.defaultInstance.parse(path.replaceFirst("/[^/]*[{}].*", "/**"));
    }
    return new Route(Qualifier.bare(source.group()), source.group(1), pattern);
  }

  @Override
  public void doFilter(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    List<Route> routes = under(enforcer.gate().lastPolicy());
    if (!routes.isEmpty() && request instanceof HttpServletRequest http) {
      List<PathContainer> paths = pathsOf(http);
      for (Route route : routes) {
        if (route.takes(http.getMethod()) && paths.stream().anyMatch(route.path::matches)) {
          enforcer.enter(route.name).close();
        }
      }
    }
    chain.doFilter(request, response);
  }

  /** Spring maps the path as it was sent, and the container as it has decoded and tidied it. */
  private static List<PathContainer> pathsOf(HttpServletRequest request) {
    String tidied = request.getServletPath() + Objects.toString(request.getPathInfo(), "");
    return List.of(
        RequestPath.parse(request.getRequestURI(), request.getContextPath())
            .pathWithinApplication(),
        PathContainer.parsePath(tidied.replace("%", "%25").replaceFirst("/$", "")));
  }
}
