package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A statement that the guard turns down fails its transaction, as one that the server does. */
class RejectedStatementTest extends OnDatabase {
  private static final List<String> REJECTED =
      List.of(
          "UPDATE notes SET bdoy = 'typo' WHERE id = 1",
          "UPDATE notes SET",
          "TRUNCATE notes",
          "INSERT INTO nowhere VALUES (1)",
          "INSERT INTO ads_picks SELECT id, faith FROM members",
          "SELECT faith FROM members");

  @Test
  void neitherHalfIsCommitted() throws SQLException {
    Connection ads = site.connection("ads");
    for (String rejected : REJECTED) {
      try (Scope zone = site.enter("ads")) {
        ads.setAutoCommit(false);
        Site.run(ads, "INSERT INTO notes (id) VALUES (1)");
        assertThatThrownBy(() -> Site.run(ads, rejected)).as(rejected).isNotNull();
        assertFails("25P02", () -> Site.run(ads, "INSERT INTO notes (id) VALUES (2)"));
        assertFails("25P02", ads::commit);

        ads.setAutoCommit(true);
        Site.run(ads, "BEGIN");
        Site.run(ads, "INSERT INTO notes (id) VALUES (3)");
        try (Statement batch = ads.createStatement()) {
          batch.addBatch(rejected);
          assertThatThrownBy(batch::executeBatch).as(rejected).isNotNull();
        }
        assertFails("25P02", () -> Site.run(ads, "COMMIT"));
      }
    }
    assertThat(site.admin("SELECT id FROM notes")).isEmpty();
  }

  @Test
  void firstStatementFailsItToo() throws SQLException {
    Connection ads = site.connection("ads");
    ads.setAutoCommit(false);
    try (Scope zone = site.enter("ads")) {
      assertFails("42703", () -> Site.run(ads, REJECTED.get(0)));
      assertFails("25P02", () -> Site.run(ads, "INSERT INTO notes (id) VALUES (2)"));
    }
  }

  @Test
  void resultThatATighteningStopsFailsItToo() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)", "location");
    Connection ads = site.connection("ads");
    ads.setAutoCommit(false);
    try (Scope zone = site.enter("ads")) {
      Site.run(ads, "INSERT INTO notes (id) VALUES (2)");
    }
    try (Scope zone = site.enter("ads");
        ResultSet rows = ads.createStatement().executeQuery("SELECT n FROM notes WHERE id = 1")) {
      site.mesh.apply(Site.TIGHTER);
      assertBlocked(rows::next);
      assertFails("25P02", ads::commit);
    }
  }

  @Test
  void savepointOrAnEarlyQueryLetsItGoOn() throws SQLException {
    Connection ads = site.connection("ads");
    ads.setAutoCommit(false);
    try (Scope zone = site.enter("ads")) {
      assertBlocked(() -> Site.run(ads, "SELECT faith FROM members"));
      Site.run(ads, "INSERT INTO notes (id) VALUES (1)");
      Savepoint before = ads.setSavepoint();
      for (String rejected : REJECTED) {
        assertThatThrownBy(() -> Site.run(ads, rejected)).as(rejected).isNotNull();
        ads.rollback(before);
      }
      ads.commit();
    }
    assertThat(site.admin("SELECT id FROM notes")).containsExactly("1");
  }
}
