package dev.pmesh.trino.door;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.trino.lake.LakeErasure;
import dev.pmesh.trino.lake.ScreenClient;
import dev.pmesh.trino.query.Engine;
import dev.pmesh.trino.query.MemberFilter;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's port for clients. Trino has no hook on its pages, so they pass through here,
 * where a tightening can stop them.
 */
public final class Door implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Door.class);
  private static final Pattern PAGE =
      Pattern.compile("(?:GET|HEAD|DELETE) " + Statements.PATH + "/(\\w+)/(\\d{1,18})");

  private final Engine engine;
  private final Coordinator coordinator;
  private final Statements statements;
  private final @Nullable LakeErasure erasure;
  private final HttpsServer server;

  public Door(
      HostAndPort address, Engine engine, Coordinator coordinator, @Nullable LakeErasure erasure)
      throws IOException {
    this.engine = engine;
    this.coordinator = coordinator;
    this.statements = new Statements(engine, coordinator);
    this.erasure = erasure;
    // Otherwise each reply would wait 40 ms for the acknowledgement of its headers.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    server = HttpsServer.create(new InetSocketAddress(address.getHost(), address.getPort()), 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(engine.enforcer().credentials().sslContext(anyone -> true)) {
          @Override
          public void configure(HttpsParameters parameters) {
            SSLParameters tls = getSSLContext().getDefaultSSLParameters();
            tls.setNeedClientAuth(true);
            parameters.setSSLParameters(tls);
          }
        });
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::serve);
    server.start();
  }

  private void serve(HttpExchange exchange) throws IOException {
    try {
      route(exchange, Identity.of(((HttpsExchange) exchange).getSSLSession()));
    } catch (FlowException e) {
      refuse(exchange, HttpURLConnection.HTTP_UNAVAILABLE, String.valueOf(e.getMessage()));
    } catch (IllegalArgumentException e) {
      refuse(exchange, HttpURLConnection.HTTP_BAD_REQUEST, "the request is malformed");
    } catch (RuntimeException e) {
      log.error("A request has failed", e);
      refuse(exchange, HttpURLConnection.HTTP_INTERNAL_ERROR, "see the coordinator's log");
    }
    // After an IOException the server drops the connection. Closing would send what is buffered.
    exchange.close();
  }

  private void route(HttpExchange exchange, Identity peer) throws IOException {
    String path = exchange.getRequestURI().getRawPath();
    String call = exchange.getRequestMethod() + " " + path;
    Matcher page = PAGE.matcher(call);
    if (call.equals("GET /v1/info")) {
      HttpResponse<byte[]> info = coordinator.call("GET", path);
      send(exchange, info.statusCode(), info.body());
    } else if (peer.equals(engine.enforcer().credentials().identity())
        && call.startsWith("GET " + ScreenClient.PATH)) {
      Optional<MemberFilter> filter =
          engine.screens().find(path.substring(ScreenClient.PATH.length()));
      send(
          exchange,
          filter.isPresent() ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_GONE,
          filter.map(MemberFilter::encode).orElse(new byte[0]));
    } else if (peer.role() == Role.OPERATOR
        && erasure != null
        && call.equals("POST /pmesh/erase")) {
      send(exchange, HttpURLConnection.HTTP_OK, Reply.JSON.writeValueAsBytes(erasure.erase()));
    } else if (peer.role() == Role.OPERATOR
        && erasure != null
        && call.equals("POST /pmesh/count")) {
      send(
          exchange,
          HttpURLConnection.HTTP_OK,
          Reply.JSON.writeValueAsBytes(
              erasure.count(new String(exchange.getRequestBody().readAllBytes(), UTF_8))));
    } else if (peer.role() != Role.PLAIN) {
      refuse(
          exchange,
          HttpURLConnection.HTTP_FORBIDDEN,
          "only a plain certificate may query, as results carry no label: see 'pmesh cert plain'");
    } else if (call.equals("POST " + Statements.PATH)) {
      statements.start(exchange, engine.boundary().plainLink(peer.name()));
    } else if (page.matches()) {
      statements.follow(
          exchange,
          engine.boundary().plainLink(peer.name()),
          page.group(1),
          Long.parseLong(page.group(2)));
    } else {
      refuse(exchange, HttpURLConnection.HTTP_NOT_FOUND, "only " + Statements.PATH + " is served");
    }
  }

  static void sendHeaders(HttpExchange exchange, int status, int length) throws IOException {
    exchange
        .getResponseHeaders()
        .set(
            "Content-Type",
            status == HttpURLConnection.HTTP_OK ? "application/json" : "text/plain; charset=utf-8");
    exchange.sendResponseHeaders(status, length == 0 ? -1 : length);
  }

  static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
    sendHeaders(exchange, status, body.length);
    exchange.getResponseBody().write(body);
  }

  static void refuse(HttpExchange exchange, int status, String cause) throws IOException {
    send(
        exchange,
        status,
        exchange.getRequestMethod().equals("HEAD") ? new byte[0] : cause.getBytes(UTF_8));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
