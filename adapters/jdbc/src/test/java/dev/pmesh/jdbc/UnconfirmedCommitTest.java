package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Futures;
import com.zaxxer.hikari.HikariDataSource;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits on a primary whose standby is away. */
class UnconfirmedCommitTest {
  private static final String INSERT = "INSERT INTO notes (id) VALUES (7)";
  private static final String IN_A_TRANSACTION = INSERT + ", (9)";
  private static final String LOOKUP = "SELECT id FROM notes WHERE id = 7";

  private final Server server = Server.single();
  private Site site;

  @BeforeEach
  void open() throws SQLException {
    site = new Site(server);
    site.admin("ALTER ROLE \"service:matcher\" SET synchronous_commit = local");
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.ask("matcher", "INSERT INTO notes (id) VALUES (2)");
    expectStandby("away");
    site.awaitSynchronousStandbyWanted();
  }

  @AfterEach
  void close() throws Exception {
    try (server) {
      expectStandby("");
      site.close();
    }
  }

  @Test
  void rolesSettingDoesNotEndTheWait() throws Exception {
    Future<Site.Answer> write = site.inBackground(() -> site.ask("matcher", INSERT));
    Site.patiently().until(() -> write.isDone() || commitWaits());
    assertThat(write).isNotDone();
    expectStandby("");
    assertThat(write.get().rows()).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {INSERT, IN_A_TRANSACTION})
  void writeThatTimedOutIsHiddenUntilItIsConfirmed(String insert) throws SQLException {
    try (HikariDataSource pool = new HikariDataSource()) {
      pool.setDataSource(site.source("app"));
      pool.setMaximumPoolSize(1);
      try (Connection connection = pool.getConnection();
          Scope zone = site.enter("app");
          Statement write = connection.createStatement()) {
        write.setQueryTimeout(3);
        OnDatabase.assertFails("40003", () -> write.execute(insert));
      }
      try (Connection next = pool.getConnection();
          Scope zone = site.enter("app")) {
        assertThat(Site.run(next, LOOKUP)).isEmpty();
      }
    }
    assertHiddenUntilConfirmed();
  }

  @ParameterizedTest
  @ValueSource(strings = {INSERT, IN_A_TRANSACTION})
  void soIsOneThatWasCancelled(String insert) throws SQLException {
    try (Statement write = site.connection("app").createStatement()) {
      Future<SQLException> failure =
          site.inBackground(
              () -> {
                try (Scope zone = site.enter("app")) {
                  return catchThrowableOfType(SQLException.class, () -> write.execute(insert));
                }
              });
      Site.patiently().until(this::commitWaits);
      write.cancel();
      assertThat(Futures.getUnchecked(failure).getSQLState()).isEqualTo("40003");
    }
    assertHiddenUntilConfirmed();
  }

  /** An operator has cut the first try's wait short, so each retry finds nothing left to do. */
  @Test
  void noRetryIsAcknowledgedWithoutTheStandby() throws SQLException {
    cutAWaitShort();

    String retry = INSERT + " ON CONFLICT (id) DO NOTHING";
    for (String sql :
        List.of(
            INSERT,
            retry,
            "UPDATE notes SET n = 1 WHERE id = 7 AND n = 5",
            "DELETE FROM notes WHERE n = 5")) {
      assertUnconfirmed(write -> write.executeUpdate(sql));
    }
    assertUnconfirmed(
        write -> {
          write.addBatch(retry);
          write.executeBatch();
        });
    assertUnconfirmed(
        write -> {
          write.execute("BEGIN");
          assertThat(write.executeUpdate(retry)).isZero();
          write.execute("COMMIT");
        });

    site.closeGuard("app");
    expectStandby("");
    assertThat(site.write("UPDATE notes SET n = 1 WHERE n = 5").rows()).containsExactly("0");
    assertThat(site.write("DELETE FROM notes WHERE n = 5").rows()).containsExactly("0");
  }

  @Test
  void aWriteWhoseWaitAnOperatorHasEndedIsHiddenToo() throws SQLException {
    cutAWaitShort();
    List<String> rows = site.ask("matcher", LOOKUP).rows();
    ExpectedFailure.of("cancelled-write-shows", () -> assertThat(rows).isEmpty());
  }

  private void cutAWaitShort() throws SQLException {
    Future<Site.Answer> first = site.inBackground(() -> site.write(INSERT));
    Site.patiently().until(this::commitWaits);
    site.admin("SELECT pg_cancel_backend(pid)" + Site.WAITING_COMMITS);
    assertThatThrownBy(first::get).hasMessageContaining("did not confirm");
  }

  private interface Use {
    void on(Statement statement) throws SQLException;
  }

  /** Through a new guard, as one that has left a commit waiting refuses further writes. */
  private void assertUnconfirmed(Use use) throws SQLException {
    site.closeGuard("app");
    assertThat(site.write(LOOKUP).rows()).hasSize(1);
    try (Scope zone = site.enter("app");
        Statement write = site.connection("app").createStatement()) {
      write.setQueryTimeout(1);
      OnDatabase.assertFails("40003", () -> use.on(write));
    }
  }

  private void assertHiddenUntilConfirmed() throws SQLException {
    assertThat(site.ask("matcher", LOOKUP).rows()).isEmpty();
    String other = "INSERT INTO notes (id) VALUES (8)";
    OnDatabase.assertFails("53000", () -> site.write(other));

    expectStandby("");
    Site.patiently().pollInSameThread().until(() -> !site.ask("matcher", LOOKUP).rows().isEmpty());
    Site.patiently()
        .pollInSameThread()
        .ignoreExceptions()
        .until(() -> site.write(other).rows().equals(List.of("1")));
  }

  private boolean commitWaits() throws SQLException {
    return !site.admin("SELECT 1" + Site.WAITING_COMMITS).isEmpty();
  }

  private void expectStandby(String name) throws SQLException {
    site.admin("ALTER SYSTEM SET synchronous_standby_names = '" + name + "'");
    site.admin("SELECT pg_reload_conf()");
  }
}
