package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.jdbc.internal.store.Control;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.local.postgres.PostgresNode;
import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Open bugs in which one transaction holds a table's row of {@code pmesh.tables} against another.
 */
class OpenWaitsTest {
  private static final String WAITING = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @Test
  void insertThatRaisesItsTablesLabelDoesNotWaitForAnOperatorsLoad() throws Exception {
    String insert = "INSERT INTO notes (id) VALUES (2)";
    try (Server server = Server.single();
        Site site = new Site(server)) {
      // The load locks that row because the table has a tombstone.
      site.write("INSERT INTO notes (id) VALUES (1)", "location");
      site.write("DELETE FROM notes WHERE id = 1", "location");
      SQLException failure;
      try (Connection load = site.lock("INSERT INTO notes (id, pmesh_label) VALUES (900, '-')");
          Scope zone = site.enter("app", "religion");
          Statement statement = site.connection("app").createStatement()) {
        statement.setQueryTimeout(2);
        failure = catchThrowableOfType(SQLException.class, () -> statement.execute(insert));
        load.rollback();
      }
      ExpectedFailure.of(
          "raise-waits-for-operators-load", () -> assertThat((Throwable) failure).isNull());
      assertThat(failure.getSQLState()).isEqualTo("57014");
      site.write(insert, "religion");
      assertThat(site.labelOf("notes", 2)).contains("religion");
    }
  }

  @Test
  void vouchPassesARaiseThatWaitsForADeadStandby() throws Exception {
    try (Server server = new Server()) {
      // Only the raise waits for the standby, so that the database can be set up without one.
      PostgresNode node =
          server.node("a").standbyNames(List.of("dead")).set("synchronous_commit", "local");
      node.create();
      server.start(node);
      try (Site site = new Site(server);
          Connection orphan = site.operator();
          Connection operator = site.operator()) {
        site.vouch();
        // A killed guard's raise: the control plane has it, and nothing will cancel its commit.
        String key =
            site.admin("SELECT key FROM pmesh.tables WHERE rel = 'notes'::regclass").get(0);
        Label label = site.mesh.label("religion");
        new HighWater(new Control(site.mesh.registry(), site.mesh::policy), site.database)
            .register(Map.of(key, label));
        Site.run(orphan, "SET synchronous_commit = on");
        String raise = "SELECT pmesh.raise(ARRAY[?], ARRAY[?], '{}', '{}')";
        var unused = site.inBackground(() -> Site.run(orphan, raise, key, StoredLabel.text(label)));
        Site.patiently().until(() -> !site.admin("SELECT 1" + WAITING).isEmpty());

        Site.run(operator, "SET lock_timeout = 200");
        SQLException failure =
            catchThrowableOfType(SQLException.class, () -> admitLoss(site, operator));
        site.admin("SELECT pg_terminate_backend(pid)" + WAITING);
        ExpectedFailure.of(
            "vouch-blocked-by-waiting-write", () -> assertThat((Throwable) failure).isNull());
        assertThat(failure.getSQLState()).isIn("55P03", "57014");

        Site.run(operator, "RESET lock_timeout");
        admitLoss(site, operator);
        List<String> floor = site.admin("SELECT floor FROM pmesh.tables WHERE key = '" + key + "'");
        assertThat(StoredLabel.parse(floor.get(0)).label()).isEqualTo(label);
      }
    }
  }

  private static void admitLoss(Site site, Connection operator) throws SQLException {
    Vouching.admitLoss(operator, site.mesh.registry(), site.mesh.policy(), "ops", record -> {});
  }
}
