package dev.pmesh.tidewell.peer;

import dev.pmesh.pipeline.Row;
import dev.pmesh.tidewell.platform.RowLabels;
import dev.pmesh.tidewell.platform.Unit;
import dev.pmesh.tidewell.store.Sql;
import dev.pmesh.tidewell.workload.Workload.Table;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** A text column with each row's label, and the statements that read and write it. */
public final class LabelColumn implements RowLabels {
  public static final String NAME = "label";

  /** To be run once in each database. */
  public static final String CREATE_UNION =
      """
      CREATE OR REPLACE FUNCTION label_union(a text, b text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
      BEGIN
        RETURN (SELECT string_agg(DISTINCT c, '&')
                FROM unnest(string_to_array(a, '&') || string_to_array(b, '&')) c);
      END $$""";

  private static final int READ_AT = 2;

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
    return "ALTER TABLE " + Sql.name(table) + " ADD IF NOT EXISTS label text NOT NULL";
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
  public @Nullable CompletionStage<RuntimeException> checkRead(Unit reader, Row row) {
    return ((PeerUnit) reader)
        .receive(Label.parse((String) Objects.requireNonNull(row.get(READ_AT))));
  }

  @Override
  public @Nullable CompletionStage<RuntimeException> checkWrite(String table, List<Object> more) {
    Label label = PeerUnit.current().held();
    more.add(label.expression());
    return checks.check(label, table);
  }
}
