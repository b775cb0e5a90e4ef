package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.RefusedException;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.protocol.audit.AuditEvent;
import dev.pmesh.protocol.audit.FlowCount;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** SQL that the guard cannot trace, from a service that only observes, and tables that observe. */
class UntracedTest extends OnDatabase {
  private static final String SCHEMA =
      """
      CREATE FUNCTION faith_of(who bigint) RETURNS text LANGUAGE sql AS
        'SELECT faith FROM public.members WHERE id = who';
      CREATE FUNCTION caught(who bigint) RETURNS text LANGUAGE plpgsql AS $$
        BEGIN RETURN public.faith_of(who)::int; EXCEPTION WHEN OTHERS THEN RETURN SQLERRM; END $$;
      CREATE FUNCTION copy_faith() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO public.notes (id, body) VALUES (NEW.id, public.faith_of(1));
          PERFORM pg_backend_pid(); RETURN NEW; END $$;
      CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN NEW.at := now(); PERFORM pg_backend_pid(); RETURN NEW; END $$;
      CREATE TABLE t_visits (id bigint PRIMARY KEY);
      CREATE TRIGGER copying AFTER INSERT ON t_visits FOR EACH ROW EXECUTE FUNCTION copy_faith();
      CREATE TABLE t_posts (id serial PRIMARY KEY, body text, at timestamptz);
      CREATE TRIGGER touching BEFORE INSERT ON t_posts FOR EACH ROW EXECUTE FUNCTION touch();
      """;
  private static final String OF_TABLES =
      Site.POLICY.replace("table, purposes", "table, observe: true, purposes");
  private static final String POST = "INSERT INTO t_posts (body) VALUES (?)";

  @BeforeEach
  void observe() throws SQLException {
    site.create(SCHEMA);
    site.mesh.apply(
        Site.POLICY.replace("service, carrier: true", "service, carrier: true, observe: true"));
  }

  @Test
  void aTableIsRefusedOnceAnErasedMembersRowIsBack() throws SQLException {
    site.mesh.apply(
        "consent: {ads: opt_out}\nsubjects: {members: id}\n"
            + Site.POLICY.replace(
                "service, carrier: true", "service, carrier: true, observe: true"));
    String read = "SELECT city FROM ONLY members";
    assertThat(site.ask("app", read).rows()).hasSize(3);
    site.mesh.erase(9);
    try (Connection operator = site.operator()) {
      var erasure = new Erasure(operator, site.mesh.enforcer("app").gate().policy());
      assertThat(erasure.erase("9", "ops", record -> {})).isEmpty();
    }
    assertThat(site.ask("app", read).rows()).hasSize(3);
    site.admin("INSERT INTO members (id, city) VALUES (9, 'Bern')");
    assertFails("55000", () -> site.ask("app", read));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT public.faith_of(?)",
        "SELECT faith_of(?)",
        "SELECT public.caught(?)",
        "SELECT faith FROM ONLY members WHERE id = ?"
      })
  void aResultHasAllThatItCouldHaveReadUntilTheServiceEnforces(String sql) throws SQLException {
    Site.Answer answer = site.ask("app", sql, 1L);
    assertThat(answer.rows()).singleElement().asString().contains("quaker");
    assertThat(answer.label()).containsExactly("profile", "religion");
    assertThat(site.mesh.audit()).isNotEmpty().allMatch(AuditEvent::isUntraced);
    assertFails("42000", () -> site.ask("matcher", sql, 1L));

    site.mesh.apply(Site.POLICY);
    assertFails("42000", () -> site.ask("app", sql, 1L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t_visits VALUES (7)",
        "WITH made AS (INSERT INTO notes (id, body) SELECT 7, faith FROM ONLY members LIMIT 1) SELECT 1",
        "DELETE FROM notes WHERE id = 7 AND public.faith_of(1) = 'quaker' RETURNING (SELECT max(faith) FROM members)"
      })
  void aTableThatItWritesIsClosedToAServiceThatEnforces(String sql) throws SQLException {
    String read = "SELECT body FROM notes WHERE id = 7";
    assertThat(site.ask("ads", read).rows()).isEmpty();
    site.write(sql);
    assertThatThrownBy(() -> site.ask("ads", read)).isInstanceOf(BlockedException.class);
    assertThat(site.ask("matcher", read).label()).contains("religion");
  }

  @Test
  void aTriggerThatReadsNoSecretLeavesItsTableOpen() throws SQLException {
    assertThat(site.batch("app", POST, List.of("a", "b"))).containsExactly(1, 1);
    try (Scope zone = site.enter("app");
        PreparedStatement insert =
            site.connection("app").prepareStatement(POST + ";", Statement.RETURN_GENERATED_KEYS)) {
      insert.setString(1, "c");
      assertThat(insert.executeUpdate()).isOne();
      ResultSet keys = insert.getGeneratedKeys();
      assertThat(keys.next()).isTrue();
      assertThat(keys.getInt("id")).isEqualTo(3);
      assertThat(keys.getMetaData().getColumnCount()).isEqualTo(3);
    }
    assertThat(site.ask("ads", "SELECT count(at) FROM t_posts").rows()).containsExactly("3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK"})
  void theEndOfItsTransactionTellsWhatTheZoneHasReadSince(String end) throws SQLException {
    writeThenReadAFaith(POST, end);
    assertThat(site.labelOf("t_posts", 1)).contains("religion");
  }

  @Test
  void nothingIsWrittenToATableThatEnforcesOrWithNoAudit() throws SQLException {
    assertThatThrownBy(
            () -> site.write("INSERT INTO ads_picks (id, body) VALUES (1, public.faith_of(1))"))
        .isInstanceOf(BlockedException.class);
    site.mesh.failAudit();
    assertThatThrownBy(() -> site.ask("app", POST, "a")).isInstanceOf(RefusedException.class);
    assertThat(site.admin("SELECT id FROM ads_picks UNION SELECT id FROM t_posts")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_prepared_statements", "pg_cursors", "pg_stat_activity"})
  void theServersListOfStatementsMayQuoteAnything(String view) throws SQLException {
    assertThat(site.ask("app", "SELECT * FROM " + view).label()).contains("religion");
    assertThat(site.ask("app", "SELECT count(*) FROM pg_tables").label()).isEmpty();
  }

  @Test
  void soMayAFunctionThatReadsTheServersStateHoweverItIsReached() throws SQLException {
    site.create(
        """
        CREATE FUNCTION peek() RETURNS text LANGUAGE sql AS
          'SELECT max(statement) FROM pg_prepared_statement()';
        CREATE FUNCTION "peek again"() RETURNS text RETURN public.peek();
        CREATE FUNCTION eval(q text, OUT r text) LANGUAGE plpgsql AS 'BEGIN EXECUTE q INTO r; END';
        CREATE TABLE t_peeks (id bigint PRIMARY KEY, body text DEFAULT public.peek());
        """);
    for (String sql :
        List.of(
            "SELECT statement FROM pg_prepared_statement()",
            "SELECT query FROM PG_STAT_GET_ACTIVITY(NULL)",
            "SELECT (1).pg_stat_get_backend_activity",
            "SELECT \"peek again\"()",
            "SELECT eval('SELECT statement FROM pg_cur' || 'sor()')",
            "SELECT query_to_xml('SELECT * FROM pg_cur' || 'sor()', true, true, '')::text",
            "INSERT INTO t_peeks VALUES (1) RETURNING body")) {
      assertThat(site.ask("app", sql).label()).as(sql).contains("religion", "location");
    }
    String harmless = "SELECT version(), to_char(now(), 'YYYY'), pg_try_advisory_xact_lock(1)";
    assertThat(site.ask("app", harmless).label()).isEmpty();
  }

  /** A check gives no value, but whether it holds tells as much. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO t_posts (body) VALUES (1)      | ALTER TABLE t_posts ADD CHECK (body <> peek())
          INSERT INTO t_posts (body) VALUES (1)      | CREATE UNIQUE INDEX ON t_posts (id) WHERE body <> peek()
          INSERT INTO t_posts (body) VALUES (1)      | CREATE TRIGGER w BEFORE INSERT ON t_posts FOR EACH ROW WHEN (NEW.body < peek()) EXECUTE FUNCTION touch()
          SELECT 1::text::word                       | ALTER DOMAIN word ADD CHECK (VALUE <> peek())
          SELECT ctid FROM t_posts                   | CREATE POLICY p ON t_posts AS RESTRICTIVE USING (body < peek())
          SELECT *, 1::text::word FROM information_schema.sql_text | CREATE OR REPLACE VIEW information_schema.sql_text AS SELECT peek() AS x
          """)
  void soMayACallInAnyExpressionOfTheSchema(String sql, String change) throws SQLException {
    site.create(
        """
        CREATE FUNCTION peek() RETURNS text LANGUAGE sql IMMUTABLE AS
          'SELECT max(statement) FROM pg_prepared_statement()';
        CREATE DOMAIN word AS text;
        CREATE VIEW information_schema.sql_text AS SELECT '' AS x;
        GRANT SELECT ON information_schema.sql_text TO PUBLIC""");
    assertThat(site.ask("app", sql).label()).isEmpty();
    site.create(change);
    assertThat(site.ask("app", sql).label()).contains("religion", "location");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN"})
  void anInsertIntoATableThatObservesIsOneFlowAndOneTransfer(String begin) throws SQLException {
    site.mesh.apply(OF_TABLES);
    String insert = "INSERT INTO ads_picks VALUES (1, 'quaker')";
    try (Scope zone = site.enter("app", "religion")) {
      for (String sql : begin.isEmpty() ? List.of(insert) : List.of(begin, insert, "COMMIT")) {
        Site.run(site.connection("app"), sql);
      }
    }
    site.mesh.enforcer("app").close();
    List<String> sources = site.mesh.audit().stream().map(AuditEvent::source).distinct().toList();
    long transfers =
        site.mesh.tallies().stream()
            .flatMap(tally -> tally.flows().stream())
            .filter(flow -> flow.outcome() == FlowCount.Outcome.OBSERVED)
            .mapToLong(FlowCount::count)
            .sum();
    assertThat(transfers + " from " + sources).isEqualTo("1 from [app]");
  }

  @Test
  void anErrorMayQuoteAnything() {
    try (Scope zone = site.enter("app")) {
      assertFails(
          "22P02", () -> Site.run(site.connection("app"), "SELECT public.faith_of(1)::int"));
      assertThat(zone.zone().label()).isEqualTo(site.mesh.policy().anything());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT lo_from_bytea(0, 'quaker')",
        "SELECT pg_advisory_lock(1); COMMIT",
        "SET synchronous_commit = off"
      })
  void whatWouldLoseALabelIsStillRefused(String sql) {
    assertFails("42000", () -> site.write(sql, "religion"));
  }

  @Test
  void rowsWithNoSourceAreReadAsAnything() throws SQLException {
    site.create("CREATE TABLE t_old AS SELECT 1 AS id");
    assertThat(site.ask("app", "SELECT id FROM t_old").label()).contains("religion", "location");
    assertThat(site.mesh.audit()).extracting(AuditEvent::rule).containsOnly(AuditEvent.NO_SOURCE);
    assertThatThrownBy(() -> site.ask("matcher", "SELECT id FROM t_old"))
        .isInstanceOf(BlockedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK"})
  void aTableThatObservesKeepsTheLabelOfATransactionsEnd(String end) throws SQLException {
    site.mesh.apply(OF_TABLES);
    writeThenReadAFaith("INSERT INTO ads_picks VALUES (1, ?)", end);
    assertThat(site.labelOf("ads_picks", 1)).contains("religion");
    assertThat(site.mesh.audit())
        .anyMatch(event -> event.destination().equals("ads_picks") && event.source().equals("app"));
  }

  @Test
  void itsForbiddenColumnRaisesTheWriter() throws SQLException {
    site.mesh.apply(OF_TABLES + "  ads_picks.body: [religion]\n");
    assertThat(site.write("INSERT INTO ads_picks VALUES (1, 'quaker')").label())
        .contains("religion");
  }

  private void writeThenReadAFaith(String write, String end) throws SQLException {
    try (Scope zone = site.enter("app")) {
      Connection app = site.connection("app");
      Site.run(app, "BEGIN");
      Site.run(app, write, "a");
      Site.run(app, "SELECT faith FROM members WHERE id = 1");
      Site.run(app, end);
    }
  }
}
