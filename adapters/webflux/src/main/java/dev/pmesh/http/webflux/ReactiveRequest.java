package dev.pmesh.http.webflux;

import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.Collections;
import org.jspecify.annotations.Nullable;
import org.springframework.core.io.buffer.DataBuffer;
import org.springframework.core.io.buffer.DefaultDataBufferFactory;
import org.springframework.http.HttpCookie;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpMethod;
import org.springframework.http.server.reactive.AbstractServerHttpRequest;
import org.springframework.http.server.reactive.SslInfo;
import org.springframework.util.LinkedMultiValueMap;
import org.springframework.util.MultiValueMap;
import reactor.core.publisher.Flux;
import reactor.core.publisher.SynchronousSink;

/** A request that the filter has admitted, as WebFlux sees it. */
final class ReactiveRequest extends AbstractServerHttpRequest {
  private static final int PIECE = 16 * 1024;

  private final HttpServletRequest request;
  private final Serving serving;

  // Read at once, as callbacks may ask after Tomcat has taken its request back.
  private final InetSocketAddress local;
  private final InetSocketAddress remote;
  private final Cookie @Nullable [] cookies;
  private final long length;

  ReactiveRequest(URI uri, HttpServletRequest request, Serving serving) {
    super(HttpMethod.valueOf(request.getMethod()), uri, "", headersOf(request));
    this.request = request;
    this.serving = serving;
    this.local = new InetSocketAddress(request.getLocalAddr(), request.getLocalPort());
    this.remote = new InetSocketAddress(request.getRemoteAddr(), request.getRemotePort());
    this.cookies = request.getCookies();
    this.length = request.getContentLengthLong();
  }

  static URI uriOf(HttpServletRequest request) throws URISyntaxException {
    String query = request.getQueryString();
    return new URI(request.getRequestURL() + (query == null ? "" : "?" + query));
  }

  private static HttpHeaders headersOf(HttpServletRequest request) {
    var headers = new HttpHeaders();
    for (String name : Collections.list(request.getHeaderNames())) {
      headers.put(name, Collections.list(request.getHeaders(name)));
    }
    return headers;
  }

  @Override
  public Flux<DataBuffer> getBody() {
    return length == 0 ? Flux.empty() : Flux.generate(this::read).subscribeOn(serving.container());
  }

  private void read(SynchronousSink<DataBuffer> body) {
    byte[] bytes = new byte[length < 0 ? PIECE : (int) Math.min(PIECE, length)];
    try {
      serving.requireOpen();
      int count = request.getInputStream().read(bytes);
      if (count < 0) {
        body.complete();
      } else {
        body.next(DefaultDataBufferFactory.sharedInstance.wrap(ByteBuffer.wrap(bytes, 0, count)));
      }
    } catch (IOException e) {
      body.error(e);
    }
  }

  @Override
  protected MultiValueMap<String, HttpCookie> initCookies() {
    MultiValueMap<String, HttpCookie> byName = new LinkedMultiValueMap<>();
    for (Cookie cookie : cookies == null ? new Cookie[0] : cookies) {
      byName.add(cookie.getName(), new HttpCookie(cookie.getName(), cookie.getValue()));
    }
    return byName;
  }

  @Override
  protected @Nullable SslInfo initSslInfo() {
    return request.getAttribute("jakarta.servlet.request.X509Certificate")
            instanceof X509Certificate[] chain
        ? SslInfo.from(
            String.valueOf(request.getAttribute("jakarta.servlet.request.ssl_session_id")), chain)
        : null;
  }

  @Override
  public InetSocketAddress getLocalAddress() {
    return local;
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    return remote;
  }

  @Override
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // Spring's signature
  public <T> T getNativeRequest() {
    return (T) request;
  }
}
