package dev.pmesh.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.pmesh.jdbc.Enrolment;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class CopyTest extends OnEngine {
  private static final String AWKWARD =
      """
      (SELECT v AS "a,b", n FROM (VALUES (E'tab\\there', 1), (E'line\\r\\nbreak', NULL), ('', 3),
        ('say "hi", |é|', 4), ('back\\slash', 5), ('\\N', 6), ('-', 7), (NULL, 8)) t (v, n) ORDER BY n)""";

  @BeforeAll
  static void addReplies() throws SQLException {
    try (Connection operator = warehouse.admin()) {
      run(
          operator,
          """
          CREATE TYPE public.mood AS ENUM ('glad'); CREATE DOMAIN public.brief AS varchar(5);
          CREATE DOMAIN public.remark AS public.brief;
          CREATE TABLE public.t_replies (id bigint PRIMARY KEY, parent int REFERENCES public.t_replies,
            body public.remark, mood public.mood, tags int[], wait interval day)""");
      Enrolment.add(operator, List.of("public.t_replies"));
    }
  }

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
            "COPY members FROM 'members.txt'",
            "COPY members TO 'members.txt'",
            "COPY members TO STDOUT (FORMAT binary)",
            "COPY (INSERT INTO ads_picks VALUES (1) RETURNING id) TO STDOUT")) {
      assertThatThrownBy(() -> ask("matchmaker", refused)).hasMessageContaining("cannot be traced");
    }
    assertThat(direct("SELECT id FROM public.ads_picks")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "CSV HEADER", "(FORMAT csv, DELIMITER '|', NULL '-')", "(FORMAT binary)"})
  void loadsWhatPostgresHasWritten(String options) throws Exception {
    try (Connection engine = connect("model");
        Connection direct = warehouse.admin()) {
      int first = 100 * options.length();
      String rows =
          "SELECT ("
              + first
              + " + coalesce(n, 0))::bigint, \"a,b\" FROM "
              + AWKWARD
              + " q ORDER BY 1";
      var bytes = new ByteArrayOutputStream();
      direct
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (" + rows + ") TO STDOUT " + options, bytes);
      assertThat(load(engine, "COPY t_clicks FROM STDIN " + options, bytes.toByteArray()))
          .isEqualTo(8);
      assertThat(
              run(
                  engine,
                  "SELECT * FROM t_clicks WHERE id BETWEEN ? AND ? ORDER BY id",
                  first,
                  first + 8))
          .isEqualTo(run(direct, rows));
    }
  }

  @Test
  void aLoadHasItsClientsLabelAndStandsOrFallsAsAWhole() throws Exception {
    String good = "\\303\\xa9\r\n".repeat(2500);
    try (Connection engine = connect("model")) {
      assertThatThrownBy(
              () ->
                  load(
                      engine,
                      "COPY t_notes (body) FROM STDIN",
                      (good + "a\tb\r\n" + good).getBytes(UTF_8)))
          .hasMessageContaining("2 values for 1 columns");
      assertThat(run(engine, "SELECT faith FROM members WHERE id = 1")).containsExactly("quaker");
      assertThat(load(engine, "COPY t_notes (body) FROM STDIN", (good + "\\.\r\n").getBytes(UTF_8)))
          .isEqualTo(2500);
      assertThatThrownBy(() -> load(engine, "COPY ads_picks FROM STDIN", "1".getBytes(UTF_8)))
          .hasMessageContaining("blocked by policy");
      assertThat(run(engine, "SELECT body, count(*) FROM t_notes GROUP BY 1"))
          .containsExactly("é|2500");
    }
    assertThatThrownBy(() -> ask("marketer", "SELECT body FROM t_notes"))
        .hasMessageContaining("blocked by policy");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CSV"})
  void aStrayEndOfLineDoesNotSplitARow(String options) throws Exception {
    try (Connection engine = connect("model")) {
      engine.setAutoCommit(false);
      String sql = "COPY t_notes (body) FROM STDIN " + options;
      assertThat(load(engine, sql, "a\rb\r".getBytes(UTF_8))).isEqualTo(2);
      for (String rows : List.of("a\nb\rc\n", "a\r\nb\nc\r\n")) {
        assertThatThrownBy(() -> load(engine, sql, rows.getBytes(UTF_8)))
            .hasMessageContaining("line break");
        engine.rollback();
      }
    }
  }

  @Test
  void aRowMayReferToALaterOneButNotToNone() throws Exception {
    String sql = "COPY t_replies (id, parent, body, mood, tags, wait) FROM STDIN CSV";
    StringBuilder rows = new StringBuilder();
    for (int id = 1; id <= 20_000; id++) {
      rows.append(id + "," + (id % 20_000 + 1) + ",\"a,\"\"\\\",glad,\"{1,2}\",3\n");
    }
    try (Connection engine = connect("model")) {
      assertThat(run(engine, "SELECT faith FROM members WHERE id = 1")).containsExactly("quaker");
      assertThatThrownBy(() -> load(engine, sql, "1,2,,,,\n".getBytes(UTF_8)))
          .hasMessageContaining("foreign key");
      assertThatThrownBy(() -> load(engine, sql, "1,,too long,,,\n".getBytes(UTF_8)))
          .hasMessageContaining("too long");
      assertThat(load(engine, sql, rows.toString().getBytes(UTF_8))).isEqualTo(20_000);
      assertThat(load(engine, "COPY t_replies (id, parent) FROM STDIN", "0\t7\n".getBytes(UTF_8)))
          .isOne();
    }
    assertThat(
            direct(
                "SELECT body, mood, tags, wait, count(*) FROM public.t_replies GROUP BY 1, 2, 3, 4 ORDER BY 1"))
        .containsExactly("a,\"\\|glad|{1,2}|3 days|20000", "null|null|null|null|1");
    assertThatThrownBy(() -> ask("marketer", "SELECT parent FROM t_replies WHERE id = 5"))
        .hasMessageContaining("blocked by policy");
  }

  @Test
  void anEndMarkerInsideALineIsNotTakenForADot() throws Exception {
    try (Connection engine = connect("model")) {
      engine.setAutoCommit(false);
      String sql = "COPY t_notes (body) FROM STDIN";
      assertThat(load(engine, sql, "a\\\\.b\n".getBytes(UTF_8))).isOne();
      for (String rows : List.of("b\\.\n", "as\\.d\n")) {
        assertThatThrownBy(() -> load(engine, sql, rows.getBytes(UTF_8)))
            .hasMessageContaining("end-of-copy marker");
        engine.rollback();
      }
    }
  }

  @Test
  void takesTheOptionsOfPsycopg2() throws Exception {
    try (Connection engine = connect("marketer")) {
      assertThat(
              copy(
                  engine,
                  "COPY (SELECT 1, NULL) TO stdout WITH DELIMITER AS '\t' NULL AS E'\\\\N'"))
          .isEqualTo("1 rows\n1\t\\N\n");
    }
  }

  @Test
  void aCursorEndsWithTheSavepointBeforeIt() throws Exception {
    try (Connection engine = connect("marketer")) {
      engine.setAutoCommit(false);
      run(engine, "DECLARE early CURSOR FOR SELECT 1");
      run(engine, "SAVEPOINT s");
      run(engine, "DECLARE late CURSOR FOR SELECT 2");
      run(engine, "ROLLBACK TO s");
      assertThat(run(engine, "FETCH early")).containsExactly("1");
      assertThatThrownBy(() -> run(engine, "FETCH late")).hasMessageContaining("does not exist");
    }
  }

  private static long load(Connection connection, String sql, byte[] rows)
      throws SQLException, IOException {
    return connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(sql, new ByteArrayInputStream(rows), 7);
  }

  private static String copy(Connection connection, String sql) throws SQLException, IOException {
    StringWriter out = new StringWriter();
    long rows = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, out);
    return rows + " rows\n" + out;
  }
}
