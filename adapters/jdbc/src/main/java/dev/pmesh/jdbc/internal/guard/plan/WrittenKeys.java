package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * How the rows that a transaction writes in a table are named, so that they can be found at its
 * end: by a JSON array of their key's values as text, or of their place if the table has no key.
 */
public record WrittenKeys(Table table) {
  /** The name of the result's column that gives them. */
  static final String COLUMN = "pmesh_written";

  /** The longest that a batch's result has room for. */
  public static final int BATCH_LENGTH = 250;

  /** Each partition numbers its places anew. */
  private static final List<Column> PLACE =
      List.of(new Column("ctid", "tid"), new Column("tableoid", "oid"));

  public boolean byPlace() {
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
   * An aggregate of the names of the rows under an alias, with commas between.
   *
   * @param bytes beyond which it is null, or 0 for no limit
   */
  public String listing(String alias, long bytes) {
    String all = "coalesce(string_agg(" + of(alias) + ", ','), '')";
    return bytes == 0
        ? all
        : "CASE WHEN octet_length(%1$s) <= %2$d THEN %1$s END".formatted(all, bytes);
  }

  /** Like {@link Tombstones#shared}, for the keys that the guard's first parameter lists. */
  public Sql sharedTombstones() {
    Sql slot = table.slot().of(Sql.of("k." + Sql.quote(columns().get(0).name())));
    return Sql.concat(
        new Tombstones(table).shared(), " AND slot IN (SELECT ", slot, " FROM ", listed(-1), ")");
  }

  /**
   * A value for a SET clause, which also notes the row's former name. RETURNING cannot see that.
   */
  Sql noteFormer(String alias, Sql value) {
    String note = "set_config(" + former() + ", " + of(alias) + ", true)";
    return Sql.concat("CASE WHEN " + note + " IS NOT NULL THEN ", value, " END");
  }

  /** A query for the labels of the rows that the guard's first parameter lists. */
  public Sql labels() {
    return Sql.concat(
        "SELECT DISTINCT r." + StoredLabel.COLUMN + " FROM " + table.relation().sqlName() + " r, ",
        listed(-1),
        " WHERE " + match());
  }

  /**
   * Joins the guard's first parameter into the rows that its second one lists, and into the
   * tombstones of those that are absent.
   */
  public Sql raise() {
    Sql keys = Sql.concat(" FROM ", listed(-2), " WHERE ");
    Sql present = raising(table.relation(), Sql.concat(keys, match()));
    return byPlace()
        ? present
        : Sql.concat(
            Sql.concat(
                present, "; SELECT count(", new Tombstones(table).raise("k", WriteSql.LABEL), ")"),
            keys,
            "NOT EXISTS (SELECT FROM " + table.relation().sqlName() + " r WHERE " + match() + ")");
  }

  /** An update that joins the guard's first parameter into some rows {@code r} that lack it. */
  static Sql raising(Relation table, Sql where) {
    String own = "r." + StoredLabel.COLUMN;
    return Sql.concat(
        Sql.of(
            "UPDATE %s r SET %s = pmesh.joined(%s, ?::text)"
                .formatted(table.sqlName(), StoredLabel.COLUMN, own),
            -1),
        where,
        Sql.of(" AND NOT pmesh.covers(" + own + ", ?::text)", -1));
  }

  /** With the same parameters, leaves tombstones for rows that had the guard's third. */
  public Sql bury() {
    Sql bury = new Tombstones(table).bury("k", Sql.of("?::text", -3), Sql.of("?::text", -1));
    return Sql.concat("SELECT count(", bury, ") FROM ", listed(-2));
  }

  /** Pledges the guard's first parameter for the keys that its second one lists. */
  public Sql pledge() {
    Sql pledge = new Tombstones(table).pledge("k", Sql.of("?::text", -1));
    return Sql.concat("SELECT count(", pledge, ") FROM ", listed(-2));
  }

  /** Removes the pledges that a {@link #raise} with the same parameters has made needless. */
  public Sql redeem() {
    return Sql.concat(
        "DELETE FROM pmesh.tombstones g USING ",
        listed(-2),
        " WHERE "
            + new Tombstones(table).isPledgeOf("k")
            + " AND pmesh.covers(concat_ws(',', '-', ",
        Sql.of("?::text", -1),
        ", (SELECT r.%s FROM %s r WHERE %s)), g.label)"
            .formatted(StoredLabel.COLUMN, table.relation().sqlName(), match()));
  }

  /** The keys in a parameter, as {@code k}. */
  private Sql listed(int parameter) {
    List<String> values = new ArrayList<>();
    for (Column column : columns()) {
      // A key that was left free may be too large for its column.
      String type =
          byPlace() || KeyType.of(column) == null
              ? column.type()
              : new Tombstones(table).hashedType(values.size());
      values.add("(e ->> " + values.size() + ")::" + type + " AS " + Sql.quote(column.name()));
    }
    return Sql.of(
        "(SELECT DISTINCT " + String.join(", ", values) + " FROM json_array_elements(?::json) e) k",
        parameter);
  }

  private String match() {
    return columns().stream()
        .map(column -> "r.%1$s = k.%1$s".formatted(Sql.quote(column.name())))
        .collect(Collectors.joining(" AND "));
  }

  private String of(String alias) {
    // Integers need no quoting, and are far cheaper so.
    boolean integers = columns().stream().allMatch(column -> KeyType.of(column) == KeyType.INTEGER);
    List<String> values =
        columns().stream()
            .map(column -> alias + "." + Sql.quote(column.name()) + "::text")
            .toList();
    return integers
        ? "('[' || " + String.join(" || ',' || ", values) + " || ']')"
        : "json_build_array(" + String.join(", ", values) + ")::text";
  }

  private String former() {
    return "'pmesh.former_key_" + table.id() + "'";
  }

  private List<Column> columns() {
    List<Column> all = table.relation().columns();
    List<String> names = table.relation().columnNames();
    return byPlace()
        ? PLACE
        : table.relation().primaryKey().stream().map(key -> all.get(names.indexOf(key))).toList();
  }
}
