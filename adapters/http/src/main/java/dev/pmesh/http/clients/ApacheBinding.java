package dev.pmesh.http.clients;

import dev.pmesh.http.MeshHttpClient;
import java.io.IOException;
import java.net.URI;
import org.apache.hc.client5.http.HttpRoute;
import org.apache.hc.client5.http.classic.ExecChain;
import org.apache.hc.client5.http.classic.ExecRuntime;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.concurrent.CancellableDependency;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.io.entity.BasicHttpEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpResponse;
import org.jspecify.annotations.Nullable;

/** Stands in for the pool of Apache's classic client, below all its interceptors. */
final class ApacheBinding {
  private final MeshHttpClient guarded;
  private final ApachePool pool;
  private final ExecChain.Scope scope;
  private volatile @Nullable BlockingCall call;

  private ApacheBinding(MeshHttpClient guarded, ApachePool pool, ExecChain.Scope scope) {
    this.pool = pool;
    this.guarded = guarded;
    this.scope = scope;
  }

  /** The scope for the rest of a chain that is about to connect. */
  static Object inPlaceOf(Object connecting) {
    ExecChain.Scope scope = (ExecChain.Scope) connecting;
    ApachePool pool = ApachePool.of(scope.execRuntime, scope.route, scope.clientContext);
    MeshHttpClient guarded = pool.guarded();
    return guarded == null
        ? scope
        : new ExecChain.Scope(
            scope.exchangeId,
            scope.route,
            scope.originalRequest,
            new ApacheBinding(guarded, pool, scope).runtime(),
            scope.clientContext);
  }

  static URI uriOf(HttpRoute route, HttpRequest request) {
    return URI.create(route.getTargetHost().toURI() + request.getPath());
  }

  /** Whether the client has looked for cookies to send, and so will store those that come. */
  static boolean keepsCookies(HttpClientContext context) {
    return context.getCookieSpec() != null;
  }

  static boolean hasBody(HttpRequest request, HttpResponse response) {
    return !request.getMethod().equals("HEAD")
        && response.getCode() != 204
        && response.getCode() != 304;
  }

  private ExecRuntime runtime() {
    return LibraryHooks.overriding(
        ExecRuntime.class,
        scope.execRuntime,
        (method, arguments) ->
            switch (method) {
              case "isEndpointAcquired", "isEndpointConnected" -> true;
              case "execute" -> send((ClassicHttpRequest) arguments[1]);
              case "releaseEndpoint", "discardEndpoint", "disconnectEndpoint" -> release();
              case "markConnectionReusable", "markConnectionNonReusable" -> null;
              default -> LibraryHooks.AS_BEFORE;
            });
  }

  private boolean release() {
    BlockingCall running = call;
    if (running != null) {
      running.cancel();
    }
    return true;
  }

  private ClassicHttpResponse send(ClassicHttpRequest request) throws IOException {
    HttpClientContext context = scope.clientContext;
    long idle = pool.readMillis(ApachePool.USUAL_MILLIS);
    var running =
        new BlockingCall(guarded, uriOf(scope.route, request), pool.connectMillis(), idle, idle);
    call = running;
    if (LibraryHooks.field(scope.execRuntime, "cancellableDependency")
        instanceof CancellableDependency original) {
      original.setDependency(this::release);
    }
    for (Header header : request.getHeaders()) {
      running.header(header.getName(), header.getValue());
    }
    HttpEntity entity = request.getEntity();
    BlockingCall.Answer answer =
        entity == null
            ? running.send(request.getMethod(), null, 0)
            : running.send(request.getMethod(), entity::writeTo, entity.getContentLength());
    var response = new BasicClassicHttpResponse(answer.status());
    answer.copyHeaders(keepsCookies(context), response::addHeader);
    if (hasBody(request, response)) {
      response.setEntity(
          new BasicHttpEntity(
              answer.body(),
              answer.length(),
              ContentType.parseLenient(valueOf(response, "Content-Type")),
              valueOf(response, "Content-Encoding")));
    }
    return response;
  }

  static @Nullable String valueOf(HttpResponse response, String name) {
    Header header = response.getFirstHeader(name);
    return header == null ? null : header.getValue();
  }
}
