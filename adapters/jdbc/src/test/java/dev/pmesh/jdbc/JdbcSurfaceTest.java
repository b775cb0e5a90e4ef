package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import java.io.StringReader;
import java.sql.Array;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PgResultSet;

class JdbcSurfaceTest extends OnDatabase {
  @Test
  void tellsAPoolItsIsolationWithoutTheServer() throws SQLException {
    Connection connection = site.connection("ads");
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    Site.run(connection, "BEGIN ISOLATION LEVEL SERIALIZABLE");
    assertThat(connection.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
    Site.run(connection, "ROLLBACK");
    assertThat(connection.getTransactionIsolation())
        .isEqualTo(Connection.TRANSACTION_REPEATABLE_READ);

    try (Connection fresh = site.source("ads").getConnection()) {
      site.admin(
          "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
              + " WHERE datname = current_database() AND usename = 'service:ads'");
      assertThat(fresh.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      // The pool's own probe finds the break first, and the driver then counts as closed.
      assertThat(fresh.isValid(1)).isFalse();
      assertThat(fresh.getTransactionIsolation()).isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
    }
  }

  @Test
  void worksUnderHikari() throws SQLException {
    HikariConfig config = new HikariConfig();
    config.setDataSource(site.source("ads"));
    config.setMaximumPoolSize(1);
    config.setAutoCommit(false);
    try (HikariDataSource pool = new HikariDataSource(config)) {
      for (int id = 1; id <= 3; id++) {
        try (Scope zone = site.enter("ads");
            Connection connection = pool.getConnection()) {
          assertBlocked(() -> Site.run(connection, "SELECT faith FROM members"));
          Site.run(
              connection, "INSERT INTO ads_picks SELECT id, city FROM members WHERE id = ?", id);
          assertThat(connection.isWrapperFor(GuardedConnection.class)).isTrue();
          assertFails("42000", () -> connection.unwrap(PGConnection.class));
          if (id != 2) {
            connection.commit();
          }
        }
      }
    }
    assertThat(site.admin("SELECT id FROM ads_picks ORDER BY 1")).containsExactly("1", "3");
  }

  @Test
  void nothingLeadsToTheDriver() throws SQLException {
    Connection connection = site.connection("ads");
    try (Scope zone = site.enter("ads");
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT id, ARRAY[id] FROM members WHERE id = 1")) {
      rows.next();
      assertThat(rows.getStatement().getConnection()).isSameAs(connection);
      assertThat(connection.getMetaData().getConnection()).isSameAs(connection);
      assertThat(connection.getMetaData().getTables(null, null, null, null).getStatement())
          .isNull();
      assertThat(((Array) rows.getObject(2)).getResultSet().getStatement()).isNull();
      assertThat(connection.createArrayOf("int4", new Object[0]).getResultSet().getStatement())
          .isNull();
      assertThat(rows.getMetaData().getColumnCount()).isEqualTo(2);
      assertFails("42703", () -> rows.getString(3));
      assertFails("42703", () -> rows.getString("coalesce"));
      assertThatThrownBy(() -> site.source("ads").unwrap(PGSimpleDataSource.class))
          .isInstanceOf(SQLException.class);
      for (ThrowingCallable wayRound :
          List.<ThrowingCallable>of(
              () -> statement.unwrap(PGStatement.class),
              () -> rows.unwrap(PgResultSet.class),
              () -> rows.updateInt(1, 2),
              rows::refreshRow,
              () -> rows.getBlob(1),
              () -> rows.getObject(1, Blob.class),
              () -> connection.prepareCall("{call f()}"),
              () -> connection.setSchema("pmesh"),
              () -> connection.getMetaData().getIndexInfo(null, null, "members", false, true),
              () ->
                  connection.createStatement(
                      ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE))) {
        assertFails("42000", wayRound);
      }
    }
  }

  @Test
  void resultTaintsWhicheverZoneReadsItAndNeedsOne() throws SQLException {
    ResultSet rows;
    try (Scope zone = site.enter("matcher")) {
      rows = site.connection("matcher").createStatement().executeQuery("SELECT faith FROM members");
      rows.next();
    }
    assertThatThrownBy(() -> rows.getString(1)).isInstanceOf(RefusedException.class);
    try (Scope zone = site.enter("matcher")) {
      assertThat(rows.getString(1)).isEqualTo("quaker");
      assertThat(site.zoneLabel()).contains("religion");
    }
  }

  @Test
  void parameterKeepsTheLabelOfTheZoneThatSetIt() throws SQLException {
    PreparedStatement insert =
        site.connection("app").prepareStatement("INSERT INTO ads_picks (body, id) VALUES (?, ?)");
    try (Scope zone = site.enter("app")) {
      insert.setInt(2, 1);
    }
    try (Scope zone = site.enter("app", "religion")) {
      insert.setString(1, "sikh");
    }
    try (Scope zone = site.enter("app")) {
      assertBlocked(insert::executeUpdate);
    }
    try (Scope zone = site.enter("app")) {
      insert.setCharacterStream(1, new StringReader("plain text"), 5);
      assertThat(insert.executeUpdate()).isOne();
    }
    assertThat(site.admin("SELECT body FROM ads_picks")).containsExactly("plain");
  }

  @Test
  void tighteningStopsAStreamedResult() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1), (2), (3), (4), (5)", "location");
    Connection connection = site.connection("ads");
    connection.setAutoCommit(false);
    try (Scope zone = site.enter("ads");
        Statement statement = connection.createStatement()) {
      statement.setFetchSize(2);
      ResultSet failing = statement.executeQuery("SELECT 1 / (id - 4) FROM notes");
      assertThat(site.zoneLabel()).containsExactly("location");
      assertThat(List.of(failing.next(), failing.next())).containsOnly(true);
      assertFails("22012", failing::next);
      connection.rollback();
      ResultSet rows = statement.executeQuery("SELECT id FROM notes");
      assertThat(List.of(rows.next(), rows.next(), rows.next())).containsOnly(true);
      site.mesh.apply(Site.TIGHTER);
      assertBlocked(rows::next);
      assertBlocked(() -> rows.getInt(1));
    }
  }

  @Test
  void givesGeneratedKeysArraysAndDescriptions() throws SQLException {
    site.create("CREATE TABLE t_log (id serial PRIMARY KEY, body text)");
    Connection connection = site.connection("ads");
    try (Scope zone = site.enter("ads");
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO t_log (body) VALUES (?);", Statement.RETURN_GENERATED_KEYS);
        PreparedStatement query =
            connection.prepareStatement(
                "SELECT name, id FROM members WHERE id = ANY (?) ORDER BY 2")) {
      insert.setString(1, "x");
      assertThat(insert.executeUpdate()).isOne();
      assertThat(Site.rows(insert.getGeneratedKeys())).containsExactly("1");
      assertThat(insert.getMetaData()).isNull();
      assertThat(query.getMetaData().getColumnTypeName(2)).isEqualTo("int8");
      assertThat(query.getParameterMetaData().getParameterCount()).isOne();
      assertThat(query.getParameterMetaData().getParameterTypeName(1)).isEqualTo("_int8");
      query.setArray(1, connection.createArrayOf("int8", new Long[] {1L, 2L, 3L}));
      query.setMaxRows(2);
      assertThat(Site.rows(query.executeQuery())).containsExactly("Ann|1", "Bo|2");
    }
  }

  @Test
  void cancelEndsAWaitingStatement() throws Exception {
    try (Connection holder = site.operator();
        Statement statement = site.connection("app").createStatement();
        Scope zone = site.enter("app")) {
      holder.setAutoCommit(false);
      Site.run(holder, "LOCK members");
      CompletableFuture<Void> canceller =
          CompletableFuture.runAsync(
              () ->
                  await()
                      .atMost(Duration.ofSeconds(60))
                      .untilAsserted(
                          () -> {
                            assertThat(site.admin("SELECT 1 FROM pg_locks WHERE NOT granted"))
                                .isNotEmpty();
                            statement.cancel();
                          }));
      assertFails("57014", () -> statement.executeQuery("SELECT id FROM members"));
      canceller.get();
    }
  }
}
