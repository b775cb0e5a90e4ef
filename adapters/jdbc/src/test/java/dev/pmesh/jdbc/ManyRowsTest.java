package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.internal.guard.RelayedConnection;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Statements that see to the labels of many rows at once give each the same as one by one. */
class ManyRowsTest extends OnDatabase {
  private static final String FILL = "INSERT INTO notes (id) SELECT generate_series(%d, %d)";

  @Test
  void deleteLeavesEachKeyItsOwnLabel() throws SQLException {
    site.write(FILL.formatted(1, 300));
    site.write(FILL.formatted(301, 600), "religion");
    site.write("DELETE FROM notes WHERE id BETWEEN 1 AND 600", "clicks");
    site.write(FILL.formatted(-100, 200));

    site.write("DELETE FROM notes WHERE id BETWEEN -100 AND 200", "location");

    assertThat(site.labelOf("notes", -50)).containsExactly("location");
    assertThat(site.labelOf("notes", 150)).containsExactly("clicks", "location");
    assertThat(site.labelOf("notes", 300)).containsExactly("clicks");
    assertThat(site.labelOf("notes", 600)).containsExactly("clicks", "religion");
    assertThat(site.labelOf("notes", 601)).isEmpty();
    assertThat(site.admin("SELECT count(*) FROM pmesh.tombstones WHERE tbl > 0"))
        .containsExactly("701");
  }

  @Test
  void copyTakesInATombstoneThatCameWhileItRan() throws Exception {
    site.write("INSERT INTO ads_picks VALUES (1), (2), (3)");
    Future<?> copy;
    try (Connection holder = site.lock("INSERT INTO notes (id) VALUES (1)")) {
      copy =
          site.waiting(
              () ->
                  site.ask(
                      "matcher", "INSERT INTO notes (id) SELECT id FROM ads_picks ORDER BY id"));
      site.write("INSERT INTO notes (id) VALUES (2)", "religion");
      site.write("DELETE FROM notes WHERE id = 2");
    }
    copy.get();

    assertThat(site.admin("SELECT pmesh_label FROM notes ORDER BY id"))
        .map(text -> StoredLabel.parse(text).label().covers(site.mesh.label("religion")))
        .containsExactly(false, true, false);
  }

  @Test
  void rangeThatReturnsItsOwnLabelsAlsoHasThoseOfRowsThatItDrops() throws SQLException {
    site.write(FILL.formatted(1, 3), "clicks");
    site.write("INSERT INTO notes (id, n) VALUES (4, 1)", "religion");
    site.write("INSERT INTO ads_picks SELECT generate_series(1, 4)");
    site.write("UPDATE ads_picks SET body = 'Oslo' WHERE id = 2", "location");
    String join =
        "SELECT id FROM notes JOIN ads_picks USING (id) WHERE id BETWEEN 1 AND ? AND n = 0";

    assertThat(site.ask("app", join, 1).label()).containsExactly("clicks");
    assertThat(site.ask("app", join, 3).label()).containsExactly("clicks", "location");
    assertThat(site.ask("app", join, 4).label()).containsExactly("clicks", "location", "religion");
  }

  /** In portions of two, ten rows take six round trips, and their labels one more. */
  @ParameterizedTest
  @CsvSource({"1, 2", "300, 7"})
  void engineFetchesASmallParallelAggregateWhole(int width, int roundTrips) throws SQLException {
    site.write(
        "INSERT INTO notes (id, n) SELECT i, i % 10 FROM generate_series(1, 5000) i", "clicks");
    site.admin("ANALYZE notes");
    for (String cost : List.of("parallel_setup_cost", "min_parallel_table_scan_size")) {
      site.admin("ALTER DATABASE " + site.database + " SET " + cost + " = 0");
    }
    Connection engine = site.connection("ads");
    engine.unwrap(RelayedConnection.class).setLongestRest(Duration.ofMinutes(1));
    engine.setAutoCommit(false);
    try (Scope zone = site.enter("ads");
        PreparedStatement sums =
            engine.prepareStatement(
                "SELECT n, count(*), repeat('x', ?) FROM notes GROUP BY n ORDER BY n DESC")) {
      sums.setFetchSize(2);
      sums.setInt(1, width);
      sums.execute();
      try (Traffic traffic = new Traffic()) {
        List<String> rows = Site.rows(sums.executeQuery());

        assertThat(rows).hasSize(10).startsWith("9|500|" + "x".repeat(width));
        assertThat(traffic.roundTrips()).isEqualTo(roundTrips);
        assertThat(site.zoneLabel()).containsExactly("clicks");
      }
    }
  }
}
