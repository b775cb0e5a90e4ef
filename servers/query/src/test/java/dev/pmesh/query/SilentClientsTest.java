package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import java.lang.reflect.InvocationTargetException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;

/** A client that freezes or loses power does not keep others waiting for its locks. */
class SilentClientsTest extends OnEngine {
  @Test
  void serviceThatFreezesInAWriteLosesItsLocksButATransactionMayRest() throws Exception {
    AtomicBoolean armed = new AtomicBoolean();
    CompletableFuture<Boolean> frozen = new CompletableFuture<>();
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    PGSimpleDataSource source =
        beforeEachCommit(
            () -> {
              if (armed.get()) {
                frozen.complete(true);
                thaw.join();
              }
            });
    try (QueryClient app = new QueryClient(mesh.enforcer("app"), "query", source);
        Connection resting = connect("marketer");
        Scope scope = mesh.enforcer("app").enter("job")) {
      app.update("INSERT INTO t_clicks VALUES (1, ''), (2, '')");
      resting.setAutoCommit(false);
      run(resting, mark(2, "resting"));
      armed.set(true);
      FutureTask<Long> write =
          new FutureTask<>(
              () -> {
                try (Scope same = scope.zone().bind()) {
                  return app.update(mark(1, "frozen"));
                }
              });
      new Thread(write).start();
      try {
        await().atMost(PATIENCE).until(frozen::isDone);
        ask("marketer", "SET statement_timeout = 60000; " + mark(1, "healthy"));
      } finally {
        thaw.complete(true);
      }
      assertThatThrownBy(write::get).hasCauseInstanceOf(SQLException.class);
      resting.commit();
    }
    assertThat(direct("SELECT page FROM t_clicks WHERE id < 3 ORDER BY id"))
        .containsExactly("healthy", "resting");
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

  /** Once its pool is set up, a client makes a plain statement only to end a transaction. */
  private static PGSimpleDataSource beforeEachCommit(Runnable hook) {
    PGSimpleDataSource source =
        new PGSimpleDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            Connection connection = super.getConnection();
            return Reflection.newProxy(
                Connection.class,
                (proxy, method, arguments) -> {
                  if (method.getName().equals("createStatement") && !connection.getAutoCommit()) {
                    hook.run();
                  }
                  try {
                    return method.invoke(connection, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getTargetException();
                  }
                });
          }
        };
    source.setUrl(source(Role.SERVICE, "app").getUrl());
    source.setUser("app");
    return source;
  }
}
