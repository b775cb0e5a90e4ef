package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A column that got a sensitive one's values before enrolment needs a source of its own. */
class PrefilledColumnsTest extends OnOwnDatabase {
  private static final String POLICY = Site.POLICY + "  t_old: [profile]\n  t_open: []\n";

  @Test
  void itIsRefusedUntilItIsListedAndItsNeighboursAreNot() throws SQLException {
    asSuperuser(
        """
        SET ROLE shop; SET pmesh.operator = on;
        CREATE TABLE t_old AS SELECT id, city, faith AS x, upper(faith)::varchar(9) AS y, faith AS z FROM members;
        CREATE TABLE t_open AS SELECT id, city AS town, 'hello' AS greeting FROM members""");
    site.mesh.apply(POLICY + "  t_old.z: [religion]\n");

    enrol();

    for (String read : List.of("x FROM t_old", "y FROM t_old", "town FROM t_open")) {
      assertFails("55000", () -> site.ask("ads", "SELECT " + read));
    }
    assertThat(site.ask("ads", "SELECT id, city FROM t_old").rows()).hasSize(3);
    assertThat(site.ask("ads", "SELECT greeting FROM t_open").rows()).hasSize(3);

    site.mesh.apply(POLICY + "  t_old.z: [religion]\n  t_old.x: [religion]\n  t_open.town: []\n");

    assertBlocked(() -> site.ask("ads", "SELECT x FROM t_old"));
    assertThat(site.ask("matcher", "SELECT x FROM t_old").rows()).contains("quaker");
    assertThat(site.ask("ads", "SELECT town FROM t_open").rows()).contains("Oslo");
  }
}
