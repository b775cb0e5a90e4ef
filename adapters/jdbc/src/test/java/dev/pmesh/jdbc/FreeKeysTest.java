package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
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
