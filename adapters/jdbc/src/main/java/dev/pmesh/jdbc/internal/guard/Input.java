package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.enforcer.Target;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Sql;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * One table's influence on a statement.
 *
 * @param store the table as a destination: it must itself be allowed to hold what is read from it
 * @param range the rows that matter, or null if all do
 * @param probed false if only the rows that the statement itself inserts matter
 */
record Input(
    Table table,
    Target store,
    Collection<String> columns,
    @Nullable KeyRange range,
    boolean probed) {

  /** The query for the table's rows in range, as {@code r}, from its FROM on. */
  Sql rows() {
    Sql.Builder rows = Sql.builder().add(" FROM " + table.relation().sqlName() + " r");
    return (range == null ? rows : rows.add(" WHERE ").add(range.predicate("r"))).build();
  }

  /** An expression for the joined label of those rows, present and deleted. */
  Sql label() {
    if (!probed) {
      return Sql.of("'-'");
    }
    if (range == null) {
      return Sql.of("(SELECT high_water FROM pmesh.tables WHERE id = " + table.id() + ")");
    }
    String present = "SELECT r." + StoredLabel.COLUMN + " l";
    if (range.isSingleRow(table.relation())) {
      // A row has taken in the tombstone of its key.
      Tombstones tombstones = new Tombstones(table);
      String label = tombstones.slotIsWholeKey() ? "label" : "string_agg(DISTINCT label, ',')";
      return Sql.concat(
          "coalesce((" + present, rows(), "), (SELECT " + label, tombstones.in(range), "), '-')");
    }
    return Sql.builder()
        .add("(SELECT coalesce(string_agg(DISTINCT l, ','), '-') FROM (" + present)
        .add(rows())
        .add(" UNION ALL ")
        .add(buried())
        .add(") k)")
        .build();
  }

  /** A query for the labels of the tombstones in range. */
  Sql buried() {
    return Sql.concat("SELECT label", new Tombstones(table).in(range));
  }
}
