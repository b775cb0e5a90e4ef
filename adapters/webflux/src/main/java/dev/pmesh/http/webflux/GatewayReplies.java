package dev.pmesh.http.webflux;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.springframework.cloud.gateway.filter.GatewayFilterChain;
import org.springframework.cloud.gateway.filter.GlobalFilter;
import org.springframework.cloud.gateway.filter.NettyWriteResponseFilter;
import org.springframework.cloud.gateway.support.ServerWebExchangeUtils;
import org.springframework.core.Ordered;
import org.springframework.core.io.buffer.DataBuffer;
import org.springframework.http.server.reactive.ServerHttpResponse;
import org.springframework.web.server.ServerWebExchange;
import reactor.adapter.JdkFlowAdapter;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/** Writes the body that {@link GatewayRouting} got, once the route's filters have seen its head. */
final class GatewayReplies implements GlobalFilter, Ordered {
  private static final String KEY = GatewayReplies.class.getName();

  private record Unread(Flux<List<ByteBuffer>> pieces) {
    /** That frees its connection. */
    void cancel() {
      pieces.subscribe(piece -> {}, failure -> {}).dispose();
    }
  }

  static void keep(ServerWebExchange exchange, Flow.Publisher<List<ByteBuffer>> body) {
    exchange.getAttributes().put(KEY, new Unread(JdkFlowAdapter.flowPublisherToFlux(body)));
  }

  /** Drops the body of an attempt that is retried or has failed. */
  static void discard(ServerWebExchange exchange) {
    Unread body = take(exchange);
    if (body != null) {
      body.cancel();
    }
  }

  private static @Nullable Unread take(ServerWebExchange exchange) {
    return (Unread) exchange.getAttributes().remove(KEY);
  }

  @Override
  public int getOrder() {
    return NettyWriteResponseFilter.WRITE_RESPONSE_FILTER_ORDER;
  }

  @Override
  public Mono<Void> filter(ServerWebExchange exchange, GatewayFilterChain chain) {
    return chain
        .filter(exchange)
        .then(Mono.defer(() -> write(exchange)))
        .doFinally(signal -> discard(exchange));
  }

  private static Mono<Void> write(ServerWebExchange exchange) {
    ServerHttpResponse response = exchange.getResponse();
    Unread body =
        response.isCommitted() || !ServerWebExchangeUtils.isAlreadyRouted(exchange)
            ? null
            : take(exchange);
    if (body == null) {
      return Mono.empty();
    }
    Flux<DataBuffer> pieces =
        body.pieces().concatMapIterable(Function.identity(), 1).map(response.bufferFactory()::wrap);
    // A body of no known length may be a stream, whose reader waits for each piece.
    return response.getHeaders().getContentLength() < 0
        ? response.writeAndFlushWith(pieces.map(Mono::just))
        : response.writeWith(pieces);
  }
}
