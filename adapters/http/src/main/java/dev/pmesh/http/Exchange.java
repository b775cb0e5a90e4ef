package dev.pmesh.http;

import dev.pmesh.enforcer.Zone;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One request of the application, followed through its redirects. Each hop is a {@link Leg}. */
final class Exchange<T> {
  private static final int MAX_REDIRECTS = 5;
  private static final Set<String> CREDENTIALS = Set.of("authorization", "cookie");

  private final MeshHttpClient client;
  private final Zone zone;
  private final BodyHandler<T> handler;
  private volatile @Nullable Leg<T> leg;
  private volatile boolean cancelled;
  private int redirects;

  Exchange(MeshHttpClient client, Zone zone, BodyHandler<T> handler) {
    this.client = client;
    this.zone = zone;
    this.handler = handler;
  }

  /** With {@code mayBlock}, the work stays on this thread where it can, which saves a hand-off. */
  CompletableFuture<HttpResponse<T>> run(HttpRequest given, boolean mayBlock) {
    HttpRequest request = client.secured(given);
    String origin = Route.origin(request.uri());
    Route route;
    try {
      route = client.route(request.uri(), zone);
      if (route == null) {
        return Leg.failure(client.boundary().rejectUnknown(zone, origin));
      }
      client.vet(request.uri());
    } catch (RuntimeException refused) {
      return CompletableFuture.failedFuture(refused);
    }
    Leg<T> next =
        new Leg<>(
            route, zone, request, handler, following(request.uri()), client.ownConnectTimeout());
    leg = next;
    if (cancelled) {
      next.cancel();
    }
    Thread caller = Thread.currentThread();
    return next.send(mayBlock)
        .thenCompose(
            response -> {
              URI location = next.redirect();
              if (location == null) {
                return CompletableFuture.completedFuture(response);
              }
              redirects++;
              return run(
                  redirected(request, response.statusCode(), location),
                  mayBlock && Thread.currentThread() == caller);
            });
  }

  /** Which redirects to follow from here. Null if none. */
  private @Nullable Predicate<URI> following(URI from) {
    HttpClient.Redirect policy = client.followRedirects();
    if (policy == HttpClient.Redirect.NEVER || redirects >= MAX_REDIRECTS) {
      return null;
    }
    return to -> policy == HttpClient.Redirect.ALWAYS || isSecure(to) || !isSecure(from);
  }

  private static boolean isSecure(URI uri) {
    return "https".equalsIgnoreCase(uri.getScheme());
  }

  void cancel() {
    cancelled = true;
    Leg<T> current = leg;
    if (current != null) {
      current.cancel();
    }
  }

  /** Changes the method as the JDK's own client does, and keeps credentials with their origin. */
  private static HttpRequest redirected(HttpRequest request, int status, URI location) {
    boolean toGet =
        status == 303
            ? !request.method().equals("HEAD")
            : status <= 302 && request.method().equals("POST");
    boolean sameOrigin = Route.origin(location).equals(Route.origin(request.uri()));
    HttpRequest.Builder next =
        HttpRequest.newBuilder(
                request,
                (name, value) ->
                    (sameOrigin || !CREDENTIALS.contains(name.toLowerCase(Locale.ROOT)))
                        && !(toGet && name.equalsIgnoreCase("Content-Type")))
            .uri(location);
    return (toGet ? next.GET() : next).build();
  }
}
