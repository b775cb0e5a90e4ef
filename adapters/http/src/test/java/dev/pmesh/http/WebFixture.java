package dev.pmesh.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.testkit.contract.ProfileScenario;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The profile scenario over HTTP. */
abstract class WebFixture extends ProfileScenario {
  Web web;

  @BeforeEach
  final void start(@TempDir Path dir) {
    web = new Web(dir);
  }

  @AfterEach
  final void stop() {
    web.close();
  }

  static HttpClient client(Enforcer from, String to, URI uri) {
    return MeshHttpClient.newBuilder(from).service(to, uri).build();
  }

  HttpClient plain(String name) {
    return Web.raw(mesh.credentials(Role.PLAIN, name));
  }

  /** Flushes 100 lines, of which the 50th is the first to use religion. */
  final void feed(HttpServletRequest request, HttpServletResponse response) throws IOException {
    for (int i = 1; i <= 100; i++) {
      response.getWriter().print((i == 50 ? readFaith() : "line " + i) + "\n");
      response.flushBuffer();
    }
  }

  /** Reads a body into a list until it ends or fails. */
  static void readLines(HttpClient client, URI uri, List<String> lines) throws Exception {
    BodyHandler<Void> collecting =
        BodyHandlers.ofByteArrayConsumer(
            piece ->
                piece.ifPresent(bytes -> lines.addAll(new String(bytes, UTF_8).lines().toList())));
    client.send(HttpRequest.newBuilder(uri).build(), collecting);
  }
}
