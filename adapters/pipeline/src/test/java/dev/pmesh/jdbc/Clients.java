package dev.pmesh.jdbc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import com.zaxxer.hikari.HikariPoolMXBean;
import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.Site.Answer;
import dev.pmesh.jdbc.internal.guard.Guard;
import dev.pmesh.jdbc.internal.store.Database;
import dev.pmesh.jdbc.internal.store.ServerClock;
import dev.pmesh.pipeline.SqlClient;
import dev.pmesh.protocol.HolderClock;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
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
   * Runs statements, one at a time, that must get by without the pool. They are tried again only if
   * a time limit may have passed: a write's own, which ends the guard's sample of the server's
   * clock, that sample's, or the one for which the guard knows the primary. The announcement of the
   * first primary also ends that, whenever it arrives.
   */
  void piped(ThrowingRunnable statements) throws Exception {
    Database database = field("sender.guard", Guard.class).database();
    ServerClock clock = database.clock();
    try (Connection operator = site.operator()) {
      clock.sampled(operator);
    }
    ServerClock.Time before = clock.at(0);
    Long knownSince =
        FieldSupport.extraction().fieldValue("takeovers.reading.sinceNanos", Long.class, database);
    Optional<Boolean> excused =
        run(
            statements,
            () ->
                !clock.hasSample()
                    || !clock.at(0).equals(before)
                    || database.current() == null
                    || knownSince == null
                    || HolderClock.nanos() - knownSince >= TimeUnit.SECONDS.toNanos(4));
    if (excused.isPresent()) {
      assertThat(excused.get()).as("a time limit explains the wish for the pool").isTrue();
      pipedInTheEnd(statements);
    }
  }

  /**
   * The same for statements that may also wait 50 ms for each other's locks, or meet the end of a
   * connection or of a primary's term. No client can tell those, so any try may want the pool.
   */
  void pipedInTheEnd(ThrowingRunnable statements) {
    Site.patiently().forever().until(() -> run(statements, () -> true).isEmpty());
  }

  /** Runs them with the pool held. If one waits for that, it asks why, and lets the pool go. */
  private Optional<Boolean> run(ThrowingRunnable statements, BooleanSupplier excuse)
      throws Exception {
    Queue<?> waiting = field("sender.pool.threads", ThreadPoolExecutor.class).getQueue();
    Future<Optional<Throwable>> run;
    Optional<Boolean> excused;
    try (AutoCloseable held = holdPool("app")) {
      run = site.inBackground(() -> Optional.ofNullable(catchThrowable(statements::run)));
      Site.patiently().forever().until(() -> run.isDone() || !waiting.isEmpty());
      excused = run.isDone() ? Optional.empty() : Optional.of(excuse.getAsBoolean());
    }
    assertThat(run.get().orElse(null)).doesNotThrowAnyException();
    return excused;
  }

  HikariPoolMXBean poolOfApp() {
    return field("sender.pool.connections", HikariDataSource.class).getHikariPoolMXBean();
  }

  private <T> T field(String path, Class<T> type) {
    return FieldSupport.extraction().fieldValue(path, type, of("app"));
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
