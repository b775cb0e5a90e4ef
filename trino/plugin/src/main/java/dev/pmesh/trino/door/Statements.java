package dev.pmesh.trino.door;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import dev.pmesh.enforcer.adapter.Link;
import dev.pmesh.enforcer.exits.HandOver;
import dev.pmesh.policy.Policy;
import dev.pmesh.trino.query.Engine;
import dev.pmesh.trino.query.Query;
import dev.pmesh.trino.query.Refusals;
import dev.pmesh.trino.query.Request;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a client's statements to Trino, and hands over each page of the answer under its label.
 */
final class Statements {
  static final String PATH = "/v1/statement";

  private static final int MOST_SQL_BYTES = 4 << 20;
  private static final int PIECE_BYTES = 64 << 10;
  private static final Duration REPEATABLE = Duration.ofSeconds(30);
  private static final Duration ABANDONED = Duration.ofMinutes(10);

  /**
   * No others reach Trino, such as those that ask for another user, or for results by a side path.
   */
  private static final Set<String> PASSED =
      Set.of(
          "x-trino-catalog",
          "x-trino-client-capabilities",
          "x-trino-client-info",
          "x-trino-client-tags",
          "x-trino-language",
          "x-trino-prepared-statement",
          "x-trino-schema",
          "x-trino-session",
          "x-trino-source",
          "x-trino-time-zone",
          "x-trino-trace-token",
          "x-trino-transaction-id");

  /** A query, and the paths of its last two pages on Trino's own port. */
  private record Run(
      String id, Link client, Query query, ConcurrentNavigableMap<Long, String> pages) {}

  private final Engine engine;
  private final Coordinator coordinator;
  private final Cache<String, Run> runs;

  Statements(Engine engine, Coordinator coordinator) {
    this.engine = engine;
    this.coordinator = coordinator;
    this.runs =
        CacheBuilder.newBuilder()
            .expireAfterAccess(ABANDONED)
            .<String, Run>removalListener(
                gone -> {
                  Run run = requireNonNull(gone.getValue());
                  engine.remove(run.id);
                  run.query.zone().end();
                })
            .build();
  }

  void start(HttpExchange exchange, Link client) throws IOException {
    byte[] sql = exchange.getRequestBody().readNBytes(MOST_SQL_BYTES + 1);
    Headers given = exchange.getRequestHeaders();
    Query query;
    try {
      if (sql.length > MOST_SQL_BYTES) {
        throw new TrinoException(
            StandardErrorCode.QUERY_TEXT_TOO_LARGE, "a statement has at most 4 MB");
      }
      query =
          new Query(
              engine,
              client,
              Request.parse(
                  new String(sql, UTF_8),
                  prepared(given),
                  only(given, "X-Trino-Catalog"),
                  only(given, "X-Trino-Schema")));
    } catch (TrinoException e) {
      Door.send(
          exchange,
          HttpURLConnection.HTTP_OK,
          Reply.failure("none", e).encode(base(exchange), null));
      return;
    }
    Map<String, List<String>> headers =
        new HashMap<>(Maps.filterKeys(given, name -> PASSED.contains(Ascii.toLowerCase(name))));
    headers.put("Content-Type", List.of("text/plain; charset=utf-8"));
    HttpResponse<byte[]> queued = coordinator.call("POST", PATH, client.name(), headers, sql);
    if (queued.statusCode() != HttpURLConnection.HTTP_OK) {
      // Nothing has run yet.
      Door.send(exchange, queued.statusCode(), queued.body());
      return;
    }
    // Trino starts a query only when its first page is asked for.
    Reply reply = Reply.parse(queued.body());
    Run run = new Run(reply.id(), client, query, new ConcurrentSkipListMap<>());
    engine.add(run.id, query);
    runs.put(run.id, run);
    answer(exchange, run, 0, reply);
  }

  /** Trino takes the first of several, and the trace of the statement must take the same. */
  private static @Nullable String only(Headers headers, String name) {
    List<String> values = headers.getOrDefault(name, List.of());
    if (values.size() > 1) {
      throw Refusals.untraceable("the header " + name + " is repeated");
    }
    return values.isEmpty() ? null : Strings.emptyToNull(values.get(0).trim());
  }

  private static Map<String, String> prepared(Headers headers) {
    Map<String, String> statements = new HashMap<>();
    for (String header : headers.getOrDefault("X-Trino-Prepared-Statement", List.of())) {
      for (String entry : Splitter.on(',').trimResults().omitEmptyStrings().split(header)) {
        List<String> parts = Splitter.on('=').trimResults().splitToList(entry);
        if (parts.size() != 2
            || statements.put(
                    URLDecoder.decode(parts.get(0), UTF_8), URLDecoder.decode(parts.get(1), UTF_8))
                != null) {
          throw Refusals.untraceable("a prepared statement is malformed or repeated");
        }
      }
    }
    return statements;
  }

  /** Serves a page, a heartbeat or a cancellation. */
  void follow(HttpExchange exchange, Link client, String id, long page) throws IOException {
    Run run = runs.getIfPresent(id);
    String path =
        run == null || !run.client.name().equals(client.name()) ? null : run.pages.get(page);
    if (run == null || path == null) {
      Door.refuse(exchange, HttpURLConnection.HTTP_NOT_FOUND, "Query not found");
    } else if (!exchange.getRequestMethod().equals("GET")) {
      exchange.sendResponseHeaders(
          coordinator.call(exchange.getRequestMethod(), path).statusCode(), -1);
    } else {
      try {
        run.query.precheck();
        HttpResponse<byte[]> response = coordinator.call("GET", path);
        if (response.statusCode() != HttpURLConnection.HTTP_OK) {
          Door.refuse(exchange, response.statusCode(), "Trino no longer has that page");
          return;
        }
        response
            .headers()
            .map()
            .forEach(
                (name, values) -> {
                  if (Ascii.toLowerCase(name).startsWith("x-trino-")) {
                    exchange.getResponseHeaders().put(name, values);
                  }
                });
        answer(exchange, run, page, Reply.parse(response.body()));
      } catch (TrinoException stopped) {
        var unused = coordinator.call("DELETE", run.pages.lastEntry().getValue());
        if (exchange.getResponseCode() != -1) {
          // The client gets the cause when it asks again for the page that broke off.
          throw new IOException(stopped);
        }
        exchange.getResponseHeaders().clear();
        Door.send(
            exchange,
            HttpURLConnection.HTTP_OK,
            Reply.failure(id, stopped).encode(base(exchange), null));
        forgetSoon(run);
      }
    }
  }

  private void answer(HttpExchange exchange, Run run, long page, Reply reply) throws IOException {
    String next = reply.next();
    if (next == null) {
      run.query.warnings().forEach(reply::warn);
      forgetSoon(run);
    } else {
      run.pages.put(page + 1, next);
      run.pages.headMap(page).clear();
    }
    byte[] body =
        reply.encode(
            base(exchange),
            next == null ? null : "%s%s/%s/%d".formatted(base(exchange), PATH, run.id, page + 1));
    if (!reply.tells()) {
      Door.send(exchange, HttpURLConnection.HTTP_OK, body);
      return;
    }
    for (int sent = 0; sent < body.length; sent += PIECE_BYTES) {
      Writer writer = new Writer();
      try (HandOver piece = run.query.checking(() -> begin(run, reply, writer));
          writer) {
        if (sent == 0) {
          Door.sendHeaders(exchange, HttpURLConnection.HTTP_OK, body.length);
        }
        exchange.getResponseBody().write(body, sent, Math.min(PIECE_BYTES, body.length - sent));
        exchange.getResponseBody().flush();
      }
    }
  }

  /**
   * The label goes by the policy's sources, so it must be checked under the version that gave it.
   */
  private HandOver begin(Run run, Reply reply, Writer writer) {
    while (true) {
      Policy policy = engine.boundary().policy();
      HandOver begun =
          run.client
              .exit()
              .begin(run.query.zone(), run.query.ofReply(policy, reply.failed()), writer)
              .orThrow();
      if (engine.boundary().lastPolicy().version() == policy.version()) {
        return begun;
      }
      begun.close();
    }
  }

  /** Ends a write that a client does not read. An interrupt closes the socket under it. */
  private static final class Writer implements Consumer<HandOver>, AutoCloseable {
    private @Nullable Thread thread = Thread.currentThread();

    @Override
    public synchronized void accept(HandOver stuck) {
      if (thread != null) {
        thread.interrupt();
      }
    }

    @Override
    public synchronized void close() {
      thread = null;
    }
  }

  private void forgetSoon(Run run) {
    CompletableFuture.delayedExecutor(REPEATABLE.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> runs.invalidate(run.id));
  }

  private static String base(HttpExchange exchange) {
    InetSocketAddress local = exchange.getLocalAddress();
    return "https://"
        + Objects.requireNonNullElseGet(
            exchange.getRequestHeaders().getFirst("Host"),
            () -> HostAndPort.fromParts(local.getHostString(), local.getPort()));
  }
}
