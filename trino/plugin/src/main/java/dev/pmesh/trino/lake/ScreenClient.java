package dev.pmesh.trino.lake;

import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.net.HostAndPort;
import dev.pmesh.protocol.tls.Credentials;
import dev.pmesh.trino.query.MemberFilter;
import dev.pmesh.trino.query.Refusals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Fetches a query's filter from the coordinator. So a worker needs no enforcer, and holds up no
 * fence.
 */
public final class ScreenClient {
  public static final String PATH = "/pmesh/screens/";

  private final Supplier<HostAndPort> door;
  private final Supplier<HttpClient> http;
  private final LoadingCache<String, MemberFilter> filters =
      CacheBuilder.newBuilder()
          .maximumSize(8)
          .expireAfterAccess(Duration.ofMinutes(1))
          .build(CacheLoader.from(this::fetch));

  public ScreenClient(Supplier<Credentials> credentials, Supplier<HostAndPort> door) {
    this.door = door;
    this.http =
        Suppliers.memoize(
            () ->
                HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .sslContext(credentials.get().sslContext(credentials.get().identity()::equals))
                    .build());
  }

  MemberFilter get(String id) {
    return filters.getUnchecked(id);
  }

  private MemberFilter fetch(String id) {
    try {
      HttpResponse<byte[]> reply =
          http.get()
              .send(
                  HttpRequest.newBuilder(URI.create("https://" + door.get() + PATH + id))
                      .timeout(Duration.ofMinutes(1))
                      .build(),
                  HttpResponse.BodyHandlers.ofByteArray());
      if (reply.statusCode() != HttpURLConnection.HTTP_OK) {
        throw Refusals.forNow("the coordinator no longer has the query's filter");
      }
      return MemberFilter.decode(reply.body());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot get the members' choices from " + door.get(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
