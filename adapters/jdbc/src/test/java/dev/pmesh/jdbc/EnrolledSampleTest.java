package dev.pmesh.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.protocol.tls.Role;
import java.io.IOException;
import java.io.InputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The samples are dumps of a {@link Site}. In format 1 its notes have clicks, religion and a
 * tombstone. In format 2 one of a member's likes has a tombstone with religion. The sample of
 * release 0.2 also has a renamed column, an operator's copy of that, and a view. So have those of
 * formats 3 to 5, but for the copy. That of format 6 has a note with religion, and a guard's copy
 * of the faiths. That of format 7 is the same after its migration, with a copy that is on record.
 */
class EnrolledSampleTest extends OnDatabase {
  private static final String OBJECTS =
      """
      SELECT CASE prokind WHEN 'a' THEN oid::regprocedure::text ELSE pg_get_functiondef(oid) END
        || has_function_privilege('pmesh_guard', oid, 'EXECUTE')
        || has_function_privilege('public', oid, 'EXECUTE')
      FROM pg_proc WHERE pronamespace = 'pmesh'::regnamespace AND proname <> 'at'
      UNION ALL SELECT concat_ws(' ', c.oid::regclass, relacl, relrowsecurity, relforcerowsecurity, attname,
        CASE WHEN attname <> 'pmesh_label' THEN attnum END, atttypid, attnotnull, pg_get_expr(adbin, adrelid))
      FROM pg_class c JOIN pg_attribute ON attrelid = c.oid AND NOT attisdropped
      LEFT JOIN pg_attrdef ON adrelid = c.oid AND adnum = attnum
      WHERE relnamespace = 'pmesh'::regnamespace OR attname = 'pmesh_label'
      UNION ALL SELECT concat_ws(' ', evtname, evtevent, evtfoid::regproc, evttags)
      FROM pg_event_trigger
      UNION ALL SELECT concat_ws(' ', tablename, policyname, qual) FROM pg_policies
      """;

  private String database;
  private String name;
  private Connection operator;

  static void load(String format, Connection operator) throws IOException, SQLException {
    try (InputStream dump =
            new GZIPInputStream(Site.class.getResourceAsStream("/format-" + format + ".sql.gz"));
        Statement restore = operator.createStatement()) {
      restore.execute(new String(dump.readAllBytes(), UTF_8));
    }
  }

  private void restore(String format) throws IOException, SQLException {
    database = Site.newDatabase(server);
    try (Connection restoring = server.plain(database, Role.OPERATOR, "ops").getConnection()) {
      load(format, restoring);
    }
    operator = server.plain(database, Role.OPERATOR, "ops").getConnection();
    name = Installation.name(Access.on(operator)).orElseThrow();
  }

  @AfterEach
  void leave() throws SQLException {
    operator.close();
  }

  @Test
  void aMigratedDatabaseKeepsItsLabelsAndEndsLikeANewOne() throws IOException, SQLException {
    restore("1");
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
    assertThat(Site.run(operator, OBJECTS))
        .containsExactlyInAnyOrderElementsOf(site.admin(OBJECTS));
    assertThat(ask("ads", "SELECT name FROM members WHERE id = 1").rows()).containsExactly("Ann");
  }

  @Test
  void aTombstoneOfFormatOneStandsForAllKeysWithItsFirstValue() throws IOException, SQLException {
    restore("1");
    Site.run(
        operator,
        """
        CREATE TABLE t_likes (member int, other int, PRIMARY KEY (member, other));
        SELECT pmesh.enrol('t_likes');
        SELECT pmesh.bury(id, 1, ?) FROM pmesh.tables WHERE key = 't_likes'""",
        StoredLabel.text(site.mesh.label("religion")));
    migrate();
    ask("app", "INSERT INTO t_likes VALUES (1, 1), (4, 1)");
    ask("app", "DELETE FROM t_likes WHERE member = 4", "religion");
    assertThat(labelOfLike(1, 1)).containsExactly("religion");
    assertThat(Site.run(operator, "SELECT pmesh_label FROM t_likes").get(0))
        .contains(StoredLabel.text(site.mesh.label("religion")));
    assertThat(labelOfLike(4, 1)).containsExactly("religion");
    assertThat(labelOfLike(4, 2)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2", "2-of-0.2"})
  void earlierGuardsAreTurnedAwayOnceTheirTransactionsHaveEnded(String format) throws Exception {
    restore(format);
    Site.run(operator, "GRANT pmesh_guard TO \"service:app\"");
    String hello = "SELECT version FROM pmesh.state";
    String read = "SELECT name FROM members WHERE id = 1";
    try (Connection old = server.plain(database, Role.SERVICE, "app").getConnection()) {
      Site.run(old, format.equals("1") ? hello : "SET ROLE pmesh_guard");
      String stamped =
          read
              + " AND pmesh.at('%s') IS NULL"
                  .formatted(Site.run(old, "SELECT pmesh.at(NULL)").get(0));
      old.setAutoCommit(false);
      assertThat(Site.run(old, stamped)).containsExactly("Ann");
      assertFails("55P03", this::migrate);
      assertThatThrownBy(() -> ask("ads", read)).hasMessageContaining("pmesh sql enrol");
      old.setAutoCommit(true);
      migrate();
      assertThatThrownBy(() -> Site.run(old, stamped)).isInstanceOf(SQLException.class);
      assertThatThrownBy(() -> Site.run(old, hello)).hasMessageContaining("upgrade Purpose Mesh");
    }
    assertThat(ask("ads", read).rows()).containsExactly("Ann");
    assertThat(DatabaseCheck.problems(operator, site.mesh.policy())).isEmpty();
    assertFails("42501", () -> Site.run(operator, "UPDATE members SET name = ''"));
    assertThat(Site.run(operator, OBJECTS))
        .filteredOn(object -> !object.startsWith("t_"))
        .containsExactlyInAnyOrderElementsOf(site.admin(OBJECTS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2-of-0.2", "5"})
  void aDatabaseCanBeCheckedBeforeItsMigration(String format) throws Exception {
    restore(format);
    var check = new ShardCheck(server.plain(database, Role.OPERATOR, "ops"), site.mesh.registry());
    assertThat(check.problems()).singleElement().asString().contains("pmesh sql vouch");
  }

  @Test
  void formerNamesAndTheSourcesThatACopyBroughtOutlastTheMigration() throws Exception {
    restore("2-of-0.2");
    site.mesh.apply(Site.POLICY + "  members.belief: []\n");
    migrate();
    for (String table : List.of("members", "t_copy")) {
      assertBlocked(() -> ask("ads", "SELECT belief FROM " + table));
      assertThat(ask("ads", "SELECT name FROM " + table).rows()).contains("Ann");
    }
    assertBlocked(() -> ask("ads", "SELECT body FROM notes WHERE id = 2"));
    assertThat(ask("matcher", "SELECT belief FROM beliefs").rows()).contains("quaker");
  }

  @ParameterizedTest
  @ValueSource(strings = {"3", "4", "5"})
  void aDatabaseInALaterFormatKeepsItsLabelsAndEndsLikeANewOne(String format) throws Exception {
    restore(format);
    site.mesh.apply(Site.POLICY + "  members.belief: []\n");
    assertThatThrownBy(() -> ask("ads", "SELECT name FROM members"))
        .hasMessageContaining("earlier format");
    migrate();
    assertThat(ask("app", "INSERT INTO notes (id) VALUES (4)").rows()).containsExactly("1");
    assertThat(ask("ads", "SELECT body FROM notes WHERE id = 1").rows()).containsExactly("hello");
    for (String secret :
        List.of(
            "belief FROM beliefs", "id FROM notes WHERE id = 2", "id FROM notes WHERE id = 3")) {
      assertBlocked(() -> ask("ads", "SELECT " + secret));
    }
    assertFails("42501", () -> Site.run(operator, "UPDATE members SET name = ''"));
    assertThat(Site.run(operator, OBJECTS))
        .containsExactlyInAnyOrderElementsOf(site.admin(OBJECTS));
  }

  @Test
  void formatSixIsMigratedBesideItsGuardsAndItsCopiesAreNotOverlooked() throws Exception {
    restore("6");
    site.mesh.apply(
        "consent: {ads: opt_out}\nsubjects: {members: id, notes: none}\n" + Site.POLICY);
    assertThatThrownBy(() -> ask("ads", "SELECT name FROM members"))
        .hasMessageContaining("earlier format");
    try (Connection old = server.plain(database, Role.SERVICE, "app").getConnection()) {
      Site.run(old, "SET ROLE pmesh_guard");
      String stamped =
          "SELECT name FROM members WHERE id = 1 AND pmesh.at('%s') IS NULL"
              .formatted(Site.run(old, "SELECT pmesh.at(NULL)").get(0));
      old.setAutoCommit(false);
      assertThat(Site.run(old, stamped)).containsExactly("Ann");
      assertThat(Enrolment.migrate(operator)).isTrue();
      old.setAutoCommit(true);
      assertThat(Site.run(old, "SELECT version FROM pmesh.installation")).containsExactly("6");
      assertThat(Site.run(old, stamped)).containsExactly("Ann");
    }
    migrate();
    assertThat(Enrolment.migrate(operator)).isFalse();
    assertThat(ask("matcher", "SELECT body FROM notes WHERE id = 2").rows())
        .containsExactly("prayer");
    assertBlocked(() -> ask("ads", "SELECT body FROM notes WHERE id = 2"));
    assertThat(new Erasure(operator, site.mesh.policy()).unsearched())
        .singleElement()
        .asString()
        .startsWith("t_copy ");
    assertThat(Site.run(operator, OBJECTS))
        .filteredOn(object -> !object.startsWith("t_"))
        .containsExactlyInAnyOrderElementsOf(site.admin(OBJECTS));
  }

  /** This fails for a function that is changed with no migration. */
  @Test
  void formatSevenIsLikeANewDatabaseAndKeepsItsRecordOfCopies() throws Exception {
    restore("7");
    site.mesh.apply(
        "consent: {ads: opt_out}\nsubjects: {members: id, notes: none}\n" + Site.POLICY);
    migrate();
    assertThat(Site.run(operator, OBJECTS))
        .filteredOn(object -> !object.startsWith("t_"))
        .containsExactlyInAnyOrderElementsOf(site.admin(OBJECTS));
    assertThat(ask("matcher", "SELECT faith FROM t_known WHERE id = 1").rows())
        .containsExactly("quaker");
    assertBlocked(() -> ask("ads", "SELECT faith FROM t_known WHERE id = 1"));
    assertThat(new Erasure(operator, site.mesh.policy()).unsearched())
        .singleElement()
        .asString()
        .startsWith("t_copy ");
  }

  @Test
  void aDatabaseInFormatTwoKeepsTheTombstoneOfEachKeyAndStaysClosed()
      throws IOException, SQLException {
    restore("2");
    assertThatThrownBy(() -> ask("ads", "SELECT name FROM members"))
        .hasMessageContaining("pmesh sql enrol");
    migrate();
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

  @ParameterizedTest
  @CsvSource({"1, TRUNCATE notes", "2, TRUNCATE notes", "2, DELETE FROM notes"})
  void rowsThatAnOperatorPutsBackAfterTheMigrationKeepTheirLabels(String format, String emptying)
      throws IOException, SQLException {
    restore(format);
    migrate();
    ask("app", "INSERT INTO notes (id) VALUES (9)");
    String read = "SELECT body FROM notes WHERE id = 9";
    String publicRead = "SELECT body FROM notes WHERE id = 10";
    assertThat(ask("ads", read).rows()).hasSize(1);
    ask("app", "UPDATE notes SET body = 'sikh' WHERE id = 9", "religion");
    assertThat(ask("ads", publicRead).rows()).isEmpty();
    Site.declarePublic(operator);
    Site.run(operator, emptying);
    Site.run(operator, "INSERT INTO notes (id, pmesh_label) VALUES (9, '-')");
    assertBlocked(() -> ask("ads", read));
    assertThat(ask("ads", "SELECT name FROM members WHERE id = 1").rows()).hasSize(1);
  }

  /** Member 1 is a Quaker. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeyThatAnInsertLeavesFreeAfterTheMigrationHasTheLabel(boolean rolledBack)
      throws IOException, SQLException {
    restore("1");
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

  @Test
  void orderWithItsLinesCommitsAtRepeatableReadAfterTheMigration()
      throws IOException, SQLException {
    restore("1");
    Site.run(operator, "CREATE TABLE t_likes (member int, other int, PRIMARY KEY (member, other))");
    migrate();
    try (var source = source("matcher");
        Connection matcher = source.getConnection()) {
      asMatcher(
          matcher,
          "BEGIN ISOLATION LEVEL REPEATABLE READ",
          "INSERT INTO t_likes SELECT 3, id FROM members WHERE faith <> 'quaker'",
          "COMMIT");
    }
    assertThat(ask("matcher", "SELECT other FROM t_likes").rows()).containsExactly("2");
    assertThat(labelOfLike(3, 1)).contains("religion");
    assertThat(labelOfLike(4, 1)).isEmpty();
  }

  private void asMatcher(Connection matcher, String... statements) throws SQLException {
    try (Scope request = site.enter("matcher")) {
      for (String sql : statements) {
        Site.run(matcher, sql);
      }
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
