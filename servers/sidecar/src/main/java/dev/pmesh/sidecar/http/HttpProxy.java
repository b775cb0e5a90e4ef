package dev.pmesh.sidecar.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.sidecar.program.Departure;
import dev.pmesh.sidecar.program.Door;
import dev.pmesh.sidecar.program.Line;
import dev.pmesh.sidecar.program.Program;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.MessageConstraintException;
import org.apache.hc.core5.http.Method;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpServerConnection;
import org.apache.hc.core5.http.impl.io.DefaultClassicHttpRequestFactory;
import org.apache.hc.core5.http.impl.io.DefaultHttpRequestParserFactory;
import org.apache.hc.core5.http.message.BasicClassicHttpResponse;
import org.apache.hc.core5.http.message.MessageSupport;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.hc.core5.net.URIAuthority;
import org.jspecify.annotations.Nullable;

/** What the program has as HTTP_PROXY. It makes each request through a {@link MeshHttpClient}. */
public final class HttpProxy implements Door.Service {
  private static final int MAX_WHOLE_BYTES = 1 << 20;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(20);
  private static final int HTTPS_PORT = 443;
  private static final String CONNECTED = "HTTP/1.1 200 OK\r\n\r\n";

  /** A method's first letters. HTTP/2 begins with PRI, and TLS with no letter. */
  private static final Pattern HTTP_1 = Pattern.compile("(?!PRI )[A-Z].*");

  /** Clients leave characters such as | and { in a target, which {@link URI} does not take. */
  private static final Escaper TARGET = new PercentEscaper("-._~!$&'()*+,;=:@/?[]%", false);

  private static final Pattern ABSOLUTE = Pattern.compile("https?://([^/?#]*)(.*)");

  private final Program program;
  private final Map<String, List<URI>> services;
  private final Supplier<HttpClient> client;
  private final AtomicInteger turns = new AtomicInteger();
  private final Door.@Nullable Service tunnel;

  /**
   * Connects to nothing yet.
   *
   * @param addresses the {@code host:port} of each service's instances
   * @param tunnel serves what follows a CONNECT and is not HTTP/1.1, or is null to refuse that
   */
  public HttpProxy(
      Enforcer enforcer,
      Program program,
      Map<String, List<String>> addresses,
      Door.@Nullable Service tunnel) {
    this.program = program;
    this.tunnel = tunnel;
    this.services =
        Map.copyOf(
            Maps.transformValues(
                addresses, all -> all.stream().map(one -> URI.create("https://" + one)).toList()));
    this.client =
        Suppliers.memoize(
            () -> {
              MeshHttpClient.Routes routes = MeshHttpClient.newBuilder(enforcer);
              services.forEach(
                  (name, origins) -> routes.service(name, origins.toArray(URI[]::new)));
              return routes
                  .settings(
                      builder ->
                          builder
                              .version(HttpClient.Version.HTTP_1_1)
                              .connectTimeout(CONNECT_TIMEOUT))
                  .build();
            });
  }

  /** The library would read the {@code host:port} of a CONNECT as a scheme, and drop the port. */
  private static final class Requests extends DefaultClassicHttpRequestFactory {
    @Override
    public ClassicHttpRequest newHttpRequest(String method, String target) {
      Preconditions.checkArgument(CharMatcher.ascii().matchesAllOf(target));
      return super.newHttpRequest(
          method, Method.CONNECT.isSame(method) ? "//" + target : TARGET.escape(target));
    }
  }

  private static final class Connection extends DefaultBHttpServerConnection {
    Connection(HttpLine line) throws IOException {
      super(
          "http",
          HttpLine.LIMITS,
          null,
          ISO_8859_1.newEncoder(),
          null,
          null,
          new DefaultHttpRequestParserFactory(HttpLine.LIMITS, null, new Requests()),
          null);
      bind(line);
    }
  }

  @Override
  public void serve(Line line) throws IOException {
    HttpLine checked = new HttpLine(line);
    Connection connection = new Connection(checked);
    URIAuthority tunnelled = null;
    try {
      for (boolean more = true; more; checked.endExchange()) {
        checked.awaitRequest();
        ClassicHttpRequest request = connection.receiveRequestHeader();
        if (request == null) {
          return;
        }
        if (tunnelled != null) {
          request.setAuthority(tunnelled);
        }
        if (!Method.CONNECT.isSame(request.getMethod())) {
          more = exchange(request, connection, checked);
        } else {
          tunnelled = request.getAuthority();
          Preconditions.checkArgument(tunnelled != null);
          if (!connectsForHttp(tunnelled, line)) {
            tunnel(line);
            return;
          }
        }
      }
    } catch (HttpException | IOException | IllegalArgumentException | FlowException failure) {
      if (!checked.hasWritten()) {
        explain(failure, line);
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  /** Accepts a CONNECT, since only the client's first bytes say which protocol it is for. */
  private boolean connectsForHttp(URIAuthority target, Line line) throws IOException {
    if (tunnel == null && target.getPort() == HTTPS_PORT) {
      // Clients of TLS and gRPC, whose default this is, could not read a later refusal.
      return false;
    }
    line.write(UTF_8.encode(CONNECTED));
    return HTTP_1.matcher(line.peek(4)).matches();
  }

  private void tunnel(Line line) throws IOException {
    if (tunnel == null) {
      answer(
          line, "501 Not Implemented", "CONNECT is for gRPC, and the sidecar has no --call-grpc");
    } else {
      tunnel.serve(line);
    }
  }

  /** Says whether the connection may take another request. */
  private boolean exchange(ClassicHttpRequest request, Connection connection, HttpLine line)
      throws HttpException, IOException, InterruptedException {
    Header token = request.getFirstHeader(Program.TOKEN);
    Link peer = program.peer(token == null ? null : token.getValue());
    Zone zone = Program.received(peer, "HTTP");
    line.beginExchange(peer, zone);
    AtomicReference<InputStream> reading = new AtomicReference<>(InputStream.nullInputStream());
    try (Scope scope = zone.bind();
        Departure watch = watchProgram(line.getSocket(), reading)) {
      List<URI> instances = instances(request, zone);
      if (request.containsHeader(HttpHeaders.EXPECT)) {
        line.getSocket().getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(UTF_8));
      }
      connection.receiveRequestEntity(request);
      HttpResponse<InputStream> answer = send(request, body(request, line), instances);
      ClassicHttpResponse response = new BasicClassicHttpResponse(answer.statusCode());
      Maps.filterKeys(answer.headers().map(), HttpLine::isPassedOn)
          .forEach((name, values) -> values.forEach(value -> response.addHeader(name, value)));
      answer
          .headers()
          .firstValue(HttpHeaders.LOCATION)
          .ifPresent(
              to ->
                  response.setHeader(
                      HttpHeaders.LOCATION, byName(to, request.getAuthority(), instances)));
      reading.set(answer.body());
      long length = answer.headers().firstValueAsLong(HttpHeaders.CONTENT_LENGTH).orElse(-1);
      try (InputStream body = answer.body()) {
        boolean hasBody = MessageSupport.canResponseHaveBody(request.getMethod(), response);
        if (hasBody) {
          line.attach(response, body, length);
        } else if (length >= 0) {
          response.setHeader(HttpHeaders.CONTENT_LENGTH, length);
        }
        connection.sendResponseHeader(response);
        if (hasBody) {
          if (length < 0) {
            connection.flush();
          }
          connection.sendResponseEntity(response);
        }
        connection.flush();
      }
      return DefaultConnectionReuseStrategy.INSTANCE.keepAlive(
          request, response, HttpCoreContext.create());
    } finally {
      zone.end();
    }
  }

  private static Departure watchProgram(Socket from, AtomicReference<InputStream> reading) {
    Thread waiting = Thread.currentThread();
    return Departure.watchLocal(
        (InetSocketAddress) from.getLocalSocketAddress(),
        (InetSocketAddress) from.getRemoteSocketAddress(),
        time -> {
          try (InputStream body = reading.get()) {
            waiting.interrupt();
          }
        });
  }

  /**
   * A service makes a link to itself from its instance's address, which the program cannot call.
   */
  private static String byName(String link, URIAuthority service, List<URI> instances) {
    Matcher parts = ABSOLUTE.matcher(link);
    return parts.matches()
            && instances.stream().anyMatch(one -> one.getAuthority().equals(parts.group(1)))
        ? "http://" + service + parts.group(2)
        : link;
  }

  private List<URI> instances(ClassicHttpRequest request, Zone zone) {
    Preconditions.checkArgument(request.getAuthority() != null);
    String host = request.getAuthority().getHostName();
    List<URI> instances = services.get(host);
    if (instances == null) {
      throw program.unknownDestination(host, zone);
    }
    return instances;
  }

  private static HttpRequest.BodyPublisher body(ClassicHttpRequest request, HttpLine line)
      throws IOException {
    HttpEntity entity = request.getEntity();
    if (entity == null) {
      return HttpRequest.BodyPublishers.noBody();
    }
    InputStream body = line.body(entity, "HTTP");
    long length = entity.getContentLength();
    if (length >= 0 && length <= MAX_WHOLE_BYTES) {
      return HttpRequest.BodyPublishers.ofByteArray(body.readNBytes((int) length));
    }
    // A second attempt would send what is left of the body as if it were all.
    AtomicReference<InputStream> once = new AtomicReference<>(body);
    return HttpRequest.BodyPublishers.ofInputStream(() -> once.getAndSet(null));
  }

  /** Instances take turns, and one that takes no connection passes its turn on. */
  private HttpResponse<InputStream> send(
      ClassicHttpRequest request, HttpRequest.BodyPublisher body, List<URI> instances)
      throws IOException, InterruptedException {
    HttpRequest.Builder copy = HttpRequest.newBuilder().method(request.getMethod(), body);
    for (Header header : request.getHeaders()) {
      if (HttpLine.isPassedOn(header.getName())) {
        // The JDK's client would send a question mark for each other byte.
        Preconditions.checkArgument(CharMatcher.ascii().matchesAllOf(header.getValue()));
        copy.header(header.getName(), header.getValue());
      }
    }
    int first = turns.getAndIncrement();
    for (int tried = 1; ; tried++) {
      URI origin = instances.get(Math.floorMod(first + tried, instances.size()));
      try {
        return client
            .get()
            .send(
                copy.uri(URI.create(origin + request.getRequestUri())).build(),
                HttpResponse.BodyHandlers.ofInputStream());
      } catch (ConnectException | HttpConnectTimeoutException e) {
        if (tried == instances.size()) {
          throw e;
        }
      }
    }
  }

  private static void explain(Exception failure, Line line) throws IOException {
    FlowException outcome = FlowException.behind(failure);
    if (outcome != null) {
      String head =
          outcome instanceof BlockedException
              ? "403 Forbidden\r\nPmesh-Blocked: "
              : "503 Service Unavailable\r\nPmesh-Refused: ";
      answer(line, head + Link.token(outcome), String.valueOf(outcome.getMessage()));
    } else if (failure instanceof IOException && !(failure instanceof MessageConstraintException)) {
      answer(line, "502 Bad Gateway", "the call failed with " + failure.getClass().getSimpleName());
    } else {
      answer(
          line,
          "400 Bad Request",
          "the sidecar takes valid HTTP/1.1 for http://SERVICE/PATH, with headers in ASCII");
    }
  }

  /** Ends the connection with a text that depends on no data. */
  private static void answer(Line line, String head, String text) throws IOException {
    line.write(
        UTF_8.encode(
            "HTTP/1.1 %s\r\nContent-Type: text/plain\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s"
                .formatted(head, text.getBytes(UTF_8).length, text)));
    // Closing with a body unread would reset the connection, and the program would miss the answer.
    line.socket().shutdownOutput();
    line.input().transferTo(OutputStream.nullOutputStream());
  }
}
