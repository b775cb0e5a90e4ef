package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Success means stored, a block or a refusal means that nothing changed, and the fence holds. */
class TrueOutcomesTest extends OnDatabase {
  private static final String COUNT_UP = "UPDATE notes SET n = n + 1 WHERE id = ?";
  private static final String COUNTS = "SELECT n FROM notes ORDER BY id";

  @Test
  void writeOfARowWithNoLabelIsBlockedAndUndone() throws SQLException {
    site.create(
        "CREATE TABLE t_old (id int PRIMARY KEY, n int); INSERT INTO t_old VALUES (1, 0), (2, 0)");
    String update = "UPDATE t_old SET n = n + 1 WHERE id = ?";
    assertBlocked(() -> site.ask("app", update, 1));
    assertBlocked(() -> site.ask("app", "DELETE FROM t_old WHERE id = 2"));
    assertBlocked(() -> site.batch("app", update, List.of(1, 2)));
    assertThat(site.admin("SELECT n FROM t_old")).containsExactly("0", "0");
    site.mesh.apply(Site.POLICY + "  t_old: [profile]\n");
    assertThat(site.batch("app", update, List.of(1, 2))).containsExactly(1, 1);
    assertThat(site.admin("SELECT n FROM t_old")).containsExactly("1", "1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatWaitsThroughATighteningIsBlockedAndUndone(boolean batch) throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1), (2)", "location");
    assertThat(site.batch("ads", COUNT_UP, List.of(1, 2))).containsExactly(1, 1);
    Future<?> write;
    try (Connection holder = site.lock("SELECT FROM notes FOR UPDATE")) {
      write =
          site.waiting(
              () ->
                  batch
                      ? site.batch("ads", COUNT_UP, List.of(1, 2))
                      : site.ask("ads", COUNT_UP, 1));
      site.mesh.apply(Site.TIGHTER);
    }
    assertThatThrownBy(write::get).hasCauseInstanceOf(BlockedException.class);
    assertThat(site.admin(COUNTS)).containsExactly("1", "1");
  }

  @Test
  void writeThatOutlastsItsLeaseCanBeRepeated() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1)");
    Future<?> write;
    try (Connection holder = site.lock("SELECT FROM notes FOR UPDATE")) {
      write = site.waiting(() -> site.ask("app", COUNT_UP, 1));
      site.mesh.dropLeases();
    }
    assertThatThrownBy(write::get).hasCauseInstanceOf(RefusedException.class);
    site.mesh.restoreLeases();
    site.ask("app", COUNT_UP, 1);
    assertThat(site.admin(COUNTS)).containsExactly("1");
  }

  @Test
  void writerThatFreezesBeforeItsCommitLosesItsLocksButTheCallersTransactionMayRest()
      throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1), (2)");
    Connection resting = site.connection("matcher");
    site.ask("matcher", COUNT_UP, 2);
    resting.setAutoCommit(false);
    site.ask("matcher", COUNT_UP, 2);
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    // A write of one key holds no lock while its process runs.
    String ofRange = "UPDATE notes SET n = n + 1 WHERE id BETWEEN 0 AND 1";
    Future<?> frozen = site.frozenAtCommit(thaw, () -> site.ask("app", ofRange));
    try {
      site.inBackground(() -> site.ask("ads", COUNT_UP, 1)).get(1, TimeUnit.MINUTES);
    } finally {
      thaw.complete(true);
    }
    assertThatThrownBy(frozen::get).hasCauseInstanceOf(SQLException.class);
    site.ask("matcher", "COMMIT");
    assertThat(site.admin(COUNTS)).containsExactly("1", "2");
  }

  @Test
  void keysOfACommittedWriteAreWithheldAndNotRefused() throws SQLException {
    try (Scope zone = site.enter("app");
        Statement insert = site.connection("app").createStatement()) {
      insert.executeUpdate("INSERT INTO notes (id) VALUES (7)", Statement.RETURN_GENERATED_KEYS);
      ResultSet keys = insert.getGeneratedKeys();
      site.mesh.dropLeases();
      assertFails("PM100", keys::next);
      site.mesh.restoreLeases();
      assertThat(Site.rows(keys)).containsExactly("7");
    }
    assertThat(site.admin("SELECT id FROM notes")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "INITIALLY DEFERRED"})
  void foreignKeyIsWaitedForBeforeTheLastCheck(String timing) throws Exception {
    site.create(
        "CREATE TABLE ads_votes (id int PRIMARY KEY, pick bigint REFERENCES ads_picks "
            + timing
            + ")");
    site.write("INSERT INTO ads_picks VALUES (1)");
    site.write("INSERT INTO ads_votes VALUES (1, 1)", "location");
    Future<?> write;
    Future<?> acknowledged;
    try (Connection holder = site.lock("SELECT FROM ads_picks FOR UPDATE")) {
      write = site.waiting(() -> site.write("INSERT INTO ads_votes VALUES (2, 1)", "location"));
      acknowledged = site.mesh.applyAsync(Site.TIGHTER);
      Site.patiently()
          .until(
              () ->
                  site.mesh.enforcer("app").gate().policy().version()
                      == site.mesh.policy().version());
    }
    assertThatThrownBy(write::get).hasCauseInstanceOf(BlockedException.class);
    acknowledged.get();
    assertThat(site.admin("SELECT id FROM ads_votes")).containsExactly("1");
  }

  @Test
  void castToADomainCutsNoValueInABatch() throws SQLException {
    site.create(
        """
        CREATE DOMAIN zip AS varchar(5); CREATE DOMAIN flags AS bit(4); CREATE TYPE mood AS ENUM ('up');
        CREATE TABLE t_places (zip zip, flags flags, mood mood)""");
    assertFails("22001", () -> untyped("zip", "0150", "0150-1231"));
    assertFails("22026", () -> untyped("flags", "1010", "1"));
    assertThat(site.admin("SELECT count(*) FROM t_places")).containsExactly("0");
    untyped("zip", "0150", "0151");
    untyped("mood", "up", "up");
    assertThat(site.admin("SELECT concat(zip, mood) FROM t_places"))
        .containsExactly("0150", "0151", "up", "up");
  }

  private void untyped(String column, String... values) throws SQLException {
    try (Scope zone = site.enter("app");
        PreparedStatement insert =
            site.connection("app")
                .prepareStatement("INSERT INTO t_places (" + column + ") VALUES (?)")) {
      for (String value : values) {
        insert.setObject(1, value, Types.OTHER);
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }
}
