package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pool of one connection, so that each borrower gets what the last one left. */
class PooledConnectionTest extends OnDatabase {
  private static final String IDS = "SELECT id FROM notes ORDER BY 1";
  private static final String MIDNIGHT = "SELECT timestamptz '2020-01-01 00:00Z'::text";

  @Test
  void settingsLastForOneLoan() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.write("INSERT INTO notes (id) VALUES (2)", "religion");
    try (HikariDataSource pool = pool();
        Scope zone = site.enter("app")) {
      List<String> midnight;
      try (Connection first = pool.getConnection()) {
        midnight = Site.run(first, MIDNIGHT);
        GuardedConnection guarded = first.unwrap(GuardedConnection.class);
        guarded.setReader("ads");
        guarded.setPermittedRowsOnly(true);
        guarded.setTimeZone("Pacific/Chatham");
        first.clearWarnings();
        first.setAutoCommit(false);
        first.rollback();
        assertThat(Site.run(first, IDS)).containsExactly("1");
        assertThat(Site.run(first, MIDNIGHT)).isNotEqualTo(midnight);
      }
      try (Connection next = pool.getConnection()) {
        assertThat(Site.run(next, IDS)).containsExactly("1", "2");
        assertThat(Site.run(next, MIDNIGHT)).isEqualTo(midnight);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "metadata", "another zone"})
  void timeZoneEndsWithTheLoanForAStatementThatThePoolKeeps(String undone) throws SQLException {
    Connection app = site.connection("app");
    GuardedConnection guarded = app.unwrap(GuardedConnection.class);
    try (Scope zone = site.enter("app");
        PreparedStatement kept = app.prepareStatement(MIDNIGHT)) {
      List<String> midnight = Site.rows(kept.executeQuery());
      guarded.setTimeZone("Pacific/Chatham");
      assertThat(Site.rows(kept.executeQuery())).isNotEqualTo(midnight);
      app.endRequest();
      app.setAutoCommit(false);
      if (undone.equals("another zone")) {
        guarded.setTimeZone("Asia/Kathmandu");
      } else if (undone.equals("metadata")) {
        app.getMetaData().getSchemas().close();
        assertThat(Site.run(app, MIDNIGHT)).isEqualTo(midnight);
      }
      app.rollback();
      assertThat(Site.rows(kept.executeQuery())).isEqualTo(midnight);
    }
  }

  @Test
  void transactionThatThePoolDoesNotKnowOfEndsWithTheLoan() throws SQLException {
    try (HikariDataSource pool = pool();
        Scope zone = site.enter("app")) {
      try (Connection first = pool.getConnection()) {
        Site.run(first, "BEGIN");
        Site.run(first, "INSERT INTO notes (id) VALUES (1)");
      }
      try (Connection next = pool.getConnection()) {
        Site.run(next, "INSERT INTO notes (id) VALUES (2)");
      }
      assertThat(site.admin(IDS)).containsExactly("2");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"failed", "written", "read-only"})
  void workThatThePoolDidNotSeeIsUndoneAndTheNextBorrowersIsStored(String left)
      throws SQLException {
    try (HikariDataSource pool = pool();
        Scope zone = site.enter("app")) {
      try (Connection first = pool.getConnection()) {
        first.setAutoCommit(false);
        first.setReadOnly(left.equals("read-only"));
        GuardedConnection guarded = first.unwrap(GuardedConnection.class);
        switch (left) {
          case "failed" -> assertFails("22012", () -> Site.run(guarded, "SELECT 1 / 0"));
          case "written" -> Site.run(guarded, "INSERT INTO notes (id) VALUES (1)");
          default -> guarded.setTimeZone("Pacific/Chatham");
        }
      }
      try (Connection next = pool.getConnection()) {
        Site.run(next, "INSERT INTO notes (id) VALUES (2)");
      }
      assertThat(site.admin(IDS)).containsExactly("2");
    }
  }

  @Test
  void leavingAutoCommitModeCommitsNothing() throws SQLException {
    Connection app = site.connection("app");
    site.write("BEGIN");
    site.write("INSERT INTO notes (id) VALUES (1)");
    app.setAutoCommit(false);
    app.rollback();
    site.write("INSERT INTO notes (id) VALUES (2)");
    app.setAutoCommit(true);
    assertThat(site.admin(IDS)).containsExactly("2");
  }

  @Test
  void requestBoundariesEndALoanToo() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (2)", "religion");
    Connection ads = site.connection("ads");
    ads.unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertThat(site.ask("ads", IDS).rows()).isEmpty();
    ads.endRequest();
    assertBlocked(() -> site.ask("ads", IDS));
  }

  @Test
  void serverGivesUpOnASilentClientWhateverItsOwnSettings() throws SQLException {
    site.admin("ALTER DATABASE " + site.database + " SET tcp_user_timeout = 0");
    try (Connection physical = site.plain(Role.SERVICE, "app").getConnection();
        GuardedDataSource guarded =
            new GuardedDataSource(
                site.mesh.enforcer("app"),
                Reflection.newProxy(DataSource.class, (source, method, none) -> physical));
        Connection guard = guarded.getConnection()) {
      // The server answers from the socket itself.
      assertThat(Site.run(physical, "SHOW tcp_user_timeout")).containsExactly("10000");
    }
  }

  @Test
  void clientInfoIsRefusedWithItsCure() {
    assertThatThrownBy(() -> site.connection("app").setClientInfo("ApplicationName", "shop"))
        .hasMessageContaining("ApplicationName in the JDBC URL");
  }

  private HikariDataSource pool() {
    HikariConfig config = new HikariConfig();
    config.setDataSource(site.source("app"));
    config.setMaximumPoolSize(1);
    config.setConnectionTestQuery("SELECT 1");
    return new HikariDataSource(config);
  }
}
