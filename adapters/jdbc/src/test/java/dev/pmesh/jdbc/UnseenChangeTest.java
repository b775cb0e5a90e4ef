package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A guard that has its plans already, and a migration that no event trigger sees. */
class UnseenChangeTest extends OnDatabase {
  @Test
  void preparedStatementsOfTheChangedTableStop() throws SQLException {
    List<String> statements =
        List.of(
            "SELECT city FROM members WHERE id = 1",
            "SELECT city FROM members",
            "SELECT city FROM members WHERE id < 9",
            "UPDATE members SET name = 'x' WHERE id = 1 RETURNING city");
    for (int i = 0; i < 12; i++) {
      for (String sql : statements) {
        site.ask("ads", sql);
      }
    }

    site.admin("UPDATE pg_event_trigger SET evtenabled = 'D'");
    site.admin(
        "ALTER TABLE members RENAME city TO was; ALTER TABLE members RENAME faith TO city;"
            + " ALTER TABLE members RENAME was TO faith");
    site.admin("UPDATE pg_event_trigger SET evtenabled = 'A'");

    for (String sql : statements) {
      assertThatThrownBy(() -> site.ask("ads", sql), sql)
          .hasMessageContaining("event triggers were off");
    }
    assertThat(site.ask("ads", "SELECT count(*) FROM notes").rows()).containsExactly("0");
    site.create("SELECT");
    assertThat(site.ask("ads", "SELECT name FROM members WHERE id = 2").rows())
        .containsExactly("Bo");
  }
}
