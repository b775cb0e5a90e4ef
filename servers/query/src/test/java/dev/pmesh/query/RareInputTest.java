package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** The engine takes rare input as PostgreSQL does. */
class RareInputTest extends OnEngine {
  @Test
  void copyReadsABareNumberInItsColumnsUnit() throws Exception {
    try (Connection admin = warehouse.admin()) {
      enrol(
          admin,
          "warehouse",
"""
CREATE DOMAIN years AS interval year;
CREATE TABLE t_spans (d interval day, y years, m interval minute to second(1), many interval hour[],
  plain interval, fine interval(1), every years[])""",
          mesh.policy());
    }

    String rows = "30,5,1:30.26,\"{2,NULL}\",90,1.26,{3}\n1 day,,,,,,\n";
    assertThat(psql("marketer", "COPY t_spans FROM STDIN CSV;\n" + rows + "\\.\n"))
        .contains("COPY 2");
    assertThat(direct("SELECT d, y, m, many, plain, fine, every FROM public.t_spans ORDER BY 1"))
        .containsExactly(
            "1 day|null|null|null|null|null|null",
            "30 days|5 years|00:01:30.3|{02:00:00,NULL}|00:01:30|00:00:01.3|{\"3 years\"}");
  }

  @Test
  void deepConditionIsAnsweredOrRefusedAsTooComplex() throws Exception {
    String condition = "(".repeat(60) + "id = 1" + (" AND true".repeat(900) + ")").repeat(60);

    String answer =
        psql("marketer", "\\set VERBOSITY sqlstate\nSELECT name FROM members WHERE " + condition);
    assertThat(answer).containsAnyOf("Ann", "54001");
    String chain = "id = 1" + " AND true".repeat(990);
    assertThat(psql("marketer", "SELECT name FROM members WHERE " + chain)).contains("Ann");
  }
}
