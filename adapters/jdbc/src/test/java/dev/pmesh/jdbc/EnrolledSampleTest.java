package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The samples are dumps of a {@link Site}. In format 1 its notes have clicks, religion and a
 * tombstone. In format 2 one of a member's likes has a tombstone with religion.
 */
class EnrolledSampleTest extends OnDatabase {
  /** What a guard of format 1 sends, without its stamp. */
  private static final String OLD_HELLO = "SELECT name FROM pmesh.state WHERE version = 1";

  private static final String OLD_DELETE =
      "DELETE FROM t_likes t WHERE member = ? AND other = ?"
          + " RETURNING pmesh.bury(%d, t.member, pmesh.joined(t.pmesh_label, ?))";
  private static final String OLD_INSERT =
      "INSERT INTO t_likes AS t VALUES (?, ?, '-')"
          + " RETURNING pmesh.revive(%d, t.member, t.ctid, t.pmesh_label, NULL)";
  private static final String OLD_MISS =
      "SELECT (SELECT label FROM pmesh.tombstones g WHERE tbl = %d AND slot = ?)";

  private static final String OBJECTS =
      """
      SELECT pg_get_functiondef(oid) || has_function_privilege('pmesh_guard', oid, 'EXECUTE')
        || has_function_privilege('public', oid, 'EXECUTE')
      FROM pg_proc WHERE pronamespace = 'pmesh'::regnamespace AND proname <> 'at'
      UNION ALL SELECT concat_ws(' ', c.oid::regclass, relacl, relrowsecurity, attnum, attname,
        atttypid, attnotnull, pg_get_expr(adbin, adrelid))
      FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
      LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum
      WHERE relnamespace = 'pmesh'::regnamespace OR attname = 'pmesh_label'
      UNION ALL SELECT concat_ws(' ', evtname, evtevent, evtfoid::regproc, evttags)
      FROM pg_event_trigger
      UNION ALL SELECT concat_ws(' ', tablename, policyname, qual) FROM pg_policies
      """;

  private String database;
  private String name;
  private Connection operator;

  private void restore(int format) throws IOException, SQLException {
    database = Site.newDatabase(server);
    try (InputStream dump =
            new GZIPInputStream(getClass().getResourceAsStream("/format-" + format + ".sql.gz"));
        Connection restoring = server.plain(database, Role.OPERATOR, "ops").getConnection();
        Statement restore = restoring.createStatement()) {
      restore.execute(new String(dump.readAllBytes(), UTF_8));
    }
    operator = server.plain(database, Role.OPERATOR, "ops").getConnection();
    name = Site.run(operator, "SELECT name FROM pmesh.state").get(0);
  }

  @AfterEach
  void leave() throws SQLException {
    operator.close();
  }

  @Test
  void aMigratedDatabaseKeepsItsLabelsAndEndsLikeANewOne() throws IOException, SQLException {
    restore(1);
    assertThatThrownBy(() -> ask("ads", "SELECT name FROM members"))
        .hasMessageContaining("pmesh sql enrol");
    migrate();
    Site.Answer note = ask("matcher", "SELECT body FROM notes WHERE id = 2");
    assertThat(note.rows()).containsExactly("prayer");
    assertThat(note.label()).contains("religion");
    assertBlocked(() -> ask("ads", "SELECT body FROM notes WHERE id = 2"));
    assertThat(ask("ads", "SELECT name FROM members WHERE id = 1"))
        .isEqualTo(new Site.Answer(List.of("Ann"), List.of("profile")));

    ask("app", "INSERT INTO notes (id, body) VALUES (3, 'back')");
    assertBlocked(() -> ask("ads", "SELECT body FROM notes WHERE id = 3"));
    assertThat(ask("app", "UPDATE notes SET n = 1 WHERE id = 1").rows()).containsExactly("1");
    assertThat(ask("app", "DELETE FROM notes WHERE id BETWEEN 1 AND 3").rows())
        .containsExactly("3");

    assertThat(Enrolment.migrate(operator)).isFalse();
    Closing.close(operator);
    assertThat(Site.run(operator, OBJECTS))
        .containsExactlyInAnyOrderElementsOf(site.admin(OBJECTS));
    assertThat(ask("ads", "SELECT name FROM members WHERE id = 1").rows()).containsExactly("Ann");
  }

  @Test
  void guardsOfBothFormatsShareItUntilItIsClosed() throws IOException, SQLException {
    restore(1);
    Site.run(operator, "GRANT pmesh_guard TO \"service:app\"");
    Site.run(
        operator,
        "CREATE TABLE t_likes (member int, other int, PRIMARY KEY (member, other));"
            + " SELECT pmesh.enrol('t_likes')");
    int id =
        Integer.parseInt(
            Site.run(operator, "SELECT id FROM pmesh.tables WHERE key = 't_likes'").get(0));
    String religion = StoredLabel.text(site.mesh.label("religion"));
    try (Connection old = server.plain(database, Role.SERVICE, "app").getConnection()) {
      Site.run(old, OLD_INSERT.formatted(id), 1, 1);
      Site.run(old, OLD_DELETE.formatted(id), 1, 1, religion);
      migrate();
      assertThat(Site.run(old, OLD_HELLO)).containsExactly(name);
      Site.run(old, OLD_INSERT.formatted(id), 2, 1);
      Site.run(old, OLD_DELETE.formatted(id), 2, 1, religion);
      ask("app", "INSERT INTO t_likes VALUES (2, 1), (3, 1), (3, 2)");
      assertThat(labelOfLike(2, 1)).containsExactly("religion");
      ask("app", "DELETE FROM t_likes WHERE member = 3", "religion");
      assertThat(Site.run(old, OLD_MISS.formatted(id), 3).get(0)).contains(religion);
      assertThat(Site.run(old, OLD_INSERT.formatted(id), 3, 1).get(0)).contains(religion);

      assertThat(DatabaseCheck.problems(operator, site.mesh.policy()))
          .singleElement()
          .asString()
          .contains("upgrade every guard", "pmesh sql close");
      String young =
          "SELECT FROM pg_stat_activity WHERE usename = 'service:app'"
              + " AND backend_start > now() - interval '1 s'";
      await().until(() -> Site.run(operator, young).isEmpty());
      assertThatThrownBy(() -> Closing.close(operator)).hasMessageContaining("service:app from");
      assertThat(Site.run(old, "SELECT FROM t_likes")).isNotEmpty();
    }
    await().untilAsserted(this::closeBesideAGuard);
    assertThat(DatabaseCheck.problems(operator, site.mesh.policy())).isEmpty();
    try (Connection old = server.plain(database, Role.SERVICE, "app").getConnection()) {
      assertFails("42501", () -> Site.run(old, OLD_HELLO));
      assertThatThrownBy(() -> Site.run(old, "TABLE t_likes"))
          .hasMessageContaining("GuardedDataSource");
    }
    assertThat(labelOfLike(3, 2)).containsExactly("religion");
    ask("app", "INSERT INTO t_likes VALUES (1, 1), (4, 1)");
    assertThat(labelOfLike(1, 1)).containsExactly("religion");
    ask("app", "DELETE FROM t_likes WHERE member = 4", "religion");
    assertThat(labelOfLike(4, 1)).containsExactly("religion");
    assertThat(labelOfLike(4, 2)).isEmpty();
  }

  @Test
  void aDatabaseInFormatTwoKeepsTheTombstoneOfEachKeyAndStaysClosed()
      throws IOException, SQLException {
    restore(2);
    assertThatThrownBy(() -> ask("ads", "SELECT name FROM members"))
        .hasMessageContaining("pmesh sql enrol");
    migrate();
    assertThat(Site.run(operator, OBJECTS))
        .filteredOn(object -> object.startsWith("CREATE"))
        .containsExactlyInAnyOrderElementsOf(
            site.admin(OBJECTS).stream().filter(object -> object.startsWith("CREATE")).toList());
    String upsert = "INSERT INTO notes (id) VALUES (9) ON CONFLICT (id) DO UPDATE SET n = 1";
    assertThat(ask("app", upsert).rows()).containsExactly("1");
    String like = "SELECT 1 FROM t_likes WHERE member = 1 AND other = ";
    assertBlocked(() -> ask("ads", like + "'a'"));
    ask("app", "INSERT INTO t_likes VALUES (1, 'a'), (1, 'c')");
    assertBlocked(() -> ask("ads", like + "'a'"));
    assertThat(ask("ads", like + "'c'").rows()).containsExactly("1");
    try (Connection bare = server.plain(database, Role.SERVICE, "ads").getConnection()) {
      assertFails("42501", () -> Site.run(bare, like + "'c'"));
    }
  }

  @Test
  void tablesGetTheirTriggersOnlyOnceEarlierGuardsAreGone() throws IOException, SQLException {
    restore(2);
    // What keeps an earlier guard from writing a table.
    String triggers =
        "SELECT DISTINCT rel FROM pg_trigger JOIN pmesh.tables ON rel = tgrelid AND NOT tgisinternal";
    try (Connection old = server.plain(database, Role.SERVICE, "app").getConnection()) {
      Site.run(old, "SET ROLE pmesh_guard");
      Site.run(old, "SELECT pg_advisory_lock_shared(1886217587)");
      assertThat(Enrolment.migrate(operator)).isTrue();
      Site.run(operator, "CREATE TABLE t_new (id int PRIMARY KEY)");
      migrate();
      assertThatThrownBy(() -> Closing.close(operator)).hasMessageContaining("service:app from");
      assertThat(Site.run(operator, triggers)).isEmpty();
      assertThat(DatabaseCheck.problems(operator, site.mesh.policy()))
          .singleElement()
          .asString()
          .contains("pmesh sql close");
    }
    ask("app", "INSERT INTO notes (id) VALUES (9)");
    await().untilAsserted(this::closeBesideAGuard);
    assertThat(Site.run(operator, triggers))
        .hasSameSizeAs(Site.run(operator, "SELECT FROM pmesh.tables"));
    assertThat(DatabaseCheck.problems(operator, site.mesh.policy())).isEmpty();
    assertThat(ask("app", "INSERT INTO t_likes VALUES (7, 'a')").rows()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({"1, TRUNCATE notes", "2, TRUNCATE notes", "2, DELETE FROM notes"})
  void rowsThatAnOperatorPutsBackBeforeItIsClosedKeepTheirLabels(int format, String emptying)
      throws IOException, SQLException {
    restore(format);
    migrate();
    ask("app", "INSERT INTO notes (id) VALUES (9)");
    String read = "SELECT body FROM notes WHERE id = 9";
    String publicRead = "SELECT body FROM notes WHERE id = 10";
    assertThat(ask("ads", read).rows()).hasSize(1);
    ask("app", "UPDATE notes SET body = 'sikh' WHERE id = 9", "religion");
    assertThat(ask("ads", publicRead).rows()).isEmpty();
    Site.run(operator, emptying);
    Site.run(operator, "INSERT INTO notes (id, pmesh_label) VALUES (9, '-')");
    assertBlocked(() -> ask("ads", read));
    assertThat(ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  /** Member 1 is a Quaker. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyThatAnInsertLeavesFreeBeforeItIsClosedHasTheLabel(boolean rolledBack)
      throws IOException, SQLException {
    restore(1);
    Site.run(operator, "CREATE TABLE t_new (id bigint PRIMARY KEY)");
    migrate();
    ask("app", "INSERT INTO notes (id) VALUES (9)", "no_ads");
    try (var source = source("matcher");
        Connection matcher = source.getConnection()) {
      try (Scope request = site.enter("matcher")) {
        matcher.setAutoCommit(false);
        Site.run(matcher, "INSERT INTO t_new SELECT id FROM members WHERE faith <> 'quaker'");
        if (rolledBack) {
          Site.run(matcher, "SELECT id FROM notes WHERE id = 9");
          matcher.rollback();
        }
      }
      if (!rolledBack) {
        ask("app", "INSERT INTO t_new VALUES (1)");
        try (Scope request = site.enter("matcher")) {
          matcher.commit();
        }
      }
    }
    assertThat(ask("app", "SELECT id FROM t_new WHERE id = 2").label()).contains("religion");
    assertThat(ask("app", "SELECT id FROM t_new WHERE id = 1").label()).contains("religion");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void freeKeysUnderAFirstValueHaveTheLabelBesideGuardsOfFormatOne(
      boolean repeatable, boolean deletesFirst) throws IOException, SQLException {
    restore(1);
    Site.run(operator, "GRANT pmesh_guard TO \"service:app\"");
    Site.run(operator, "CREATE TABLE t_likes (member int, other int, PRIMARY KEY (member, other))");
    migrate();
    int id =
        Integer.parseInt(
            Site.run(operator, "SELECT id FROM pmesh.tables WHERE key = 't_likes'").get(0));
    ask("app", "INSERT INTO t_likes VALUES (7, 9), (8, 9)");
    try (var source = source("matcher");
        Connection matcher = source.getConnection();
        Connection old = server.plain(database, Role.SERVICE, "app").getConnection()) {
      String[] copy = {
        repeatable ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN",
        deletesFirst ? "DELETE FROM t_likes WHERE member = 7 AND other = 9" : "SELECT 1",
        "INSERT INTO t_likes SELECT 7, id FROM members WHERE faith <> 'quaker'"
      };
      if (repeatable) {
        // Its snapshot is older than its own tombstone.
        assertFails(
            "40001",
            () -> {
              asMatcher(matcher, copy);
              asMatcher(matcher, "COMMIT");
            });
        asMatcher(matcher, "ROLLBACK");
      }
      asMatcher(matcher, copy);
      ask("app", "INSERT INTO t_likes VALUES (7, 1)");
      assertThat(labelOfLike(7, 1)).contains("religion");
      Site.run(old, OLD_INSERT.formatted(id), 7, 50);
      asMatcher(matcher, "COMMIT");
      assertThat(Site.run(old, OLD_MISS.formatted(id), 7)).doesNotContainNull().hasSize(1);
    }
    assertThat(labelOfLike(7, 50)).contains("religion");
    assertThat(labelOfLike(8, 9)).isEmpty();
    assertThat(labelOfLike(8, 1).isEmpty()).isEqualTo(!deletesFirst);
  }

  @Test
  void orderWithItsLinesCommitsAtRepeatableReadBeforeItIsClosed() throws IOException, SQLException {
    restore(1);
    Site.run(operator, "CREATE TABLE t_likes (member int, other int, PRIMARY KEY (member, other))");
    migrate();
    List<Integer> committed = new ArrayList<>();
    try (var source = source("matcher");
        Connection matcher = source.getConnection()) {
      // Each try has a new first value, as from a serial column.
      for (int order = 1; order <= 3; order++) {
        try {
          asMatcher(
              matcher,
              "BEGIN ISOLATION LEVEL REPEATABLE READ",
              "INSERT INTO t_likes SELECT " + order + ", id FROM members WHERE faith <> 'quaker'",
              "COMMIT");
          committed.add(order);
        } catch (SQLException e) {
          assertThat(e.getSQLState()).isEqualTo("40001");
          asMatcher(matcher, "ROLLBACK");
        }
      }
    }
    assertThat(labelOfLike(3, 1)).contains("religion");
    ExpectedFailure.of("format-1-orders-never-commit", () -> assertThat(committed).isNotEmpty());
  }

  private void asMatcher(Connection matcher, String... statements) throws SQLException {
    try (Scope request = site.enter("matcher")) {
      for (String sql : statements) {
        Site.run(matcher, sql);
      }
    }
  }

  private void closeBesideAGuard() throws SQLException {
    try (var source = source("app");
        Connection connection = source.getConnection();
        Scope request = site.enter("app")) {
      Site.run(connection, "SELECT id FROM notes");
      assertThatCode(() -> Closing.close(operator)).doesNotThrowAnyException();
      assertThat(Site.run(connection, "SELECT id FROM notes")).isNotEmpty();
    }
  }

  private void migrate() throws SQLException {
    Enrolment.enrol(operator, name);
    Vouching.vouch(operator, site.mesh.registry(), site.mesh.policy(), "ops", event -> {});
  }

  private List<String> labelOfLike(int member, int other) throws SQLException {
    return ask("app", "SELECT 1 FROM t_likes WHERE member = " + member + " AND other = " + other)
        .label();
  }

  private GuardedDataSource source(String service) {
    return new GuardedDataSource(
        site.mesh.enforcer(service), server.plain(database, Role.SERVICE, service));
  }

  private Site.Answer ask(String service, String sql, String... categories) throws SQLException {
    try (var source = source(service);
        Connection connection = source.getConnection();
        Scope request = site.enter(service, categories)) {
      return new Site.Answer(Site.run(connection, sql), site.zoneLabel());
    }
  }
}
