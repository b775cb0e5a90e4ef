package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.Scope;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that commits by itself keeps the fence, and its outcome is true. */
class OneStatementTest extends OnDatabase {
  private static final String COUNT_UP = "UPDATE notes SET n = n + 1 WHERE id = ?";
  private static final String COUNTS = "SELECT n FROM notes ORDER BY id";

  @Test
  void rowAboveTheCeilingIsWrittenOnceOrNotAtAll() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.ask("ads", COUNT_UP, 1);
    site.ask("matcher", COUNT_UP, 1);
    site.write("INSERT INTO notes (id) VALUES (2)", "religion");

    assertBlocked(() -> site.ask("ads", COUNT_UP, 2));
    assertBlocked(() -> site.ask("ads", "DELETE FROM notes WHERE id = 2"));
    assertThat(site.ask("matcher", COUNT_UP, 2).label()).containsExactly("religion");
    assertThat(site.ask("ads", COUNT_UP, 1).label()).isEmpty();

    assertThat(site.admin(COUNTS)).containsExactly("3", "1");
  }

  @Test
  void writeThatIsHeldUpOnItsWayHoldsUpATighteningAndDoesNotCommitLate() throws Exception {
    site.write("INSERT INTO ads_picks VALUES (1)", "location");
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<?> write =
        site.frozenAt(
            Site::commitsByItself,
            thaw,
            () -> site.write("INSERT INTO ads_picks VALUES (2)", "location"));

    Future<?> acknowledged = site.mesh.applyAsync(Site.TIGHTER);
    try {
      Site.patiently().during(Duration.ofSeconds(1)).until(() -> !acknowledged.isDone());
    } finally {
      thaw.complete(true);
    }

    assertThatThrownBy(write::get).hasCauseInstanceOf(BlockedException.class);
    acknowledged.get();
    assertThat(site.admin("SELECT id FROM ads_picks")).containsExactly("1");
  }

  /** The statement's own limit on waiting does not yet hold when the server locks its table. */
  @ParameterizedTest
  @ValueSource(strings = {"ads_picks", "notes"})
  void writeThatWaitsForItsTableHoldsUpATighteningAndIsThenBlocked(String table) throws Exception {
    String insert = "INSERT INTO " + table + " (id) VALUES ";
    site.write(insert + "(1)", "location");
    Future<?> write;
    Future<?> acknowledged;
    try (Connection holder = site.lock("LOCK " + table + " IN SHARE MODE")) {
      write = site.waiting(() -> site.write(insert + "(2)", "location"));
      acknowledged =
          site.mesh.applyAsync(
              Site.TIGHTER.replace(
                  "notes:   {kind: table, carrier: true}",
                  "notes: {kind: table, purposes: [ads]}"));
      awaitLongWait();
      assertThat(acknowledged).isNotDone();
    }

    assertThatThrownBy(write::get).hasCauseInstanceOf(BlockedException.class);
    acknowledged.get();
    assertThat(site.admin("SELECT id FROM " + table)).containsExactly("1");
  }

  @Test
  void timeoutBehindATablesLockIsCertainAndKeepsTheConnection() throws SQLException {
    Connection app = site.connection("app");
    site.write("INSERT INTO notes (id) VALUES (1)");
    try (Connection holder = site.lock("LOCK notes IN SHARE MODE");
        Scope zone = site.enter("app");
        Statement write = app.createStatement()) {
      write.setQueryTimeout(1);
      assertFails("57014", () -> write.execute("INSERT INTO notes (id) VALUES (2)"));
    }

    assertThat(app.isClosed()).isFalse();
    site.write("INSERT INTO notes (id) VALUES (3)");
    assertThat(site.admin("SELECT id FROM notes ORDER BY id")).containsExactly("1", "3");
  }

  @Test
  void countOfACommittedWriteIsWithheldAndNotRefused() throws Exception {
    site.write("INSERT INTO notes (id) VALUES (1)");
    site.admin("ALTER SYSTEM SET synchronous_standby_names = 'away'");
    Future<?> write;
    try {
      site.awaitSynchronousStandbyWanted();
      write = site.inBackground(() -> site.ask("app", COUNT_UP, 1));
      Site.patiently().until(() -> !site.admin("SELECT 1" + Site.WAITING_COMMITS).isEmpty());
      site.mesh.dropLeases();
    } finally {
      site.admin("ALTER SYSTEM SET synchronous_standby_names = ''");
      site.admin("SELECT pg_reload_conf()");
    }

    assertThatThrownBy(write::get).hasCauseInstanceOf(ResultWithheldException.class);
    assertThat(site.admin(COUNTS)).containsExactly("1");
  }

  /** The guard's own text, with a deadline that passes while the foreign key is checked. */
  @Test
  void deadlineIsCheckedAfterTheForeignKeys() throws SQLException {
    site.create("CREATE TABLE t_votes (id int PRIMARY KEY, note bigint REFERENCES notes)");
    List<String> sent = site.watch("app");
    site.write("INSERT INTO t_votes VALUES (1, NULL)");
    String write = sent.stream().filter(Site::commitsByItself).findAny().orElseThrow();
    site.admin(
        """
        DELETE FROM t_votes;
        CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(3); RETURN NULL; END';
        CREATE TRIGGER slow AFTER INSERT ON t_votes FOR EACH ROW EXECUTE FUNCTION slow()""");
    String unchecked = write.replaceAll("pmesh\\.(at|unchanged)\\([^()]*\\)", "NULL");

    try (Connection operator = site.lock("DELETE FROM t_votes WHERE false")) {
      double deadline = System.currentTimeMillis() / 1e3 + 2;
      Object[] own =
          Pattern.compile("\\?::(\\w+)")
              .matcher(unchecked)
              .results()
              .map(cast -> cast.group(1).equals("float8") ? (Object) deadline : "-,EAA")
              .toArray();
      assertFails("PM002", () -> Site.run(operator, unchecked, own));
    }
  }

  private void awaitLongWait() {
    String waits = "SELECT 1 FROM pg_locks WHERE waitstart < now() - interval '1 s'";
    Site.patiently().until(() -> !site.admin(waits).isEmpty());
  }
}
