package dev.pmesh.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Suppliers;
import dev.pmesh.enforcer.Enforcer;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** A contract test's servers by name, and one client that follows redirects between them. */
final class Receivers implements AutoCloseable {
  final Web web;
  private final Map<String, URI> uris = new HashMap<>();
  private final MeshHttpClient.Routes routes;
  private final Supplier<MeshHttpClient> client;

  Receivers(Path dir, Enforcer sender) {
    web = new Web(dir);
    routes = MeshHttpClient.newBuilder(sender).followRedirects();
    client = Suppliers.memoize(routes::build);
  }

  void service(String name, URI uri) {
    uris.put(name, uri);
    routes.service(name, uri);
  }

  void outside(String name, URI uri) {
    uris.put(name, uri);
    routes.outside(name, uri);
  }

  URI uri(String name) {
    return uris.get(name);
  }

  MeshHttpClient client() {
    return client.get();
  }

  void deliver(String to, String payload) throws Exception {
    assertThat(Web.post(client(), uri(to), payload).statusCode()).isEqualTo(200);
  }

  @Override
  public void close() {
    web.close();
  }
}
