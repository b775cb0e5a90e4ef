package dev.pmesh.http.clients;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import dev.pmesh.http.MeshHttpClient;
import java.io.IOException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSession;
import okhttp3.CertificatePinner;
import okhttp3.ConnectionSpec;
import okhttp3.CookieJar;
import okhttp3.Handshake;
import okhttp3.Headers;
import okhttp3.Interceptor;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Protocol;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okhttp3.ResponseBody;
import okio.BufferedSink;
import okio.Okio;
import org.jspecify.annotations.Nullable;

/** Stands in for OkHttp's connection, below its retries, redirects, compression and cache. */
final class OkHttpBinding {
  private static final Map<Object, BlockingCall> RUNNING = new MapMaker().weakKeys().makeMap();

  private final Interceptor.Chain chain;
  private final OkHttpClient own;
  private final MeshHttpClient guarded;

  private OkHttpBinding(Interceptor.Chain chain, OkHttpClient own, MeshHttpClient guarded) {
    this.chain = chain;
    this.own = own;
    this.guarded = guarded;
  }

  /** The response for a chain that is about to connect, or null if it is to do that itself. */
  static @Nullable Object respond(Object connecting) throws IOException {
    Interceptor.Chain chain = (Interceptor.Chain) connecting;
    Request request = chain.request();
    URI uri = request.url().uri();
    if (StockClients.clientFor(uri) == null || request.header("Upgrade") != null) {
      return null;
    }
    OkHttpClient own = (OkHttpClient) requireNonNull(LibraryHooks.field(chain.call(), "client"));
    MeshHttpClient guarded = StockClients.clientFor(uri, () -> hasOwnTls(own));
    if (guarded == null || hasOwnProxy(own, uri) || pins(own.certificatePinner())) {
      return null;
    }
    return new OkHttpBinding(chain, own, guarded).proceed(request, own.networkInterceptors());
  }

  private static boolean hasOwnProxy(OkHttpClient own, URI uri) {
    ProxySelector selector = own.proxySelector();
    return own.proxy() != null
        || (!selector.equals(ProxySelector.getDefault())
            && selector.select(uri).stream().anyMatch(proxy -> proxy.type() != Proxy.Type.DIRECT));
  }

  private static boolean hasOwnTls(OkHttpClient own) {
    return !own.connectionSpecs().contains(ConnectionSpec.MODERN_TLS)
        || !own.hostnameVerifier().getClass().getName().startsWith("okhttp3.")
        || !UsualTls.is(own.sslSocketFactory());
  }

  private static boolean pins(CertificatePinner pinner) {
    return LibraryHooks.field(pinner, "pins") instanceof Iterable<?> pins
        && pins.iterator().hasNext();
  }

  static void cancel(Object call) {
    BlockingCall running = RUNNING.remove(call);
    if (running != null) {
      running.cancel();
    }
  }

  static void liftTimeout(Object call) {
    BlockingCall running = RUNNING.get(call);
    if (running != null) {
      running.endWithin(0);
    }
  }

  /** The network interceptors come after the connection, so they are run from here. */
  private Response proceed(Request request, List<Interceptor> rest) throws IOException {
    if (rest.isEmpty()) {
      return send(request);
    }
    Interceptor.Chain next =
        LibraryHooks.overriding(
            Interceptor.Chain.class,
            chain,
            (method, arguments) ->
                switch (method) {
                  case "request" -> request;
                  case "proceed" -> proceed((Request) arguments[0], rest.subList(1, rest.size()));
                  default -> LibraryHooks.AS_BEFORE;
                });
    return rest.get(0).intercept(next);
  }

  private Response send(Request request) throws IOException {
    URI uri = request.url().uri();
    var call =
        new BlockingCall(
            guarded,
            uri,
            chain.connectTimeoutMillis(),
            chain.writeTimeoutMillis(),
            chain.readTimeoutMillis());
    RUNNING.put(chain.call(), call);
    if (chain.call().isCanceled()) {
      call.cancel();
    }
    Headers sent = request.headers();
    for (int i = 0; i < sent.size(); i++) {
      call.header(sent.name(i), sent.value(i));
    }
    long start = System.currentTimeMillis();
    // OkHttp stops its own clock with the headers, as it sees no connection that is still in use.
    call.endWithin(chain.call().timeout().timeoutNanos());
    RequestBody body = request.body();
    BlockingCall.Answer answer =
        body == null
            ? call.send(request.method(), null, 0)
            : call.send(
                request.method(),
                out -> {
                  BufferedSink sink = Okio.buffer(Okio.sink(out));
                  body.writeTo(sink);
                  sink.close();
                },
                body.contentLength());
    var received = new Headers.Builder();
    answer.copyHeaders(keepsCookies(own.cookieJar()), received::addUnsafeNonAscii);
    String type = received.get("Content-Type");
    SSLSession tls = request.isHttps() ? answer.response().sslSession().orElse(null) : null;
    return new Response.Builder()
        .handshake(tls == null ? null : Handshake.get(tls))
        .request(request)
        .protocol(Protocol.HTTP_1_1)
        .code(answer.status())
        .message("")
        .headers(received.build())
        .sentRequestAtMillis(start)
        .receivedResponseAtMillis(System.currentTimeMillis())
        .body(bodyOf(answer, type, request.method().equals("HEAD") ? 0 : answer.length()))
        .build();
  }

  /** A jar of the application's own has barriers, which label what it keeps. */
  private static boolean keepsCookies(CookieJar jar) {
    return !jar.equals(CookieJar.NO_COOKIES) && jar.getClass().getName().startsWith("okhttp3.");
  }

  @SuppressWarnings("deprecation") // The one order of arguments that OkHttp 3 has too.
  private static ResponseBody bodyOf(
      BlockingCall.Answer answer, @Nullable String type, long length) {
    return ResponseBody.create(
        type == null ? null : MediaType.parse(type),
        length,
        Okio.buffer(Okio.source(answer.body())));
  }
}
