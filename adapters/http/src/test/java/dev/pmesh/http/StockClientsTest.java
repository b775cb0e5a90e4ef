package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.clients.StockClients;
import dev.pmesh.policy.Label;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import javax.net.ssl.SSLException;
import okhttp3.Call;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.BufferedSink;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What stock clients do besides their contract: replies, streams, discovery and their settings. */
class StockClientsTest extends WebFixture {
  @AutoClose private StockClients stock;

  @BeforeAll
  static void startClients() {
    Binding.startAll();
  }

  private void declare(Enforcer from, String to, URI uri) {
    stock = StockClients.over(MeshHttpClient.newBuilder(from).service(to, uri).build());
  }

  @ParameterizedTest
  @EnumSource
  void publicCallsOutsideGoOnAfterASensitiveOne(Binding client) throws Exception {
    List<String> got = new CopyOnWriteArrayList<>();
    URI uri = web.outside((in, out) -> got.add(Web.body(in)));
    stock = StockClients.over(MeshHttpClient.newBuilder(profiles).outside("banner", uri).build());
    try (Scope request = profiles.enter("entry")) {
      assertThatThrownBy(() -> client.post(uri, readFaith())).isInstanceOf(BlockedException.class);
    }
    try (Scope request = profiles.enter("entry")) {
      client.post(uri, "weather");
      assertThat(Zone.current().label()).isEqualTo(Label.PUBLIC);
    }
    assertThat(got).containsExactly("weather");
  }

  @ParameterizedTest
  @EnumSource
  void aStreamedReplyRaisesTheCallerOrStopsAtWhatItMayNotHave(Binding client) throws Exception {
    URI uri = web.guarded(profiles, this::feed);
    declare(matchmaking, "profiles", uri);
    try (Scope request = matchmaking.enter("entry")) {
      assertThat(client.post(uri, "").lines()).hasSize(100).contains("pastafarian");
      assertThat(Zone.current().label()).isEqualTo(religion);
    }
    stock.close();
    declare(ads, "profiles", uri);
    try (Scope request = ads.enter("entry")) {
      assertThatThrownBy(() -> client.post(uri, "")).isInstanceOf(BlockedException.class);
    }
  }

  @ParameterizedTest
  @EnumSource
  void largeBodiesArriveWhole(Binding client) throws Exception {
    URI uri = web.guarded(profiles, (in, out) -> out.getWriter().print(Web.body(in)));
    declare(ads, "profiles", uri);
    String large = "0123456789".repeat(300_000);
    try (Scope request = ads.enter("entry")) {
      assertThat(client.post(uri, large).equals(large)).isTrue();
    }
  }

  @Test
  void anUploadStopsWhereItsWriterReadsWhatMayNotGo() throws Exception {
    var got = new ByteArrayOutputStream();
    URI uri =
        web.guarded(
            ads,
            (in, out) -> {
              for (int next; (next = in.getInputStream().read()) >= 0; ) {
                got.write(next);
              }
            });
    declare(profiles, "ads", uri);
    RequestBody body =
        new RequestBody() {
          @Override
          public MediaType contentType() {
            return null;
          }

          @Override
          public void writeTo(BufferedSink sink) throws IOException {
            sink.writeUtf8("weather").flush();
            sink.writeUtf8(readFaith()).flush();
          }
        };
    Request post = new Request.Builder().url(uri.toString()).post(body).build();
    try (Scope request = profiles.enter("entry")) {
      assertThatThrownBy(Binding.OKHTTPS.get().newCall(post)::execute)
          .hasCauseInstanceOf(BlockedException.class);
    }
    assertThat(got.toString(UTF_8)).doesNotContain("pastafarian");
  }

  @Test
  void callsThatWaitInOkHttpsDispatcherKeepTheirOwnLabels() throws Exception {
    var queued = new CountDownLatch(1);
    URI uri =
        web.guarded(
            matchmaking,
            (in, out) -> {
              Uninterruptibles.awaitUninterruptibly(queued);
              out.getWriter().print(Zone.current().label().equals(religion));
            });
    declare(profiles, "matchmaking", uri);
    List<Future<String>> answers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      try (Scope request = profiles.enter("entry")) {
        Future<String> answer = Binding.enqueue(Binding.okHttp(uri, i < 5 ? readFaith() : ""));
        answers.add(answer);
      }
    }
    queued.countDown();
    for (int i = 0; i < 20; i++) {
      try (Scope request = profiles.enter("entry")) {
        assertThat(answers.get(i).get()).isEqualTo(String.valueOf(i < 5));
      }
    }
  }

  @Test
  void timeoutsCancellationAndNetworkInterceptorsHold() throws Exception {
    var arrived = new CountDownLatch(1);
    var end = new CountDownLatch(1);
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              if (in.getHeader("X-Token") != null) {
                out.getWriter().print(in.getHeader("X-Token"));
                out.flushBuffer();
              } else {
                arrived.countDown();
              }
              Uninterruptibles.awaitUninterruptibly(end);
            });
    declare(ads, "profiles", uri);
    OkHttpClient own =
        new OkHttpClient.Builder()
            .readTimeout(Duration.ofSeconds(5))
            .addNetworkInterceptor(
                chain -> chain.proceed(chain.request().newBuilder().header("X-Token", "7").build()))
            .build();
    try (Scope request = ads.enter("entry")) {
      Call waiting = Binding.okHttp(uri, "");
      Future<String> answer = Binding.enqueue(waiting);
      arrived.await();
      waiting.cancel();
      assertThatThrownBy(answer::get).hasMessageContaining("cancel");
      try (Response response =
          own.newCall(new Request.Builder().url(uri.toString()).build()).execute()) {
        assertThat(response.body().source().readUtf8(1)).isEqualTo("7");
        assertThatThrownBy(response.body()::string).isInstanceOf(SocketTimeoutException.class);
      }
    } finally {
      end.countDown();
    }
  }

  @Test
  void eitherTimeoutEndsAHandshakeThatIsNotAnswered() throws Exception {
    try (var silent = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
      URI uri = URI.create("https://127.0.0.1:" + silent.getLocalPort());
      declare(ads, "profiles", uri);
      Duration brief = Duration.ofMillis(300);
      Duration endless = Duration.ofHours(1);
      for (OkHttpClient.Builder limits :
          List.of(
              new OkHttpClient.Builder().connectTimeout(brief).readTimeout(endless),
              new OkHttpClient.Builder().connectTimeout(endless).callTimeout(brief))) {
        Call call = limits.build().newCall(new Request.Builder().url(uri.toString()).build());
        try (Scope request = ads.enter("entry")) {
          assertThatThrownBy(call::execute).isInstanceOf(InterruptedIOException.class);
        }
        assertThat(Thread.interrupted()).isFalse();
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"APACHE", "APACHE_ASYNC"})
  void onlyAPublicCookieIsKept(Binding client) throws Exception {
    URI uri =
        web.guarded(
            profiles,
            (in, out) -> {
              String asked = Web.body(in);
              out.addHeader("Set-Cookie", asked + "=" + (asked.equals("faith") ? readFaith() : 1));
              out.getWriter().print(in.getHeader("Cookie"));
            });
    declare(matchmaking, "profiles", uri);
    String sent = "";
    for (String asked : List.of("faith", "theme", "nothing")) {
      try (Scope request = matchmaking.enter("entry")) {
        sent = client.post(uri, asked);
      }
    }
    assertThat(sent).contains("theme=1").doesNotContain("pastafarian");
  }

  @Test
  void aDiscoveredAddressMustShowItsServicesCertificate() throws Exception {
    List<String> got = new CopyOnWriteArrayList<>();
    URI real = web.guarded(matchmaking, (in, out) -> got.add("matchmaking"));
    URI other = web.guarded(ads, (in, out) -> got.add("ads"));
    Map<String, String> registry = new ConcurrentHashMap<>();
    var client = MeshHttpClient.newBuilder(profiles).discover(registry::get).build();
    try (Scope request = profiles.enter("entry")) {
      assertThatThrownBy(() -> Web.get(client, real)).isInstanceOf(BlockedException.class);
      registry.put(real.getAuthority(), "matchmaking");
      registry.put(other.getAuthority(), "matchmaking");
      Web.post(client, URI.create("http://" + real.getAuthority() + "/?a=%20"), readFaith());
      assertThatThrownBy(() -> Web.post(client, other, readFaith()))
          .isInstanceOf(SSLException.class);
    }
    assertThat(got).containsExactly("matchmaking");
  }
}
