package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.clients.StockClients;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.internal.link.RevocationLists;
import dev.pmesh.protocol.internal.link.Revoked;
import feign.Client;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** What changes while a blocking stock client keeps a connection, or has read half of a reply. */
@ParameterizedClass
@EnumSource(
    value = Binding.class,
    names = {"OKHTTP", "APACHE", "FEIGN"})
class PulledRepliesTest extends WebFixture {
  @Parameter Binding client;
  private StockClients stock;
  private final CountDownLatch rest = new CountDownLatch(1);
  private final Set<Integer> ports = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requests = new AtomicInteger();
  private URI uri;

  @BeforeAll
  static void startClients() {
    Binding.startAll();
  }

  @AfterEach
  void unbind() {
    stock.close();
  }

  private void serve() throws Exception {
    uri =
        web.guarded(
            profiles,
            (in, out) -> {
              ports.add(in.getRemotePort());
              requests.incrementAndGet();
              String path = in.getRequestURI();
              out.getWriter().print(path.equals("/weather") ? "sunny" : readFaith());
              if (path.equals("/halves")) {
                out.flushBuffer();
                Uninterruptibles.awaitUninterruptibly(rest);
                out.getWriter().print("and the rest");
              }
            });
    stock =
        StockClients.over(MeshHttpClient.newBuilder(matchmaking).service("profiles", uri).build());
  }

  private InputStream open(String path) throws IOException {
    URI to = uri.resolve(path);
    return switch (client) {
      case OKHTTP -> Binding.okHttp(to, "").execute().body().byteStream();
      case APACHE ->
          Binding.APACHES.get().executeOpen(null, new HttpGet(to), null).getEntity().getContent();
      default ->
          new Client.Default(null, null)
              .execute(
                  feign.Request.create(
                      feign.Request.HttpMethod.GET, to.toString(), Map.of(), null, UTF_8, null),
                  new feign.Request.Options())
              .body()
              .asInputStream();
    };
  }

  @Test
  void aConnectionCarriesNoLabelToItsNextRequest() throws Exception {
    serve();
    for (String path : new String[] {"/faith", "/weather", "/faith", "/weather"}) {
      try (Scope request = matchmaking.enter("entry")) {
        client.post(uri.resolve(path), "");
        assertThat(Zone.current().label())
            .isEqualTo(path.equals("/faith") ? religion : Label.PUBLIC);
      }
    }
    assertThat(ports).hasSize(1);
  }

  @Test
  void aTighteningStopsWhatHasNotBeenRead() throws Exception {
    serve();
    try (Scope request = matchmaking.enter("entry");
        InputStream whole = open("/faith");
        InputStream halves = open("/halves")) {
      assertThat(halves.readNBytes(new byte[11], 0, 11)).isEqualTo(11);
      forbidReligion();
      rest.countDown();

      assertThatThrownBy(halves::read).hasCauseInstanceOf(BlockedException.class);
      assertThatThrownBy(whole::read).hasCauseInstanceOf(BlockedException.class);
    } finally {
      rest.countDown();
    }
    try (Scope request = matchmaking.enter("entry")) {
      assertThat(client.post(uri.resolve("/weather"), "")).isEqualTo("sunny");
    }
  }

  @Test
  void aRevokedServerIsCutOffInAReplyAndGetsNoRequestOnAnIdleConnection() throws Exception {
    serve();
    try (Scope request = matchmaking.enter("entry");
        InputStream halves = open("/halves")) {
      assertThat(halves.readNBytes(new byte[11], 0, 11)).isEqualTo(11);
      assertThat(client.post(uri.resolve("/weather"), "")).isEqualTo("sunny");
      var revoked =
          CompletableFuture.runAsync(
              () -> Revoked.obey(RevocationLists.of(profiles.credentials().certificate())),
              CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS));

      assertThatThrownBy(halves::read)
          .isInstanceOf(IOException.class)
          .isNotInstanceOf(InterruptedIOException.class);
      revoked.get();
      assertThatThrownBy(() -> open("/weather")).hasStackTraceContaining("is revoked");
      assertThat(requests).hasValue(2);
    } finally {
      rest.countDown();
    }
  }
}
