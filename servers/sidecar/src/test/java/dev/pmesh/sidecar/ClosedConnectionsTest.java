package dev.pmesh.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.http.MeshHttpClient;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A program closes connections that it has not said it would close. */
class ClosedConnectionsTest extends Scenario {
  /** Answers with how many requests it has read, and how many of them on this connection. */
  private static final String SERVER =
      """
      paths = []
      class Handler(http.server.BaseHTTPRequestHandler):
          protocol_version, here = 'HTTP/1.1', 0
          def log_message(self, *all): pass
          def do_POST(self):
              self.rfile.read(int(self.headers.get('Content-Length', 0)))
              paths.append(self.path)
              self.here += 1
              self.close_connection = self.path == '/drop' and self.here > 1
              if not self.close_connection:
                  body = b'%d %d' % (len(paths), self.here)
                  self.wfile.write(b'HTTP/1.1 200 OK\\r\\nContent-Length: %d\\r\\n\\r\\n%s' % (len(body), body))
              if self.path == '/close':
                  self.connection.shutdown(socket.SHUT_RDWR)
                  self.close_connection = True
                  print('closed')
          do_GET = do_POST
      server = http.server.ThreadingHTTPServer(('127.0.0.1', 0), Handler)
      print(server.server_port)
      server.serve_forever()
      """;

  private Rig.Running python;
  private MeshHttpClient client;
  private URI uri;

  private void start() throws Exception {
    Sidecar sidecar = rig.sidecar(mesh, "model");
    python = rig.python(sidecar.environment(), "http.server, socket", SERVER);
    uri = URI.create("https://127.0.0.1:" + sidecar.serveHttp(Rig.ANY_PORT, python.port()));
    client = MeshHttpClient.newBuilder(gateway).service("model", uri).build();
  }

  @Test
  void eachRequestAfterACloseArrivesOnce() throws Exception {
    start();
    List<String> answers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      answers.add(send("POST", "/close"));
      assertThat(python.line()).isEqualTo("closed");
    }
    assertThat(answers).containsExactly("1 1", "2 1", "3 1", "4 1");
  }

  @Test
  void aGetThatCrossesACloseIsSentAgain() throws Exception {
    start();
    // Only a connection's second request is dropped, so the count leaps once one was used again.
    int sent = 0;
    String answer;
    do {
      answer = send("GET", "/drop");
    } while (answer.equals(++sent + " 1") && sent < 100);
    assertThat(answer).isEqualTo((sent + 1) + " 1");
  }

  @Test
  void aPostThatTheProgramMayHaveReadIsNot() throws Exception {
    start();
    int sent = 0;
    String answer;
    do {
      answer = send("POST", "/drop");
    } while (answer.equals(++sent + " 1") && sent < 100);
    assertThat(answer).isEqualTo("502");
    assertThat(send("POST", "/")).isEqualTo((sent + 1) + " 1");
  }

  private String send(String method, String path) throws Exception {
    var body = method.equals("GET") ? BodyPublishers.noBody() : BodyPublishers.ofString("Oslo");
    var call = HttpRequest.newBuilder(uri.resolve(path)).method(method, body).build();
    try (Scope scope = gateway.enter("open")) {
      var answer = client.send(call, BodyHandlers.ofString());
      return answer.statusCode() == 200 ? answer.body() : Integer.toString(answer.statusCode());
    }
  }
}
