package dev.pmesh.http.webflux;

import static org.springframework.cloud.gateway.support.RouteMetadataUtils.CONNECT_TIMEOUT_ATTR;
import static org.springframework.cloud.gateway.support.RouteMetadataUtils.RESPONSE_TIMEOUT_ATTR;
import static org.springframework.cloud.gateway.support.ServerWebExchangeUtils.CLIENT_RESPONSE_HEADER_NAMES;
import static org.springframework.cloud.gateway.support.ServerWebExchangeUtils.GATEWAY_REQUEST_URL_ATTR;
import static org.springframework.cloud.gateway.support.ServerWebExchangeUtils.GATEWAY_ROUTE_ATTR;
import static org.springframework.cloud.gateway.support.ServerWebExchangeUtils.ORIGINAL_RESPONSE_CONTENT_TYPE_ATTR;
import static org.springframework.cloud.gateway.support.ServerWebExchangeUtils.PRESERVE_HOST_HEADER_ATTRIBUTE;

import com.google.common.base.Preconditions;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.http.clients.Messages;
import dev.pmesh.http.clients.StockClients;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Flow;
import org.springframework.cloud.gateway.config.HttpClientProperties;
import org.springframework.cloud.gateway.filter.GatewayFilterChain;
import org.springframework.cloud.gateway.filter.GlobalFilter;
import org.springframework.cloud.gateway.filter.NettyRoutingFilter;
import org.springframework.cloud.gateway.filter.headers.HttpHeadersFilter;
import org.springframework.cloud.gateway.route.Route;
import org.springframework.cloud.gateway.support.ServerWebExchangeUtils;
import org.springframework.cloud.gateway.support.TimeoutException;
import org.springframework.core.Ordered;
import org.springframework.core.io.buffer.DataBuffer;
import org.springframework.core.io.buffer.DataBufferUtils;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpMethod;
import org.springframework.http.HttpStatus;
import org.springframework.http.HttpStatusCode;
import org.springframework.http.server.reactive.ServerHttpRequest;
import org.springframework.util.StringUtils;
import org.springframework.web.server.ResponseStatusException;
import org.springframework.web.server.ServerWebExchange;
import reactor.adapter.JdkFlowAdapter;
import reactor.core.publisher.Mono;

/**
 * Sends a routed request through the guarded client. It takes the very place of the gateway's own
 * filter for that, since filters with no order run before that one only by the order of beans. Any
 * other origin is left to that filter, and so to the guard on sockets.
 */
final class GatewayRouting implements GlobalFilter, Ordered {
  private final NettyRoutingFilter netty;
  private final HttpClientProperties properties;

  GatewayRouting(NettyRoutingFilter netty, HttpClientProperties properties) {
    this.netty = netty;
    this.properties = properties;
  }

  @Override
  public int getOrder() {
    return netty.getOrder();
  }

  @Override
  public Mono<Void> filter(ServerWebExchange exchange, GatewayFilterChain chain) {
    // An earlier filter may have gone on in no zone or another request's, with this one's data.
    Serving serving = Serving.of(exchange);
    try (Scope scope = serving == null ? null : serving.enter()) {
      return route(exchange, chain);
    }
  }

  private Mono<Void> route(ServerWebExchange exchange, GatewayFilterChain chain) {
    URI uri = exchange.getRequiredAttribute(GATEWAY_REQUEST_URL_ATTR);
    boolean isHttp =
        "http".equalsIgnoreCase(uri.getScheme()) || "https".equalsIgnoreCase(uri.getScheme());
    MeshHttpClient client =
        isHttp && !ServerWebExchangeUtils.isAlreadyRouted(exchange)
            ? StockClients.clientFor(uri, this::hasOwnTls)
            : null;
    if (client == null || properties.getProxy().getHost() != null) {
      return netty.filter(exchange, chain);
    }
    ServerWebExchangeUtils.setAlreadyRouted(exchange);
    GatewayReplies.discard(exchange);
    Route route = exchange.getRequiredAttribute(GATEWAY_ROUTE_ATTR);
    Integer connecting = properties.getConnectTimeout();
    MeshHttpClient limited =
        Messages.connectingWithin(
            client, millis(route, CONNECT_TIMEOUT_ATTR, connecting == null ? 0 : connecting));
    Zone zone = client.boundary().zone();
    var reply = limited.sendAsync(request(exchange, uri, route), BodyHandlers.ofPublisher());
    return Mono.fromFuture(reply)
        .doOnNext(response -> receive(exchange, response, zone))
        .onErrorMap(HttpTimeoutException.class, GatewayRouting::timedOut)
        .then(chain.filter(exchange));
  }

  private boolean hasOwnTls() {
    HttpClientProperties.Ssl tls = properties.getSsl();
    return tls.isUseInsecureTrustManager()
        || !tls.getTrustedX509Certificates().isEmpty()
        || StringUtils.hasText(tls.getKeyStore())
        || StringUtils.hasText(tls.getSslBundle());
  }

  private static ResponseStatusException timedOut(HttpTimeoutException cause) {
    return new ResponseStatusException(
        HttpStatus.GATEWAY_TIMEOUT, cause.getMessage(), new TimeoutException(cause.getMessage()));
  }

  private static long millis(Route route, String setting, long otherwise) {
    Object own = route.getMetadata().get(setting);
    return own == null ? otherwise : Long.parseLong(own.toString());
  }

  private HttpRequest request(ServerWebExchange exchange, URI uri, Route route) {
    Preconditions.checkState(
        !exchange.getAttributeOrDefault(PRESERVE_HOST_HEADER_ATTRIBUTE, false),
        "the guarded client cannot preserve a Host header: have the service read X-Forwarded-Host, and remove that filter from the route %s",
        route.getId());
    Duration usual = properties.getResponseTimeout();
    HttpRequest.Builder request =
        Messages.request(
            uri, millis(route, RESPONSE_TIMEOUT_ATTR, usual == null ? 0 : usual.toMillis()));
    HttpHeadersFilter.filterRequest(netty.getHeadersFilters(), exchange)
        .forEach(
            (name, values) -> values.forEach(value -> Messages.addHeader(request, name, value)));
    ServerHttpRequest given = exchange.getRequest();
    return request.method(given.getMethod().name(), bodyOf(given)).build();
  }

  private static BodyPublisher bodyOf(ServerHttpRequest request) {
    long length = request.getHeaders().getContentLength();
    boolean onlyAsks =
        (request.getMethod().equals(HttpMethod.GET) || request.getMethod().equals(HttpMethod.HEAD))
            && !request.getHeaders().containsHeader(HttpHeaders.TRANSFER_ENCODING);
    if (length == 0 || (length < 0 && onlyAsks)) {
      return BodyPublishers.noBody();
    }
    Flow.Publisher<ByteBuffer> bytes =
        JdkFlowAdapter.publisherToFlowPublisher(request.getBody().map(GatewayRouting::copy));
    return length < 0
        ? BodyPublishers.fromPublisher(bytes)
        : BodyPublishers.fromPublisher(bytes, length);
  }

  private static ByteBuffer copy(DataBuffer piece) {
    ByteBuffer bytes = ByteBuffer.allocate(piece.readableByteCount());
    piece.toByteBuffer(bytes);
    DataBufferUtils.release(piece);
    return bytes;
  }

  private void receive(
      ServerWebExchange exchange,
      HttpResponse<Flow.Publisher<List<ByteBuffer>>> response,
      Zone zone) {
    GatewayReplies.keep(exchange, response.body());
    var headers = new HttpHeaders();
    Messages.copyHeaders(response.headers(), zone, false, headers::add);
    String type = headers.getFirst(HttpHeaders.CONTENT_TYPE);
    if (type != null) {
      exchange.getAttributes().put(ORIGINAL_RESPONSE_CONTENT_TYPE_ATTR, type);
    }
    exchange.getResponse().setStatusCode(HttpStatusCode.valueOf(response.statusCode()));
    HttpHeaders passed =
        HttpHeadersFilter.filter(
            netty.getHeadersFilters(), headers, exchange, HttpHeadersFilter.Type.RESPONSE);
    exchange.getAttributes().put(CLIENT_RESPONSE_HEADER_NAMES, passed.headerNames());
    exchange.getResponse().getHeaders().addAll(passed);
  }
}
