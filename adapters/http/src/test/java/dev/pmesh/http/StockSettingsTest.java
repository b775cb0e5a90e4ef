package dev.pmesh.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.clients.StockClients;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.WebServer;
import feign.AsyncFeign;
import feign.Client;
import feign.Feign;
import feign.RequestLine;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import okhttp3.Cache;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.BufferedSink;
import org.apache.hc.client5.http.async.methods.SimpleHttpResponse;
import org.apache.hc.client5.http.async.methods.SimpleRequestBuilder;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.async.CloseableHttpAsyncClient;
import org.apache.hc.client5.http.impl.async.HttpAsyncClientBuilder;
import org.apache.hc.client5.http.impl.async.HttpAsyncClients;
import org.apache.hc.client5.http.impl.classic.BasicHttpClientResponseHandler;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.nio.PoolingAsyncClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A stock client's own settings and ways of working hold when its connections are replaced. */
@Timeout(60)
class StockSettingsTest extends WebFixture {
  private static final Duration SHORT = Duration.ofSeconds(2);

  interface Api {
    @RequestLine("GET /")
    String get();
  }

  interface LaterApi {
    @RequestLine("GET /")
    CompletableFuture<String> get();
  }

  /** Trusts only a certificate that no server here has. */
  private static final class Pin implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      throw new CertificateException("not the pinned one");
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      throw new CertificateException("not the pinned one");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }

  private final CountDownLatch end = new CountDownLatch(1);
  private final List<String> got = new CopyOnWriteArrayList<>();
  private StockClients stock;

  @BeforeAll
  static void startClients() {
    Binding.startAll();
  }

  @AfterEach
  void letServersGo() {
    end.countDown();
    stock.close();
  }

  /** A server of the profiles, which matchmaking calls. */
  private URI profiles(WebServer.Handler handler) throws Exception {
    URI uri = web.guarded(profiles, handler);
    stock =
        StockClients.over(MeshHttpClient.newBuilder(matchmaking).service("profiles", uri).build());
    return uri;
  }

  private URI stalling() throws Exception {
    return profiles(
        (in, out) -> {
          out.getWriter().print("begun");
          out.flushBuffer();
          Uninterruptibles.awaitUninterruptibly(end);
        });
  }

  private static String get(OkHttpClient client, URI uri) throws IOException {
    try (Response response =
        client.newCall(new Request.Builder().url(uri.toString()).build()).execute()) {
      return response.body().string();
    }
  }

  private static String get(PoolingHttpClientConnectionManagerBuilder pool, URI uri)
      throws IOException {
    try (CloseableHttpClient client =
        HttpClients.custom().setConnectionManager(pool.build()).build()) {
      return client.execute(new HttpGet(uri), new BasicHttpClientResponseHandler());
    }
  }

  private static String get(HttpAsyncClientBuilder settings, URI uri) throws Exception {
    try (CloseableHttpAsyncClient client = settings.build()) {
      client.start();
      return client
          .execute(SimpleRequestBuilder.get(uri).build(), null)
          .get(30, SECONDS)
          .getBodyText();
    }
  }

  private static String get(Client client, URI uri) {
    return Feign.builder()
        .client(client)
        .retryer(feign.Retryer.NEVER_RETRY)
        .target(Api.class, uri.toString())
        .get();
  }

  @Test
  void whoeverWaitsForAnothersCallGainsItsReplysLabel() throws Exception {
    URI uri =
        profiles(
            (in, out) -> {
              Uninterruptibles.awaitUninterruptibly(end);
              out.getWriter().print(Web.body(in).equals("faith") ? readFaith() : "dark");
            });
    Map<String, Future<SimpleHttpResponse>> underWay = new HashMap<>();
    for (String asked : List.of("faith", "theme")) {
      try (Scope request = matchmaking.enter("entry")) {
        underWay.put(asked, Binding.apacheAsync(uri, asked));
      }
    }
    end.countDown();
    try (Scope request = matchmaking.enter("entry")) {
      assertThat(underWay.get("theme").get().getBodyText()).isEqualTo("dark");
      assertThat(Zone.current().label()).isEqualTo(Label.PUBLIC);
      assertThat(underWay.get("faith").get().getBodyText()).isEqualTo("pastafarian");
      assertThat(Zone.current().label()).isEqualTo(religion);
    }
  }

  @Test
  void apachesDelayedRetryKeepsItsZone() throws Exception {
    URI uri =
        profiles(
            (in, out) -> {
              got.add("asked");
              out.setStatus(got.size() == 1 ? 429 : 200);
              out.getWriter().print(Zone.current().label().equals(religion));
            });
    try (Scope request = matchmaking.enter("entry")) {
      assertThat(Binding.APACHE_ASYNC.post(uri, readFaith())).isEqualTo("true");
    }
    assertThat(got).hasSize(2);
  }

  @Test
  void feignsAsynchronousCallKeepsItsZone() throws Exception {
    URI uri = profiles((in, out) -> out.getWriter().print(readFaith()));
    LaterApi api = AsyncFeign.builder().target(LaterApi.class, uri.toString());
    try (Scope request = matchmaking.enter("entry")) {
      assertThat(api.get().get()).isEqualTo("pastafarian");
      assertThat(Zone.current().label()).isEqualTo(religion);
    }
  }

  @Test
  void okHttpsCacheKeepsAReplyThatCameOverTls(@TempDir Path folder) throws Exception {
    URI uri =
        profiles(
            (in, out) -> {
              got.add("asked");
              out.setHeader("Cache-Control", "max-age=600");
              out.getWriter().print("dark");
            });
    try (var cache = new Cache(folder.toFile(), 1 << 20);
        Scope request = matchmaking.enter("entry")) {
      OkHttpClient own = new OkHttpClient.Builder().cache(cache).build();
      assertThat(List.of(get(own, uri), get(own, uri))).containsOnly("dark");
    }
    assertThat(got).hasSize(1);
  }

  @Test
  void anUploadMayTakeLongerThanAReadMay() throws Exception {
    URI uri = profiles((in, out) -> out.getWriter().print(Web.body(in)));
    RequestBody slow =
        new RequestBody() {
          @Override
          public MediaType contentType() {
            return null;
          }

          @Override
          public void writeTo(BufferedSink sink) throws IOException {
            sink.writeUtf8("slow").flush();
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(6));
            sink.writeUtf8("ly");
          }
        };
    OkHttpClient own = new OkHttpClient.Builder().readTimeout(Duration.ofSeconds(5)).build();
    try (Scope request = matchmaking.enter("entry");
        Response response =
            own.newCall(new Request.Builder().url(uri.toString()).post(slow).build()).execute()) {
      assertThat(response.body().string()).isEqualTo("slowly");
    }
  }

  @Test
  void anUploadThatNobodyReadsTimesOut() throws Exception {
    URI uri = profiles((in, out) -> Uninterruptibles.awaitUninterruptibly(end));
    OkHttpClient own =
        new OkHttpClient.Builder()
            .readTimeout(Duration.ZERO)
            .writeTimeout(SHORT)
            .callTimeout(Duration.ofSeconds(30))
            .build();
    Request post =
        new Request.Builder()
            .url(uri.toString())
            .post(RequestBody.create(new byte[32 << 20]))
            .build();
    try (Scope request = matchmaking.enter("entry")) {
      assertThatThrownBy(own.newCall(post)::execute).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void okHttpsCallTimeoutCoversTheBody() throws Exception {
    URI uri = stalling();
    OkHttpClient own =
        new OkHttpClient.Builder()
            .readTimeout(Duration.ofSeconds(30))
            .callTimeout(Duration.ofSeconds(4))
            .build();
    try (Scope request = matchmaking.enter("entry")) {
      assertThatThrownBy(() -> get(own, uri))
          .isInstanceOf(InterruptedIOException.class)
          .hasMessage("timeout");
    }
  }

  @Test
  void theTimeoutsOfApachesPoolHold() throws Exception {
    URI uri = stalling();
    ConnectionConfig limits = ConnectionConfig.custom().setSocketTimeout(2, SECONDS).build();
    var pool = PoolingHttpClientConnectionManagerBuilder.create();
    var later = PoolingAsyncClientConnectionManagerBuilder.create();
    HttpAsyncClientBuilder async =
        HttpAsyncClients.custom()
            .setConnectionManager(later.setDefaultConnectionConfig(limits).build());
    try (Scope request = matchmaking.enter("entry")) {
      assertThatThrownBy(() -> get(pool.setDefaultConnectionConfig(limits), uri))
          .isInstanceOf(SocketTimeoutException.class);
      assertThatThrownBy(() -> get(async, uri)).hasCauseInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void aBodyThatStallsFailsApachesAsynchronousCall() throws Exception {
    URI uri = stalling();
    RequestConfig limits =
        RequestConfig.custom().setResponseTimeout(SHORT.toMillis(), MILLISECONDS).build();
    try (Scope request = matchmaking.enter("entry")) {
      assertThatThrownBy(() -> get(HttpAsyncClients.custom().setDefaultRequestConfig(limits), uri))
          .hasCauseInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void aClientsOwnTlsSettingsDecideWhomItTrustsOutside() throws Exception {
    URI uri =
        web.start(
            mesh.credentials(Role.PLAIN, "banner"),
            context -> {},
            (in, out) -> out.getWriter().print("reached"));
    SSLContext trusting = profiles.credentials().sslContext(peer -> true);
    stock =
        StockClients.over(
            MeshHttpClient.newBuilder(profiles)
                .outside("banner", uri)
                .settings(client -> client.sslContext(trusting))
                .build());
    SSLContext pinned = SSLContext.getInstance("TLS");
    pinned.init(null, new TrustManager[] {new Pin()}, null);
    var strategy = new DefaultClientTlsStrategy(pinned);
    Map<String, Callable<?>> strict =
        Map.of(
            "OkHttp's trust",
            () ->
                get(
                    new OkHttpClient.Builder()
                        .sslSocketFactory(pinned.getSocketFactory(), new Pin())
                        .build(),
                    uri),
            "OkHttp's verifier",
            () -> get(new OkHttpClient.Builder().hostnameVerifier((h, s) -> false).build(), uri),
            "Apache's trust",
            () ->
                get(
                    PoolingHttpClientConnectionManagerBuilder.create()
                        .setTlsSocketStrategy(strategy),
                    uri),
            "Apache's trust, asynchronous",
            () ->
                get(
                    HttpAsyncClients.custom()
                        .setConnectionManager(
                            PoolingAsyncClientConnectionManagerBuilder.create()
                                .setTlsStrategy(strategy)
                                .build()),
                    uri),
            "Feign's verifier",
            () -> get(new Client.Default(null, (host, session) -> false), uri),
            "the JDK's protocols",
            () ->
                Web.get(
                    HttpClient.newBuilder()
                        .sslParameters(new SSLParameters(null, new String[] {"TLSv1.3"}))
                        .build(),
                    uri));
    try (Scope request = profiles.enter("entry")) {
      for (Binding usual : Binding.values()) {
        assertThat(usual.post(uri, "")).as(usual.name()).isEqualTo("reached");
      }
      strict.forEach(
          (name, call) -> {
            try {
              got.add(name + ": " + call.call());
            } catch (Exception e) {
              assertThat(e).as(name).hasStackTraceContaining("javax.net.ssl.SSL");
            }
          });
    }
    assertThat(got).isEmpty();
  }

  @Test
  void aClientsOwnProxyIsNotPassedBy() throws Exception {
    URI uri = web.outside((in, out) -> out.getWriter().print("direct"));
    URI proxy = web.outside((in, out) -> out.getWriter().print("proxied"));
    stock = StockClients.over(MeshHttpClient.newBuilder(profiles).outside("banner", uri).build());
    var address = new InetSocketAddress(proxy.getHost(), proxy.getPort());
    OkHttpClient selecting =
        new OkHttpClient.Builder().proxySelector(ProxySelector.of(address)).build();
    Client connecting =
        new Client.Default(null, null) {
          @Override
          public HttpURLConnection getConnection(URL url) throws IOException {
            return (HttpURLConnection) url.openConnection(new Proxy(Proxy.Type.HTTP, address));
          }
        };
    try (Scope request = profiles.enter("entry")) {
      assertThat(List.of(get(selecting, uri), get(connecting, uri))).containsOnly("proxied");
    }
  }
}
