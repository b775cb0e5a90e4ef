package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.expected.ExpectedFailure;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A key that an insert leaves free tells of what the insert read. Member 1 is a Quaker. */
class FreeKeysTest extends OnDatabase {
  private static final String OTHERS = " FROM members WHERE faith <> 'quaker'";

  @Test
  void keysThatCouldBeAnyHaveTheLabelAndRowsThatAreThereDoNot() throws SQLException {
    for (String rows :
        List.of(
            "SELECT id" + OTHERS,
            "SELECT id" + OTHERS + " ON CONFLICT DO NOTHING",
            "SELECT id" + OTHERS + " AND id BETWEEN 1 AND 2",
            "SELECT id + 1" + OTHERS + " AND id = 1",
            "SELECT id" + OTHERS + " UNION SELECT id FROM members WHERE id = 2",
            "VALUES ((SELECT min(id)" + OTHERS + "))")) {
      String table = table("id bigint PRIMARY KEY");
      site.write("INSERT INTO " + table + " VALUES (9)");
      site.write("INSERT INTO " + table + " " + rows);
      assertThat(site.labelOf(table, 1)).as(rows).contains("religion");
      assertThat(labelWhere(table, "id IN (1, 9)")).as(rows).contains("religion");
      assertThat(site.ask("ads", "SELECT id FROM " + table + " WHERE id = 9").rows()).hasSize(1);
      site.write(
          "INSERT INTO " + table + " VALUES (1) ON CONFLICT (id) DO UPDATE SET id = excluded.id");
      assertThat(site.labelOf(table, 1)).as(rows).contains("religion");
    }
  }

  @Test
  void onlyTheKeysThatItCouldHaveGivenHaveTheLabel() throws SQLException {
    for (String rows :
        List.of(
            "SELECT id" + OTHERS + " AND id = ?",
            "SELECT m.id FROM members m JOIN members n USING (id) WHERE n.id IN (?, 2) AND n.faith = ''",
            "SELECT id" + OTHERS + " AND id = ANY ('{1, NULL}') AND ? > 0",
            "SELECT ? FROM members WHERE faith = 'none' LIMIT 1")) {
      String table = table("id int PRIMARY KEY");
      site.ask("app", "INSERT INTO " + table + " " + rows, 1L);
      assertThat(site.labelOf(table, 1)).as(rows).contains("religion");
      assertThat(site.labelOf(table, 7)).as(rows).isEmpty();
    }
  }

  @Test
  void parameterOfAnotherTypeCouldGiveAnyKey() throws SQLException {
    site.ask("app", "INSERT INTO notes (id) SELECT id" + OTHERS + " AND id = ?", 1.0);
    assertThat(site.labelOf("notes", 1)).contains("religion");
  }

  @Test
  void keysUnderOneFirstValueHaveTheLabel() throws SQLException {
    String table = table("id text, k text, PRIMARY KEY (id, k)");
    site.write("INSERT INTO " + table + " VALUES ('a', 'old')");
    site.write("INSERT INTO " + table + " SELECT 'a', faith FROM members WHERE id = 1");
    assertThat(labelWhere(table, "id = 'a' AND k = 'sikh'")).contains("religion");
    assertThat(labelWhere(table, "id = 'a' AND k = 'old'")).isEmpty();
    site.write("INSERT INTO " + table + " VALUES ('a', 'sikh'), ('b', 'sikh')");
    assertThat(labelWhere(table, "id = 'a' AND k = 'sikh'")).contains("religion");
    assertThat(labelWhere(table, "id = 'b'")).isEmpty();
  }

  @Test
  void keyWhoseRowMeetsASecretOneElsewhereHasItsLabel() throws SQLException {
    String table = table("id int PRIMARY KEY, k int UNIQUE");
    site.write("INSERT INTO " + table + " VALUES (1, 1)", "religion");
    site.write("INSERT INTO " + table + " VALUES (2, 1) ON CONFLICT (k) DO NOTHING");
    assertThat(site.labelOf(table, 2)).contains("religion");
    assertThat(site.labelOf(table, 3)).isEmpty();
  }

  @Test
  void insertThatChoosesNoKeyLeavesTheOthersOpen() throws SQLException {
    String table = table("id serial PRIMARY KEY, k text");
    site.write("INSERT INTO " + table + " (k) SELECT faith FROM members");
    site.write("INSERT INTO " + table + " VALUES (4 + 4, (SELECT max(faith) FROM members))");
    assertThat(site.labelOf(table, 9)).isEmpty();
  }

  @Test
  void permittedRowsStayOpen() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (9)");
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS);
    site.write("INSERT INTO notes (id) SELECT id + 2 FROM members WHERE faith = ''", "no_ads");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    assertThat(site.ask("ads", "SELECT id FROM notes").rows()).containsExactly("9");
    assertThat(site.ask("ads", "SELECT id FROM notes WHERE id = 1").rows()).isEmpty();
  }

  @Test
  void insertsUnderOneFirstValueDoNotWaitForEachOther() throws SQLException {
    String table = table("id int, k bigint, PRIMARY KEY (id, k)");
    site.connection("app").setAutoCommit(false);
    try (Scope zone = site.enter("app")) {
      Site.run(site.connection("app"), "INSERT INTO " + table + " SELECT 1, id + 10" + OTHERS);
    }
    try (Scope zone = site.enter("matcher");
        Statement insert = site.connection("matcher").createStatement()) {
      insert.setQueryTimeout(10);
      insert.execute("INSERT INTO " + table + " SELECT 1, id + 20" + OTHERS);
    }
    try (Scope zone = site.enter("app")) {
      site.connection("app").commit();
      site.connection("app").setAutoCommit(true);
    }
    assertThat(labelWhere(table, "id = 1 AND k = 21")).contains("religion");
    assertThat(labelWhere(table, "id = 2 AND k = 21")).isEmpty();
  }

  @Test
  void rowsOfValuesLabelOnlyTheirOwnKeys() throws SQLException {
    String table = table("id int, day date, k int UNIQUE, PRIMARY KEY (day, id)");
    site.write("INSERT INTO " + table + " VALUES (1, '2020-01-01', 1)", "religion");
    site.ask(
        "app",
        "INSERT INTO "
            + table
            + " VALUES (2, '2021-01-01', 2), (2, '2022-01-01', 3), (?, '2021-01-01', 1) ON CONFLICT DO NOTHING",
        new BigDecimal("3"));
    assertThat(labelWhere(table, "day = '2021-01-01' AND id = 3")).contains("religion");
    assertThat(labelWhere(table, "day = '2022-01-01' AND id = 3")).isEmpty();
    site.write("INSERT INTO " + table + " VALUES (7, '2025-01-01', 7)");
    assertThat(labelWhere(table, "day = '2025-01-01' AND id = 7")).isEmpty();
  }

  @Test
  void rowWhoseKeyIsSetToItselfKeepsItsLabel() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (8), (9)");
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS);
    site.write("INSERT INTO notes (id) VALUES (9) ON CONFLICT (id) DO UPDATE SET id = excluded.id");
    site.write("UPDATE notes SET id = id, n = 1 WHERE id = 9");
    assertThat(site.labelOf("notes", 9)).isEmpty();
    site.write("UPDATE notes SET id = 8, n = 1 WHERE id = 8");
    site.ask("app", "UPDATE notes SET id = ?, n = 2 WHERE id = ?", 8L, 8L);
    assertThat(site.labelOf("notes", 8)).isEmpty();
    site.ask("app", "UPDATE notes SET id = ? WHERE id = ?", 1L, 8L);
    assertThat(site.labelOf("notes", 1)).contains("religion");
  }

  @Test
  void permittedRowsStayOpenAfterALaterInsert() throws SQLException {
    site.write("INSERT INTO notes (id) SELECT id" + OTHERS);
    site.write("INSERT INTO notes (id) VALUES (10)");
    site.connection("ads").unwrap(GuardedConnection.class).setPermittedRowsOnly(true);
    ExpectedFailure.of(
        "free-keys-close-permitted-rows",
        () ->
            assertThatCode(() -> site.ask("ads", "SELECT id FROM notes"))
                .doesNotThrowAnyException());
  }

  @Test
  void rollbackLabelsTheFreeKeysToo() throws SQLException {
    site.write("INSERT INTO notes (id) VALUES (9)", "no_ads");
    try (Scope zone = site.enter("matcher")) {
      Connection matcher = site.connection("matcher");
      matcher.setAutoCommit(false);
      Site.run(matcher, "INSERT INTO notes (id) SELECT id" + OTHERS);
      Site.run(matcher, "SELECT id FROM notes WHERE id = 9");
      matcher.rollback();
    }
    assertThat(site.labelOf("notes", 2)).isNotEmpty();
    List<String> label = site.labelOf("notes", 1);
    ExpectedFailure.of("rollback-drops-free-keys", () -> assertThat(label).contains("religion"));
  }

  @Test
  void keysUnderAConstantDefaultHaveTheLabel() throws SQLException {
    String table = table("id int DEFAULT 1, k bigint, PRIMARY KEY (id, k)");
    site.write("INSERT INTO " + table + " (k) SELECT id" + OTHERS);
    assertThat(labelWhere(table, "id = 1 AND k = 2")).contains("religion");
    List<String> label = labelWhere(table, "id = 1 AND k = 1");
    ExpectedFailure.of("free-keys-not-seen", () -> assertThat(label).contains("religion"));
  }

  @Test
  void freeKeyThatIsTakenBeforeTheCommitHasTheLabel() throws SQLException {
    try (Scope zone = site.enter("matcher")) {
      site.connection("matcher").setAutoCommit(false);
      Site.run(site.connection("matcher"), "INSERT INTO notes (id) SELECT id" + OTHERS);
    }
    site.write("INSERT INTO notes (id) VALUES (1)");
    try (Scope zone = site.enter("matcher")) {
      site.connection("matcher").commit();
    }
    assertThat(site.labelOf("notes", 2)).contains("religion");
    List<String> label = site.labelOf("notes", 1);
    ExpectedFailure.of("free-key-taken-meanwhile", () -> assertThat(label).contains("religion"));
  }

  @Test
  void lockTimeoutCanBeRead() {
    ExpectedFailure.of(
        "jpa-lock-timeout-refused",
        () ->
            assertThatCode(() -> site.write("SELECT current_setting('lock_timeout', true)"))
                .doesNotThrowAnyException());
  }

  private int tables;

  private String table(String columns) throws SQLException {
    String name = "t_" + ++tables;
    site.create("CREATE TABLE " + name + " (" + columns + ")");
    return name;
  }

  private List<String> labelWhere(String table, String condition) throws SQLException {
    return site.write("SELECT id FROM " + table + " WHERE " + condition).label();
  }
}
