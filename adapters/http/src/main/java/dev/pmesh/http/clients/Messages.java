package dev.pmesh.http.clients;

import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.policy.Label;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;
import java.util.function.BiConsumer;

/** What all bindings do alike to a stock client's request and response. */
public final class Messages {
  /** These describe one connection, and the guarded client writes its own. */
  private static final Set<String> OF_THE_CONNECTION =
      Set.of(
          "connection",
          "content-length",
          "expect",
          "host",
          "keep-alive",
          "transfer-encoding",
          "upgrade");

  private Messages() {}

  public static void addHeader(HttpRequest.Builder request, String name, String value) {
    if (!OF_THE_CONNECTION.contains(name.toLowerCase(Locale.ROOT))) {
      request.header(name, value);
    }
  }

  /** Stock clients take zero for no limit. */
  public static HttpRequest.Builder request(URI uri, long readMillis) {
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    return readMillis > 0 ? request.timeout(Duration.ofMillis(readMillis)) : request;
  }

  public static MeshHttpClient connectingWithin(MeshHttpClient client, long millis) {
    return millis > 0 ? client.withConnectTimeout(Duration.ofMillis(millis)) : client;
  }

  /**
   * Gives a response's headers, without the mesh's own.
   *
   * @param keepsCookies the client would send a cookie again for any request, without its label
   */
  public static void copyHeaders(
      HttpHeaders from, Zone zone, boolean keepsCookies, BiConsumer<String, String> to) {
    boolean hidesCookies = keepsCookies && !Label.PUBLIC.covers(zone.label());
    from.map()
        .forEach(
            (name, values) -> {
              String lower = name.toLowerCase(Locale.ROOT);
              if (!lower.startsWith(":")
                  && !lower.startsWith("pmesh-")
                  && !(hidesCookies && lower.equals("set-cookie"))) {
                values.forEach(value -> to.accept(name, value));
              }
            });
  }
}
