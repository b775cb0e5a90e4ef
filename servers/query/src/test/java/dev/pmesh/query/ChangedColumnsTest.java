package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.Enrolment;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A driver decodes a prepared statement's rows by the columns that it was told of once. */
class ChangedColumnsTest extends OnEngine {
  @Test
  void aDriverPreparesAgainWhenTheColumnsOfItsStatementChange() throws SQLException {
    try (Connection admin = warehouse.admin()) {
      run(admin, "CREATE TABLE public.t_sums (id int PRIMARY KEY, total bigint)");
      Enrolment.enrol(admin, "warehouse");
    }
    ask("marketer", "INSERT INTO t_sums VALUES (1, 7)");
    String query = "SELECT total FROM t_sums";
    try (Connection client = connect("marketer")) {
      for (int i = 0; i < 10; i++) {
        assertThat(run(client, query)).containsExactly("7");
      }
      direct("ALTER TABLE public.t_sums ALTER total TYPE float8 USING total + 0.5");
      assertThat(run(client, query)).containsExactly("7.5");
    }
  }
}
