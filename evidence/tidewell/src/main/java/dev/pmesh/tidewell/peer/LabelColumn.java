package dev.pmesh.tidewell.peer;

import dev.pmesh.tidewell.platform.RowLabels;
import dev.pmesh.tidewell.store.Sql;
import dev.pmesh.tidewell.workload.Workload.Table;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A text column with each row's label, and the statements that read and write it. */
public final class LabelColumn implements RowLabels {
  public static final String NAME = "label";

  /** To be run once in each database. */
  public static final String CREATE_UNION =
      """
      CREATE FUNCTION label_union(a text, b text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
      BEGIN
        RETURN (SELECT string_agg(DISTINCT c, '&')
                FROM unnest(string_to_array(a, '&') || string_to_array(b, '&')) c);
      END $$""";

  private static final int READ_AT = 3;
  private static final int WRITTEN_AT = 4;

  private final Checks checks;
  private final Map<String, String> statements = new HashMap<>();

  LabelColumn(Collection<Table> tables, Checks checks) {
    this.checks = checks;
    for (Table table : tables) {
      String select = Sql.select(table).replace(" FROM ", ", label FROM ");
      String merge =
          """
          , label = CASE WHEN string_to_array(T.label, '&') @> string_to_array(excluded.label, '&')
          THEN T.label ELSE label_union(T.label, excluded.label) END"""
              .replace("T.", Sql.name(table) + ".");
      statements.put(Sql.select(table), select);
      statements.put(Sql.insert(table), writing(Sql.insert(table)));
      statements.put(Sql.upsert(table), writing(Sql.upsert(table)) + merge);
    }
  }

  public static String add(Table table) {
    return "ALTER TABLE " + Sql.name(table) + " ADD label text NOT NULL";
  }

  /** What the column holds for a row of these categories. */
  public static String text(List<String> categories) {
    return Label.of(categories).expression();
  }

  private static String writing(String insert) {
    return insert.replace(") VALUES (", ", label) VALUES (?, ");
  }

  @Override
  public String sql(String statement) {
    return Objects.requireNonNull(statements.get(statement), statement);
  }

  @Override
  public void read(ResultSet row) throws SQLException {
    Checks.await(PeerUnit.current().receive(Label.parse(row.getString(READ_AT))));
  }

  @Override
  public void write(PreparedStatement row, String table) throws SQLException {
    Label label = PeerUnit.current().held();
    Checks.await(checks.check(label, table));
    row.setString(WRITTEN_AT, label.expression());
  }
}
