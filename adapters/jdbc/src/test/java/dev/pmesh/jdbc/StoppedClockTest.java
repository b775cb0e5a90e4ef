package dev.pmesh.jdbc;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.tls.Role;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A primary whose clock loses the time in which its keeper is frozen. */
class StoppedClockTest extends OnThreeCopies {
  @Test
  void aReplacedPrimaryIsNotReadThoughItsLeaseLooksNew() throws Exception {
    PostgresNode old = primary();
    site.write("UPDATE notes SET body = 'old' WHERE id = 1");
    site.admin(
        """
        CREATE OR REPLACE FUNCTION pmesh.millis(moment timestamptz) RETURNS bigint
        LANGUAGE sql SECURITY DEFINER AS $$
        SELECT least(floor(extract(epoch FROM moment) * 1000)::bigint, CASE
          WHEN current_setting('cluster_name') = '%s' THEN pg_sequence_last_value('pmesh.lease') - 100 END) $$"""
            .formatted(old.name()));
    try (GuardedDataSource running = guardOf(old);
        GuardedDataSource late = guardOf(old);
        Connection known = running.getConnection()) {
      assertThat(read(known)).containsExactly("old");
      site.closeGuard("app");

      String keeper = "" + requireNonNull(copies.get(old)).pid();
      assertThat(new ProcessBuilder("kill", "-STOP", keeper).start().waitFor()).isZero();
      Site.patiently().ignoreExceptions().until(() -> !primaryAmongOthers(old).isEmpty());
      Site.patiently()
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                site.reconnect();
                site.write("UPDATE notes SET body = 'new' WHERE id = 1");
              });

      assertThatThrownBy(() -> read(known)).hasMessageContaining("may have been replaced");
      assertThatThrownBy(() -> read(late.getConnection()))
          .hasMessageContaining("may have been replaced");
      assertThat(site.ask("app", READ).rows()).containsExactly("new");
    }
  }

  private List<String> primaryAmongOthers(PostgresNode old) throws SQLException {
    for (PostgresNode other : copies.keySet()) {
      try (Connection admin = other.admin()) {
        List<String> found = Site.run(admin, "SELECT 1 WHERE NOT pg_is_in_recovery()");
        if (!other.equals(old) && !found.isEmpty()) {
          return found;
        }
      }
    }
    return List.of();
  }

  /** As one that is cut off from the other copies. */
  private GuardedDataSource guardOf(PostgresNode only) {
    return new GuardedDataSource(
        site.mesh.enforcer("app"),
        Postgres.dataSource(List.of(only.address()), server.credentials(Role.SERVICE, "app")));
  }

  private List<String> read(Connection connection) throws SQLException {
    try (Scope zone = site.enter("app")) {
      return Site.run(connection, READ);
    }
  }
}
