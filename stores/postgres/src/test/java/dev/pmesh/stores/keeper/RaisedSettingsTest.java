package dev.pmesh.stores.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** PostgreSQL lets no standby replay the log of a primary that has room for more than itself. */
class RaisedSettingsTest extends Failovers {
  private static final String BOTH =
      "SELECT current_setting('max_connections') || ' ' || current_setting('max_wal_senders')";

  @Test
  void standbysTakeUpThePrimarysValuesAndCanTakeOver() throws Exception {
    Node first = primary(nodes);
    for (Node standby : without(first)) {
      standby.keeper().stop();
    }
    run(first, "ALTER SYSTEM SET max_connections = 450");
    run(first, "ALTER SYSTEM SET max_wal_senders = 12");
    run(first, "SET synchronous_commit = local; COMMENT ON TABLE t IS 'the longest log'");
    first.keeper().stop();
    nodes.forEach(node -> node.keeper().start());
    assertThat(primary(nodes)).isEqualTo(first);

    eventually(() -> nodes.stream().allMatch(RaisedSettingsTest::hasBoth));
    awaitServing(nodes);
    write(nodes);
    Node last = primary(nodes);
    last.keeper().kill();
    write(without(last));
  }

  private static boolean hasBoth(Node node) {
    try {
      return run(node, BOTH).equals("450 12");
    } catch (SQLException restarting) {
      return false;
    }
  }
}
