package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Gate;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.jdbc.internal.guard.RelayedRows;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Ids;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.audit.AuditEvent;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Consent in SQL. Ann, who is member 1, has withdrawn from ads. */
class WithdrawnMembersTest extends OnDatabase {
  private static final String POLICY =
      """
      consent: {ads: opt_out}
      subjects: {members: id, t_likes: member, ads_picks: id, t_cities: none}
      """
          + Site.POLICY
          + "  t_likes: [clicks]\n  t_cities: [location]\n";
  private static final String NAMES = "SELECT name FROM members ORDER BY id";

  @BeforeEach
  void withdraw() throws SQLException {
    site.create(
        """
        CREATE TABLE t_likes (id int PRIMARY KEY, member bigint REFERENCES members, liked bigint);
        INSERT INTO t_likes VALUES (10, 1, 2), (20, 2, 3);
        CREATE TABLE t_cities (city text PRIMARY KEY, land text);
        INSERT INTO t_cities VALUES ('Oslo', 'no');
        CREATE VIEW towns AS SELECT name, city FROM members""");
    site.mesh.apply(POLICY);
    site.mesh.withdraw(1, "ads");
  }

  @Test
  void scansJoinsAndListsLeaveHerOutUntilSheGrantsAgain() throws SQLException {
    assertRows(NAMES, "Bo", "Cy");
    assertRows(NAMES + " LIMIT 1", "Bo");
    assertRows("SELECT count(*) FROM towns", "2");
    assertRows("SELECT *, 7 FROM towns ORDER BY 1", "Bo|Rome|7", "Cy|Oslo|7");
    assertRows(
        "WITH t AS (SELECT name FROM members) SELECT * FROM t a, t b WHERE a.name < b.name",
        "Bo|Cy");
    assertRows("SELECT t::text FROM towns t ORDER BY 1", "(Bo,Rome)", "(Cy,Oslo)");
    assertRows("SELECT name FROM members WHERE id IN (1, 2)", "Bo");
    assertRows("SELECT name FROM members WHERE id = ANY ('{1,3}') FOR UPDATE", "Cy");
    assertRows("SELECT name, land FROM members JOIN t_cities USING (city)", "Cy|no");
    assertRows("SELECT liked FROM t_likes WHERE id = 10");
    assertRows(
        "SELECT name, count(l.id) FROM members m LEFT JOIN t_likes l ON l.member = m.id GROUP BY m.id ORDER BY 1",
        "Bo|1",
        "Cy|0");
    assertRows(
        "SELECT name FROM members m WHERE NOT EXISTS (SELECT FROM t_likes WHERE member = m.id)",
        "Cy");
    assertRows("SELECT name FROM members WHERE id = 2", "Bo");
    assertBlocked(() -> site.ask("ads", "SELECT name FROM members WHERE id = ?", 1));
    // Her like of Bo does not count. But she must not seem to be one who has liked nobody.
    assertRows("SELECT name FROM members WHERE id NOT IN (SELECT liked FROM t_likes)", "Bo");
    assertBlocked(
        () -> site.ask("ads", "SELECT liked FROM t_likes EXCEPT SELECT member FROM t_likes"));
    assertBlocked(() -> site.ask("ads", "SELECT name::int FROM members"));
    assertThat(site.ask("matcher", NAMES).rows()).hasSize(3);

    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    site.write("INSERT INTO members (id, name) VALUES (4, 'Di')", "religion");
    assertRows(NAMES, "Bo", "Cy");
    site.mesh.grant(1, "ads");
    assertRows(NAMES, "Ann", "Bo", "Cy");
    site.mesh.apply(POLICY.replace("opt_out}", "opt_in}"));
    assertRows(NAMES, "Ann");
  }

  @Test
  void aRunningExportDropsThoseWhoWithdrawAlsoAmongMany() throws SQLException {
    site.admin("INSERT INTO members (id, name) SELECT n, n FROM generate_series(4, 5004) n");
    Connection ads = site.connection("ads");
    ads.setAutoCommit(false);
    String nested =
        "WITH t AS (SELECT name FROM towns) SELECT * FROM (SELECT * FROM t) q ORDER BY length(name), name";
    for (int fetchSize : List.of(0, 2, 3)) {
      site.mesh.grant(3, "ads");
      try (Scope zone = site.enter("ads");
          Statement export = ads.createStatement()) {
        export.setFetchSize(fetchSize);
        ResultSet rows = export.executeQuery(fetchSize == 3 ? nested : NAMES);
        assertThat(rows.next() ? rows.getString(1) : null).isEqualTo("Bo");
        site.mesh
            .chooseAsync(
                IntStream.range(3, 5004).mapToObj(n -> Choice.withdraw("" + n, "ads")).toList())
            .join();
        assertThat(Site.rows(rows)).containsExactly("5004");
      }
    }
    assertRows(NAMES, "Bo", "5004");
    assertRows(NAMES + " LIMIT 2", "Bo", "5004");
    assertRows(NAMES + " OFFSET 1", "5004");
  }

  @Test
  void anExportWhoseRowsNameNobodyEndsAtAWithdrawal() throws SQLException {
    site.admin("INSERT INTO members (id, name) VALUES (4, 'Di')");
    Connection ads = site.connection("ads");
    ads.setAutoCommit(false);
    for (String query :
        List.of(
            "SELECT DISTINCT name FROM members WHERE id > 1",
            "SELECT max(name) OVER(ORDER BY id) FROM members WHERE id > 1",
            "SELECT name FROM members WHERE id > 2 UNION ALL SELECT 'Bo'")) {
      site.mesh.withdraw(1, "ads");
      site.mesh.grant(4, "ads");
      try (Scope zone = site.enter("ads");
          Statement export = ads.createStatement()) {
        export.setFetchSize(1);
        ResultSet rows = export.executeQuery(query + " ORDER BY 1");
        site.mesh.grant(1, "ads");
        assertThat(rows.next()).isTrue();
        assertThat(rows.next()).isTrue();
        site.mesh.withdraw(4, "ads");
        assertFails("40001", rows::next);
        assertThat(Site.rows(export.executeQuery(query + " ORDER BY 1")))
            .containsExactly("Bo", "Cy");
      }
    }
  }

  @Test
  void aFetchedResultThatCannotLeaveHerOutEndsUnlessItIsOfOthers() throws SQLException {
    for (String query :
        List.of(
            "SELECT count(*) FROM members",
            "SELECT DISTINCT name FROM members WHERE id IN (2, 3)",
            "SELECT unnest(ARRAY[name]) FROM members",
            "SELECT q.name FROM t_likes, (SELECT DISTINCT name FROM members) q")) {
      assertFails("40001", () -> readAfterCyWithdraws(query));
    }
    assertThat(readAfterCyWithdraws("SELECT DISTINCT name FROM members WHERE id IN (1, 2)"))
        .containsExactly("Bo");
    assertThat(
            readAfterCyWithdraws(
                "SELECT name FROM members m WHERE EXISTS (SELECT FROM t_likes WHERE member = m.id)"))
        .containsExactly("Bo");
  }

  @Test
  void aTotalOutlastsAWithdrawalOnlyIfItIsOfMoreThanEightMembers() throws SQLException {
    site.admin(
        "INSERT INTO members (id, name, city) SELECT n, 'A', 'Oslo' FROM generate_series(4, 11) n");
    for (String query :
        List.of(
            "SELECT count(*), max(name) FROM members",
            "SELECT count(*), (SELECT max(m.name)) FROM members m",
            "SELECT name, (SELECT count(*) FROM t_cities) FROM members",
            "SELECT unnest(ARRAY[name, 'count(']) FROM members",
            "SELECT sum(id) FROM members WHERE name = 'Cy'",
            "SELECT sum(id) FILTER (WHERE name = 'Cy') FROM members",
            "SELECT avg(CASE name WHEN 'Cy' THEN id ELSE 0 END) FROM members",
            "SELECT sum(CASE id WHEN 3 THEN ascii(name) * 100 ELSE 1 END) FROM members",
            "SELECT sum(1 + (CASE WHEN name <> 'Cy' THEN id ELSE ascii(name) END)) FROM members",
            "SELECT sum(CASE WHEN id > 0 THEN CASE WHEN 3 / id = 1 THEN 9 ELSE 1 END END) FROM members",
            "SELECT count(nullif(name, 'A')) FROM towns",
            "SELECT count(*) FROM members WHERE name = 'Cy' GROUP BY ()",
            "SELECT count(*) FROM members WHERE name = 'Cy' GROUP BY ROLLUP (city)",
            "SELECT city, count(*) FROM members WHERE id < 11 GROUP BY 1")) {
      assertFails("40001", () -> readAfterCyWithdraws(query));
    }
    for (String from : List.of("members", "towns", "(SELECT city FROM members) q")) {
      assertThat(readAfterCyWithdraws("SELECT count(*) FROM " + from)).containsExactly("10");
      assertThat(
              readAfterCyWithdraws(
                  "SELECT city, count(*) FROM " + from + " GROUP BY 1 ORDER BY 1 LIMIT 5"))
          .containsExactly("Oslo|9", "Rome|1");
    }
    assertThat(
            readAfterCyWithdraws(
                "SELECT sum(DISTINCT id ORDER BY id), count(*) FILTER (WHERE name = 'Bo') FROM members"))
        .containsExactly("65|1");
    assertThat(
            readAfterCyWithdraws(
                "SELECT sum(CASE WHEN id = 2 THEN 5 WHEN 1 / (id - 2) < 9 THEN 2 ELSE (SELECT CASE WHEN"
                    + " true THEN 1 END) END) FROM members"))
        .containsExactly("23");
    assertRows("SELECT sum(coalesce(id, CASE WHEN city::int > 3 THEN 1 END)) FROM members", "62");
    String arms = " WHEN ? THEN 1".repeat(300);
    Object[] names = Collections.nCopies(300, "Bo").toArray();
    assertThat(site.ask("ads", "SELECT sum(CASE name" + arms + " END) FROM members", names).rows())
        .containsExactly("1");
  }

  @Test
  void aGroupThatIsHersAloneIsLeftOut() throws SQLException {
    for (String figure : List.of("count(*)", "max(1)")) {
      assertThat(readAfterCyWithdraws("SELECT name, " + figure + " FROM members GROUP BY id"))
          .containsExactly("Bo|1");
    }
  }

  private List<String> readAfterCyWithdraws(String query) throws SQLException {
    site.mesh.grant(3, "ads");
    Connection ads = site.connection("ads");
    try (Scope zone = site.enter("ads");
        Statement export = ads.createStatement()) {
      ResultSet rows = export.executeQuery(query);
      site.mesh.withdraw(3, "ads");
      return Site.rows(rows);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMES, "SELECT name, count(*) FROM members GROUP BY 1 ORDER BY 1"})
  void aChunkThatTheEngineHoldsLosesHerRow(String query) throws SQLException {
    Connection ads = site.connection("ads");
    try (Scope zone = site.enter("ads");
        Statement export = ads.createStatement()) {
      RelayedRows.Chunk held =
          export.executeQuery(query).unwrap(RelayedRows.class).nextRows(9, 999);
      assertThat(held.stillConsenting(held.rows(), kept -> {})).hasSize(2);
      site.mesh.withdraw(2, "ads");
      assertThat(held.stillConsenting(held.rows(), kept -> {}))
          .containsExactlyElementsOf(held.rows().subList(1, 2));
    }
  }

  @Test
  void aCarrierKnowsWhoseRowsItHasRead() throws SQLException {
    Connection app = site.connection("app");
    String pick = "INSERT INTO ads_picks VALUES (?, 'x') ON CONFLICT (id) DO UPDATE SET body = 'y'";
    for (String query :
        List.of(
            "SELECT name FROM members WHERE id = ?",
            "SELECT liked FROM t_likes WHERE id = 10 * ?")) {
      try (Scope zone = site.enter("app")) {
        assertThat(Site.run(app, query, 2)).hasSize(1);
        assertThat(Site.run(app, pick, 2)).containsExactly("1");
        assertThat(Site.run(app, query, 1)).hasSize(1);
        assertBlocked(() -> Site.run(app, pick, 2));
      }
    }
    assertRows("UPDATE ads_picks SET body = 'z' WHERE id = 2", "1");
    site.mesh.withdraw(2, "ads");
    assertRows("TABLE ads_picks");
    assertThat(site.write("DELETE FROM ads_picks").rows()).containsExactly("1");
  }

  @Test
  void copiesLeaveHerOutAndATableThatNamesNoMemberIsClosed() throws SQLException {
    site.write("CREATE TABLE ads_towns AS SELECT city, count(*) FROM members GROUP BY 1");
    assertRows("TABLE ads_towns ORDER BY 1", "Oslo|1", "Rome|1");
    site.write("INSERT INTO ads_picks SELECT id, name FROM members");
    assertThat(site.admin("SELECT body FROM ads_picks ORDER BY 1")).containsExactly("Bo", "Cy");

    site.write("INSERT INTO notes (id, body) SELECT id, name FROM members");
    assertBlocked(() -> site.ask("ads", "TABLE notes"));
    assertThat(site.ask("matcher", "TABLE notes").rows()).hasSize(3);
  }

  @Test
  void aCopyOutlastsAWithdrawalOnlyIfItsOwnersCallItAggregates() throws SQLException {
    site.write("CREATE TABLE ads_names AS SELECT name FROM members");
    site.write("CREATE TABLE ads_total AS SELECT count(*) FROM members");
    site.mesh.apply(POLICY.replace("subjects: {", "subjects: {ads_total: aggregates, "));
    assertRows("TABLE ads_names ORDER BY 1", "Bo", "Cy");
    site.mesh.withdraw(3, "ads");
    assertBlocked(() -> site.ask("ads", "TABLE ads_names"));
    assertRows("TABLE ads_total", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SELECT name FROM members | false",
        "SELECT name FROM members WHERE name = 'Cy' | false",
        "SELECT name FROM members WHERE name = 'Bo' | true",
        "SELECT DISTINCT name FROM members | false",
        "SELECT max(name) FROM members | false",
        "SELECT name, count(*) FROM members GROUP BY 1 | false",
        "INSERT INTO t_log SELECT name FROM members RETURNING name | false",
        "SELECT count(*) FROM members | true"
      })
  void whatWasReadGoesOnAfterHerWithdrawalOnlyIfItIsATotalOrOfOthers(String query, boolean goesOn)
      throws SQLException {
    site.admin("INSERT INTO members (id, name) SELECT n, 'A' FROM generate_series(4, 12) n");
    site.create("CREATE TABLE t_log (name text)");
    site.mesh.apply(POLICY.replace("subjects: {", "subjects: {t_log: none, "));
    Gate gate = site.mesh.enforcer("ads").gate();
    Connection ads = site.connection("ads");
    try (Scope zone = site.enter("ads")) {
      assertThat(Site.run(ads, query)).isNotEmpty();
      assertThat(gate.trySend(gate.zone(), gate.self())).isNull();
      site.mesh.withdraw(3, "ads");
      assertThat(gate.trySend(gate.zone(), gate.self()) == null).isEqualTo(goesOn);
      assertThat(Site.run(ads, NAMES)).hasSize(10);
    }
  }

  @Test
  void erasureRemovesHerRowsAndTombstonesAndCanBeRepeated() throws SQLException {
    site.write("DELETE FROM members WHERE id = 3", "religion");
    site.write("UPDATE t_likes SET liked = 3 WHERE id = 10", "religion");
    List<AuditEvent> records = new ArrayList<>();
    site.mesh.erase(3);
    site.mesh.erase(2);
    try (Connection operator = site.operator()) {
      Erasure erasure = new Erasure(operator, site.mesh.enforcer("app").gate().policy());
      assertThat(erasure.count("1")).isEqualTo(Map.of("members", 1L, "t_likes", 1L));
      assertThat(erasure.erase("1", "ops", records::add)).hasSize(2);
      assertThat(records).hasSize(2).allMatch(r -> r.kind() == AuditEvent.Kind.DECLASSIFY);
      assertThat(site.labelOf("t_likes", 10)).containsExactly("clicks");
      assertThat(site.labelOf("members", 3)).contains("religion");
      assertThat(site.admin("SELECT id FROM members")).containsExactly("2");

      assertThat(erasure.repeat("ops", records::add)).hasSize(2);
      assertThat(site.labelOf("members", 3)).containsExactly("profile");
      assertFails("42501", () -> Site.run(operator, "DELETE FROM members"));
    }
    assertThat(
            site.admin(
                "SELECT id FROM members UNION SELECT slot FROM pmesh.tombstones WHERE tbl > 0"))
        .isEmpty();
    for (String id :
        List.of(
            "0",
            "7",
            "07",
            "000",
            "7.0",
            "7.000",
            "+00.0",
            "0".repeat(21),
            "0".repeat(22),
            "+0999999999999999.00",
            "01000000000000000",
            "7.5",
            "+7",
            "-07",
            "7.00",
            "-0",
            "7.",
            "+",
            "-09223372036854775808",
            "-09223372036854775809",
            "0009223372036854775807",
            "0009223372036854775808",
            "0".repeat(31),
            "0".repeat(32),
            "0".repeat(33),
            "123E4567E89B12D3A456426614174000",
            "-7",
            "9223372036854775807",
            "9223372036854775808",
            "Åsa",
            "123E4567-E89B-12D3-A456-426614174000",
            " 7",
            "{7}",
            "")) {
      assertThat(site.admin("SELECT pmesh.exact_member('" + id + "'::text)"))
          .as(id)
          .containsExactly(Members.isId(id) ? "" + Members.key(id) : "null");
      String plain = Members.plain(id);
      assertThat(site.admin("SELECT pmesh.member('" + id + "'::text)"))
          .as(id)
          .containsExactly(Members.isId(plain) ? "" + Members.key(plain) : "null");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"declared", "open", "enrolled again"})
  void rowsWithNoLabelCloseTheirTableOnlyIfTheyBringHerBack(String way) throws SQLException {
    String likes = "SELECT id FROM t_likes ORDER BY 1";
    assertThat(site.ask("matcher", likes).rows()).containsExactly("10", "20");
    site.mesh.erase(2);
    try (Connection operator = site.operator();
        Connection loader = site.operator()) {
      Policy inForce = site.mesh.enforcer("app").gate().policy();
      new Erasure(operator, inForce).erase("2", "ops", record -> {});
      site.admin("ALTER TABLE t_likes DROP CONSTRAINT t_likes_member_fkey");
      if (way.equals("open")) {
        site.admin("SELECT pmesh.reopen('t_likes')");
      } else {
        Site.declarePublic(loader);
      }
      Site.run(loader, "INSERT INTO t_likes (id, member) VALUES (30, 3)");
      assertThat(site.ask("matcher", likes).rows()).containsExactly("10", "30");

      if (way.equals("enrolled again")) {
        site.create(
            "DROP TABLE t_likes; CREATE TABLE t_likes (id, member) AS VALUES (10, 1), (20, 2), (30, 3)");
      } else {
        Site.run(loader, "INSERT INTO t_likes (id, member) VALUES (20, 2)");
      }
      assertFails("55000", () -> site.ask("matcher", likes));
      assertRows(NAMES, "Cy");
      new Erasure(operator, inForce).repeat("ops", record -> {});
    }
    assertThat(site.ask("matcher", likes).rows()).containsExactly("10", "30");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTableListedAfterAnErasureIsClosedOnlyByHerRows(boolean erasedHere) throws SQLException {
    String late = "SELECT id FROM t_late";
    site.mesh.erase(9);
    try (Connection operator = site.operator();
        Connection loader = site.operator()) {
      if (erasedHere) {
        new Erasure(operator, site.mesh.policy()).erase("9", "ops", record -> {});
      }
      site.create("CREATE TABLE t_late (id int PRIMARY KEY)");
      site.mesh.apply(
          POLICY.replace("subjects: {", "subjects: {t_late: id, ") + "  t_late: [clicks]\n");
      assertRows(late);
      Site.declarePublic(loader);
      Site.run(loader, "INSERT INTO t_late (id) VALUES (3)");
      assertRows(late, "3");
      Site.run(loader, "INSERT INTO t_late (id) VALUES (9)");
      assertFails("55000", () -> site.ask("matcher", late));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"001234567890123456", "-07", "77.000"})
  void aPaddedIdWithNoKeyOfItsOwnCanWithdrawAndBeErased(String hers) throws SQLException {
    String plain = Members.plain(hers);
    String ids = "SELECT id FROM t_texts";
    String insert = "INSERT INTO t_texts (id) VALUES ('" + hers + "')";
    site.create(
        "CREATE TABLE t_texts (id text PRIMARY KEY); " + insert + ", ('" + plain + "'), ('8')");
    site.mesh.apply(
        POLICY.replace("subjects: {", "subjects: {t_texts: id, ") + "  t_texts: [clicks]\n");
    site.mesh.chooseAsync(List.of(Ids.AS_WRITTEN.withdraw(hers, "ads"))).join();
    assertRows(ids, "8");
    site.mesh.chooseAsync(List.of(Ids.AS_WRITTEN.erase(hers))).join();
    try (Connection operator = site.operator();
        Connection loader = site.operator()) {
      Erasure erasure = new Erasure(operator, site.mesh.enforcer("app").gate().policy());
      assertThat(erasure.lookalikes(hers)).containsExactly(plain);
      assertThat(erasure.erase(hers, "ops", record -> {})).isEqualTo(Map.of("t_texts", 1L));
      Site.declarePublic(loader);
      for (int edition = 0; edition < 2; edition++) {
        Site.run(loader, insert);
        assertFails("55000", () -> site.ask("matcher", ids));
        site.mesh.withdraw(100 + edition, "ads");
        erasure = new Erasure(operator, site.mesh.enforcer("app").gate().policy());
        assertThat(erasure.repeat("ops", record -> {})).isEqualTo(Map.of("t_texts", 1L));
      }
    }
    assertThat(site.admin(ids)).containsOnly(plain, "8");
    assertRows(ids, "8");
  }

  @Test
  void aLoadWhoseSnapshotIsOlderThanAnErasureMustRunAgain() throws SQLException {
    String load = "INSERT INTO members (id, name) VALUES (9, 'Ida')";
    try (Connection operator = site.operator();
        Connection loader = site.operator()) {
      Site.declarePublic(loader);
      loader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      loader.setAutoCommit(false);
      Site.run(loader, "SELECT 1");
      new Erasure(operator, site.mesh.policy()).erase("9", "ops", record -> {});
      assertFails("40001", () -> Site.run(loader, load));
      loader.rollback();
      assertThat(Site.run(loader, load)).containsExactly("1");
    }
  }

  @Test
  void aWithdrawalAndAnErasureFindHerHoweverAColumnSpellsHerId() throws SQLException {
    String uuid = "123e4567-e89b-12d3-a456-426614174000";
    site.create(
        """
        CREATE TABLE t_texts (id text PRIMARY KEY);
        INSERT INTO t_texts VALUES ('1'), ('001'), ('+1.00'), ('010'), ('123E4567e89b12D3A456426614174000');
        CREATE TABLE t_chars (id char(40) PRIMARY KEY);
        INSERT INTO t_chars TABLE t_texts""");
    site.mesh.apply(
        POLICY.replace("subjects: {", "subjects: {t_texts: id, t_chars: id, ")
            + "  t_texts: [clicks]\n  t_chars: [clicks]\n");
    site.mesh.withdraw(uuid, "ads");
    for (String table : List.of("t_texts", "t_chars")) {
      String ids = "SELECT id::text FROM " + table;
      assertRows(ids, "010");
      assertRows(ids + " WHERE id = '010'", "010");
      assertRows(ids + " WHERE id = '10'::char");
      assertBlocked(() -> site.ask("ads", ids + " WHERE id = '001'"));
    }
    site.mesh.erase("001");
    try (Connection operator = site.operator()) {
      Erasure erasure = new Erasure(operator, site.mesh.enforcer("app").gate().policy());
      Map<String, Long> one = Map.of("t_texts", 1L, "t_chars", 1L);
      assertThat(erasure.lookalikes("001")).containsExactly("+1.00", "1");
      assertThat(erasure.repeat("ops", record -> {})).isEqualTo(one);
      assertThat(erasure.erase("1", "ops", record -> {})).containsEntry("members", 1L);
      assertThat(erasure.lookalikes(uuid)).isEmpty();
      assertThat(erasure.erase(uuid, "ops", record -> {})).isEqualTo(one);
    }
    assertThat(site.admin("SELECT id FROM t_texts UNION ALL SELECT id::text FROM t_chars"))
        .containsExactly("+1.00", "010", "+1.00", "010");
  }

  @Test
  void aGrantCountsOnlyForTheIdAsItIsWritten() throws SQLException {
    site.create(
        "CREATE TABLE t_texts (id text PRIMARY KEY); INSERT INTO t_texts VALUES ('007'), ('08'), ('7')");
    String policy =
        POLICY.replace("subjects: {", "subjects: {t_texts: id, ") + "  t_texts: [clicks]\n";
    String ids = "SELECT id FROM t_texts ORDER BY 1";
    String listed = "SELECT DISTINCT id FROM t_texts WHERE id IN ('007', '08') ORDER BY 1";
    site.mesh.apply(policy);
    site.mesh.withdraw("007", "ads");
    site.mesh.grant(7, "ads");
    assertRows(ids, "08");
    assertRows(listed, "08");
    site.mesh.grant("007", "ads");
    assertRows(ids, "007", "08", "7");

    site.mesh.grant(8, "ads");
    site.mesh.apply(policy.replace("opt_out}", "opt_in}"));
    assertRows(ids, "007", "7");
    assertRows(listed, "007");
    assertBlocked(() -> site.ask("ads", "SELECT id FROM t_texts WHERE id = '08'"));
  }

  private void assertRows(String query, String... rows) throws SQLException {
    assertThat(site.ask("ads", query).rows()).as(query).containsExactly(rows);
  }
}
