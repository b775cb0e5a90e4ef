package dev.pmesh.http.webflux;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.http.MeshFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import java.io.IOException;
import java.net.URI;
import org.jspecify.annotations.Nullable;
import org.springframework.core.PriorityOrdered;
import org.springframework.http.server.reactive.ServerHttpRequestDecorator;
import org.springframework.web.reactive.HandlerMapping;
import org.springframework.web.server.ServerWebExchange;
import reactor.core.publisher.Mono;

/**
 * Gives a request the sources of the path that a filter or a forward has put in place of its own.
 * WebFlux asks this first whenever it looks for a handler, and gets none.
 */
final class ChangedPaths implements HandlerMapping, PriorityOrdered {
  private final MeshFilter filter;

  ChangedPaths(MeshFilter filter) {
    this.filter = filter;
  }

  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  @Override
  public Mono<Object> getHandler(ServerWebExchange exchange) {
    Serving serving = Serving.of(exchange);
    URI now = exchange.getRequest().getURI();
    if (serving == null || now.equals(serving.uri())) {
      return Mono.empty();
    }
    try (Scope scope = serving.enter()) {
      serving.requireOpen();
      filter.rerouted(
          new Moved(ServerHttpRequestDecorator.getNativeRequest(exchange.getRequest()), now));
      return Mono.empty();
    } catch (IOException ended) {
      return Mono.error(ended);
    }
  }

  private static final class Moved extends HttpServletRequestWrapper {
    private final URI uri;

    Moved(HttpServletRequest request, URI uri) {
      super(request);
      this.uri = uri;
    }

    @Override
    public String getRequestURI() {
      return uri.getRawPath();
    }

    @Override
    public String getServletPath() {
      return uri.getPath();
    }

    @Override
    public @Nullable String getPathInfo() {
      return null;
    }

    @Override
    public @Nullable String getQueryString() {
      return uri.getRawQuery();
    }
  }
}
