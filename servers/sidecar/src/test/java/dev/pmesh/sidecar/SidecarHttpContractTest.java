package dev.pmesh.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.sun.net.httpserver.HttpServer;
import dev.pmesh.http.MeshHttpClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each receiver is a plain HTTP server behind a sidecar. */
class SidecarHttpContractTest extends ProgramContract {

  private final Map<String, URI> uris = new HashMap<>();
  private MeshHttpClient client;

  @Override
  protected void start() throws IOException {
    MeshHttpClient.Routes routes = MeshHttpClient.newBuilder(sender);
    for (String name : RECEIVERS) {
      HttpServer program = HttpServer.create(Rig.ANY_PORT, 0);
      program.createContext(
          "/",
          exchange -> {
            arrived(name, new String(exchange.getRequestBody().readAllBytes(), UTF_8).strip());
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
          });
      program.start();
      rig.keep(() -> program.stop(0));
      int port = rig.sidecar(mesh, name).serveHttp(Rig.ANY_PORT, program.getAddress().getPort());
      uris.put(name, URI.create("https://127.0.0.1:" + port));
      routes.service(name, uris.get(name));
    }
    client = routes.build();
  }

  @Override
  protected void transfer(String to, String payload) throws Exception {
    Rig.post(client, uris.get(to), BodyPublishers.ofString(payload));
  }

  /** The payload is the last piece of a streamed body. */
  @Override
  protected void transferSlowly(String to, String payload, Step meanwhile) throws Exception {
    Iterable<byte[]> pieces =
        Iterables.transform(
            List.of(" ", payload),
            piece -> {
              if (!piece.isBlank()) {
                meanwhile.runUnchecked();
              }
              return piece.getBytes(UTF_8);
            });
    Rig.post(client, uris.get(to), BodyPublishers.ofByteArrays(pieces));
  }
}
