package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mchange.v2.c3p0.DataSources;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.apache.commons.dbcp2.DataSourceConnectionFactory;
import org.apache.commons.dbcp2.PoolableConnectionFactory;
import org.apache.commons.dbcp2.PoolingDataSource;
import org.apache.commons.pool2.impl.GenericObjectPool;
import org.apache.tomcat.jdbc.pool.PoolProperties;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that pass from one zone to another, or through code in no zone. */
class HandedStatementTest extends OnDatabase {
  @Test
  void whatIsSetInNoZoneIsNotPublic() throws SQLException {
    Connection app = site.connection("app");
    PreparedStatement insert = app.prepareStatement("INSERT INTO ads_picks VALUES (?, ?)");
    PreparedStatement echo = app.prepareStatement("SELECT ?::text");
    insert.setInt(1, 1);
    insert.setString(2, "sikh");
    echo.setString(1, "sikh");
    assertNoZone(insert::addBatch);
    assertNoZone(() -> app.createStatement().addBatch("INSERT INTO ads_picks VALUES (1, 'sikh')"));
    try (Scope zone = site.enter("app")) {
      assertNoZone(insert::executeUpdate);
      assertNoZone(echo::executeQuery);
      insert.addBatch();
      assertNoZone(insert::executeBatch);
      insert.setInt(1, 1);
      insert.setString(2, "plain");
      assertThat(insert.executeUpdate()).isOne();
    }
    assertThat(site.admin("SELECT body FROM ads_picks")).containsExactly("plain");
  }

  @ParameterizedTest
  @ValueSource(strings = {"c3p0", "dbcp", "tomcat"})
  void aPoolsCachedStatementIsTheOwnOfEachZoneThatAsksForItsText(String kind) throws Exception {
    String text = "INSERT INTO ads_picks VALUES (?, 'plain')";
    DataSource pool = cachingPool(kind, site.source("app"));
    try {
      try (Scope zone = site.enter("app", "religion");
          Connection connection = pool.getConnection()) {
        connection.prepareStatement(text).close();
      }
      try (Connection connection = pool.getConnection()) {
        PreparedStatement told;
        try (Scope zone = site.enter("app", "religion")) {
          told = connection.prepareStatement("INSERT INTO ads_picks VALUES (2, 'sikh')");
        }
        try (Scope zone = site.enter("app");
            PreparedStatement cached = connection.prepareStatement(text)) {
          cached.setInt(1, 1);
          assertThat(cached.executeUpdate()).isOne();
          // c3p0 prepares on a thread of its own, in no zone.
          assertThat(FlowException.behind(catchThrowable(told::executeUpdate)))
              .isInstanceOf(kind.equals("c3p0") ? RefusedException.class : BlockedException.class);
        }
      }
    } finally {
      pool.getClass().getMethod("close").invoke(pool);
    }
    assertThat(site.admin("SELECT body FROM ads_picks")).containsExactly("plain");
  }

  /** A pool of one connection. */
  private static DataSource cachingPool(String kind, DataSource guarded) throws SQLException {
    if (kind.equals("c3p0")) {
      return DataSources.pooledDataSource(
          guarded,
          Map.of("maxStatements", 50, "initialPoolSize", 1, "minPoolSize", 1, "maxPoolSize", 1));
    }
    if (kind.equals("dbcp")) {
      var factory = new PoolableConnectionFactory(new DataSourceConnectionFactory(guarded), null);
      factory.setPoolStatements(true);
      var pool = new GenericObjectPool<>(factory);
      factory.setPool(pool);
      return new PoolingDataSource<>(pool);
    }
    var settings = new PoolProperties();
    settings.setDataSource(guarded);
    settings.setInitialSize(1);
    settings.setMaxActive(1);
    settings.setJdbcInterceptors("StatementCache");
    return new org.apache.tomcat.jdbc.pool.DataSource(settings);
  }

  @Test
  void textKeepsTheLabelOfTheZoneThatPutAValueInIt() throws SQLException {
    PreparedStatement told;
    PreparedStatement cached;
    try (Scope zone = site.enter("app", "religion")) {
      told = site.connection("app").prepareStatement("INSERT INTO ads_picks VALUES (?, 'sikh')");
      cached = site.connection("app").prepareStatement("INSERT INTO ads_picks (id) VALUES (?)");
    }
    try (Scope zone = site.enter("app")) {
      cached.setInt(1, 1);
      assertThat(cached.executeUpdate()).isOne();
      told.setInt(1, 2);
      assertBlocked(told::executeUpdate);
    }
  }

  @Test
  void aLiteralThatWasPreparedInNoZoneReachesNoTable() throws SQLException {
    Connection app = site.connection("app");
    PreparedStatement told = app.prepareStatement("INSERT INTO ads_picks VALUES (?, 'sikh')");
    PreparedStatement asked = app.prepareStatement("SELECT id FROM notes WHERE n = 7");
    PreparedStatement alive = app.prepareStatement("SELECT 1");
    try (Scope zone = site.enter("app")) {
      told.setInt(1, 1);
      assertNoZone(told::executeUpdate);
      told.addBatch();
      assertNoZone(told::executeBatch);
      assertThatThrownBy(asked::executeQuery).hasMessageContaining("prepare it in a zone");
      assertThat(Site.rows(alive.executeQuery())).containsExactly("1");
    }
    assertThat(site.admin("SELECT body FROM ads_picks")).isEmpty();
  }

  @Test
  void resultsAndCountsKeepTheLabelOfTheZoneThatAsked() throws SQLException {
    Statement query = site.connection("app").createStatement();
    Statement write = site.connection("app").createStatement();
    ResultSet rows;
    try (Scope zone = site.enter("app", "religion")) {
      rows = query.executeQuery("SELECT 'sikh'");
      write.execute("INSERT INTO notes (id) VALUES (1)");
    }
    assertNoZone(rows::next);
    assertNoZone(write::getUpdateCount);
    try (Scope zone = site.enter("app")) {
      assertThat(Site.rows(rows)).containsExactly("sikh");
      assertThat(site.zoneLabel()).containsExactly("religion");
    }
    try (Scope zone = site.enter("app")) {
      assertThat(write.getUpdateCount()).isOne();
      assertThat(site.zoneLabel()).containsExactly("religion");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoHeadingsAndSettings(boolean secret) throws Throwable {
    String pivot = "SELECT id, count(*) AS sikh FROM notes GROUP BY id";
    Statement query = site.connection("app").createStatement();
    PreparedStatement prepared;
    ResultSet rows;
    ResultSetMetaData columns;
    try (Scope zone = secret ? site.enter("app", "religion") : site.enter("app")) {
      query.setMaxRows(7);
      rows = query.executeQuery(pivot);
      columns = rows.getMetaData();
      prepared = site.connection("app").prepareStatement(pivot);
    }
    List<ThrowingCallable> reads =
        List.of(
            () -> rows.getMetaData().getColumnLabel(2),
            () -> columns.getColumnName(2),
            () -> rows.findColumn("sikh"),
            query::getMaxRows,
            () -> query.executeQuery("SELECT id FROM notes"),
            () -> prepared.getMetaData().getColumnLabel(2),
            () -> prepared.executeQuery().getMetaData().getColumnLabel(2));
    for (ThrowingCallable read : reads) {
      try (Scope zone = site.enter("app")) {
        read.call();
        assertThat(site.zoneLabel()).as("read " + reads.indexOf(read)).hasSize(secret ? 1 : 0);
      }
    }
    try (Scope zone = site.enter("app")) {
      assertThat(prepared.executeQuery().getMetaData().getColumnLabel(1)).isEqualTo("id");
      assertThat(site.zoneLabel()).isEmpty();
    }
  }

  @Test
  void onlyAQueryOfNoTableRunsInNoZone() throws SQLException {
    Connection ads = site.connection("ads");
    assertThat(Site.run(ads, "SELECT 1")).containsExactly("1");
    String tables = "SELECT table_name FROM information_schema.tables WHERE table_name = ?";
    assertThat(Site.run(ads, tables, "notes")).containsExactly("notes");
    assertFails("22012", () -> Site.run(ads, "SELECT 1 / 0"));
    assertNoZone(() -> Site.run(ads, "SELECT count(*) FROM notes"));
    assertNoZone(() -> Site.run(ads, "INSERT INTO notes (id) VALUES (1)"));

    PreparedStatement echo = ads.prepareStatement("SELECT ?::text");
    try (Scope zone = site.enter("ads", "location")) {
      echo.setString(1, "Oslo");
    }
    assertNoZone(echo::executeQuery);
  }

  @Test
  void errorWhoseLabelIsNotToBeHadIsRefused() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (5)", "religion");
    site.admin("ALTER TABLE notes ADD later text");
    assertThatThrownBy(() -> site.ask("ads", "INSERT INTO notes (id) VALUES (5)"))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("notes.later");
    assertThat(site.ask("ads", "INSERT INTO notes (id) VALUES (6)").rows()).containsExactly("1");
  }

  private static void assertNoZone(ThrowingCallable work) {
    assertThatThrownBy(work)
        .isInstanceOfSatisfying(
            RefusedException.class,
            refused -> assertThat(refused.reason()).isEqualTo(RefusedException.Reason.NO_ZONE));
  }
}
