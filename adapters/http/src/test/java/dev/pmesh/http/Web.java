package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.testkit.WebServer;
import jakarta.servlet.RequestDispatcher;
import jakarta.servlet.ServletContext;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.catalina.Context;
import org.apache.catalina.Engine;
import org.apache.catalina.Service;
import org.apache.catalina.connector.Connector;
import org.apache.coyote.http2.Http2Protocol;

/** The servers of a test, and short ways to call them. */
final class Web implements AutoCloseable {
  private final Path dir;
  private final List<WebServer> servers = new ArrayList<>();

  Web(Path dir) {
    this.dir = dir;
  }

  URI start(Credentials credentials, Consumer<ServletContext> filters, WebServer.Handler handler)
      throws Exception {
    WebServer server = new WebServer(dir, credentials, filters, handler);
    servers.add(server);
    return server.uri("/");
  }

  URI guarded(Enforcer enforcer, WebServer.Handler handler) throws Exception {
    return start(enforcer.credentials(), new MeshFilter(enforcer)::register, handler);
  }

  /**
   * A server that compresses, parses uploads and has an error page, and that also speaks HTTP/2.
   */
  URI full(Credentials credentials, Consumer<ServletContext> setUp, WebServer.Handler handler)
      throws Exception {
    AtomicReference<Context> started = new AtomicReference<>();
    start(
        credentials,
        application -> {
          Context context = TomcatErrorPages.contextOf(application);
          context.setAllowCasualMultipartParsing(true);
          var page = new org.apache.tomcat.util.descriptor.web.ErrorPage();
          page.setLocation("/error");
          context.addErrorPage(page);
          started.set(context);
          setUp.accept(application);
        },
        (in, out) -> {
          if (in.getAttribute(RequestDispatcher.ERROR_STATUS_CODE) == null) {
            handler.handle(in, out);
          } else {
            out.getOutputStream().print("an error page");
          }
        });
    Service service = ((Engine) started.get().getParent().getParent()).getService();
    Connector both = new Connector();
    both.setPort(0);
    both.setScheme("https");
    both.setSecure(true);
    both.setMaxPostSize(8 << 20);
    Map.of("address", "127.0.0.1", "SSLEnabled", "true", "compression", "on")
        .forEach(both::setProperty);
    both.addSslHostConfig(service.findConnectors()[0].findSslHostConfigs()[0]);
    both.addUpgradeProtocol(new Http2Protocol());
    service.addConnector(both);
    return URI.create("https://127.0.0.1:" + both.getLocalPort() + "/");
  }

  URI outside(WebServer.Handler handler) throws Exception {
    return start(null, context -> {}, handler);
  }

  /** A client with a certificate but without the adapter. */
  static HttpClient raw(Credentials credentials) {
    return HttpClient.newBuilder().sslContext(credentials.sslContext(peer -> true)).build();
  }

  static String body(HttpServletRequest request) throws IOException {
    return new String(request.getInputStream().readAllBytes(), UTF_8);
  }

  static HttpResponse<String> get(HttpClient client, URI uri) throws Exception {
    return client.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString());
  }

  static HttpResponse<String> post(HttpClient client, URI uri, String body) throws Exception {
    return post(client, uri, BodyPublishers.ofString(body));
  }

  static HttpResponse<String> post(HttpClient client, URI uri, BodyPublisher body)
      throws Exception {
    return client.send(HttpRequest.newBuilder(uri).POST(body).build(), BodyHandlers.ofString());
  }

  /** A body of unknown length, whose pieces are made only when the client asks for them. */
  static BodyPublisher lazily(int pieces, IntFunction<String> piece) {
    return BodyPublishers.ofByteArrays(
        () -> IntStream.range(0, pieces).mapToObj(i -> piece.apply(i).getBytes(UTF_8)).iterator());
  }

  @Override
  public void close() {
    servers.forEach(WebServer::close);
  }
}
