package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.net.HostAndPort;
import com.google.common.primitives.Ints;
import dev.pmesh.enforcer.exits.Outlet;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.ResponseInfo;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.IntSupplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Makes a call to a guarded service wholly on the caller's thread, as OkHttp and Apache's client
 * would. The JDK's client passes each response through two other threads, which costs several times
 * as much. It checks nothing: {@link Leg} does. See journal/stock-clients.md.
 */
final class BlockingTransport {
  /** A socket's buffers take so much at once, so the write needs no timeout. */
  private static final int MAX_BODY_BYTES = 32 << 10;

  private static final Set<String> REPEATABLE = Set.of("GET", "HEAD");

  private final HttpClient settings;
  private final Outlet outlet;
  private final IdleConnections idle = new IdleConnections();

  BlockingTransport(HttpClient settings, Outlet outlet) {
    this.settings = settings;
    this.outlet = outlet;
  }

  /** Whether the request needs nothing that only the JDK's client can do. */
  boolean takes(URI uri, long bodyBytes) {
    ProxySelector proxies = settings.proxy().orElseGet(ProxySelector::getDefault);
    return bodyBytes <= MAX_BODY_BYTES
        && settings.authenticator().isEmpty()
        && (proxies == null || proxies.select(uri).equals(List.of(Proxy.NO_PROXY)));
  }

  /**
   * As {@link HttpClient#send}, over TLS.
   *
   * @param body the request's, which is at hand
   * @param waitMillis the limit of each read
   */
  <T> HttpResponse<T> send(
      HttpRequest request,
      byte[] body,
      BodyHandler<T> handler,
      @Nullable Duration connectTimeout,
      IntSupplier waitMillis)
      throws IOException, InterruptedException {
    HostAndPort address = HostAndPort.fromString(Route.authority(request.uri()));
    byte[] bytes = encode(request, body);
    try {
      BlockingConnection used = idle.take(address);
      if (used != null) {
        try {
          return exchange(used, address, request, bytes, handler, waitMillis);
        } catch (IOException e) {
          // The server may have closed it just as the request went out.
          if (used.wasAnswered()
              || e instanceof InterruptedIOException
              || !REPEATABLE.contains(request.method())) {
            throw e;
          }
        }
      }
      int millis =
          Optional.ofNullable(connectTimeout)
              .or(settings::connectTimeout)
              .map(limit -> Math.max(1, Ints.saturatedCast(limit.toMillis())))
              .orElseGet(waitMillis::getAsInt);
      BlockingConnection fresh = BlockingConnection.open(address, settings, outlet, millis);
      return exchange(fresh, address, request, bytes, handler, waitMillis);
    } catch (IOException e) {
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      throw e;
    }
  }

  private <T> HttpResponse<T> exchange(
      BlockingConnection connection,
      HostAndPort address,
      HttpRequest request,
      byte[] bytes,
      BodyHandler<T> handler,
      IntSupplier waitMillis)
      throws IOException, InterruptedException {
    Head head;
    PulledBody<T> body;
    try {
      var sent = connection.ask(bytes, request.method().equals("HEAD"), waitMillis);
      head = new Head(sent.status().code(), headersOf(sent.headers()));
      body =
          new PulledBody<>(
              connection, handler.apply(head), waitMillis, done -> putBack(address, done));
    } catch (IOException | RuntimeException | Error e) {
      connection.close();
      throw e;
    }
    try {
      return new Response<>(request, head, body.start().get(), connection.session());
    } catch (ExecutionException e) {
      body.cancel();
      throw e.getCause() instanceof IOException io ? io : new IOException(e.getCause());
    } catch (InterruptedException | RuntimeException | Error e) {
      body.cancel();
      throw e;
    }
  }

  private void putBack(HostAndPort address, BlockingConnection connection) {
    if (connection.isReusable()) {
      idle.add(address, connection);
    } else {
      connection.close();
    }
  }

  /** The builder of a request has refused every character that could end a line. */
  private static byte[] encode(HttpRequest request, byte[] body) {
    URI uri = Route.inAscii(request.uri());
    var head = new StringBuilder(512).append(request.method()).append(' ').append(Route.path(uri));
    if (uri.getRawQuery() != null && !uri.getRawQuery().isEmpty()) {
      head.append('?').append(uri.getRawQuery());
    }
    head.append(" HTTP/1.1\r\nHost: ").append(uri.getHost());
    if (uri.getPort() >= 0 && uri.getPort() != 443) {
      head.append(':').append(uri.getPort());
    }
    if (body.length > 0 || !REPEATABLE.contains(request.method())) {
      head.append("\r\nContent-Length: ").append(body.length);
    }
    request
        .headers()
        .map()
        .forEach(
            (name, values) ->
                values.forEach(one -> head.append("\r\n").append(name).append(": ").append(one)));
    byte[] start = head.append("\r\n\r\n").toString().getBytes(ISO_8859_1);
    return ByteBuffer.allocate(start.length + body.length).put(start).put(body).array();
  }

  private static HttpHeaders headersOf(Iterable<Map.Entry<String, String>> sent) {
    Map<String, List<String>> all = new HashMap<>();
    for (Map.Entry<String, String> header : sent) {
      all.computeIfAbsent(header.getKey().toLowerCase(Locale.ROOT), name -> new ArrayList<>(1))
          .add(header.getValue());
    }
    return HttpHeaders.of(all, (name, value) -> true);
  }

  private record Head(int statusCode, HttpHeaders headers) implements ResponseInfo {
    @Override
    public HttpClient.Version version() {
      return HttpClient.Version.HTTP_1_1;
    }
  }

  private record Response<T>(HttpRequest request, Head head, T body, SSLSession session)
      implements HttpResponse<T> {
    @Override
    public int statusCode() {
      return head.statusCode();
    }

    @Override
    public HttpHeaders headers() {
      return head.headers();
    }

    @Override
    public HttpClient.Version version() {
      return head.version();
    }

    @Override
    public URI uri() {
      return request.uri();
    }

    @Override
    public Optional<HttpResponse<T>> previousResponse() {
      return Optional.empty();
    }

    @Override
    public Optional<SSLSession> sslSession() {
      return Optional.of(session);
    }
  }
}
