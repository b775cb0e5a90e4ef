package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** What newer drivers than those of the other tests send by themselves. */
class DriversQueriesTest extends OnEngine {
  @Test
  void asyncpgIsToldThatNothingIsCompiled() throws SQLException {
    assertThat(
            ask(
                "marketer",
                "SELECT\n current_setting('jit') AS cur,\n set_config('jit', 'off', false) AS new"))
        .containsExactly("off|off");
  }

  @Test
  void sqlAlchemyFindsCollations() throws SQLException {
    assertThat(
            ask(
                "marketer",
                "SELECT pg_catalog.pg_collation_is_visible(oid) FROM pg_catalog.pg_collation WHERE collname = 'C'"))
        .containsExactly("t");
  }

  @Test
  void aHeaderIsSwitchedInEverySpelling() throws Exception {
    StringBuilder script = new StringBuilder();
    for (String value : new String[] {"0", "'false'", "OFF", "1", "'On'", ""}) {
      script.append("COPY (SELECT 7 AS n) TO STDOUT (FORMAT csv, HEADER " + value + ");\n");
    }
    assertThat(psql("marketer", script.toString())).isEqualTo("7\n".repeat(3) + "n\n7\n".repeat(3));
  }
}
