package dev.pmesh.http.webflux;

import com.google.common.base.Suppliers;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpServlet;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.function.Supplier;
import org.springframework.http.HttpMethod;
import org.springframework.http.server.reactive.HttpHandler;
import org.springframework.http.server.reactive.HttpHeadResponseDecorator;
import org.springframework.http.server.reactive.ServerHttpResponse;

/**
 * Runs WebFlux's handler for each request. Spring's own servlet for that writes to Tomcat past the
 * filter's wrappers.
 */
final class HandlerServlet extends HttpServlet {
  private final transient Supplier<HttpHandler> handler;

  HandlerServlet(Supplier<HttpHandler> handler) {
    this.handler = Suppliers.memoize(handler::get);
  }

  @Override
  protected void service(HttpServletRequest request, HttpServletResponse response)
      throws IOException, ServletException {
    if (request.getAttribute(Serving.class.getName()) instanceof Serving failed) {
      // The filter tells the caller, or cuts a response that has begun.
      throw new ServletException(failed.failure());
    }
    URI uri;
    try {
      uri = ReactiveRequest.uriOf(request);
    } catch (URISyntaxException malformed) {
      response.setStatus(HttpServletResponse.SC_BAD_REQUEST);
      return;
    }
    Serving serving = new Serving(request, uri);
    var in = new ReactiveRequest(uri, request, serving);
    var out = new ReactiveResponse(response, serving);
    ServerHttpResponse shown =
        in.getMethod().equals(HttpMethod.HEAD) ? new HttpHeadResponseDecorator(out) : out;
    serving.run(() -> handler.get().handle(in, shown).then(out.finish()));
  }
}
