package dev.pmesh.weaver.caches;

import static dev.pmesh.testkit.contract.GuardedProcess.FAITH;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.pmesh.policy.Label;
import dev.pmesh.testkit.contract.GuardedProcess;
import dev.pmesh.weaver.authors.Treatment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A reply that a client serves from its own cache has the label that it came with. */
@Timeout(60)
class ClientsCachesTest {
  private final Peer names = new Peer("ann");
  private final Peer faiths = new Peer(FAITH);
  private final GuardedProcess app =
      new GuardedProcess(names.sink(), "ads", faiths.sink(), "matchmaking");

  ClientsCachesTest() throws Exception {}

  private interface Client {
    String get(String url) throws IOException;
  }

  /** A process with no enforcer. */
  private static final class Peer {
    final String body;
    final Process process;
    final int port;

    Peer(String body) throws IOException {
      this.body = body;
      this.process = GuardedProcess.jvm(OneReply.class, body).start();
      this.port = Integer.parseInt(process.inputReader(UTF_8).readLine());
    }

    String sink() {
      return "net:127.0.0.1:" + port;
    }

    String url() {
      return "http://127.0.0.1:" + port + "/1";
    }
  }

  /** It ends after one reply, so any later one is from a cache. */
  static final class OneReply {
    public static void main(String[] body) throws IOException {
      var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext(
          "/",
          exchange -> {
            exchange.getResponseHeaders().set("Cache-Control", "max-age=600");
            exchange.sendResponseHeaders(200, body[0].length());
            exchange.getResponseBody().write(body[0].getBytes(UTF_8));
            exchange.close();
            System.exit(0);
          });
      server.start();
      System.out.println(server.getAddress().getPort());
    }
  }

  @AfterEach
  void stop() {
    app.close();
    names.process.destroy();
    faiths.process.destroy();
  }

  private Label fetch(Client client, Peer peer) throws Exception {
    return app.labelAfter(() -> assertThat(client.get(peer.url())).isEqualTo(peer.body));
  }

  private void assertKeepsLabels(Client client) throws Exception {
    app.withFaith(
        () -> {
          try (var store = new Socket(InetAddress.getLoopbackAddress(), faiths.port)) {
            store.getOutputStream().write(FAITH.getBytes(UTF_8));
          }
        });
    for (int round = 0; round < 2; round++) {
      assertThat(fetch(client, faiths).covers(app.mesh.label("religion"))).isTrue();
      assertThat(fetch(client, names)).isEqualTo(Label.PUBLIC);
    }
  }

  @Test
  void apacheHttpClient5() throws Exception {
    try (var client =
        org.apache.hc.client5.http.impl.cache.CachingHttpClients.createMemoryBound()) {
      assertKeepsLabels(
          url ->
              client.execute(
                  new org.apache.hc.client5.http.classic.methods.HttpGet(url),
                  new org.apache.hc.client5.http.impl.classic.BasicHttpClientResponseHandler()));
    }
  }

  @Test
  void apacheHttpClient4() throws Exception {
    try (var client = org.apache.http.impl.client.cache.CachingHttpClients.createMemoryBound()) {
      assertKeepsLabels(
          url ->
              client.execute(
                  new org.apache.http.client.methods.HttpGet(url),
                  new org.apache.http.impl.client.BasicResponseHandler()));
    }
  }

  @Test
  void aCacheThatNobodyHasLookedAtIsWoven() {
    assertThat(Treatment.of("feign.extras.CachingClient")).isEqualTo(Treatment.WOVEN);
    assertThat(Treatment.of("redis.clients.jedis.csc.LRUEviction")).isEqualTo(Treatment.WOVEN);
    assertThat(Treatment.of("feign.Client")).isEqualTo(Treatment.OPAQUE);
  }
}
