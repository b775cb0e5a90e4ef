package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.query.wire.Labels;
import java.lang.reflect.InvocationTargetException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;

class QueryClientTest extends OnEngine {
  @Test
  void theLabelOfAResultOrAnErrorJoinsTheZoneThatAsked() throws SQLException {
    try (QueryClient app = client("app")) {
      try (Scope scope = enter("app")) {
        assertThat(
                app.query("SELECT id FROM members WHERE faith = ?", row -> row.getLong(1), "sikh"))
            .containsExactly(2L);
        assertThat(scope.zone().label()).isEqualTo(mesh.label("profile", "religion"));
      }
      try (Scope scope = enter("app")) {
        app.query("SELECT name FROM members", row -> row.getString(1));
        assertThat(scope.zone().label()).isEqualTo(mesh.label("profile"));
        assertThatThrownBy(() -> app.query("SELECT city::int FROM members", row -> 1))
            .hasMessageContaining("Oslo");
        assertThat(scope.zone().label()).isEqualTo(mesh.label("profile", "location"));
      }
      assertThatThrownBy(() -> app.query("SELECT 1", row -> 1))
          .isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void whatIsWrittenCarriesTheWritersLabel() throws SQLException {
    try (QueryClient app = client("app");
        Scope scope = enter("app", "religion")) {
      assertThat(app.update("INSERT INTO t_clicks VALUES (?, ?)", 1L, "/meeting")).isEqualTo(1);
      assertThatThrownBy(() -> app.update("INSERT INTO ads_picks VALUES (1)"))
          .isInstanceOf(BlockedException.class);
    }
    String read = "SELECT page FROM t_clicks WHERE id = 1";
    assertThat(ask("matchmaker", read)).containsExactly("/meeting");
    try (QueryClient ads = client("targeter");
        Scope scope = enter("targeter")) {
      assertThatThrownBy(() -> ads.query(read, row -> 1))
          .isInstanceOfSatisfying(
              BlockedException.class,
              e ->
                  assertThat(mesh.audit(e.auditId()))
                      .map(AuditEvent::destination)
                      .hasValue("targeter"));
      assertThat(scope.zone().label()).isEqualTo(Label.PUBLIC);
    }
  }

  @Test
  void aTighteningStopsRowsThatHaveReachedTheClientAlready() {
    List<String> seen = new ArrayList<>();
    try (QueryClient ads = client("targeter");
        Scope scope = enter("targeter")) {
      assertThatThrownBy(
              () ->
                  ads.stream(
                      "SELECT city FROM members",
                      row -> {
                        seen.add(row.getString(1));
                        mesh.apply(TIGHTER);
                      }))
          .isInstanceOf(BlockedException.class);
    }
    assertThat(seen).hasSize(1);
  }

  @Test
  void aServiceMustSendOneUndamagedLabel() throws SQLException {
    String labelled = Labels.attach(Label.PUBLIC, "SELECT name FROM members WHERE id = 1");
    try (Connection bare = source(Role.SERVICE, "app").getConnection()) {
      for (String sql :
          List.of(
              "SELECT 1", labelled.replace("*/", "A*/"), Labels.attach(Label.PUBLIC, labelled))) {
        assertThatThrownBy(() -> run(bare, sql)).hasMessageContaining("blocked");
      }
      assertThat(run(bare, labelled)).containsExactly("Ann");
      assertThat(run(bare, "SELECT typname FROM pg_type WHERE oid = 16")).containsExactly("bool");
      assertThatThrownBy(() -> run(bare, "SELECT name AS pg_type FROM members"))
          .hasMessageContaining("blocked");
    }
    assertThat(audit(AuditEvent.Kind.BLOCK, "query"))
        .map(AuditEvent::rule)
        .containsExactly("missing label", "damaged label", "damaged label", "missing label");
  }

  @Test
  void aNodeWithAnotherServicesCertificateIsSentNothing() {
    assertThatThrownBy(
            QueryClient.dataSource("app", addresses(), mesh.credentials(Role.SERVICE, "targeter"))
                ::getConnection)
        .hasMessageContaining("SSL");
  }

  @Test
  void connectsAgainThoughItsFirstConnectionWasLostWhileThePoolSetItUp() throws SQLException {
    List<Connection> opened = new CopyOnWriteArrayList<>();
    PGSimpleDataSource source =
        new PGSimpleDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            Connection connection = super.getConnection();
            opened.add(connection);
            return opened.size() == 1 ? lostWhenAskedForIsolation(connection) : connection;
          }
        };
    source.setUrl(source(Role.SERVICE, "app").getUrl());
    source.setUser("app");
    source.setOptions("-c default_transaction_isolation=serializable");
    try (QueryClient app = new QueryClient(mesh.enforcer("app"), "query", source);
        Scope scope = enter("app")) {
      assertThat(app.query("SELECT 7", row -> row.getInt(1))).containsExactly(7);
      assertThat(opened.get(1).getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
    }
  }

  private static Connection lostWhenAskedForIsolation(Connection connection) {
    return Reflection.newProxy(
        Connection.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("getTransactionIsolation")) {
            connection.close();
          }
          try {
            return method.invoke(connection, arguments);
          } catch (InvocationTargetException e) {
            throw e.getTargetException();
          }
        });
  }

  private static QueryClient client(String service) {
    return QueryClient.connect(mesh.enforcer(service), "query", addresses());
  }

  private static Scope enter(String service, String... categories) {
    return mesh.enforcer(service).enter("job", mesh.label(categories));
  }
}
