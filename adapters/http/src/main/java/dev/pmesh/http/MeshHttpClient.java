package dev.pmesh.http;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.enforcer.adapter.Boundary;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.exits.Outlet;
import dev.pmesh.protocol.tls.Identity;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.Authenticator;
import java.net.CookieHandler;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.PushPromiseHandler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's HTTP client, with each request, redirect and piece of a body checked against its
 * destination, and each response joined to the caller's zone. Only declared origins can be reached.
 *
 * <p>A block or refusal on either side is thrown as a {@link FlowException}, fails the future with
 * one, or is the cause of a streamed body's failure.
 */
public final class MeshHttpClient extends HttpClient {
  private final Boundary boundary;
  private final Map<String, Route> routes;
  private final Function<URI, @Nullable Route> discovered;
  private final Supplier<Route> undeclared;
  private final Redirect redirects;
  private final @Nullable Duration connectTimeout;
  private final Consumer<URI> filter;

  /** Any of the inner clients, which share their settings. */
  private final HttpClient settings;

  private MeshHttpClient(
      Boundary boundary,
      Map<String, Route> routes,
      Function<URI, @Nullable Route> discovered,
      Supplier<Route> undeclared,
      Redirect redirects,
      @Nullable Duration connectTimeout,
      Consumer<URI> filter) {
    this.boundary = boundary;
    this.routes = routes;
    this.discovered = discovered;
    this.undeclared = undeclared;
    this.redirects = redirects;
    this.connectTimeout = connectTimeout;
    this.filter = filter;
    this.settings = routes.values().stream().findFirst().orElseGet(undeclared).client();
  }

  public static Routes newBuilder(Enforcer enforcer) {
    return new Routes(enforcer);
  }

  /** A client with this one's threads and connections, and another policy for redirects. */
  public MeshHttpClient withRedirects(Redirect policy) {
    return new MeshHttpClient(
        boundary, routes, discovered, undeclared, policy, connectTimeout, filter);
  }

  /** A client with this one's threads and connections, and another connect timeout. */
  public MeshHttpClient withConnectTimeout(Duration timeout) {
    Preconditions.checkArgument(
        timeout.compareTo(Duration.ZERO) > 0,
        "a connect timeout must be positive, not %s",
        timeout);
    return new MeshHttpClient(boundary, routes, discovered, undeclared, redirects, timeout, filter);
  }

  /**
   * A client with this one's threads and connections, which first shows the filter each URL that it
   * is sent or redirected to. What the filter throws fails the request.
   */
  public MeshHttpClient withFilter(Consumer<URI> more) {
    return new MeshHttpClient(
        boundary, routes, discovered, undeclared, redirects, connectTimeout, filter.andThen(more));
  }

  @Override
  public <T> HttpResponse<T> send(HttpRequest request, BodyHandler<T> handler)
      throws IOException, InterruptedException {
    Exchange<T> exchange = new Exchange<>(this, boundary.zone(), handler);
    try {
      return exchange.run(request, true).get();
    } catch (InterruptedException e) {
      exchange.cancel();
      throw e;
    } catch (ExecutionException e) {
      Throwable cause = requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfInstanceOf(cause, InterruptedException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(cause);
    }
  }

  /** Callbacks on the result run in the zone that registers them. */
  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler) {
    Zone zone = boundary.zoneOrNull();
    if (zone == null) {
      return CompletableFuture.failedFuture(
          boundary.refuse(RefusedException.Reason.NO_ZONE).await());
    }
    Exchange<T> exchange = new Exchange<>(this, zone, handler);
    CompletableFuture<HttpResponse<T>> response = zone.adopt(exchange.run(request, false));
    Future<?> unused =
        response.whenComplete(
            (done, failure) -> {
              if (failure != null) {
                exchange.cancel();
              }
            });
    return response;
  }

  /** Pushed responses would not be checked, so none is accepted. */
  @Override
  public <T> CompletableFuture<HttpResponse<T>> sendAsync(
      HttpRequest request, BodyHandler<T> handler, @Nullable PushPromiseHandler<T> pushes) {
    return sendAsync(request, handler);
  }

  void vet(URI uri) {
    filter.accept(uri);
  }

  @Nullable Duration ownConnectTimeout() {
    return connectTimeout;
  }

  /** That of the service which it calls for. */
  public Boundary boundary() {
    return boundary;
  }

  /** The peer at a URL, or null if its origin is neither declared nor discovered. */
  public @Nullable Link peerAt(URI uri) {
    Route route = uri.getScheme() == null || uri.getHost() == null ? null : known(uri);
    return route == null ? null : route.peer();
  }

  private @Nullable Route known(URI uri) {
    Route declared = routes.get(Route.origin(uri));
    return declared != null ? declared : discovered.apply(uri);
  }

  /** A registry lists an instance as it was before it was guarded, which may be under http. */
  HttpRequest secured(HttpRequest request) {
    URI uri = request.uri();
    if (!"http".equalsIgnoreCase(uri.getScheme())
        || routes.containsKey(Route.origin(uri))
        || discovered.apply(uri) == null) {
      return request;
    }
    String query = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
    URI secure = URI.create("https://" + Route.authority(uri) + uri.getRawPath() + query);
    return HttpRequest.newBuilder(request, (name, value) -> true).uri(secure).build();
  }

  /** A service that only observes reaches any origin, as an unlisted exit. */
  @Nullable Route route(URI uri, Zone zone) {
    Route declared = known(uri);
    if (declared != null) {
      return declared;
    }
    String exit = "net:" + Route.authority(uri);
    String why = "the HTTP client does not declare this origin: use outside(...) or pmesh.outside";
    Link peer = boundary.observedLink(zone, exit, why);
    if (peer == null) {
      return null;
    }
    return undeclared.get().to(peer);
  }

  @Override
  public Redirect followRedirects() {
    return redirects;
  }

  @Override
  public Optional<CookieHandler> cookieHandler() {
    return settings.cookieHandler();
  }

  @Override
  public Optional<Duration> connectTimeout() {
    return Optional.ofNullable(connectTimeout).or(settings::connectTimeout);
  }

  @Override
  public Optional<ProxySelector> proxy() {
    return settings.proxy();
  }

  @Override
  public SSLContext sslContext() {
    return settings.sslContext();
  }

  @Override
  public SSLParameters sslParameters() {
    return settings.sslParameters();
  }

  @Override
  public Optional<Authenticator> authenticator() {
    return settings.authenticator();
  }

  @Override
  public Version version() {
    return settings.version();
  }

  @Override
  public Optional<Executor> executor() {
    return settings.executor();
  }

  /** Says which destination of the policy each origin is. */
  public static final class Routes {
    private final Enforcer enforcer;
    private final Map<String, Supplier<Route>> routes = new LinkedHashMap<>();
    private final Map<String, Supplier<Route>> byService = new ConcurrentHashMap<>();
    private @Nullable Function<String, @Nullable String> registry;
    private Consumer<HttpClient.Builder> settings = builder -> {};
    private Redirect redirects = Redirect.NEVER;
    private boolean hasOwnTls;
    private boolean goesOutside;

    private Routes(Enforcer enforcer) {
      this.enforcer = enforcer;
    }

    /** Instances of a service with an enforcer. Each must show that service's certificate. */
    public Routes service(String name, URI... origins) {
      return inMesh(instanceOf(name), origins);
    }

    /** Instances of a peer with a certificate of the mesh but no enforcer: a plain exit. */
    public Routes plain(String name, URI... origins) {
      return inMesh(new Identity(Role.PLAIN, name), origins);
    }

    /** A server outside the mesh, verified by host name as usual: a plain exit. */
    public Routes outside(String sink, URI... origins) {
      goesOutside = true;
      Supplier<Route> shared = route(enforcer.boundary().plainLink(sink), builder -> {});
      for (URI origin : origins) {
        String authority = Route.authority(origin);
        Link peer = enforcer.boundary().plainLink(sink, authority);
        add(origin, () -> shared.get().to(peer));
      }
      return this;
    }

    /**
     * Instances that come and go. The registry's word is only a claim: the address must show that
     * service's certificate, also if the URL says {@code http}. A declared origin comes first.
     *
     * @param registry gives the service at a {@code HOST:PORT} or null, from memory. It is asked
     *     for each request, whose host may be data.
     */
    public Routes discover(Function<String, @Nullable String> registry) {
      this.registry = registry;
      return this;
    }

    private @Nullable Route discovered(URI uri) {
      String service = registry == null ? null : registry.apply(Route.authority(uri));
      return service == null
          ? null
          : byService.computeIfAbsent(service, name -> inMesh(instanceOf(name))).get();
    }

    /** Follows up to five redirects. Each is checked against its own destination first. */
    public Routes followRedirects() {
      redirects = Redirect.ALWAYS;
      return this;
    }

    /** Timeouts, executor, protocol version and other settings of the underlying clients. */
    public Routes settings(Consumer<HttpClient.Builder> settings) {
      this.settings = settings;
      return this;
    }

    public MeshHttpClient build() {
      goesOutside |= enforcer.boundary().observes();
      Preconditions.checkState(
          goesOutside || registry != null || !routes.isEmpty(), "the client has no destination");
      Map<String, Route> built = Map.copyOf(Maps.transformValues(routes, Supplier::get));
      Preconditions.checkArgument(
          goesOutside || !hasOwnTls,
          "an sslContext or SSL bundle is used only for servers outside the mesh, and this client has none: remove it, as the mesh's peers get the service's certificate");
      Supplier<Route> undeclared = route(enforcer.boundary().plainLink(""), builder -> {});
      return new MeshHttpClient(
          enforcer.boundary(), built, this::discovered, undeclared, redirects, null, uri -> {});
    }

    /** Notes the settings that an inner client cannot be left with. A builder has no getters. */
    private HttpClient.Builder watched(HttpClient.Builder builder) {
      return Reflection.newProxy(
          HttpClient.Builder.class,
          (proxy, method, arguments) -> {
            if (method.getName().equals("followRedirects")) {
              redirects = (Redirect) arguments[0];
            }
            hasOwnTls |= method.getName().equals("sslContext");
            try {
              Object result = method.invoke(builder, arguments);
              return result instanceof HttpClient.Builder ? proxy : result;
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          });
    }

    /** A request is sealed before its connection is known, so a trial calls only trials. */
    private Identity instanceOf(String service) {
      return new Identity(enforcer.boundary().isOnTrial() ? Role.TRIAL : Role.SERVICE, service);
    }

    private Routes inMesh(Identity peer, URI[] origins) {
      for (URI origin : origins) {
        Preconditions.checkArgument(
            Route.origin(origin).startsWith("https:"), "%s needs https, not %s", peer, origin);
      }
      Supplier<Route> route = inMesh(peer);
      for (URI origin : origins) {
        add(origin, route);
      }
      return this;
    }

    private Supplier<Route> inMesh(Identity peer) {
      return route(
          requireNonNull(enforcer.boundary().link(peer)),
          builder -> builder.sslContext(enforcer.credentials().sslContext(peer::equals)));
    }

    private Supplier<Route> route(Link peer, Consumer<HttpClient.Builder> tls) {
      return Suppliers.memoize(
          () -> {
            HttpClient.Builder builder = HttpClient.newBuilder();
            settings.accept(watched(builder));
            tls.accept(builder);
            Outlet outlet = new Outlet();
            HttpClient client =
                ClientSockets.build(builder.followRedirects(Redirect.NEVER), outlet);
            Preconditions.checkArgument(
                client.cookieHandler().isEmpty(),
                "a cookie handler would carry values from one request to another without their"
                    + " labels: read Set-Cookie and write the Cookie header yourself, and keep"
                    + " the value in a Sealed between requests");
            return new Route(peer, client, outlet, new BlockingTransport(client, outlet));
          });
    }

    private void add(URI origin, Supplier<Route> route) {
      Preconditions.checkArgument(
          routes.putIfAbsent(Route.origin(origin), route) == null, "%s is given twice", origin);
    }
  }
}
