package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Enforcer;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.util.PGInterval;
import org.postgresql.util.PGobject;

/** What a client is told besides rows, and what its own decisions tell. */
class OutcomesTest extends OnEngine {
  @Test
  void whatIsOnlyUnsupportedIsNotCalledBlocked() {
    for (String sql :
        List.of(
            "DECLARE c CURSOR WITH HOLD FOR SELECT 1",
            "CREATE VIEW v AS SELECT 1",
            "CREATE TEMP TABLE t (id int)",
            "LISTEN news",
            "VACUUM")) {
      assertThatThrownBy(() -> ask("visitor", sql))
          .as(sql)
          .hasFieldOrPropertyWithValue("SQLState", "42000");
    }
    for (String sql : List.of("CREATE TABLE t_new AS SELECT 1 a", "DELETE FROM t_notes")) {
      assertThatThrownBy(() -> ask("visitor", sql))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
    }
  }

  @Test
  void omissionComesWithANoticeUnlessTheClientWantsNone() throws SQLException {
    try (QueryClient app = app();
        Scope zone = enter("religion")) {
      app.update("INSERT INTO t_clicks VALUES (1, '/meeting')");
    }
    try (Connection ads = connect("marketer");
        Statement statement = ads.createStatement()) {
      statement.execute("SET pmesh.permitted_rows = on; SET client_min_messages TO warning");
      statement.executeQuery("SELECT count(*) FROM t_clicks");
      assertThat((Throwable) statement.getWarnings()).hasMessageContaining("t_clicks");
      statement.executeQuery("SELECT count(*) FROM members");
      assertThat((Throwable) statement.getWarnings()).isNull();
      statement.execute("SET client_min_messages TO error");
      statement.executeQuery("SELECT count(*) FROM t_clicks");
      assertThat((Throwable) statement.getWarnings()).isNull();
    }
  }

  @Test
  void streamedWriteEndsUnderWhatItsHandlerHasRead() throws SQLException {
    String pick = "INSERT INTO ads_picks VALUES (?) RETURNING id";
    Label religion = mesh.label("religion");
    try (QueryClient app = app()) {
      try (Scope scope = enter()) {
        app.stream(pick, row -> {}, 1L);
        assertThatThrownBy(() -> app.stream(pick, row -> scope.zone().join(religion, "test"), 2L))
            .isInstanceOf(BlockedException.class);
      }
      try (Scope scope = enter()) {
        QueryClient.RowHandler undo =
            row -> {
              scope.zone().join(religion, "test");
              throw new SQLException("not wanted");
            };
        assertThatThrownBy(() -> app.stream("INSERT INTO t_clicks VALUES (7) RETURNING id", undo))
            .hasMessage("not wanted")
            .hasNoSuppressedExceptions();
      }
    }
    assertThat(ask("marketer", "SELECT id FROM ads_picks")).containsExactly("1");
    assertThat(ask("marketer", "SELECT id FROM t_clicks WHERE id = 8")).isEmpty();
    assertThatThrownBy(() -> ask("marketer", "SELECT id FROM t_clicks WHERE id = 7"))
        .hasFieldOrPropertyWithValue("SQLState", "42501");
  }

  @Test
  void whatWouldOutlastACallIsRefused() throws SQLException {
    try (QueryClient app = app();
        Scope scope = enter()) {
      for (String sql :
          List.of(
              "BEGIN",
              "/**/ start transaction",
              "SET pmesh.permitted_rows = on",
              "SELECT 1; BEGIN")) {
        assertThatThrownBy(() -> app.update(sql))
            .as(sql)
            .hasFieldOrPropertyWithValue("SQLState", "42000");
      }
      assertThat(app.update("INSERT INTO t_clicks VALUES (20, {d '2020-01-02'}::text)")).isOne();
    }
    assertThat(direct("SELECT page FROM t_clicks WHERE id = 20")).containsExactly("2020-01-02");
  }

  @Test
  void writeWhoseAnswerTheClientRefusesIsUndone() throws Exception {
    String count = "UPDATE t_clicks SET page = page || '+' WHERE id = 30";
    Enforcer own = mesh.newEnforcer("app");
    try (QueryClient app = QueryClient.connect(own, "query", addresses());
        Scope scope = own.enter("job");
        Connection holder = warehouse.admin()) {
      app.update("INSERT INTO t_clicks VALUES (30, 'n')");
      app.update(count);
      holder.setAutoCommit(false);
      run(holder, "SELECT FROM t_clicks WHERE id = 30 FOR UPDATE");
      FutureTask<Long> write =
          new FutureTask<>(
              () -> {
                try (Scope same = scope.zone().bind()) {
                  return app.update(count);
                }
              });
      new Thread(write).start();
      await()
          .atMost(PATIENCE)
          .until(() -> !direct("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
      // The engine keeps its lease.
      own.close();
      holder.rollback();
      assertThatThrownBy(write::get).hasCauseInstanceOf(RefusedException.class);
    }
    assertThat(direct("SELECT page FROM t_clicks WHERE id = 30")).containsExactly("n+");
  }

  @Test
  void rowsOfOneUpdateKeepTheirOwnLabels() throws SQLException {
    try (QueryClient app = app()) {
      try (Scope scope = enter("religion")) {
        app.update("INSERT INTO t_clicks VALUES (40)");
      }
      try (Scope scope = enter()) {
        app.update("INSERT INTO t_clicks VALUES (41)");
        assertThat(
                app.query(
                    "UPDATE t_clicks SET page = 'p' WHERE id IN (40, 41) RETURNING page",
                    row -> row.getString(1)))
            .containsExactly("p", "p");
        assertThat(scope.zone().label()).isEqualTo(mesh.label("religion"));
      }
    }
    assertThat(ask("marketer", "SELECT page FROM t_clicks WHERE id = 41")).containsExactly("p");
  }

  @Test
  void rowsOfACommittedWriteAreWithheldAndNotRefused() throws SQLException {
    String insert = "INSERT INTO t_clicks VALUES (50), (51) RETURNING id";
    try (QueryClient app = app();
        Scope scope = enter()) {
      assertThatThrownBy(
              () ->
                  app.query(
                      insert,
                      row -> {
                        mesh.dropLeases();
                        return 1;
                      }))
          .hasFieldOrPropertyWithValue("SQLState", "PM100");
    }
    assertThat(direct("SELECT id FROM t_clicks WHERE id IN (50, 51)")).hasSize(2);
  }

  @Test
  void writeGivesAllItsRowsWhateverTheSourcesFetchSize() throws SQLException {
    PGSimpleDataSource source = source(Role.SERVICE, "app");
    source.setDefaultRowFetchSize(2);
    String insert = "INSERT INTO t_clicks SELECT generate_series(60, 64) RETURNING id";
    try (QueryClient app = new QueryClient(mesh.enforcer("app"), "query", source);
        Scope scope = enter()) {
      assertThat(app.query(insert, row -> row.getInt(1))).containsExactly(60, 61, 62, 63, 64);
    }
  }

  @Test
  void failureToReadTheRowsOfAWriteSaysThatItWasCommitted() throws SQLException {
    String insert = "INSERT INTO t_clicks VALUES (70, 'text') RETURNING page";
    try (QueryClient app = app();
        Scope scope = enter()) {
      assertThatThrownBy(() -> app.query(insert, row -> row.getInt(1)))
          .hasFieldOrPropertyWithValue("SQLState", "PM100")
          .hasCauseInstanceOf(SQLException.class);
    }
    assertThat(direct("SELECT page FROM t_clicks WHERE id = 70")).containsExactly("text");
  }

  @Test
  void driverOfAServiceCanLookUpTypes() throws SQLException {
    PGInterval day = new PGInterval("1 day");
    PGobject host = new PGobject();
    host.setType("inet");
    host.setValue("127.0.0.1");
    String insert = "INSERT INTO t_clicks VALUES (80, '1 day') RETURNING page::interval";
    try (QueryClient app = app();
        Scope scope = enter()) {
      assertThat(app.query(insert, row -> row.getObject(1))).containsExactly(day);
      assertThat(
              app.query(
                  "SELECT ARRAY[?::interval]",
                  row -> ((Object[]) row.getArray(1).getArray())[0],
                  day))
          .containsExactly(day);
      assertThat(app.query("SELECT ?::inet", row -> row.getString(1), host))
          .containsExactly("127.0.0.1");
    }
  }

  @Test
  void lookUpOfATypeDoesNotHideTheLabelOfTheRowsThatFollow() {
    List<Object> seen = new ArrayList<>();
    String query = "SELECT length(city) * interval '1 day' FROM members";
    try (QueryClient ads = QueryClient.connect(mesh.enforcer("targeter"), "query", addresses());
        Scope scope = mesh.enforcer("targeter").enter("job")) {
      assertThatThrownBy(
              () ->
                  ads.stream(
                      query,
                      row -> {
                        seen.add(row.getObject(1));
                        mesh.apply(TIGHTER);
                      }))
          .isInstanceOf(BlockedException.class);
    }
    assertThat(seen).hasSize(1);
  }

  private static QueryClient app() {
    return QueryClient.connect(mesh.enforcer("app"), "query", addresses());
  }

  private static Scope enter(String... categories) {
    return mesh.enforcer("app").enter("job", mesh.label(categories));
  }
}
