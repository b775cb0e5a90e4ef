package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Array;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGobject;

/** A statement that looks keyed still carries the label of every row that decides its result. */
class KeyRangeTest extends OnDatabase {
  @Test
  void rowsFromAFunctionDoNotStandInForAMissingKey() throws SQLException {
    site.create("CREATE TABLE t_tags (id int PRIMARY KEY, tags text[])");
    site.write("INSERT INTO t_tags VALUES (1, '{hiking,jazz}')");
    site.write("INSERT INTO t_tags VALUES (2, '{}')", "religion");
    String query = "SELECT id, unnest(tags) FROM t_tags WHERE id IN (1, 2)";
    assertBlocked(() -> site.ask("ads", query));
    assertThat(site.ask("matcher", query).rows()).containsExactly("1|hiking", "1|jazz");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM notes WHERE id = ? AND n = 0",
        "SELECT id FROM notes WHERE id = ?::text::float8 AND n = 0",
        "UPDATE notes SET body = '' WHERE id = ? AND n = 0"
      })
  void aDoubleThatEqualsTwoKeysTellsOfBoth(String sql) throws SQLException {
    twoKeysThatRoundAlike();
    assertBlocked(() -> site.ask("ads", sql, sql.contains("::") ? "9007199254740992" : 0x1p53));
    assertThat(site.labelOf("notes", 1L << 53)).isEmpty();
    assertThat(site.labelOf("notes", 5.0)).containsExactly("religion");
  }

  @Test
  void aBatchWithADoubleThatEqualsTwoKeysTellsOfBoth() throws SQLException {
    twoKeysThatRoundAlike();
    try (var scope = site.enter("ads");
        var batch =
            site.connection("ads").prepareStatement("DELETE FROM notes WHERE id = ? AND n = 0")) {
      batch.setDouble(1, 0x1p53);
      batch.addBatch();
      assertBlocked(batch::executeBatch);
    }
  }

  @Test
  void aFloatUnderAnotherNameTellsOfBothKeys() throws SQLException {
    twoKeysThatRoundAlike();
    PGobject key = new PGobject();
    key.setType("pg_catalog.float8");
    key.setValue("9007199254740992");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE n = 0 AND id = ?", key));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2 ^ 53",
        "@ '9007199254740992'",
        "+ '9007199254740992'",
        "'9007199254740992'::money / '1'::money"
      })
  void anOperatorThatGivesAFloatTellsOfBothKeys(String key) throws SQLException {
    twoKeysThatRoundAlike();
    assertBlocked(() -> site.ask("ads", "SELECT id FROM notes WHERE n = 0 AND id = " + key));
  }

  @ParameterizedTest
  @ValueSource(strings = {"t_times", "(SELECT timestamp '2020-01-03' AS day) t"})
  void aColumnOfUsingIsComparedInTheTypeOfBothSides(String other) throws SQLException {
    site.create(
        "CREATE TABLE t_days (day date PRIMARY KEY, body text); CREATE TABLE t_times (day timestamp)");
    site.write("INSERT INTO t_times VALUES ('2020-01-03')");
    site.write("INSERT INTO t_days VALUES ('2020-01-03', 'sikh')", "religion");
    String query =
        "SELECT body FROM t_days JOIN %s USING (day) WHERE day >= '2020-01-01' AND day < '2020-01-03 12:00'"
            .formatted(other);

    assertBlocked(() -> site.ask("ads", query));
    assertThat(site.ask("matcher", query).rows()).containsExactly("sikh");
  }

  @Test
  void keysAreNotCountedFromAValueThatTheDriverCutsShort() throws SQLException {
    site.write("INSERT INTO notes VALUES (65537, '', 0)");
    site.write("INSERT INTO notes VALUES (5, '', 1)", "religion");
    try (var scope = site.enter("ads");
        var statement =
            site.connection("ads")
                .prepareStatement("SELECT id FROM notes WHERE id BETWEEN ? AND 65537 AND n = 0")) {
      statement.setObject(1, 65_537, Types.SMALLINT);
      assertBlocked(statement::executeQuery);
    }
  }

  @Test
  void aLiteralOfADomainOverAFloatTellsOfBothKeys() throws SQLException {
    twoKeysThatRoundAlike();
    site.admin("CREATE DOMAIN ratio AS float8; ALTER TABLE notes ADD share ratio");
    String query = "SELECT id FROM notes WHERE n = 0 AND id = ratio '9007199254740992'";
    assertBlocked(() -> site.ask("ads", query));
  }

  private void twoKeysThatRoundAlike() throws SQLException {
    site.write("INSERT INTO notes VALUES (9007199254740992, '', 0)");
    site.write("INSERT INTO notes VALUES (9007199254740993, '', 1)", "religion");
  }

  @Test
  void aCharThatEqualsTwoKeysTellsOfBoth() throws SQLException {
    site.create("CREATE TABLE t_codes (id varchar(9) PRIMARY KEY, n int)");
    site.write("INSERT INTO t_codes VALUES ('a', 0)");
    site.write("INSERT INTO t_codes VALUES ('a ', 1)", "religion");
    String query = "SELECT id FROM t_codes WHERE n = 0 AND id = ";
    assertBlocked(() -> site.ask("ads", query + "'a'::char(3)"));
    assertBlocked(() -> site.ask("ads", query + "CAST('a' AS character(3))"));
    try (var scope = site.enter("ads");
        var statement = site.connection("ads").prepareStatement(query + "?")) {
      statement.setObject(1, "a", Types.CHAR);
      assertBlocked(statement::executeQuery);
    }
    assertThat(site.ask("ads", query + "?", "a").rows()).containsExactly("a");
  }

  @Test
  void aJoinThatIgnoresCaseReachesKeysOfAnySpelling() throws SQLException {
    site.create(
        """
        CREATE COLLATION any_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
        CREATE TABLE t_logins (name text COLLATE any_case PRIMARY KEY);
        CREATE TABLE t_prayers (name text PRIMARY KEY, body text);
        """);
    site.write("INSERT INTO t_logins VALUES ('bo')");
    site.write("INSERT INTO t_prayers VALUES ('Bo', 'sikh')", "religion");
    String query =
        "SELECT body FROM t_logins l LEFT JOIN t_prayers p USING (name) WHERE l.name = 'bo'";
    assertBlocked(() -> site.ask("ads", query));
    assertThat(site.ask("matcher", query).rows()).containsExactly("sikh");
  }

  @Test
  void aLiteralThatReadsTheClockNamesNoKeys() throws SQLException {
    site.create("CREATE TABLE t_visits (at timestamptz PRIMARY KEY, place text)");
    String range = " FROM t_visits WHERE at BETWEEN '2000-01-01' AND 'now'";
    site.connection("ads").setAutoCommit(false);
    // Often enough for the server to prepare the query for the labels, and so to fix its 'now'.
    for (int i = 0; i < 10; i++) {
      assertThat(streamed("SELECT at" + range)).isEmpty();
      site.connection("ads").commit();
    }
    site.write("INSERT INTO t_visits VALUES (now(), 'temple')", "religion");
    assertBlocked(() -> streamed("SELECT place" + range));
    assertThat(site.ask("matcher", "SELECT place" + range).rows()).containsExactly("temple");
  }

  @Test
  void aParameterThatReadsTheClockNamesNoKeys() throws SQLException {
    site.create("CREATE TABLE t_days (day date PRIMARY KEY)");
    site.write("INSERT INTO t_days VALUES ('2020-01-01')", "religion");
    String query = "SELECT day FROM t_days WHERE day = ?::date";
    assertBlocked(() -> site.ask("ads", query, "today"));
    assertThat(site.ask("ads", query, "2020-01-02").rows()).isEmpty();
  }

  @Test
  void anArrayNamesKeysOnlyIfItsElementsHaveTheirType() throws SQLException {
    twoKeysThatRoundAlike();
    String query = "SELECT n FROM notes WHERE id = ANY (?) AND n = 0";
    Array ints = site.connection("ads").createArrayOf("bigint", new Long[] {1L << 53});
    assertThat(site.ask("ads", query, ints).rows()).containsExactly("0");
    assertThat(site.ask("ads", query, new long[] {1L << 53}).rows()).containsExactly("0");
    assertBlocked(() -> site.ask("ads", query, new double[] {0x1p53}));
  }

  private List<String> streamed(String query) throws SQLException {
    try (var scope = site.enter("ads");
        var statement = site.connection("ads").prepareStatement(query)) {
      statement.setFetchSize(10);
      return Site.rows(statement.executeQuery());
    }
  }

  @Test
  void aGeneratedKeyThatIsGoneTellsOfTheWriteThatChangedIt() throws SQLException {
    site.create(
        "CREATE TABLE t_names (name text, id text GENERATED ALWAYS AS (lower(name)) STORED PRIMARY KEY)");
    site.write("INSERT INTO t_names (name) VALUES ('Bo')");
    String query = "SELECT name FROM t_names WHERE id = 'bo'";
    assertThat(site.ask("ads", query).rows()).containsExactly("Bo");
    site.write("UPDATE t_names SET name = 'Singh' WHERE id = 'bo'", "religion");
    assertBlocked(() -> site.ask("ads", query));
    assertThat(site.ask("matcher", query).rows()).isEmpty();
  }

  @Test
  void anEnumMayBeAKeyAndNeedsNoSchemaInACast() throws SQLException {
    site.create(
        "CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE t_moods (m mood PRIMARY KEY)");
    // Inside a transaction, the guard looks the table up on a connection of its own.
    site.connection("app").setAutoCommit(false);
    site.write("SELECT 1");
    site.write("INSERT INTO t_moods VALUES ('sad') ON CONFLICT (m) DO NOTHING", "religion");
    site.connection("app").commit();
    site.write("INSERT INTO t_moods VALUES ('glad'::mood)");
    site.connection("app").commit();
    String query = "SELECT m FROM t_moods WHERE m = ?::mood";
    assertThat(site.ask("ads", query, "glad").rows()).containsExactly("glad");
    assertBlocked(() -> site.ask("ads", query, "sad"));
  }
}
