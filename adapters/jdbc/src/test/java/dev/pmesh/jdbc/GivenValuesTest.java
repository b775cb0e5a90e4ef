package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Custody;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who gives a value to a column with a source holds data of that source. */
class GivenValuesTest extends OnDatabase {
  private static final String FAITH =
      "INSERT INTO members (id, city, faith) VALUES (%s, 'Oslo', 'jain')";
  private static final String OUTBOX = "INSERT INTO notes (id, body) VALUES (%s, 'jain')";

  @Test
  void laterWritesOfTheZoneHaveTheColumnsSource() throws SQLException {
    request(FAITH.formatted(7), OUTBOX.formatted(7));
    request("INSERT INTO members (id, city) VALUES (8, 'Oslo')", OUTBOX.formatted(8));

    assertBlocked(() -> site.ask("ads", "SELECT body FROM notes WHERE id = 7"));
    assertThat(site.ask("ads", "SELECT body FROM notes WHERE id = 8").label())
        .containsExactly("profile");
    assertThat(site.ask("ads", "SELECT city FROM members WHERE id = 7").rows())
        .containsExactly("Oslo");
  }

  @Test
  void soHaveEarlierWritesOfItsTransaction() throws SQLException {
    request(
        "BEGIN", OUTBOX.formatted(7), "UPDATE members SET faith = 'jain' WHERE id = 3", "COMMIT");
    assertThat(site.labelOf("notes", 7)).contains("religion");
  }

  @Test
  void ownRowsStayOpenHoweverTheTransactionEnds() throws SQLException {
    site.write(OUTBOX.formatted(1), "clicks");
    request("BEGIN", FAITH.formatted(7), "COMMIT");
    request("BEGIN", FAITH.formatted(8), "TABLE notes", "COMMIT");
    request("BEGIN", FAITH.formatted(9), "ROLLBACK");
    request("BEGIN", "SAVEPOINT p", FAITH.formatted(10), "ROLLBACK TO p", "COMMIT");
    assertFails("22012", () -> request("BEGIN", FAITH.formatted(11), "SELECT 1 / 0"));
    request("ROLLBACK");
    try (Scope zone = site.enter("app")) {
      Site.run(site.connection("app"), "BEGIN");
      Site.run(site.connection("app"), FAITH.formatted("?"), 12);
      Site.run(site.connection("app"), OUTBOX.formatted("?"), 12);
      Site.run(site.connection("app"), "COMMIT");
    }

    assertThat(site.labelOf("notes", 12)).contains("religion");
    assertThat(site.labelOf("members", 8)).containsExactly("clicks", "profile");
    assertThat(site.ask("ads", "SELECT id FROM members").rows()).contains("7", "8");
    assertBlocked(() -> site.ask("ads", "SELECT faith FROM members WHERE id = 7"));
  }

  @Test
  void unlessItsEndCanDependOnAnotherFaith() throws SQLException {
    String read = "SELECT faith FROM members WHERE id = 1";
    request("BEGIN", FAITH.formatted(7), read, "COMMIT");
    request("BEGIN", FAITH.formatted(8), read, "ROLLBACK");
    request("BEGIN", FAITH.formatted(9), read);
    request("COMMIT");
    request("BEGIN", FAITH.formatted(10));
    site.write("COMMIT", "religion");
    try (Scope zone = site.enter("app")) {
      Site.run(site.connection("app"), "BEGIN");
      Site.run(site.connection("app"), FAITH.formatted(11));
      // All that a read from the heap does when the zone has its label.
      assertThat(Custody.covers(site.mesh.label("religion"))).isTrue();
      Site.run(site.connection("app"), "COMMIT");
    }
    for (int id = 7; id <= 11; id++) {
      assertThat(site.labelOf("members", id)).as("member %d", id).contains("religion");
    }
    assertThat(site.labelOf("members", 12)).doesNotContain("religion");
  }

  @Test
  void ownRowsStayOpenIfAnInnerZoneCommitsThem() throws SQLException {
    try (Scope zone = site.enter("app")) {
      Site.run(site.connection("app"), "BEGIN");
      Site.run(site.connection("app"), FAITH.formatted(7));
      try (Scope inner = Zone.current().subZone().bind()) {
        Site.run(site.connection("app"), "COMMIT");
      }
    }
    List<String> label = site.labelOf("members", 7);
    ExpectedFailure.of("commit-closes-own-row", () -> assertThat(label).doesNotContain("religion"));
  }

  @Test
  void nullIsNoValue() throws SQLException {
    for (String sql :
        List.of(
            "INSERT INTO members (id, faith) VALUES (3, NULL), (4, ?) ON CONFLICT (id) DO UPDATE SET faith = excluded.faith",
            "UPDATE members SET name = 'Di', faith = ?::text WHERE id = 3",
            "UPDATE members SET faith = cast(? AS text) WHERE id = 3")) {
      assertThat(site.ask("app", sql, (Object) null).label()).as(sql).doesNotContain("religion");
      assertThat(site.ask("app", sql, "jain").label()).as(sql).contains("religion");
    }
    for (String value : List.of("coalesce(?, 'jain')", "?::text IS NULL OR 'jain' = ''")) {
      String sql = "UPDATE members SET faith = " + value + " WHERE id = 3";
      assertThat(site.ask("app", sql, (Object) null).label()).as(sql).contains("religion");
    }
  }

  @Test
  void writeThatFailsRaisesTheZoneToo() throws SQLException {
    try (Scope zone = site.enter("app")) {
      assertFails("22012", () -> Site.run(site.connection("app"), FAITH.formatted("1 / 0")));
      assertThat(site.zoneLabel()).contains("religion");
    }
  }

  @Test
  void batchRaisesItsZoneBetweenStatementsAndNotBetweenTheirEntries() throws SQLException {
    try (Scope zone = site.enter("app");
        PreparedStatement insert =
            site.connection("app").prepareStatement(FAITH.formatted("?"), new String[] {"id"})) {
      for (int id : List.of(7, 8)) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      insert.executeBatch();
      assertThat(site.zoneLabel()).contains("religion");
    }
    assertThat(site.labelOf("members", 8)).containsExactly("profile");

    try (Scope zone = site.enter("app");
        Statement mixed = site.connection("app").createStatement()) {
      mixed.addBatch(FAITH.formatted(9));
      mixed.addBatch(OUTBOX.formatted(9));
      mixed.executeBatch();
    }
    assertThat(site.labelOf("notes", 9)).contains("religion");
  }

  private void request(String... statements) throws SQLException {
    try (Scope zone = site.enter("app")) {
      for (String sql : statements) {
        Site.run(site.connection("app"), sql);
      }
    }
  }
}
