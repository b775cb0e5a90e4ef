package dev.pmesh.http.clients;

import static dev.pmesh.http.clients.LibraryHooks.fieldIfAny;

import dev.pmesh.http.MeshHttpClient;
import java.net.URI;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.HttpRoute;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.DefaultHostnameVerifier;
import org.apache.hc.client5.http.ssl.HttpsSupport;
import org.apache.hc.core5.function.Resolver;
import org.apache.hc.core5.http.config.Lookup;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/** The settings with which either of Apache's clients would have made a request's connection. */
record ApachePool(@Nullable Object manager, HttpRoute route, HttpClientContext context) {
  /** Apache gives a socket as much, if nothing else is set. */
  static final long USUAL_MILLIS = Timeout.ofMinutes(3).toMilliseconds();

  static ApachePool of(Object runtime, HttpRoute route, HttpClientContext context) {
    return new ApachePool(fieldIfAny(runtime, "manager"), route, context);
  }

  /** The client that connects in its place, or null if it is to do that itself. */
  @Nullable MeshHttpClient guarded() {
    URI origin = URI.create(route.getTargetHost().toURI());
    return route.getProxyHost() != null ? null : StockClients.clientFor(origin, this::hasOwnTls);
  }

  private boolean hasOwnTls() {
    Object operator = fieldIfAny(manager, "connectionOperator");
    Object lookup = fieldIfAny(operator, "tlsSocketStrategyLookup", "tlsStrategyLookup");
    return !(lookup instanceof Lookup<?> schemes
        && schemes.lookup("https") instanceof DefaultClientTlsStrategy tls
        && tls.getClass() == DefaultClientTlsStrategy.class
        && fieldIfAny(tls, "sslContext") instanceof SSLContext trust
        && UsualTls.is(trust)
        && isUsual(fieldIfAny(tls, "supportedProtocols"), HttpsSupport.getSystemProtocols())
        && isUsual(fieldIfAny(tls, "supportedCipherSuites"), HttpsSupport.getSystemCipherSuits())
        && isUsual(fieldIfAny(tls, "hostnameVerifier")));
  }

  private static boolean isUsual(@Nullable Object chosen, String @Nullable [] jvms) {
    return chosen == null || Arrays.equals((String[]) chosen, jvms);
  }

  private static boolean isUsual(@Nullable Object verifier) {
    return verifier == null || verifier instanceof DefaultHostnameVerifier;
  }

  @SuppressWarnings("deprecation") // A request's own limit still comes first.
  long connectMillis() {
    RequestConfig request = context.getRequestConfig();
    return firstOf(
        0,
        request == null ? null : request.getConnectTimeout(),
        setting("connectionConfig") instanceof ConnectionConfig pool
            ? pool.getConnectTimeout()
            : null);
  }

  long readMillis(long otherwise) {
    RequestConfig request = context.getRequestConfig();
    return firstOf(
        otherwise,
        request == null ? null : request.getResponseTimeout(),
        setting("connectionConfig") instanceof ConnectionConfig pool
            ? pool.getSocketTimeout()
            : null,
        setting("socketConfig") instanceof SocketConfig socket ? socket.getSoTimeout() : null);
  }

  private static long firstOf(long otherwise, @Nullable Timeout... limits) {
    return Stream.of(limits)
        .filter(Objects::nonNull)
        .map(Timeout::toMilliseconds)
        .findFirst()
        .orElse(otherwise);
  }

  /** A pool has it for each route, and the manager of one connection once. */
  @SuppressWarnings("unchecked")
  private @Nullable Object setting(String name) {
    Object given = fieldIfAny(manager, name + "Resolver", name);
    return given instanceof Resolver<?, ?> byRoute
        ? ((Resolver<HttpRoute, ?>) byRoute).resolve(route)
        : given;
  }
}
