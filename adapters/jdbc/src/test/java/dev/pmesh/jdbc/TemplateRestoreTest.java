package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.protocol.tls.Role;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A database that is made from a template has all the ids of that one's objects. */
class TemplateRestoreTest extends OnThreeCopies {
  @Test
  void aRunningGuardNoticesThatAnOlderCopyHasReplacedItsDatabase() throws SQLException {
    try (Connection operator = server.plain("postgres", Role.OPERATOR, "ops").getConnection()) {
      assertThat(site.ask("matcher", READ).label()).isEmpty();
      Site.run(operator, "ALTER DATABASE pmesh ALLOW_CONNECTIONS false");
      String end = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'pmesh'";
      Site.patiently().until(() -> Site.run(operator, end).isEmpty());
      Site.run(operator, "CREATE DATABASE saved TEMPLATE pmesh");
      Site.run(operator, "ALTER DATABASE pmesh ALLOW_CONNECTIONS true");
      assertThat(awaitRead().label()).isEmpty();
      site.write(Recovery.RAISE, "religion");
      site.source("app").renewRestoreToken();
      site.closeGuard("app");

      Site.run(operator, "DROP DATABASE pmesh WITH (FORCE)");
      Site.run(operator, "CREATE DATABASE pmesh TEMPLATE saved");
    }

    assertThat(awaitRead().label()).containsExactly("religion");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 1").rows())
        .containsExactly("Ann");
  }

  /** The keeper first has to connect again. */
  private Site.Answer awaitRead() {
    return Site.patiently()
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(
            () -> {
              site.reconnect();
              return site.ask("matcher", READ);
            },
            answer -> true);
  }
}
