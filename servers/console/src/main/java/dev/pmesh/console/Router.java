package dev.pmesh.console;

import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Finds a request's route, and lets only that route's audience through. */
final class Router extends Handler.Abstract {
  private static final Map<String, String> HEADERS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'",
          "X-Content-Type-Options",
          "nosniff",
          "Referrer-Policy",
          "no-referrer",
          "Cross-Origin-Resource-Policy",
          "same-origin",
          "Cache-Control",
          "no-store");

  interface Action {
    void run(Exchange exchange) throws IOException;
  }

  private record Route(Audience audience, Action action) {}

  private final Map<String, Route> routes = new HashMap<>();
  private final Sessions sessions;

  Router(Sessions sessions) {
    this.sessions = sessions;
  }

  /** The name is a method and a path, such as {@code GET /health}. */
  void add(String name, Audience audience, Action action) {
    routes.put(name, new Route(audience, action));
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws IOException {
    HEADERS.forEach(response.getHeaders()::put);
    Exchange exchange = new Exchange(request, response);
    try {
      Route route = routes.get(request.getMethod() + " " + Request.getPathInContext(request));
      if (route == null) {
        throw new HttpProblem(404, "there is no such route");
      }
      requireJsonPost(request);
      admit(route.audience, exchange);
      route.action.run(exchange);
    } catch (IOException | RuntimeException e) {
      if (response.isCommitted()) {
        // Breaks the connection, so that a part is not taken for the whole.
        callback.failed(e);
        return true;
      }
      HttpProblem problem = HttpProblem.of(e);
      exchange.status(problem.status);
      exchange.json(Map.of("error", Objects.requireNonNull(problem.getMessage())));
    }
    callback.succeeded();
    return true;
  }

  /** A browser shows its certificate to any site's request, but no other site can send JSON. */
  private static void requireJsonPost(Request request) {
    String type = Objects.requireNonNullElse(request.getHeaders().get(HttpHeader.CONTENT_TYPE), "");
    if (request.getMethod().equals("POST") && !type.startsWith("application/json")) {
      throw new HttpProblem(415, "send Content-Type: application/json");
    }
  }

  private void admit(Audience audience, Exchange exchange) {
    if (audience != Audience.PROBES && !exchange.encrypted() && !exchange.fromOwnMachine()) {
      throw new HttpProblem(403, "use https");
    }
    switch (audience) {
      case PROBES, ANYONE -> {}
      case MONITORS -> {
        if (!exchange.fromOwnMachine() && exchange.certificate().isEmpty()) {
          throw new HttpProblem(401, "this takes a certificate");
        }
      }
      case STAFF, AUDITORS ->
          admit(audience, exchange, () -> sessions.holder(exchange).or(exchange::certificate));
      case KEY_HOLDERS -> admit(audience, exchange, exchange::certificate);
    }
  }

  private static void admit(
      Audience audience, Exchange exchange, Supplier<Optional<Identity>> shown) {
    String missing =
        audience == Audience.KEY_HOLDERS
            ? "this takes a certificate"
            : "show a certificate, or sign in with the link that 'pmesh console' prints";
    Identity caller = shown.get().orElseThrow(() -> new HttpProblem(401, missing));
    if (!audience.roles().contains(caller.role())) {
      throw new HttpProblem(
          403,
          "%s may not do this, which is for the roles %s"
              .formatted(caller, audience.roles().stream().map(Role::unit).toList()));
    }
    exchange.requireKnownParameters();
    exchange.admit(caller, () -> shown.get().filter(caller::equals).isPresent());
  }
}
