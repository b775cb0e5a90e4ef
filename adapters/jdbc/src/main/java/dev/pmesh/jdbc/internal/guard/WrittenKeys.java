package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * How the rows that a transaction writes in a table are named, so that they can be found at its
 * end: by a JSON array of their key's values as text, or of their place if the table has no key.
 */
record WrittenKeys(Table table) {
  /** The name of the result's column that gives them. */
  static final String COLUMN = "pmesh_written";

  /** The longest that a batch's result has room for. */
  static final int BATCH_LENGTH = 250;

  private static final Column PLACE = new Column("ctid", "tid");

  boolean byPlace() {
    return table.relation().primaryKey().isEmpty();
  }

  /**
   * An item for a RETURNING list.
   *
   * @param moved whether {@link #noteFormer} is in the SET clause, so that both names are given
   */
  String returned(String alias, boolean moved, boolean batched) {
    String keys =
        moved
            ? "concat_ws(',', %s, nullif(current_setting(%s, true), ''), nullif(set_config(%2$s, '', true), ''))"
                .formatted(of(alias), former())
            : of(alias);
    return keys + (batched ? "::varchar(" + (BATCH_LENGTH + 1) + ")" : "") + " AS " + COLUMN;
  }

  /**
   * A value for a SET clause, which also notes the row's former name. RETURNING cannot see that.
   */
  Sql noteFormer(String alias, Sql value) {
    String note = "set_config(" + former() + ", " + of(alias) + ", true)";
    return Sql.concat("CASE WHEN " + note + " IS NOT NULL THEN ", value, " END");
  }

  /**
   * Joins the guard's first parameter into the rows that its second one lists, and into the
   * tombstones of those that are absent.
   */
  Sql raise() {
    List<String> values = new ArrayList<>();
    List<String> matches = new ArrayList<>();
    for (Column column : columns()) {
      String name = Sql.quote(column.name());
      values.add("(e ->> " + values.size() + ")::" + column.type() + " AS " + name);
      matches.add("r." + name + " = k." + name);
    }
    Sql label = Sql.of("?::text", -1);
    Sql keys =
        Sql.of(
            " FROM (SELECT DISTINCT "
                + String.join(", ", values)
                + " FROM json_array_elements(?::json) e) k WHERE ",
            -2);
    String rows = table.relation().sqlName() + " r";
    String match = String.join(" AND ", matches);
    String own = "r." + StoredLabel.COLUMN;
    Sql present =
        Sql.concat(
            "UPDATE " + rows + " SET " + StoredLabel.COLUMN + " = pmesh.joined(" + own + ", ",
            label,
            ")",
            keys,
            match + " AND NOT pmesh.covers(" + own + ", ",
            label,
            ")");
    return byPlace()
        ? present
        : Sql.concat(
            present,
            "; SELECT count(",
            new Tombstones(table).raise("k", label),
            ")",
            keys,
            "NOT EXISTS (SELECT FROM " + rows + " WHERE " + match + ")");
  }

  private String of(String alias) {
    return columns().stream()
        .map(column -> alias + "." + Sql.quote(column.name()) + "::text")
        .collect(Collectors.joining(", ", "json_build_array(", ")::text"));
  }

  private String former() {
    return "'pmesh.former_key_" + table.id() + "'";
  }

  private List<Column> columns() {
    List<Column> all = table.relation().columns();
    List<String> names = table.relation().columnNames();
    return byPlace()
        ? List.of(PLACE)
        : table.relation().primaryKey().stream().map(key -> all.get(names.indexOf(key))).toList();
  }
}
