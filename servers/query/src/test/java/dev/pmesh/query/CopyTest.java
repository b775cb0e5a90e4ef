package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class CopyTest extends OnEngine {
  private static final String AWKWARD =
      """
      (SELECT v AS "a,b", n FROM (VALUES (E'tab\\there', 1), (E'line\\r\\nbreak', NULL), ('', 3),
        ('say "hi", |é|', 4), ('back\\slash', 5), ('\\N', 6), ('-', 7), (NULL, 8)) t (v, n) ORDER BY n)""";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "CSV HEADER",
        "WITH (FORMAT csv, HEADER false, DELIMITER '|', NULL '-')",
        "(FORMAT csv, DELIMITER E'\\t', HEADER true)",
        "WITH DELIMITER AS ',' NULL AS 'none'"
      })
  void givesPostgresOwnBytes(String options) throws Exception {
    try (Connection engine = connect("marketer");
        Connection direct = warehouse.admin()) {
      for (String source :
          List.of(
              AWKWARD,
              "public.members (id, name)",
              "public.ads_picks (id)",
              "(SELECT '\\.' AS v)",
              "(SELECT n FROM generate_series(1, 9000) n)")) {
        String copy = "COPY " + source + " TO STDOUT " + options;
        assertThat(copy(engine, copy)).isEqualTo(copy(direct, copy));
      }
    }
  }

  @Test
  void isCheckedLikeAQueryAndNeverWrites() throws Exception {
    assertThat(
            psql(
                "matchmaker",
                "\\copy (SELECT name, faith FROM members WHERE id = 1) TO STDOUT csv header"))
        .isEqualTo("name,faith\nAnn,quaker\n");
    assertThat(psql("marketer", "\\copy ads_picks TO STDOUT csv header")).isEqualTo("id\n");
    assertThat(psql("marketer", "\\copy members TO STDOUT"))
        .contains("blocked by policy")
        .doesNotContain("quaker");
    for (String refused :
        List.of(
            "COPY members FROM STDIN",
            "COPY members TO 'members.txt'",
            "COPY members TO STDOUT (FORMAT binary)",
            "COPY (INSERT INTO ads_picks VALUES (1) RETURNING id) TO STDOUT")) {
      assertThatThrownBy(() -> ask("matchmaker", refused)).hasMessageContaining("cannot be traced");
    }
    assertThat(direct("SELECT id FROM public.ads_picks")).isEmpty();
  }

  private static String copy(Connection connection, String sql) throws SQLException, IOException {
    StringWriter out = new StringWriter();
    long rows = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, out);
    return rows + " rows\n" + out;
  }
}
