package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A row may break a constraint that was added later, and so be closed to the guard's updates. */
class NotValidTest extends OnDatabase {
  @Test
  void deletePassesARowThatBreaksNotNull() throws SQLException {
    site.write("INSERT INTO notes (id, body) VALUES (1, 'a'), (2, NULL)");
    boolean named = site.connection("app").getMetaData().getDatabaseMajorVersion() >= 18;
    site.admin(
        "ALTER TABLE notes ADD CONSTRAINT filled "
            + (named ? "NOT NULL body" : "CHECK (body IS NOT NULL)")
            + " NOT VALID");

    String quakers =
        "DELETE FROM notes WHERE id IN (1, 2) AND id IN (SELECT id FROM members WHERE faith = 'quaker')";
    assertThat(site.write(quakers).rows()).containsExactly("1");
    assertThat(site.labelOf("notes", 2)).contains("religion");
  }

  @Test
  void rowWithNoParentCanMoveToADeletedKey() throws SQLException {
    site.create("CREATE TABLE t_lines (id bigint, n int, PRIMARY KEY (id, n))");
    site.write("INSERT INTO t_lines VALUES (1, 1), (1, 2)");
    site.write("DELETE FROM t_lines WHERE id = 1 AND n = 2", "religion");
    site.admin("ALTER TABLE t_lines ADD FOREIGN KEY (id) REFERENCES notes NOT VALID");

    assertThat(site.write("UPDATE t_lines SET n = 2 WHERE id = 1 AND n = 1").rows())
        .containsExactly("1");
    assertBlocked(() -> site.ask("ads", "SELECT n FROM t_lines WHERE id = 1 AND n = 2"));
  }
}
