package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.internal.store.Control;
import dev.pmesh.jdbc.internal.store.HighWater;
import dev.pmesh.policy.Label;
import dev.pmesh.stores.postgres.PostgresNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No transaction holds a table's row of {@code pmesh.tables} against another for long. */
class HeldLabelsTest {
  private static final String WAITING = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @Test
  void insertThatRaisesItsTablesLabelDoesNotWaitForAnOperatorsLoad() throws Exception {
    String insert = "INSERT INTO notes (id) VALUES (2)";
    try (Server server = Server.single();
        Site site = new Site(server)) {
      // The load raises the table's floor, because that has a tombstone.
      site.write("INSERT INTO notes (id) VALUES (1)", "location");
      site.write("DELETE FROM notes WHERE id = 1", "location");
      try (Connection load = site.lock("INSERT INTO notes (id, pmesh_label) VALUES (900, '-')")) {
        site.write(insert, "religion");
        load.commit();
      }
      assertThat(site.labelOf("notes", 900)).containsExactly("location");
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
