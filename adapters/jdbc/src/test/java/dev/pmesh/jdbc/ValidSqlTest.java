package dev.pmesh.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Array;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What PostgreSQL takes is answered as it would, or refused with the true cause. */
class ValidSqlTest extends OnDatabase {
  @Test
  void answersAsPostgresDoes() throws SQLException {
    site.create(
        """
        SET search_path = public; CREATE TYPE mood AS ENUM ('low'); CREATE COLLATION bytes FROM "C";
        CREATE TABLE t_moods (id serial PRIMARY KEY, m mood, all_of mood[]);
        CREATE TABLE "t_Odd.name" (id int REFERENCES t_moods)""");
    site.write("INSERT INTO t_moods (m, all_of) VALUES ('low', '{low}')");
    site.admin(
        """
        SET search_path = public; CREATE VIEW everyone AS SELECT *, 1 AS one FROM members;
        CREATE VIEW low AS SELECT id FROM t_moods WHERE m = 'low'; CREATE INDEX ON t_moods (id) WHERE m = 'low';
        CREATE VIEW twice AS SELECT DISTINCT * FROM members UNION SELECT * FROM members m (a, b)""");
    try (Connection plain = site.operator()) {
      Site.run(plain, "SET search_path = public");
      for (String sql :
          List.of(
              "SELECT 1 WHERE EXISTS (SELECT FROM members WHERE id = 1)",
              "SELECT 1 LIMIT 0",
              "SELECT 1 FROM notes n JOIN t_moods m ON m.id = n.id WHERE n.id = '9007199254740993'",
              "SELECT 1 FROM t_moods LEFT JOIN notes USING (id) WHERE id = '9007199254740993'",
              "SELECT count(*) HAVING true",
              "SELECT city, one FROM everyone ORDER BY id",
              "SELECT count(*) FROM twice",
              "SELECT n FROM jsonb_to_recordset('[{\"n\": 7}]') AS r (n int)",
              "SELECT * FROM json_to_record('{\"n\": 7}') AS (n int, m text[])",
              "SELECT make_interval(days := -2), like('a', 'a'), 'a' IS NFC NORMALIZED",
              "SELECT city FROM members ORDER BY city COLLATE bytes USING >",
              "SELECT all_of, '{low}'::mood[], ARRAY['low']::mood[] FROM t_moods WHERE m = ANY (all_of)",
              "SELECT to_regclass('notes') IS NULL, to_regclass('gone'), to_regtype('mood') IS NULL",
              "SELECT relname FROM pg_class WHERE oid IN ('notes'::regclass, 'pg_class'::regclass) ORDER BY 1",
              "SELECT relname FROM pg_class WHERE oid = CAST('\"t_Odd.name\"' AS pg_catalog.regclass)",
              "SELECT conrelid::regclass::text FROM pg_constraint WHERE conrelid = 'public.notes'::regclass AND contype = 'p'",
              "SELECT quote_ident(tablename)::regclass::oid FROM pg_tables WHERE tablename = 'notes'",
              "SELECT 'notes'::regclass, to_regtype('mood[]'), 'public.notes'::text",
              "SELECT attrelid::regclass, atttypid::regtype, format_type(atttypid, atttypmod) FROM pg_attribute WHERE attname = 'all_of'",
              "SELECT pg_catalog.pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 't_moods'::regclass",
              "SELECT pg_get_constraintdef(oid), pg_get_indexdef(conindid, 0, true) FROM pg_constraint WHERE contype = 'f'",
              "SELECT column_default, udt_name FROM information_schema.columns WHERE table_name = 't_moods' AND column_name = 'id'",
              "SELECT definition FROM pg_views JOIN pg_class ON relname = viewname WHERE viewname = 'low'",
              "SELECT indexdef FROM pg_indexes WHERE tablename = 't_moods' ORDER BY 1",
              "SELECT table_schema FROM information_schema.views WHERE table_name = 'pg_tables'",
              "SELECT array_agg(oid::regclass ORDER BY oid) FROM pg_class WHERE relname IN ('t_moods', 't_Odd.name')",
              "SELECT * FROM generate_series(1, 2) WITH ORDINALITY FULL JOIN unnest(ARRAY[1], ARRAY['a']) u (n) ON n = ordinality ORDER BY 1",
              "SELECT enumlabel FROM pg_enum WHERE enumtypid = 'mood'::regtype",
              "SELECT pg_get_serial_sequence('t_moods', 'id'), has_table_privilege('notes', 'select')")) {
        assertThat(site.ask("app", sql).rows()).as(sql).isEqualTo(Site.run(plain, sql));
      }
    }
    assertThat(
            site.ask("ads", "SELECT relname FROM pg_class WHERE oid = ?::regclass", "notes").rows())
        .containsExactly("notes");
    Array moods = site.connection("app").createArrayOf("mood", new String[] {"low"});
    try (var scope = site.enter("app");
        var select =
            site.connection("app")
                .prepareStatement("SELECT all_of FROM t_moods WHERE m = ANY (?)")) {
      select.setArray(1, moods);
      ResultSet rows = select.executeQuery();
      assertThat(rows.next()).isTrue();
      assertThat((Object[]) rows.getArray(1).getArray()).containsExactly("low");
    }
  }

  @Test
  void aQueryWithoutFromStillCarriesWhatItsConditionReads() throws SQLException {
    String insert =
        "INSERT INTO ads_picks SELECT %d, 'x' WHERE EXISTS (SELECT FROM members WHERE %s)";
    assertBlocked(() -> site.write(insert.formatted(1, "faith = 'sikh'")));
    assertThat(site.write(insert.formatted(2, "city = 'Oslo'")).rows()).containsExactly("1");
  }

  @Test
  void aFormThatIsNotTracedIsNoSyntaxError() {
    Map.of(
            "SELECT m.ctid FROM members m", "system column ctid",
            "SELECT row_to_json(m) FROM members m (a)", "column aliases",
            "SELECT 1 FROM (members JOIN notes USING (id)) j", "alias for a join",
            "SELECT * FROM pg_locks", "pg_locks",
            "SELECT 1 FROM members WHERE city = 'x' FOR READ ONLY", "\"read\"",
            "(SELECT 'it''s'::national char varying, ?)", "form of SQL")
        .forEach(
            (sql, cause) ->
                assertThatThrownBy(() -> site.write(sql))
                    .hasMessageContaining(cause)
                    .hasFieldOrPropertyWithValue("SQLState", "42000"));
    assertFails("42601", () -> site.write("SELECT city FROM members WHERE"));
    assertFails("42601", () -> site.write("SELECT city, FROM members"));
  }

  @Test
  void aConflictTellsOfJustTheColumnsThatCanDecideIt() throws SQLException {
    site.write("INSERT INTO members (id) VALUES (9) ON CONFLICT DO NOTHING");
    assertThat(site.labelOf("members", 9)).containsExactly("profile");

    site.admin("CREATE UNIQUE INDEX ON members (lower(name)) WHERE city = 'Oslo'");
    String insert = "INSERT INTO members VALUES (10, 'ANN', 'Oslo') ON CONFLICT %s DO NOTHING";
    String partial = insert.formatted("(lower(name)) WHERE city = 'Oslo'");
    assertThat(site.ask("ads", partial).rows()).containsExactly("0");

    site.admin("CREATE UNIQUE INDEX ON members (city) WHERE faith = 'sikh'");
    assertBlocked(() -> site.ask("ads", insert.formatted("")));
    assertThat(site.ask("matcher", insert.formatted("")).rows()).containsExactly("0");
  }

  @Test
  void aSequenceMovesOnlyWhereNoRowDecidesHowFar() throws SQLException {
    site.create("CREATE SEQUENCE public.ids");
    assertThat(site.ask("ads", "SELECT nextval('ids')").rows()).containsExactly("1");
    assertThat(
            site.write("INSERT INTO notes (id) VALUES (nextval('public.ids')) RETURNING id").rows())
        .containsExactly("2");
    assertFails(
        "42000", () -> site.write("SELECT nextval('ids') FROM members WHERE faith = 'sikh'"));
  }
}
