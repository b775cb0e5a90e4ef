package dev.pmesh.spring;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.MapMaker;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.http.DiscoveredAddresses;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.http.clients.StockClients;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.http.HttpClient;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.ssl.SslBundle;

/**
 * The guarded clients for the declared origins. A controller may build a template for each request,
 * so those with one transport share their threads and connections.
 */
final class GuardedClients implements AutoCloseable {
  static final String NO_ROUTES =
      "this HTTP client has no destination: set pmesh.services.NAME or pmesh.outside.NAME to the address that it calls";
  static final String NO_COOKIES =
      "kept cookies would pass between requests without their labels, so remove it and write the Cookie header yourself";

  private final Enforcer enforcer;
  private final Settings settings;
  private final DiscoveredAddresses instances;
  private final @Nullable MeshHttpClient usual;
  private final @Nullable StockClients stock;
  private final Map<Object, MeshHttpClient> byTransport = new MapMaker().weakKeys().makeMap();

  GuardedClients(Enforcer enforcer, Settings settings, DiscoveredAddresses instances) {
    this.instances = instances;
    this.enforcer = enforcer;
    this.settings = settings;
    this.usual =
        settings.services() == null
                && settings.outside() == null
                && !ChosenInstances.POSSIBLE
                && !enforcer.gate().observes()
            ? null
            : build(client -> {});
    this.stock = usual == null ? null : StockClients.over(usual);
  }

  @Override
  public void close() {
    if (stock != null) {
      stock.close();
    }
  }

  /** Null if it could reach no origin. The read timeout is left to the caller. */
  @Nullable HttpClient client(HttpOptions options) {
    if (usual == null) {
      return null;
    }
    MeshHttpClient client =
        options.transport() == null
            ? usual
            : byTransport.computeIfAbsent(
                options.transport(), transport -> build(builder -> apply(transport, builder)));
    if (options.connectTimeout() != null) {
      client = client.withConnectTimeout(options.connectTimeout());
    }
    if (options.filter() != null) {
      client = client.withFilter(options.filter());
    }
    return client.withRedirects(
        requireNonNullElse(options.redirects(), HttpClient.Redirect.NORMAL));
  }

  private MeshHttpClient build(Consumer<HttpClient.Builder> transport) {
    MeshHttpClient.Routes routes =
        MeshHttpClient.newBuilder(enforcer).settings(transport).discover(instances::serviceAt);
    requireNonNullElse(settings.services(), Map.<String, List<URI>>of())
        .forEach((name, origins) -> routes.service(name, origins.toArray(URI[]::new)));
    requireNonNullElse(settings.outside(), Map.<String, List<URI>>of())
        .forEach((name, origins) -> routes.outside(name, origins.toArray(URI[]::new)));
    return routes.build();
  }

  private static void apply(Object transport, HttpClient.Builder builder) {
    if (transport instanceof SslBundle bundle) {
      builder
          .sslContext(bundle.createSslContext())
          .sslParameters(
              new SSLParameters(
                  bundle.getOptions().getCiphers(), bundle.getOptions().getEnabledProtocols()));
    } else if (transport instanceof Proxy proxy) {
      builder.proxy(
          switch (proxy.type()) {
            case DIRECT -> HttpClient.Builder.NO_PROXY;
            case HTTP -> ProxySelector.of((InetSocketAddress) proxy.address());
            case SOCKS ->
                throw new IllegalStateException(
                    "a request factory's SOCKS proxy would not be used: give setProxy an HTTP proxy");
          });
    } else {
      copy((HttpClient) transport, builder);
    }
  }

  private static void copy(HttpClient from, HttpClient.Builder to) {
    to.version(from.version()).sslParameters(from.sslParameters());
    from.executor().ifPresent(to::executor);
    from.proxy().ifPresent(to::proxy);
    from.authenticator().ifPresent(to::authenticator);
    from.cookieHandler().ifPresent(to::cookieHandler);
    try {
      if (!from.sslContext().equals(SSLContext.getDefault())) {
        to.sslContext(from.sslContext());
      }
    } catch (NoSuchAlgorithmException noDefault) {
      to.sslContext(from.sslContext());
    }
  }
}
