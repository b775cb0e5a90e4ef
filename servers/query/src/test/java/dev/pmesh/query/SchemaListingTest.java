package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients can list the schema, and learn nothing about rows that way. */
class SchemaListingTest extends OnEngine {
  @Test
  void psqlDescribesTablesAndViews() throws Exception {
    assertThat(psql("marketer", "\\dt"))
        .isEqualTo(
            """
            public|ads_picks|table|postgres
            public|members|table|postgres
            public|t_clicks|table|postgres
            public|t_notes|table|postgres
            """);
    assertThat(psql("marketer", "\\d members"))
        .isEqualTo(
            """
            id|bigint||not null|
            name|character varying(9)|||
            city|text|||
            faith|text|||
            """);
    assertThat(
            psql(
                "marketer",
                "\\pset tuples_only off\n\\d t_notes\n\\d+ quakers\n\\d\n\\dn\n\\dv\n\\di\n\\l\n\\df\n\\dT"))
        .contains("\"t_notes_pkey\" PRIMARY KEY, btree (id)", "View definition:", "some_quakers")
        .doesNotContain("ERROR", "pmesh_label", "tombstones");
  }

  @Test
  void theDriversMetadataCallsWork() throws SQLException {
    try (Connection connection = connect("marketer")) {
      DatabaseMetaData meta = connection.getMetaData();
      assertThat(column(meta.getTables(null, null, "%", new String[] {"TABLE"}), "TABLE_NAME"))
          .containsExactly("ads_picks", "members", "t_clicks", "t_notes");
      assertThat(column(meta.getColumns(null, "public", "members", "%"), "TYPE_NAME"))
          .containsExactly("int8", "varchar", "text", "text");
      assertThat(column(meta.getPrimaryKeys(null, "public", "members"), "COLUMN_NAME"))
          .containsExactly("id");
      assertThat(column(meta.getIndexInfo(null, "public", "members", false, true), "CARDINALITY"))
          .containsOnlyNulls();
      assertThat(column(meta.getImportedKeys(null, "public", "members"), "FK_NAME")).isEmpty();
      assertThat(column(meta.getSchemas(), "TABLE_SCHEM"))
          .contains("public")
          .doesNotContain("pmesh");
      assertThat(column(meta.getTypeInfo(), "TYPE_NAME")).contains("int8");
      assertThat(column(meta.getCatalogs(), "TABLE_CAT")).contains("pmesh");
      assertThat(meta.getMaxColumnNameLength()).isEqualTo(63);
      assertThat(meta.getSQLKeywords()).contains("vacuum");
      assertThat(connection.getSchema()).isEqualTo("public");
    }
    assertThat(
            ask(
                "marketer",
                "SELECT column_name FROM information_schema.columns WHERE table_name = 't_clicks' ORDER BY ordinal_position"))
        .containsExactly("id", "page");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT faith FROM public.members, pg_class",
        "SELECT faith FROM \"public\".members, pg_class",
        "SELECT faith FROM pmesh.public.members, pg_class",
        "SELECT current_user, (TABLE public.quakers)",
        "SELECT most_common_vals::text FROM pg_class, pg_stats",
        "SELECT query FROM pg_class, pg_catalog.pg_stat_activity",
        "SELECT last_value FROM pg_class, pg_sequences",
        "SELECT label FROM pg_class, pmesh.tombstones",
        "SELECT query_to_xml('SELECT faith FROM public.members', true, true, '') FROM pg_class",
        "SELECT q.ts_stat FROM pg_am, unnest(ARRAY['SELECT faith::tsvector FROM public.members']) q",
        "SELECT pg_relation_size(oid) FROM pg_class",
        "SELECT pg_stat_get_live_tuples(oid) FROM pg_class",
        "SELECT set_config('search_path', 'public', false) FROM pg_class",
      })
  void noNameLeadsToRows(String sql) {
    assertThatThrownBy(() -> ask("marketer", sql)).hasMessageContaining("cannot be traced");
  }

  @Test
  void unqualifiedTablesAndCountsOfRowsAreOutOfReach() throws SQLException {
    direct("ANALYZE public.members");
    assertThatThrownBy(() -> ask("marketer", "SELECT faith FROM members, pg_class"))
        .hasMessageContaining("does not exist");
    String members = " FROM \"pg_catalog\".pg_class c WHERE relname = 'members'";
    assertThat(direct("SELECT reltuples" + members)).containsExactly("3");
    assertThat(ask("marketer", "SELECT reltuples, to_jsonb(c) ->> 'reltuples'" + members))
        .containsExactly("null|null");
  }

  private static List<@Nullable String> column(ResultSet rows, String name) throws SQLException {
    List<@Nullable String> values = new ArrayList<>();
    while (rows.next()) {
      values.add(rows.getString(name));
    }
    return values;
  }
}
