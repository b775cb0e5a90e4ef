package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Label;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As {@link StrangersRowsTest}, for the rows that triggers, MERGE and WITH write. */
class IndirectCopiesTest extends OnDatabase {
  private static final String POLICY =
      """
      consent: {ads: opt_out}
      subjects: {members: id, notes: id, t_posts: author, ads_log: id}
      """
          + Site.POLICY
          + "  t_posts: []\n";

  @BeforeEach
  void fill() throws SQLException {
    site.create(
        """
        CREATE TABLE t_posts (id bigint PRIMARY KEY, author bigint, reader bigint, body text);
        INSERT INTO t_posts VALUES (10, 1, 2, 'Ann'), (20, 2, 1, 'Bo');
        INSERT INTO notes (id, body) VALUES (3, 'Cy')""");
    site.mesh.apply(POLICY);
    // Marked rows pass until anybody withdraws.
    site.mesh.withdraw(99, "ads");
  }

  private void trigger(String when, String body) throws SQLException {
    site.create(
        """
        CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$;
        CREATE TRIGGER copy %s ON t_posts %s EXECUTE FUNCTION copy()"""
            .formatted(
                body,
                when,
                body.contains("changed") ? "REFERENCING OLD TABLE AS changed" : "FOR EACH ROW"));
  }

  private void request(String member, String statements) throws SQLException {
    var app = site.mesh.enforcer("app");
    try (Scope zone =
        app.enter("job", member.equals("job") ? Label.PUBLIC : app.consent().of(member))) {
      for (String sql : Splitter.on("; ").split(statements)) {
        Site.run(site.connection("app"), sql);
      }
    }
  }

  private List<String> forAds(String sql) throws SQLException {
    return site.ask("ads", sql).rows();
  }

  private boolean mayGoToAds(String query) throws SQLException {
    try (Scope zone = site.enter("app")) {
      Site.run(site.connection("app"), query);
      Gate gate = site.mesh.enforcer("app").gate();
      return gate.allows(gate.policy(), gate.zone().label(), gate.target("ads"));
    }
  }

  private void assertHisNoteIsHers() throws SQLException {
    site.mesh.withdraw(1, "ads");
    assertThat(site.ask("matcher", "SELECT body FROM notes WHERE id = 2").rows())
        .containsExactly("Ann");
    assertThat(forAds("SELECT body FROM notes")).containsExactly("Cy");
    assertThat(mayGoToAds("SELECT body FROM notes WHERE body = 'Ann'")).isFalse();
    assertThat(mayGoToAds("SELECT body FROM notes WHERE body = 'Cy'")).isTrue();
  }

  private void assertHisNoteIsHis() throws SQLException {
    site.mesh.withdraw(1, "ads");
    assertThat(forAds("SELECT body FROM notes")).containsOnly("Bo", "Cy");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          job | MERGE INTO notes n USING (SELECT name FROM members WHERE id = 1) m ON n.id = 2 WHEN NOT MATCHED THEN INSERT (id, body) VALUES (2, m.name)
          job | MERGE INTO notes n USING members m ON n.id = m.id WHEN NOT MATCHED AND m.id = 1 THEN INSERT (id, body) VALUES (m.id + 1, m.name)
          job | INSERT INTO notes (id) VALUES (2); MERGE INTO notes n USING t_posts p ON n.id = p.reader WHEN MATCHED THEN UPDATE SET body = p.body
          job | INSERT INTO notes (id, body) VALUES (1, 'Ann'); MERGE INTO notes n USING (VALUES (1)) v (id) ON n.id = v.id WHEN MATCHED THEN UPDATE SET id = 2
          1   | MERGE INTO notes n USING (VALUES (2)) v (id) ON n.id = v.id WHEN NOT MATCHED THEN INSERT (id, body) VALUES (v.id, 'Ann')
          job | WITH gone AS (DELETE FROM t_posts WHERE id = 10 RETURNING reader, body) INSERT INTO notes (id, body) SELECT reader, body FROM gone
          job | WITH gone AS (DELETE FROM t_posts RETURNING author, body) INSERT INTO notes (id, body) SELECT a.author, b.body FROM gone a, gone b WHERE b.author < a.author
          job | INSERT INTO notes (id) VALUES (2); MERGE INTO notes n USING t_posts p ON ((n.id = p.author AND false) OR n.id = p.reader) WHEN MATCHED THEN UPDATE SET body = p.body
          job | WITH a AS (UPDATE members SET city = 'x' WHERE id = 1 RETURNING (SELECT members.name) z) INSERT INTO notes (id, body) SELECT 2, z FROM a
          job | UPDATE members SET city = 'x' WHERE name < 'B' RETURNING (SELECT members.name); INSERT INTO notes (id, body) VALUES (2, 'Ann')
          job | WITH made AS (INSERT INTO notes (id, body) SELECT 2, name FROM members WHERE id = 1) SELECT 1
          job | WITH a AS (INSERT INTO t_posts SELECT 11, id, 2, name FROM members WHERE id = 1 RETURNING body) INSERT INTO notes (id, body) SELECT 2, body FROM a
          """)
  void whatAStatementCopiesIntoHisRowStaysHers(String writer, String sql) throws SQLException {
    request(writer, sql);
    assertHisNoteIsHers();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          job | MERGE INTO notes n USING members m ON n.id = m.id WHEN MATCHED THEN UPDATE SET body = m.name WHEN NOT MATCHED THEN INSERT (id, body) VALUES (m.id, m.name)
          job | INSERT INTO notes (id) VALUES (1), (2); MERGE INTO notes n USING members m ON ((n.id = m.id) AND (m.id > 0)) WHEN MATCHED THEN UPDATE SET body = m.name
          job | WITH gone AS (DELETE FROM t_posts RETURNING author, body) INSERT INTO notes (id, body) SELECT author, body FROM gone
          2   | MERGE INTO notes n USING (VALUES (2)) v (id) ON n.id = v.id WHEN NOT MATCHED THEN INSERT (id, body) VALUES (v.id, 'Bo')
          job | WITH a AS (UPDATE members SET city = 'x' WHERE id = 2 RETURNING id, name) INSERT INTO notes (id, body) SELECT id, name FROM a
          job | WITH a AS (INSERT INTO t_posts VALUES (21, 2, 1, 'Bo') RETURNING author, body) INSERT INTO notes (id, body) SELECT author, body FROM a
          job | WITH made AS (INSERT INTO notes (id, body) SELECT id, name FROM members WHERE id < 3 RETURNING id) SELECT count(*) FROM made
          """)
  void whatItCopiesOfHisOwnStaysHis(String writer, String sql) throws SQLException {
    request(writer, sql);
    assertHisNoteIsHis();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          AFTER INSERT  | INSERT INTO notes (id, body) VALUES (NEW.reader, NEW.body) | job | INSERT INTO t_posts VALUES (11, 1, 2, 'Ann')
          BEFORE UPDATE | INSERT INTO notes VALUES (NEW.reader, OLD.body)            | job | UPDATE t_posts SET body = 'x' WHERE id = 10
          AFTER DELETE  | UPDATE notes SET body = OLD.body WHERE id = OLD.reader     | job | INSERT INTO notes (id) VALUES (2); DELETE FROM t_posts
          AFTER DELETE  | UPDATE notes SET body = OLD.body WHERE id = OLD.author OR id = 2 | job | INSERT INTO notes (id) VALUES (2); DELETE FROM t_posts WHERE id = 10
          AFTER UPDATE  | INSERT INTO notes SELECT NEW.author, name FROM members WHERE id = NEW.reader | job | UPDATE t_posts SET body = 'x' WHERE id = 20
          AFTER UPDATE  | INSERT INTO notes VALUES (NEW.author, NEW.body)            | 1   | UPDATE t_posts SET body = 'Ann' WHERE id = 20
          AFTER UPDATE  | INSERT INTO notes VALUES (NEW.author, OLD.body)            | job | UPDATE t_posts SET author = 2 WHERE id = 10
          AFTER UPDATE  | INSERT INTO notes VALUES (NEW.author, OLD.body)            | job | WITH w AS (UPDATE t_posts SET author = 2 WHERE id = 10) SELECT 1
          AFTER DELETE  | INSERT INTO notes VALUES (OLD.author, OLD.body)            | job | INSERT INTO t_posts SELECT 21, 2, 2, name FROM members WHERE id = 1; DELETE FROM t_posts WHERE id = 21
          AFTER DELETE  | INSERT INTO notes SELECT reader, body FROM changed         | job | DELETE FROM t_posts
          AFTER DELETE  | DECLARE v text := (SELECT min(body) FROM changed); BEGIN INSERT INTO notes SELECT author, v FROM changed; END | job | DELETE FROM t_posts
          AFTER INSERT  | INSERT INTO notes VALUES (NEW.author, NEW.body)            | job | INSERT INTO t_posts SELECT 21, 2, 2, name FROM members WHERE id = 1
          """)
  void whatATriggerCopiesIntoHisRowStaysHers(String when, String body, String writer, String sql)
      throws SQLException {
    trigger(when, body);
    request(writer, sql);
    assertHisNoteIsHers();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          AFTER UPDATE | INSERT INTO notes (body, id) VALUES (OLD.body, coalesce(NEW.author, OLD.author)) | job | UPDATE t_posts SET body = 'x'
          AFTER UPDATE | INSERT INTO notes SELECT NEW.author, m.name FROM members m WHERE m.id = NEW.author AND name <> '' | job | UPDATE t_posts SET body = 'x'
          AFTER DELETE | UPDATE notes SET body = OLD.body, n = n + 1 WHERE id = OLD.author | job | INSERT INTO notes (id) VALUES (1), (2); DELETE FROM t_posts
          AFTER UPDATE | INSERT INTO notes VALUES (NEW.author, OLD.body) ON CONFLICT (id) DO UPDATE SET body = excluded.body | 2 | UPDATE t_posts SET body = 'x' WHERE id = 20
          AFTER DELETE | INSERT INTO notes (id, body) SELECT c.author, body FROM changed c | job | DELETE FROM t_posts
          AFTER DELETE | INSERT INTO notes SELECT m.id, m.name FROM members m WHERE (m.id = OLD.author) | job | DELETE FROM t_posts
          AFTER INSERT | INSERT INTO notes VALUES (NEW.author + 0, NEW.body) | job | INSERT INTO t_posts VALUES (21, 2, 1, 'Bo')
          """)
  void whatATriggerCopiesOfHisOwnStaysHis(String when, String body, String writer, String sql)
      throws SQLException {
    trigger(when, body);
    request(writer, sql);
    assertHisNoteIsHis();
  }

  @ParameterizedTest
  @CsvSource({"reader, 0", "author, 1"})
  void aTriggerThatFillsItsOwnRowMarksItUnlessItReadsTheSameMember(String field, int rows)
      throws SQLException {
    trigger("BEFORE INSERT", "NEW.body := (SELECT name FROM members WHERE id = NEW." + field + ")");
    request("job", "INSERT INTO t_posts VALUES (21, 2, 1)");
    assertThat(forAds("SELECT body FROM t_posts WHERE id > 20")).hasSize(rows);
  }

  @Test
  void aRequestsOwnValuesPassThroughATableWithNoEntry() throws SQLException {
    site.mesh.apply(POLICY.replace("t_posts: author, ", ""));
    trigger("AFTER UPDATE", "INSERT INTO notes VALUES (NEW.author, NEW.body)");
    site.write("UPDATE t_posts SET reader = 3 WHERE id = 20", "clicks");
    assertHisNoteIsHis();
  }

  @Test
  void aRowThatACascadeHasFreedKeepsHerData() throws SQLException {
    site.create(
        "ALTER TABLE t_posts ADD FOREIGN KEY (author) REFERENCES members ON DELETE SET NULL");
    request("job", "DELETE FROM members WHERE id = 1");
    request("job", "UPDATE t_posts SET author = 3 WHERE author IS NULL");
    assertThat(forAds("SELECT body FROM t_posts")).containsExactly("Bo");
  }

  @Test
  void aTableWhosePurposeNeedsConsentTakesOnlyEachMembersOwn() throws SQLException {
    site.create("CREATE TABLE ads_log (id bigint, body text)");
    String copy =
        "WITH w AS (INSERT INTO ads_log SELECT %d, name FROM members WHERE id = 1) SELECT 1";
    assertThatThrownBy(() -> site.ask("ads", copy.formatted(2)))
        .satisfies(e -> assertThat(FlowException.behind(e)).isInstanceOf(BlockedException.class));
    site.ask("ads", copy.formatted(1));
    assertThat(forAds("SELECT id FROM ads_log")).containsExactly("1");
  }
}
