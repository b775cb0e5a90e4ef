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
}
