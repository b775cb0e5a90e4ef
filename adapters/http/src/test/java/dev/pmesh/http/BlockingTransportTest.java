package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.http.internal.PullingHandler;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The transport of blocking stock clients, against a server that says what it is told to. */
class BlockingTransportTest extends WebFixture {
  private static final String OK = "HTTP/1.1 200 OK\r\n";
  private static final String HELLO = OK + "Content-Length: 5\r\n\r\nhello";
  private static final String CHUNKED = OK + "Transfer-Encoding: chunked\r\n\r\n";

  /** At the end of a reply, it has the server close the connection. */
  private static final String CLOSE = "<close>";

  private final Queue<String> replies = new ConcurrentLinkedQueue<>();

  /** Each request's first line, after the number of its connection. */
  private final List<String> asked = new CopyOnWriteArrayList<>();

  private final Semaphore closed = new Semaphore(0);
  @AutoClose private ServerSocket server;
  private BlockingTransport transport;
  private int waitMillis = 60_000;

  private void serve(String... all) throws IOException {
    replies.addAll(List.of(all));
    transport = new BlockingTransport(Web.raw(ads.credentials()), new Outlet());
    server =
        profiles
            .credentials()
            .sslContext(peer -> true)
            .getServerSocketFactory()
            .createServerSocket(0, 1, InetAddress.getLoopbackAddress());
    Thread thread = new Thread(this::acceptAll);
    thread.setDaemon(true);
    thread.start();
  }

  private void acceptAll() {
    for (int number = 1; !server.isClosed(); number++) {
      try (Socket socket = server.accept()) {
        answer(socket, number);
      } catch (IOException ended) {
        // The client has gone, or the test is over.
      }
      closed.release();
    }
  }

  private void answer(Socket socket, int number) throws IOException {
    var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    for (String first; (first = in.readLine()) != null; ) {
      asked.add(number + " " + first.replace(" HTTP/1.1", ""));
      in.lines().takeWhile(line -> !line.isEmpty()).forEach(header -> {});
      String reply = replies.remove();
      socket.getOutputStream().write(reply.replace(CLOSE, "").getBytes(ISO_8859_1));
      if (reply.endsWith(CLOSE)) {
        return;
      }
    }
  }

  private String call(String method, String path) throws Exception {
    URI uri = URI.create("https://127.0.0.1:" + server.getLocalPort() + path);
    var request = HttpRequest.newBuilder(uri).method(method, BodyPublishers.noBody()).build();
    return transport
        .send(request, new byte[0], BodyHandlers.ofString(), null, () -> waitMillis)
        .body();
  }

  @Test
  void oneConnectionServesEachKindOfReply() throws Exception {
    serve(
        OK + "Content-Length: 5\r\n\r\n",
        "HTTP/1.1 103 Early Hints\r\n\r\n" + HELLO,
        "HTTP/1.1 204 No Content\r\n\r\n",
        CHUNKED + "2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n",
        OK + "\r\nto the end" + CLOSE);
    assertThat(call("HEAD", "")).isEmpty();
    assertThat(call("GET", "/é?a=%20#b")).isEqualTo("hello");
    assertThat(call("DELETE", "/")).isEmpty();
    assertThat(call("POST", "/")).isEqualTo("hello");
    assertThat(call("GET", "/")).isEqualTo("to the end");
    assertThat(asked)
        .containsExactly("1 HEAD /", "1 GET /%C3%A9?a=%20", "1 DELETE /", "1 POST /", "1 GET /");
  }

  @Test
  void aConnectionThatWasClosedOrSaidTooMuchIsNotUsedAgain() throws Exception {
    serve(HELLO + CLOSE, HELLO + OK + "Content-Length: 5\r\n\r\nwrong", HELLO);
    assertThat(call("POST", "/")).isEqualTo("hello");
    closed.acquire();
    assertThat(call("POST", "/")).isEqualTo("hello");
    assertThat(call("POST", "/")).isEqualTo("hello");
    assertThat(asked).containsExactly("1 POST /", "2 POST /", "3 POST /");
  }

  @Test
  void onlyARequestWithNoEffectIsRepeated() throws Exception {
    serve(HELLO, CLOSE, HELLO, CLOSE);
    assertThat(call("GET", "/a")).isEqualTo("hello");
    assertThat(call("GET", "/b")).isEqualTo("hello");
    assertThatThrownBy(() -> call("POST", "/c")).isInstanceOf(IOException.class);
    assertThat(asked).containsExactly("1 GET /a", "1 GET /b", "2 GET /b", "2 POST /c");
  }

  @Test
  void aBrokenReplyFails() throws Exception {
    serve(
        OK + "Content-Length: 9\r\n\r\nhello" + CLOSE,
        CHUNKED + "5\r\nhello\r\n" + CLOSE,
        "pastafarian\r\n\r\n");
    assertThatThrownBy(() -> call("GET", "/")).isInstanceOf(EOFException.class);
    assertThatThrownBy(() -> call("GET", "/")).isInstanceOf(EOFException.class);
    assertThatThrownBy(() -> call("GET", "/"))
        .isInstanceOf(ProtocolException.class)
        .hasMessageNotContaining("pastafarian");
  }

  @Test
  void aLateReplyIsNeitherAskedForAgainNorGivenToTheNextCall() throws Exception {
    serve(HELLO, "", HELLO);
    assertThat(call("GET", "/a")).isEqualTo("hello");
    waitMillis = 100;
    assertThatThrownBy(() -> call("GET", "/b")).isInstanceOf(SocketTimeoutException.class);
    waitMillis = 60_000;
    assertThat(call("GET", "/c")).isEqualTo("hello");
    assertThat(asked).containsExactly("1 GET /a", "1 GET /b", "2 GET /c");
  }

  @Test
  void aProxyOrALongUploadIsLeftToTheJdksClient() {
    URI uri = URI.create("https://127.0.0.1/");
    ProxySelector proxy = ProxySelector.of(InetSocketAddress.createUnresolved("127.0.0.1", 1));
    var direct = new BlockingTransport(HttpClient.newHttpClient(), new Outlet());
    var proxied = new BlockingTransport(HttpClient.newBuilder().proxy(proxy).build(), new Outlet());
    assertThat(direct.takes(uri, 1000)).isTrue();
    assertThat(direct.takes(uri, 1 << 20)).isFalse();
    assertThat(proxied.takes(uri, 1000)).isFalse();
  }

  @Test
  void aCallerThatWaitsReadsAServicesReplyItselfAndGainsItsLabel() throws Exception {
    URI uri = web.guarded(profiles, (in, out) -> out.getWriter().print(readFaith()));
    Thread caller = Thread.currentThread();
    var handler =
        new PullingHandler<Boolean>() {
          @Override
          public int waitMillis() {
            return 0;
          }

          @Override
          public BodySubscriber<Boolean> apply(ResponseInfo head) {
            return BodySubscribers.replacing(Thread.currentThread() == caller);
          }
        };
    try (Scope request = matchmaking.enter("entry")) {
      HttpClient client = client(matchmaking, "profiles", uri);
      assertThat(client.send(HttpRequest.newBuilder(uri).build(), handler).body()).isTrue();
      assertThat(Zone.current().label()).isEqualTo(religion);
    }
  }
}
