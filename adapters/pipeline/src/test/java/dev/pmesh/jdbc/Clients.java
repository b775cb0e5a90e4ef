package dev.pmesh.jdbc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.tls.Role;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.jspecify.annotations.Nullable;

/** The clients of a site's services, and short ways to ask them. */
final class Clients implements AutoCloseable {
  static final String READ = "SELECT body FROM notes WHERE id = ?";
  static final String PUT =
      "INSERT INTO notes (id, body) VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET body = excluded.body";

  private final Site site;
  private final Map<String, SqlClient> clients = new ConcurrentHashMap<>();

  Clients(Site site) {
    this.site = site;
  }

  /** With a pool of one, which {@link #holdPool} can take. */
  SqlClient.Builder builder(String service) {
    return SqlClient.newBuilder(site.plain(Role.SERVICE, service))
        .poolSize(1)
        .timeout(Duration.ofMinutes(1));
  }

  void use(String service, SqlClient.Builder builder) {
    clients.put(service, builder.build(site.mesh.enforcer(service)));
  }

  SqlClient of(String service) {
    return clients.computeIfAbsent(service, name -> builder(name).build(site.mesh.enforcer(name)));
  }

  /** Runs work in a new zone, and gives its result with the label that its continuation had. */
  CompletableFuture<Answer> in(
      String service, List<String> label, Function<SqlClient, CompletionStage<?>> work) {
    SqlClient client = of(service);
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    try (Scope task = apart();
        Scope scope = site.enter(service, label.toArray(String[]::new))) {
      var unused =
          work.apply(client)
              .whenComplete(
                  (result, failure) -> {
                    List<String> held = site.zoneLabel();
                    // The test's thread must not take the label into its next zone.
                    try (Scope none = apart()) {
                      if (failure != null) {
                        answer.completeExceptionally(failure);
                      } else {
                        Stream<?> rows =
                            result instanceof List<?> all ? all.stream() : Stream.of(result);
                        answer.complete(new Answer(rows.map(String::valueOf).toList(), held));
                      }
                    }
                  });
    }
    return answer;
  }

  private static Scope apart() {
    return Custody.NONE.resume(Custody.Tenure.CALLBACK);
  }

  CompletableFuture<Answer> ask(String service, String sql, @Nullable Object... values) {
    return in(service, List.of(), client -> client.query(sql, values));
  }

  CompletableFuture<Answer> put(long id, String body, String... label) {
    return in("app", List.of(label), client -> client.update(PUT, id, body));
  }

  /** Until the result is closed, only statements that are pipelined can finish. */
  AutoCloseable holdPool(String service) {
    Semaphore taken = new Semaphore(0);
    Semaphore free = new Semaphore(0);
    var unused =
        in(
            service,
            List.of(),
            client ->
                client.withConnection(
                    connection -> {
                      taken.release();
                      free.acquireUninterruptibly();
                      return true;
                    }));
    taken.acquireUninterruptibly();
    return free::release;
  }

  /**
   * Runs statements that must get by without the pool. On a busy machine one may pass a time limit
   * and rightly want it, so then the pool is let go, and all are tried again.
   */
  void piped(ThrowingRunnable statements) {
    AtomicInteger tries = new AtomicInteger();
    Site.patiently()
        .forever()
        .until(
            () -> {
              Future<Optional<Throwable>> run;
              boolean unaided = true;
              try (AutoCloseable held = holdPool("app")) {
                run = site.inBackground(() -> Optional.ofNullable(catchThrowable(statements::run)));
                try {
                  run.get(2L << tries.getAndIncrement(), TimeUnit.SECONDS);
                } catch (TimeoutException waitsForThePool) {
                  unaided = false;
                }
              }
              assertThat(run.get().orElse(null)).doesNotThrowAnyException();
              return unaided;
            });
  }

  static Throwable failureOf(CompletableFuture<?> answer) {
    Throwable thrown = catchThrowable(answer::get);
    assertThat(thrown).isInstanceOf(ExecutionException.class);
    return requireNonNull(thrown.getCause());
  }

  static String stateOf(CompletableFuture<?> answer) {
    assertThat(failureOf(answer)).isInstanceOf(SQLException.class);
    return ((SQLException) failureOf(answer)).getSQLState();
  }

  @Override
  public void close() {
    clients.values().forEach(SqlClient::close);
  }
}
