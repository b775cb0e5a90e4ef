package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.pmesh.enforcer.BlockedException;
import dev.pmesh.enforcer.FlowException;
import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.policy.Label;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What is written into one member's row from another's data does not follow the first's consent.
 */
class StrangersRowsTest extends OnDatabase {
  private static final String POLICY =
      """
      consent: {ads: opt_out}
      subjects: {members: id, notes: id, t_photos: owner, t_copy: id, ads_picks: id}
      """
          + Site.POLICY
          + "  t_photos: []\n  t_staged: []\n  notes.n: [clicks]\n";

  @BeforeEach
  void fill() throws SQLException {
    site.create(
        """
        CREATE TABLE t_photos (id bigint PRIMARY KEY, owner bigint, body text);
        INSERT INTO t_photos VALUES (10, 1, 'a'), (20, 2, 'b'), (30, 3, 'c');
        CREATE TABLE t_staged (id bigint PRIMARY KEY, body text)""");
    site.mesh.apply(POLICY);
    // Marked rows pass until anybody withdraws.
    site.mesh.withdraw(99, "ads");
  }

  /**
   * Runs statements in one zone of the carrier.
   *
   * @param writer its request's member, or "unnamed" if that has a category and no member
   */
  private void request(String writer, String statements) throws SQLException {
    Label label =
        switch (writer) {
          case "job" -> Label.PUBLIC;
          case "unnamed" -> site.mesh.label("clicks");
          default -> site.mesh.enforcer("app").consent().of(writer);
        };
    try (Scope zone = site.mesh.enforcer("app").enter("job", label)) {
      for (String sql : Splitter.on("; ").split(statements)) {
        Site.run(site.connection("app"), sql);
      }
    }
  }

  private List<String> forAds(String sql) throws SQLException {
    return site.ask("ads", sql).rows();
  }

  private void assertBlocked(String service, String sql) {
    assertThatThrownBy(() -> site.ask(service, sql))
        .satisfies(e -> assertThat(FlowException.behind(e)).isInstanceOf(BlockedException.class));
  }

  private boolean mayGoToAds(String service, String query) throws SQLException {
    try (Scope zone = site.enter(service)) {
      Site.run(site.connection(service), query);
      Gate gate = site.mesh.enforcer(service).gate();
      return gate.allows(gate.policy(), Zone.current().label(), gate.target("ads"));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          job     | INSERT INTO notes (id, body) SELECT 2, name FROM members WHERE id = 1
          job     | INSERT INTO notes (id, body) SELECT id + 1, name FROM members WHERE name = 'Ann'
          job     | INSERT INTO notes (id, body) SELECT b.id, a.name FROM members a, members b WHERE b.id = 2 AND a.city = 'Oslo' AND a.id < b.id
          job     | INSERT INTO notes (id, body) SELECT id, lag(name) OVER (ORDER BY id) FROM members ORDER BY id LIMIT 1 OFFSET 1
          job     | WITH m AS (SELECT id, name FROM members) INSERT INTO notes (id, body) SELECT b.id, a.name FROM m a, m b WHERE (a.id, b.id) = (1, 2)
          job     | SELECT name FROM members WHERE id = 1; INSERT INTO notes (id, body) VALUES (2, 'Ann')
          job     | INSERT INTO notes (id, body) SELECT 2, t FROM members m, unnest(ARRAY[m.name]) t WHERE m.name < 'B'
          job     | INSERT INTO notes (id, body) SELECT 2, v.t FROM members m JOIN (VALUES ('Ann')) v (t) ON v.t = m.name
          job     | SELECT name, count(*) FROM members WHERE name = 'Ann' GROUP BY name; INSERT INTO notes (id, body) VALUES (2, 'Ann')
          job     | SELECT t FROM members m, unnest(ARRAY[m.name]) t WHERE name = 'Ann' GROUP BY 1; INSERT INTO notes (id, body) VALUES (2, 'Ann')
          job     | SELECT sum(ascii(name)) FROM members WHERE name = 'Ann'; INSERT INTO notes (id, body) VALUES (2, 'Ann')
          job     | SELECT min(name) FROM members; INSERT INTO notes (id, body) VALUES (2, 'Ann')
          unnamed | SELECT name FROM members WHERE name = 'Ann'; INSERT INTO notes (id, body) VALUES (2, 'Ann')
          2       | SELECT name FROM members WHERE id = 1; INSERT INTO notes (id, body) VALUES (2, 'Ann')
          1       | INSERT INTO notes (id, body) VALUES (2, 'Ann')
          job     | INSERT INTO notes (id) VALUES (2); UPDATE notes SET body = (SELECT name FROM members WHERE id = 1) WHERE id = 2
          job     | INSERT INTO notes (id, body) SELECT id, name FROM members WHERE id = 1; UPDATE notes SET id = 2 WHERE id = 1
          job     | INSERT INTO t_staged SELECT 2, name FROM members WHERE id = 1; INSERT INTO notes (id, body) SELECT id, body FROM t_staged
          """)
  void herDataInHisRowOutlastsNoWithdrawal(String writer, String statements) throws SQLException {
    request("3", "INSERT INTO notes (id, body) VALUES (3, 'Cy')");
    request(writer, statements);
    site.mesh.withdraw(1, "ads");
    assertThat(site.ask("matcher", "SELECT body FROM notes WHERE id = 2").rows())
        .containsExactly("Ann");
    assertThat(forAds("SELECT body FROM notes")).containsExactly("Cy");
    assertThat(forAds("SELECT max(body), min(body) FROM notes")).noneMatch(r -> r.contains("Ann"));
    assertBlocked("ads", "SELECT body FROM notes WHERE id = 2");
    assertThat(mayGoToAds("app", "SELECT body FROM notes WHERE body = 'Ann'")).isFalse();
    assertThat(mayGoToAds("app", "SELECT body FROM notes WHERE body = 'Cy'")).isTrue();

    request("2", "INSERT INTO t_photos SELECT 21, id, body FROM notes WHERE id = 2");
    assertThat(forAds("SELECT body FROM t_photos WHERE owner = 2")).containsExactly("b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          job     | INSERT INTO notes (id, body) SELECT id, name FROM members WHERE id < 3
          job     | INSERT INTO notes (id, body) SELECT m.id, max(name) FROM members m JOIN t_photos p ON p.owner = m.id WHERE p.body < 'c' GROUP BY m.id
          job     | INSERT INTO notes (id, body, n) VALUES (1, 'Ann', 5); INSERT INTO notes (id, body, n) VALUES (2, 'Bo', 5)
          job     | INSERT INTO notes (id) VALUES (1), (2); UPDATE notes SET body = 'Ann' WHERE id = 1; UPDATE notes SET body = 'Bo' WHERE id = 2
          job     | INSERT INTO notes (id) VALUES (1), (2); UPDATE notes SET body = name FROM members m WHERE m.id = notes.id
          unnamed | SELECT name FROM members WHERE id = 2; INSERT INTO notes (id, body) VALUES (2, 'Bo')
          unnamed | SELECT count(*) FROM members WHERE name = 'Bo'; INSERT INTO notes (id, body) VALUES (2, 'Bo')
          unnamed | SELECT count(id) FROM members; SELECT EXISTS (SELECT FROM members WHERE name = 'Bo'); INSERT INTO notes (id, body) VALUES (2, 'Bo')
          2       | INSERT INTO notes (id, body) SELECT 2, name FROM members WHERE id = 2
          2       | INSERT INTO notes (id, body) VALUES (2, 'B'); UPDATE notes SET body = 'Bo' WHERE body = 'B'
          """)
  void hisOwnDataFollowsHisConsentAlone(String writer, String statements) throws SQLException {
    request(writer, statements);
    site.mesh.withdraw(1, "ads");
    assertThat(forAds("SELECT body FROM notes")).containsExactly("Bo");
    assertThat(forAds("SELECT body FROM notes WHERE id = 2")).containsExactly("Bo");
  }

  @Test
  void anUpdateMarksOnlyTheRowsOfOtherMembers() throws SQLException {
    String count = "SELECT high_water FROM pmesh.tables WHERE rel = 't_photos'::regclass";
    request("1", "UPDATE t_photos SET body = 'own' WHERE id = 10");
    request("1", "INSERT INTO t_photos VALUES (11, 1, 'new')");
    request("1", "UPDATE t_photos SET body = 'same', owner = 1 WHERE id = 11");
    assertThat(site.admin(count)).noneMatch(text -> text.contains(StoredLabel.STRANGERS));
    request("1", "UPDATE t_photos SET body = 'hers' WHERE id IN (10, 20)");
    assertThat(forAds("SELECT id FROM t_photos")).containsOnly("10", "11", "30");
    request(
        "1", "INSERT INTO t_photos VALUES (30, 1, 'x') ON CONFLICT (id) DO UPDATE SET body = 'x'");
    assertThat(forAds("SELECT id FROM t_photos")).containsOnly("10", "11");
    assertThat(forAds("SELECT count(*) FROM t_photos WHERE owner = 1")).containsExactly("2");
    assertThat(mayGoToAds("app", "SELECT body FROM t_photos WHERE owner = 1")).isTrue();
    assertThat(mayGoToAds("app", "SELECT body FROM t_photos WHERE owner = 2")).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          VALUES (10, 2, 'x'), (20, 2, 'x')                | owner = excluded.owner | 20 30
          VALUES (10, 1, 'x')                              | owner = 2              | 20 30
          SELECT 10 * n, id, name FROM members, generate_series(1, 2) n WHERE id = 2 | body = excluded.body | 20 30
          SELECT id * 10, id, name FROM members            | body = excluded.body, owner = excluded.owner | 10 20 30
          """)
  void anUpsertMarksTheRowsThatItFindsUnderAnotherMember(String rows, String set, String unmarked)
      throws SQLException {
    request("job", "INSERT INTO t_photos " + rows + " ON CONFLICT (id) DO UPDATE SET " + set);
    assertThat(forAds("SELECT id FROM t_photos ORDER BY id"))
        .isEqualTo(Splitter.on(' ').splitToList(unmarked));
  }

  @Test
  void aRowThatHasNoMemberForAWhileKeepsHerData() throws SQLException {
    request("job", "UPDATE t_photos SET owner = NULL WHERE id = 10");
    request(
        "job",
        "INSERT INTO t_photos VALUES (20, NULL) ON CONFLICT (id) DO UPDATE SET owner = excluded.owner");
    request("1", "INSERT INTO t_photos VALUES (11, 1, 'hers'), (12, NULL, 'hers')");
    request("job", "INSERT INTO t_photos VALUES (40, NULL, 'a guest''s')");
    request("job", "UPDATE t_photos SET owner = 3 WHERE owner IS NULL");
    assertThat(forAds("SELECT id FROM t_photos WHERE owner = 3")).containsOnly("30", "40");
  }

  @Test
  void aMarkedRowUnderAnOuterJoinOrANegationTakesOnlyItsMemberOut() throws SQLException {
    request("1", "INSERT INTO t_photos VALUES (21, 2, 'hers')");
    String joined = "SELECT name, body FROM members m LEFT JOIN t_photos p ON p.owner = m.id";
    assertThat(forAds(joined)).containsOnly("Ann|a", "Cy|c");
    assertThat(forAds(joined + " WHERE m.id = 3")).containsExactly("Cy|c");
    assertThat(forAds(joined + " WHERE m.id = 2")).isEmpty();
    assertThat(
            forAds(
                "SELECT name FROM members m WHERE NOT EXISTS"
                    + " (SELECT FROM t_photos WHERE owner = m.id AND body IN ('a', 'hers'))"))
        .containsExactly("Cy");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INSERT INTO notes (id, body) SELECT owner, max(body) FROM t_photos GROUP BY owner
          INSERT INTO notes (id, body) SELECT DISTINCT m.id, 'x' FROM members m JOIN t_photos p ON p.owner = m.id ON CONFLICT (id) DO UPDATE SET body = excluded.body
          INSERT INTO notes (id) VALUES (1), (2), (3); UPDATE notes SET body = p.body FROM t_photos p WHERE p.owner = notes.id
          """)
  void aCopyPassesAMarkOnOnlyToItsOwnMembersRows(String statements) throws SQLException {
    request("1", "INSERT INTO t_photos VALUES (21, 2, 'hers')");
    request("job", statements);
    assertThat(forAds("SELECT id FROM notes")).containsOnly("1", "3");
    assertThat(mayGoToAds("app", "SELECT id FROM notes WHERE n = 0")).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT max(body) FROM t_photos WHERE owner = #; INSERT INTO notes (id) VALUES (#)
          SELECT DISTINCT body FROM t_photos WHERE owner = # ORDER BY 1; INSERT INTO notes (id) VALUES (#)
          SELECT name, (SELECT max(body) FROM t_photos WHERE owner = #) FROM members WHERE id = #; INSERT INTO notes (id) VALUES (#)
          INSERT INTO notes (id, body) SELECT #, max(body) FROM t_photos WHERE owner = #
          INSERT INTO notes (id, body) VALUES (#, (SELECT max(body) FROM t_photos WHERE owner = #))
          """)
  void aMarkedRowBearsOnlyOnWhatIsReadOfItsOwnMember(String statements) throws SQLException {
    request("1", "INSERT INTO t_photos VALUES (21, 2, 'hers')");
    request("job", statements.replace("#", "2"));
    request("job", statements.replace("#", "3"));
    assertThat(forAds("SELECT id FROM notes")).containsExactly("3");
  }

  @Test
  void eachEntryOfABatchIsJudgedByItsOwnRow() throws SQLException {
    Connection app = site.connection("app");
    try (Scope zone =
            site.mesh.enforcer("app").enter("job", site.mesh.enforcer("app").consent().of(1));
        PreparedStatement insert = app.prepareStatement("INSERT INTO notes (id) VALUES (?)")) {
      for (long member = 1; member <= 3; member++) {
        insert.setLong(1, member);
        insert.addBatch();
      }
      assertThat(insert.executeBatch()).containsExactly(1, 1, 1);
    }
    assertThat(forAds("SELECT id FROM notes")).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"id | true", "3 - id AS id | false"})
  void aNewTableKeepsWhoseDataItCopies(String member, boolean own) throws SQLException {
    request("job", "CREATE TABLE t_copy AS SELECT " + member + ", name FROM members WHERE id < 3");
    if (own) {
      assertThat(forAds("SELECT name FROM t_copy")).hasSize(2);
    } else {
      assertBlocked("ads", "SELECT name FROM t_copy");
    }
  }

  @Test
  void aTableWhosePurposeNeedsConsentTakesNoSuchRow() throws SQLException {
    assertBlocked("ads", "INSERT INTO ads_picks SELECT 2, name FROM members WHERE id = 1");
    site.ask("ads", "INSERT INTO ads_picks SELECT id, name FROM members WHERE id = 1");
    assertThat(forAds("SELECT body FROM ads_picks")).containsExactly("Ann");
  }

  @Test
  void aScannedRowGoesToASecondPurposeWhileItsMemberAllowsThat() throws SQLException {
    site.mesh.apply(POLICY.replace("consent: {", "consent: {matchmaking: opt_out, "));
    Gate gate = site.mesh.enforcer("ads").gate();
    try (Scope zone = site.enter("ads")) {
      Site.run(site.connection("ads"), "SELECT name FROM members WHERE name = 'Ann'");
      site.mesh.withdraw(2, "matchmaking");
      assertThat(gate.allows(gate.policy(), gate.zone().label(), gate.target("matcher"))).isTrue();
      site.mesh.withdraw(1, "matchmaking");
      assertThat(gate.allows(gate.policy(), gate.zone().label(), gate.target("matcher"))).isFalse();
    }
  }
}
