package dev.pmesh.spring;

import static dev.pmesh.spring.HttpClientGuards.field;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.MapMaker;
import dev.pmesh.http.MeshHttpClient;
import dev.pmesh.http.clients.Messages;
import dev.pmesh.http.clients.StockClients;
import java.net.URI;
import java.net.http.HttpClient.Redirect;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanUtils;
import org.springframework.core.io.buffer.DataBuffer;
import org.springframework.core.io.buffer.DataBufferUtils;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpMethod;
import org.springframework.http.client.reactive.ClientHttpRequest;
import org.springframework.http.client.reactive.ClientHttpResponse;
import org.springframework.http.client.reactive.ClientHttpResponseDecorator;
import org.springframework.http.client.reactive.JdkClientHttpConnector;
import org.springframework.util.ClassUtils;
import reactor.core.publisher.Flux;
import reactor.core.publisher.Mono;

/**
 * Stands in for the connections of one client of Reactor Netty's, with its settings. It reads them
 * by reflection, as that library on a class path changes which connector Spring takes.
 */
final class NettyBinding {
  private static final Map<Object, NettyBinding> BY_SETTINGS = new MapMaker().weakKeys().makeMap();

  /** These are given Netty's own connection or request, which a guarded call does not have. */
  private static final List<String> CALLBACKS =
      List.of(
          "doOnConnected",
          "doOnRequest",
          "doAfterRequest",
          "doOnRequestError",
          "doOnResponse",
          "doAfterResponseSuccess",
          "doOnResponseError",
          "doOnRedirect",
          "redirectRequestConsumer",
          "redirectRequestBiConsumer");

  private static final int PIECE = 16 * 1024;

  private final Map<String, List<String>> headers = new LinkedHashMap<>();
  private final List<String> unusable;
  private final boolean proxied;
  private final boolean ownTls;
  private final boolean redirects;
  private final boolean unpacks;
  private final long connectMillis;
  private final @Nullable Duration readLimit;

  private NettyBinding(Object settings) {
    Object follows = field(settings, "followRedirectPredicate");
    redirects = follows != null && follows.equals(field(settings, "FOLLOW_REDIRECT_PREDICATE"));
    unusable =
        Stream.of(
                CALLBACKS.stream().filter(name -> field(settings, name) != null),
                Stream.of("followRedirect(predicate)").filter(it -> follows != null && !redirects),
                Stream.of("headersWhen").filter(it -> field(settings, "deferredConf") != null))
            .flatMap(Function.identity())
            .toList();
    proxied = field(settings, "proxyProviderSupplier") != null;
    ownTls = field(settings, "sslProvider") != null;
    unpacks = Boolean.TRUE.equals(field(settings, "acceptGzip"));
    readLimit = field(settings, "responseTimeout") instanceof Duration limit ? limit : null;
    connectMillis = connectMillis(field(settings, "options"));
    if (field(settings, "headers") instanceof Iterable<?> given) {
      for (Object each : given) {
        Map.Entry<?, ?> header = (Map.Entry<?, ?>) each;
        headers
            .computeIfAbsent(header.getKey().toString(), name -> new ArrayList<>())
            .add(header.getValue().toString());
      }
    }
  }

  private static long connectMillis(@Nullable Object options) {
    if (options instanceof Map<?, ?> byName) {
      for (Map.Entry<?, ?> option : byName.entrySet()) {
        if (option.getKey().toString().equals("CONNECT_TIMEOUT_MILLIS")) {
          return ((Number) option.getValue()).longValue();
        }
      }
    }
    return 0;
  }

  /** The response, or null if Netty is to connect by itself. */
  @SuppressWarnings("unchecked")
  static @Nullable Object connect(
      @Nullable Object netty, Object method, URI uri, Function<?, ?> writer) {
    Object settings = netty == null ? null : field(netty, "config");
    return BY_SETTINGS
        .computeIfAbsent(settings == null ? NettyBinding.class : settings, NettyBinding::new)
        .connect((HttpMethod) method, uri, (Function<ClientHttpRequest, Mono<Void>>) writer);
  }

  private @Nullable Mono<ClientHttpResponse> connect(
      HttpMethod method, URI uri, Function<ClientHttpRequest, Mono<Void>> writer) {
    MeshHttpClient guarded = proxied ? null : StockClients.clientFor(uri, () -> ownTls);
    if (guarded == null) {
      return null;
    }
    if (!unusable.isEmpty()) {
      return requireNonNull(guarded.peerAt(uri)).plain()
          ? null
          : Mono.error(
              new IllegalStateException(
                  "Reactor Netty's %s would not be used for a call to a service: set its responseTimeout for a limit, and give the WebClient a filter for the rest"
                      .formatted(String.join(", ", unusable))));
    }
    var connector =
        new JdkClientHttpConnector(
            Messages.connectingWithin(guarded, connectMillis)
                .withRedirects(redirects ? Redirect.ALWAYS : Redirect.NEVER));
    if (readLimit != null) {
      connector.setReadTimeout(readLimit);
    }
    return connector
        .connect(
            method,
            uri,
            request -> {
              request.beforeCommit(() -> Mono.fromRunnable(() -> complete(request.getHeaders())));
              return writer.apply(request);
            })
        .onErrorMap(
            failure ->
                failure instanceof HttpTimeoutException
                    && !(failure instanceof HttpConnectTimeoutException),
            failure -> timedOut())
        .map(this::asNettyGivesIt);
  }

  private void complete(HttpHeaders request) {
    headers.forEach((name, values) -> request.putIfAbsent(name, new ArrayList<>(values)));
    if (unpacks) {
      // A packed body is unpacked only once it is whole, which would hold a stream up.
      request.remove(HttpHeaders.ACCEPT_ENCODING);
    }
  }

  /** Callers decide by this type whether to try again. */
  private static Throwable timedOut() {
    return (Throwable)
        BeanUtils.instantiateClass(
            ClassUtils.resolveClassName(
                "io.netty.handler.timeout.ReadTimeoutException",
                NettyBinding.class.getClassLoader()));
  }

  private ClientHttpResponse asNettyGivesIt(ClientHttpResponse response) {
    boolean packed =
        unpacks
            && "gzip"
                .equalsIgnoreCase(response.getHeaders().getFirst(HttpHeaders.CONTENT_ENCODING));
    return new ClientHttpResponseDecorator(response) {
      @Override
      public HttpHeaders getHeaders() {
        if (!packed) {
          return super.getHeaders();
        }
        var unpacked = new HttpHeaders();
        super.getHeaders().forEach(unpacked::put);
        unpacked.remove(HttpHeaders.CONTENT_ENCODING);
        unpacked.remove(HttpHeaders.CONTENT_LENGTH);
        return unpacked;
      }

      @Override
      public Flux<DataBuffer> getBody() {
        Flux<DataBuffer> body =
            readLimit == null
                ? super.getBody()
                : super.getBody().timeout(readLimit, Flux.error(NettyBinding::timedOut));
        return packed ? DataBufferUtils.join(body).flatMapMany(NettyBinding::unpack) : body;
      }
    };
  }

  private static Flux<DataBuffer> unpack(DataBuffer whole) {
    return DataBufferUtils.readInputStream(
        () -> new GZIPInputStream(whole.asInputStream(true)), whole.factory(), PIECE);
  }
}
