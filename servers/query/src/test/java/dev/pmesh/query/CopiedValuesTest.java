package dev.pmesh.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.jdbc.Enrolment;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** A load of many rows goes in arrays, and still reads each value as PostgreSQL's own COPY does. */
class CopiedValuesTest extends OnEngine {
  /** A type, a good value, and then values that a cast or an array could take otherwise. */
  private static final List<List<String>> CASES =
      List.of(
          List.of("varchar(3)", "a", "abcd", "abc  ", "", "NULL", "{\"}", "\\\\", "\\000", "é"),
          List.of("char(3)", "ab", "abcd", "abc  ", " "),
          List.of("bit(3)", "101", "1010", "1", "x5"),
          List.of("varbit(3)", "10", "1010"),
          List.of("numeric(4, 1)", "1.25", "1000", "NaN", "1e2", " 7 ", "x"),
          List.of("smallint", "1", "32768", "1.0", " 2"),
          List.of("int", "1", "2147483648", "+3", " 2", "1.0", "-0", ""),
          List.of("bigint", "1", "9223372036854775808", "007"),
          List.of("real", "0.1", "1e39", "-0", "inf"),
          List.of("bool", "t", "off", "2"),
          List.of("bytea", "\\\\x00ff", "a\\\\000", "\\\\xz"),
          List.of("date", "2026-01-02", "infinity", "2026-02-30"),
          List.of("timestamp(0)", "2026-01-02 03:04:05.6", "2026-01-02 03:04+05"),
          List.of("timestamptz", "2026-01-02 03:04+05", "x"),
          List.of("interval", "3", "1 day 2"),
          List.of("uuid", "00000000-0000-0000-0000-00000000000A", "x"),
          List.of("json", "{\"a\":  1}", "{"),
          List.of("jsonb", "\"a\"", "null", "a"),
          List.of("inet", "10.0.0.1", "10.0.0.1/8"),
          List.of("int[]", "{1,NULL}", "{{1},{2}}", "[2:2]={1}", "{a}"),
          List.of("varchar(2)[]", "{ab}", "{abc}"),
          List.of("char(2)[]", "{ab}", "{abc}"),
          List.of("public.shade", "dark", "light"),
          List.of("public.code", "ab", "abcd", "no"),
          List.of("public.positive", "1", "0"));

  @Test
  void eachTypeGetsTheSameRowsOrTheSameError() throws Exception {
    List<String> got = new ArrayList<>();
    List<String> wanted = new ArrayList<>();
    try (Connection direct = warehouse.admin()) {
      List<String> tables = new ArrayList<>();
      run(
          direct,
          """
          CREATE TYPE public.shade AS ENUM ('dark');
          CREATE DOMAIN public.code AS varchar(3) CHECK (VALUE <> 'no');
          CREATE DOMAIN public.positive AS int CHECK (VALUE > 0)""");
      for (List<String> each : CASES) {
        String columns = "t_%d (id int PRIMARY KEY, v %s)".formatted(tables.size(), each.get(0));
        run(direct, "CREATE TABLE public." + columns + "; CREATE TEMP TABLE " + columns);
        tables.add("public.t_" + tables.size());
      }
      Enrolment.add(direct, tables);
      try (Connection engine = connect("model")) {
        for (int i = 0; i < CASES.size(); i++) {
          List<String> each = CASES.get(i);
          for (String value : each.subList(1, each.size())) {
            StringBuilder rows = new StringBuilder("0\t" + value + "\n1\t\\N\n");
            for (int id = 2; id < 20; id++) {
              rows.append(id + "\t" + each.get(1) + "\n");
            }
            String name = each.get(0) + " " + value + ": ";
            got.add(name + outcome(engine, "t_" + i, rows.toString()));
            wanted.add(name + outcome(direct, "pg_temp.t_" + i, rows.toString()));
          }
        }
      }
    }
    assertThat(got).containsExactlyElementsOf(wanted);
  }

  private static String outcome(Connection connection, String table, String rows)
      throws SQLException, IOException {
    connection.setAutoCommit(false);
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY " + table + " FROM STDIN", new ByteArrayInputStream(rows.getBytes(UTF_8)));
      return run(connection, "SELECT v::text FROM " + table + " WHERE id < 3 ORDER BY id") + "";
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    } finally {
      connection.rollback();
    }
  }
}
