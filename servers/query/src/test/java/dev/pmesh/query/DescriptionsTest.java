package dev.pmesh.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.pmesh.enforcer.Scope;
import dev.pmesh.enforcer.Zone;
import dev.pmesh.expected.ExpectedFailure;
import java.sql.Connection;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the engine tells a client about columns. */
class DescriptionsTest extends OnEngine {
  @Test
  void columnsAreDescribedAsByPostgres() throws SQLException {
    try (Connection client = connect("matchmaker");
        Connection plain = warehouse.admin()) {
      assertThat(describe(client))
          .isEqualTo(describe(plain))
          .contains(List.of("t_notes", true, 0, "serial", 10, 0));
    }
  }

  @Test
  void alsoThoseOfAView() throws SQLException {
    try (Connection client = connect("matchmaker");
        Statement query = client.createStatement()) {
      String table = query.executeQuery("SELECT id FROM quakers").getMetaData().getTableName(1);
      ExpectedFailure.of("engine-column-origin", () -> assertThat(table).isEqualTo("quakers"));
    }
  }

  @Test
  void serviceLearnsAColumnsTableBesideALabelledResult() throws SQLException {
    try (QueryClient client = QueryClient.connect(mesh.enforcer("app"), "query", addresses());
        Scope zone = mesh.enforcer("app").enter("job")) {
      assertThat(
              client.query(
                  "SELECT faith FROM members WHERE id = 1",
                  row -> row.getMetaData().getTableName(1)))
          .containsExactly("members");
      assertThat(mesh.policy().categories(Zone.current().label())).contains("religion");
    }
  }

  @Test
  void catalogHidesWhatADefaultGaveToOldRows() throws SQLException {
    direct(
        "CREATE TABLE public.old (id int); CREATE FUNCTION public.first_faith() RETURNS text STABLE"
            + " LANGUAGE sql AS 'SELECT faith FROM public.members WHERE id = 1'");
    direct("ALTER TABLE public.old ADD added text DEFAULT public.first_faith()");
    String sql = "SELECT a::text FROM pg_catalog.pg_attribute a WHERE attname = 'added'";

    assertThat(direct(sql).get(0)).contains("quaker");
    assertThat(ask("marketer", sql).get(0)).contains("added").doesNotContain("quaker");
    assertThat(ask("marketer", sql + " AND (atthasmissing OR attmissingval IS NOT NULL)"))
        .isEmpty();
  }

  private static List<List<Object>> describe(Connection connection) throws SQLException {
    String sql =
        "SELECT n.id, n.body, m.name, m.id + 1, now()::timestamp(3), 1::numeric(7, 2)"
            + " FROM public.t_notes n, public.members m";
    try (Statement statement = connection.createStatement()) {
      ResultSetMetaData all = statement.executeQuery(sql).getMetaData();
      List<List<Object>> columns = new ArrayList<>();
      for (int i = 1; i <= all.getColumnCount(); i++) {
        columns.add(
            List.of(
                all.getTableName(i),
                all.isAutoIncrement(i),
                all.isNullable(i),
                all.getColumnTypeName(i),
                all.getPrecision(i),
                all.getScale(i)));
      }
      return columns;
    }
  }
}
