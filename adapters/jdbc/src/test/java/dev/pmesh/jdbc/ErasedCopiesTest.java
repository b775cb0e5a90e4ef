package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.pmesh.enforcer.Scope;
import dev.pmesh.policy.Qualifier;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure of member 2, a Sikh, follows the copies that guards made, or fails and says where. */
class ErasedCopiesTest extends OnOwnDatabase {
  private static final String POLICY =
      "consent: {ads: opt_out}\nsubjects: {members: id, 't_listed*': id, t_names: id, t_cities: none}\n"
          + Site.POLICY.replace("\"t_*\":", "\"own_*\": {kind: table, carrier: true}\n  \"t_*\":")
          + "  t_cities: [location]\n  t_names: []\n";

  @BeforeEach
  void fill() throws SQLException {
    site.create(
        """
        CREATE TABLE t_cities AS SELECT 2::bigint AS id, 'Rome' AS name;
        CREATE TABLE t_names (id bigint PRIMARY KEY, name text); INSERT INTO t_names VALUES (9, 'Di');
        CREATE VIEW t_faiths AS SELECT id AS member, faith FROM members;
        CREATE TABLE own_a (k bigint, faith text); CREATE TABLE t_a (k bigint, faith text)""");
    site.mesh.apply(POLICY);
  }

  private void run(String statements) throws SQLException {
    for (String sql : Splitter.on("; ").split(statements)) {
      if (sql.matches("(DROP|ALTER) .*")) {
        site.create(sql);
      } else {
        site.write(sql);
      }
    }
  }

  private List<String> all(String table) throws SQLException {
    return asSuperuser("SELECT r::text FROM " + table + " r");
  }

  private Erasure search(Connection operator) throws SQLException {
    return new Erasure(operator, site.mesh.policy());
  }

  /** The cells of each line, with its number in place of #. It also makes two empty tables each. */
  private List<List<String>> cases(String lines) throws SQLException {
    List<List<String>> cases = new ArrayList<>();
    StringBuilder tables = new StringBuilder();
    for (String line : lines.lines().toList()) {
      String number = String.valueOf(cases.size());
      cases.add(Splitter.on('|').trimResults().splitToList(line.replace("#", number)));
      tables.append("CREATE TABLE own_a_# (k bigint, faith text);".replace("#", number));
      tables.append("CREATE TABLE t_a_# (k bigint, faith text);".replace("#", number));
    }
    site.create(tables.toString());
    for (List<String> each : cases) {
      run(Iterables.getLast(each));
    }
    return cases;
  }

  @Test
  void herRowsGoAndOthersStay() throws SQLException {
    List<String> copies =
        Lists.transform(
            cases(
                """
          t_c_#   | CREATE TABLE t_c_# AS SELECT id, faith FROM members
          t_c_#   | CREATE TABLE t_1_# (a, b) AS SELECT faith, id FROM members; CREATE TABLE t_2_# AS TABLE t_1_#; CREATE TABLE t_c_# AS SELECT a, b AS c FROM t_2_#; DROP TABLE t_1_#, t_2_#
          t_c_#   | CREATE TABLE t_c_# AS WITH s AS (SELECT * FROM (SELECT member, faith FROM t_faiths) v) SELECT * FROM s
          t_c_#   | CREATE TABLE t_c_# AS SELECT id, faith FROM members WHERE id < 2 UNION ALL SELECT id, faith FROM members WHERE id > 1
          t_c_#   | CREATE TABLE t_c_# AS SELECT id, faith, ntile(2) OVER (ORDER BY name) FROM members
          t_c_#   | CREATE TABLE t_c_# AS SELECT m.id, max(faith) f, c.name FROM members m LEFT JOIN t_cities c ON c.name = city GROUP BY 1, 3
          t_c_#   | CREATE TABLE t_1_# AS SELECT id FROM members; CREATE TABLE t_c_# AS SELECT t_1_#.id, faith FROM t_1_# JOIN members m ON m.id = t_1_#.id
          t_c_#   | CREATE TABLE t_c_# AS SELECT id, name AS faith FROM members; UPDATE t_c_# SET faith = m.faith FROM members m WHERE m.id = t_c_#.id
          t_d_#   | CREATE TABLE t_c_# AS SELECT id, faith FROM members; ALTER TABLE t_c_# RENAME id TO who; ALTER TABLE t_c_# RENAME TO t_d_#
          t_c_#   | CREATE TABLE t_c_# AS SELECT id, faith FROM members WHERE id = 1; INSERT INTO t_c_# SELECT id, faith FROM members WHERE id > 1
          t_c_#   | CREATE TABLE t_c_# AS SELECT id, faith FROM members; INSERT INTO t_c_# SELECT id, faith FROM t_c_# WHERE id = 2
          own_a_# | INSERT INTO own_a_# SELECT id, faith FROM members
          t_c_#   | INSERT INTO own_a_# SELECT * FROM t_faiths; CREATE TABLE t_c_# AS TABLE own_a_#
          """),
            each -> each.get(0));
    try (Connection operator = site.operator()) {
      assertThat(search(operator).count("2").keySet()).containsAll(copies);
    }

    assertThat(erase("2").keySet()).containsAll(copies);

    for (String copy : copies) {
      assertThat(all(copy)).as(copy).hasSize(2).noneMatch(it -> it.contains("sikh"));
    }
  }

  @Test
  void aCopyThatMayKeepHerDataIsNamedAndLosesNoOtherRows() throws SQLException {
    List<List<String>> cases =
        cases(
            """
          t_c_#      | 3 | CREATE TABLE t_c_# AS SELECT name, faith FROM members
          t_c_#      | 3 | CREATE TABLE t_c_# AS SELECT id + 1 AS id, faith FROM members
          t_c_#      | 2 | CREATE TABLE t_c_# AS SELECT id, lag(faith) OVER (ORDER BY id) FROM members
          t_listed_# | 2 | CREATE TABLE t_listed_# AS SELECT id, lag(faith) OVER (ORDER BY id) FROM members
          t_c_#      | 6 | CREATE TABLE t_c_# AS SELECT a.id, b.faith FROM members a, members b
          t_c_#      | 6 | CREATE TABLE t_c_# AS WITH m AS (TABLE members) SELECT a.id, b.faith FROM m a, m b
          t_c_#      | 2 | CREATE TABLE t_1_# AS SELECT id, lag(faith) OVER (ORDER BY id) FROM members; CREATE TABLE t_c_# AS TABLE t_1_#; DROP TABLE t_1_#
          t_c_#      | 4 | CREATE TABLE t_c_# AS SELECT id, faith FROM members UNION ALL SELECT id, name FROM t_cities
          t_c_#      | 4 | CREATE TABLE t_c_# AS SELECT id, faith FROM members; INSERT INTO t_c_# SELECT id, name FROM t_cities
          t_c_#      | 3 | CREATE TABLE t_c_# AS SELECT id, faith FROM members; UPDATE t_c_# SET id = 4 - id - 1
          t_c_#      | 2 | CREATE TABLE t_c_# AS SELECT id, faith FROM members; UPDATE t_c_# SET faith = (SELECT faith FROM members WHERE id = 2)
          t_c_#      | 2 | CREATE TABLE t_c_# AS SELECT id, faith FROM members WHERE id < 3; WITH d AS (DELETE FROM t_c_# RETURNING id, faith) INSERT INTO t_c_# SELECT id + 10, faith FROM d
          t_c_#      | 4 | CREATE TABLE t_c_# AS SELECT id, faith FROM members WHERE id < 3; WITH d AS (UPDATE t_c_# SET faith = upper(faith) RETURNING id, faith) INSERT INTO t_c_# SELECT id + 10, faith FROM d
          t_a_#      | 4 | INSERT INTO t_a_# VALUES (2, 'a product'); INSERT INTO t_a_# SELECT id, faith FROM members
          own_a_#    | 4 | INSERT INTO own_a_# SELECT id, name FROM t_cities; INSERT INTO own_a_# SELECT id, faith FROM members
          """);

    Throwable failure = catchThrowable(() -> erase("2"));

    assertThat(all("members")).hasSize(2);
    for (List<String> each : cases) {
      assertThat(failure).hasMessageContaining(each.get(0) + " cannot be searched");
      assertThat(all(each.get(0))).as(each.get(0)).hasSize(Integer.parseInt(each.get(1)));
    }
    run("DROP TABLE " + String.join(", ", Lists.transform(cases, each -> each.get(0))));
    assertThat(erase("2")).isEmpty();
  }

  @Test
  void valuesThatCameThroughAClientHaveUnknownMembersUntilTheTableIsListed() throws SQLException {
    site.write("INSERT INTO t_a VALUES (2, 'sikh')", "religion");
    site.write("INSERT INTO own_a VALUES (2, 'public')");
    run("CREATE TABLE t_c AS TABLE t_cities");
    assertThatThrownBy(() -> erase("2")).hasMessageMatching("t_a cannot be searched[^;]*");

    site.mesh.apply(POLICY.replace("subjects: {", "subjects: {t_a: k, "));

    assertThat(erase("2")).isEqualTo(Map.of("t_a", 1L));
    assertThat(all("own_a")).hasSize(1);
    assertThat(all("t_c")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t_names SET name = 'Dee'",
        "WITH old AS (UPDATE t_names SET name = 'Dee' RETURNING id, name) INSERT INTO t_a TABLE old",
        "MERGE INTO t_a USING t_names m ON k = m.id WHEN NOT MATCHED THEN INSERT (k, faith) VALUES (m.id, m.name)"
      })
  void dataWithNoCategoryIsFollowedThroughTriggersAndCompoundWrites(String write)
      throws SQLException {
    if (write.startsWith("UPDATE")) {
      site.create(
          """
          CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN INSERT INTO t_a (k, faith) VALUES (OLD.id, OLD.name); RETURN OLD; END';
          CREATE TRIGGER keep AFTER UPDATE ON t_names FOR EACH ROW EXECUTE FUNCTION keep()""");
    }
    site.write(write);

    assertThatThrownBy(() -> erase("2")).hasMessageContaining("t_a", "from t_names");
  }

  @Test
  void aCopyThatWasRolledBackDeletesNothingAndItsRepetitionCounts() throws SQLException {
    String copy = "INSERT INTO own_a SELECT id, faith FROM members";
    Connection app = site.connection("app");
    try (Scope zone = site.enter("app")) {
      app.setAutoCommit(false);
      for (int i = 0; i < 3; i++) {
        Site.run(app, copy);
      }
      app.rollback();
      app.setAutoCommit(true);
    }
    site.write("INSERT INTO own_a VALUES (2, 'public')");
    try (Connection operator = site.operator()) {
      assertThat(search(operator).count("2")).containsOnlyKeys("members");
      site.write(copy);
      assertThat(search(operator).count("2")).containsOnlyKeys("members", "own_a");
    }
  }

  @Test
  void aCopyThatIsUnderWayIsWaitedFor() throws Exception {
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    Future<?> copy =
        site.frozenAt(
            text -> text.contains("note_copy"),
            thaw,
            () -> site.write("CREATE TABLE t_c AS SELECT id, faith FROM members"));
    Future<Map<String, Long>> erasure = site.inBackground(() -> erase("2"));
    try {
      Site.patiently().until(() -> erasure.isDone() || all("members").size() == 2);
    } finally {
      thaw.complete(true);
    }

    copy.get();

    assertThat(erasure.get()).containsEntry("t_c", 1L);
  }

  @Test
  void aDatabaseWithUnlistedDataIsDueToo() throws SQLException {
    enrol();
    String others =
        "consent: {ads: opt_out}\nsubjects: {t_cities: none%s}\n"
            + POLICY.substring(POLICY.indexOf("purposes:"));
    site.mesh.apply(others.formatted(""));
    assertThat(Erasure.databases(site.mesh.registry(), site.mesh.policy()))
        .containsExactly(Qualifier.database(site.database));

    site.mesh.apply(others.formatted(", members: none"));
    assertThat(Erasure.databases(site.mesh.registry(), site.mesh.policy())).isEmpty();
  }
}
