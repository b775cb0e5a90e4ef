package dev.pmesh.http.clients;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.http.MeshHttpClient;
import java.net.URI;
import java.net.http.HttpClient.Redirect;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * While this is open, the process's stock HTTP clients reach a guarded client's origins through
 * that client: the JDK's, OkHttp, Apache's and Feign. Each keeps its own interceptors, retries and
 * redirects, and only its connections are replaced. For any other origin it is a plain socket.
 */
public final class StockClients implements AutoCloseable {
  private static final List<MeshHttpClient> OPEN = new CopyOnWriteArrayList<>();

  private final MeshHttpClient client;

  private StockClients(MeshHttpClient client) {
    this.client = client;
  }

  /** It also holds for stock clients that have been built already. */
  public static StockClients over(MeshHttpClient guarded) {
    MeshHttpClient client = guarded.withRedirects(Redirect.NEVER);
    OPEN.add(client);
    return new StockClients(client);
  }

  static boolean anyOpen() {
    return !OPEN.isEmpty();
  }

  /**
   * For a binding: the client that takes this thread's call, and follows no redirect. Null leaves
   * the call to the guard on sockets, as for an exporter that sends outside in no zone.
   */
  public static @Nullable MeshHttpClient clientFor(URI uri) {
    Zone zone = anyOpen() ? Zone.find().orElse(null) : null;
    for (MeshHttpClient client : OPEN) {
      Link peer = client.peerAt(uri);
      if (peer != null
          && (zone == null ? !peer.plain() : zone.boundary().equals(client.boundary()))) {
        return client;
      }
    }
    return null;
  }

  /**
   * As {@link #clientFor(URI)}. A client with TLS settings of its own keeps its connections to a
   * plain peer, since those may pin a certificate or show one.
   */
  public static @Nullable MeshHttpClient clientFor(URI uri, BooleanSupplier hasOwnTls) {
    MeshHttpClient client = clientFor(uri);
    Link peer = client == null ? null : client.peerAt(uri);
    boolean keepsOwn =
        peer != null
            && peer.plain()
            && "https".equalsIgnoreCase(uri.getScheme())
            && hasOwnTls.getAsBoolean();
    return keepsOwn ? null : client;
  }

  @Override
  public void close() {
    OPEN.remove(client);
  }
}
