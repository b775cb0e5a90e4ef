package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.GuardedDataSource;
import dev.pmesh.jdbc.Postgres;
import dev.pmesh.jdbc.internal.guard.RelayedConnection;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;

/** A client or a node that freezes or loses power does not keep others waiting for its locks. */
class SilentClientsTest extends OnEngine {
  @Test
  void serviceThatFreezesInAWriteLosesItsLocksButATransactionMayRest() throws Exception {
    // Once its pool is set up, a client makes a plain statement only to end a transaction.
    Freezing source =
        new Freezing(
            source(Role.SERVICE, "app"),
            (method, arguments) -> method.getName().equals("createStatement"));
    try (QueryClient app = new QueryClient(mesh.enforcer("app"), "query", source);
        Connection resting = connect("marketer");
        Scope scope = mesh.enforcer("app").enter("job")) {
      app.update("INSERT INTO t_clicks VALUES (1, ''), (2, '')");
      resting.setAutoCommit(false);
      run(resting, mark(2, "resting"));
      source.armed.set(true);
      FutureTask<Long> write =
          new FutureTask<>(
              () -> {
                try (Scope same = scope.zone().bind()) {
                  return app.update(mark(1, "frozen"));
                }
              });
      new Thread(write).start();
      try {
        await().atMost(PATIENCE).until(source.frozen::isDone);
        ask("marketer", "SET statement_timeout = 60000; " + mark(1, "healthy"));
      } finally {
        source.thaw.complete(true);
      }
      assertThatThrownBy(write::get).hasCauseInstanceOf(SQLException.class);
      resting.commit();
    }
    assertThat(direct("SELECT page FROM t_clicks WHERE id < 3 ORDER BY id"))
        .containsExactly("healthy", "resting");
  }

  @Test
  void nodeThatFreezesInAWriteLosesItsLocksButATransactionMayRest() throws Exception {
    Freezing source =
        new Freezing(
            Postgres.dataSource(
                List.of(warehouse.address()), mesh.credentials(Role.SERVICE, "query")),
            (method, arguments) ->
                method.getName().equals("prepareStatement")
                    && ((String) arguments[0]).matches("(?i)\\s*commit\\s*"));
    ask("marketer", "INSERT INTO t_clicks VALUES (4, ''), (5, '')");
    try (QueryEngine node =
            QueryEngine.start(
                mesh.enforcer("query"),
                source,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                2);
        Connection client =
            QueryClient.dataSource(
                    "query",
                    List.of("127.0.0.1:" + node.port()),
                    mesh.credentials(Role.PLAIN, "marketer"))
                .getConnection();
        RawClient resting = new RawClient("marketer")) {
      resting.query(mark(5, "resting") + "; BEGIN");
      assertThat(resting.types()).isEqualTo("CCZ");
      source.armed.set(true);
      FutureTask<List<String>> write = new FutureTask<>(() -> run(client, mark(4, "frozen")));
      new Thread(write).start();
      try {
        await().atMost(PATIENCE).until(source.frozen::isDone);
        ask("marketer", "SET statement_timeout = 60000; " + mark(4, "healthy"));
      } finally {
        source.thaw.complete(true);
      }
      assertThatThrownBy(write::get).hasCauseInstanceOf(SQLException.class);
      resting.query("COMMIT");
      assertThat(resting.types()).isEqualTo("CZ");
    }
    assertThat(direct("SELECT page FROM t_clicks WHERE id IN (4, 5) ORDER BY id"))
        .containsExactly("healthy", "resting");
  }

  @Test
  void serverEndsATransactionThatARelayHasLeftForItsLongestRest() throws Exception {
    ask("marketer", "INSERT INTO t_clicks VALUES (6, '')");
    Enforcer query = mesh.enforcer("query");
    try (GuardedDataSource guard =
            new GuardedDataSource(
                query, Postgres.dataSource(List.of(warehouse.address()), query.credentials()));
        Connection relayed = guard.getConnection();
        Scope scope = query.gate().open(Label.PUBLIC, "marketer", null).bind()) {
      relayed.unwrap(RelayedConnection.class).setLongestRest(Duration.ofSeconds(5));
      relayed.setAutoCommit(false);
      run(relayed, mark(6, "frozen"));
      ask("marketer", "SET statement_timeout = 60000; " + mark(6, "healthy"));
      assertThatThrownBy(relayed::commit).isInstanceOf(SQLException.class);
    }
    assertThat(direct("SELECT page FROM t_clicks WHERE id = 6")).containsExactly("healthy");
  }

  @Test
  void clientThatLosesPowerBeforeItsAnswerLosesItsLocks() throws Exception {
    ask("marketer", "INSERT INTO t_clicks VALUES (3, '')");
    try (RawClient dead = new RawClient("marketer");
        Connection holder = warehouse.admin()) {
      holder.setAutoCommit(false);
      run(holder, "SELECT FROM t_clicks WHERE id = 3 FOR UPDATE");
      dead.query("BEGIN");
      dead.untilReady();
      dead.query(mark(3, "dead"));
      await()
          .atMost(PATIENCE)
          .until(() -> !direct("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
      dead.losePower();
      holder.rollback();
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  direct("SELECT 1 FROM pg_locks WHERE relation = 't_clicks'::regclass").isEmpty());
    }
    ask("marketer", mark(3, "healthy"));
    assertThat(direct("SELECT page FROM t_clicks WHERE id = 3")).containsExactly("healthy");
  }

  private static String mark(int id, String text) {
    return "UPDATE t_clicks SET page = page || '" + text + "' WHERE id = " + id;
  }

  /** Once armed, its connections stand still before some call in a transaction. */
  private static final class Freezing extends PGSimpleDataSource {
    final AtomicBoolean armed = new AtomicBoolean();
    final CompletableFuture<Boolean> frozen = new CompletableFuture<>();
    final CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    private final BiPredicate<Method, Object[]> call;

    Freezing(PGSimpleDataSource like, BiPredicate<Method, Object[]> call) {
      this.call = call;
      setUrl(like.getUrl());
      setUser(like.getUser());
    }

    @Override
    public Connection getConnection() throws SQLException {
      Connection connection = super.getConnection();
      return Reflection.newProxy(
          Connection.class,
          (proxy, method, arguments) -> {
            if (armed.get() && call.test(method, arguments) && !connection.getAutoCommit()) {
              frozen.complete(true);
              thaw.join();
            }
            try {
              return method.invoke(connection, arguments);
            } catch (InvocationTargetException e) {
              throw e.getTargetException();
            }
          });
    }
  }
}
