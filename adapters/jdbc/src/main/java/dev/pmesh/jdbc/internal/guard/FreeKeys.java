package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Slot;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Label;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Limits;
import dev.pmesh.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Labels the keys that an insert leaves free. After {@code INSERT ... SELECT id ... WHERE faith <>
 * 'quaker'}, they are the Quakers'. They get tombstones, so rows that are there keep their labels.
 */
record FreeKeys(Runner runner, Table table, Parameters parameters) {
  private static final Sql LABEL = Sql.of("?::text", -1);
  private static final Sql NOTE_SHARED =
      Sql.of(
          "SELECT pmesh.note_delete(id) FROM pmesh.shared_bit(?) id WHERE pmesh.never_deleted(id)",
          -1);

  /**
   * Call after the insert, in its transaction.
   *
   * @param candidates as in {@code Write}
   * @param given whether they are the rows of VALUES, cast as they are stored
   */
  void label(@Nullable KeyRange candidates, boolean given, Label grounds) throws SQLException {
    boolean paired = given && candidates != null && hasRows(candidates);
    List<KeyRange.Bound> listed =
        paired && candidates != null ? candidates.bounds() : listed(candidates);
    boolean whole = listed.size() == table.relation().primaryKey().size();
    Sql statement = everyKey();
    if (whole) {
      statement = eachKey(listed, paired ? rows(listed) : keys(listed));
    } else if (!listed.isEmpty() && table.slot() != Slot.SHARED) {
      statement = eachSlot(listed.get(0));
    }
    boolean fits = statement.parameters().size() <= Limits.PARAMETERS;
    if (!whole || !fits) {
      runner.runOwn(NOTE_SHARED, table.id());
    }
    runner.run(fits ? statement : everyKey(), parameters, StoredLabel.text(grounds));
  }

  /** Whether each key column lists one value for each row. */
  private boolean hasRows(KeyRange range) {
    List<Integer> sizes =
        range.bounds().stream()
            .map(b -> b.values() instanceof KeyRange.OneOf one ? one.values().size() : 0)
            .toList();
    return sizes.size() == table.relation().primaryKey().size()
        && sizes.stream().allMatch(size -> size > 0 && size.equals(sizes.get(0)));
  }

  /** Like {@link #keys}, with the values paired by their places in the lists. */
  private Sql rows(List<KeyRange.Bound> bounds) {
    List<Sql> arrays = new ArrayList<>();
    StringJoiner columns = new StringJoiner(", ");
    for (KeyRange.Bound bound : bounds) {
      arrays.add(array(bound, arrays.size()));
      columns.add(Sql.quote(bound.column()));
    }
    return Sql.builder()
        .add("(SELECT DISTINCT * FROM unnest(")
        .join(", ", arrays)
        .add(") v (%1$s) WHERE ROW(%1$s) IS NOT NULL ORDER BY %1$s) k".formatted(columns))
        .build();
  }

  private Sql array(KeyRange.Bound bound, int position) {
    Sql array =
        bound.values() instanceof KeyRange.OneOf one
            ? Sql.builder().add("ARRAY[").join(", ", one.values()).add("]").build()
            : Sql.concat("(", ((KeyRange.AnyOf) bound.values()).array(), ")");
    return Sql.concat(array, "::" + new Tombstones(table).hashedType(position) + "[]");
  }

  /** The leading bounds that list values. Only the first may have several. */
  private List<KeyRange.Bound> listed(@Nullable KeyRange range) throws SQLException {
    if (range == null) {
      return List.of();
    }
    for (KeyRange.Parameter key : range.parameters()) {
      if (!parameters.fits(key, runner)) {
        return List.of();
      }
    }
    List<KeyRange.Bound> listed = new ArrayList<>();
    for (KeyRange.Bound bound : range.bounds()) {
      if (bound.values() instanceof KeyRange.Between
          || !(listed.isEmpty() || Leftovers.hasOneValue(bound))) {
        break;
      }
      listed.add(bound);
    }
    return listed;
  }

  private Sql eachKey(List<KeyRange.Bound> bounds, Sql keys) {
    StringJoiner match = new StringJoiner(" AND ");
    bounds.forEach(bound -> match.add("r.%1$s = k.%1$s".formatted(Sql.quote(bound.column()))));
    return Sql.concat(
        "SELECT count(",
        new Tombstones(table).raise("k", LABEL),
        ") FROM ",
        keys,
        " WHERE NOT EXISTS (SELECT FROM %s r WHERE %s)"
            .formatted(table.relation().sqlName(), match));
  }

  /** Each connection files under its own number, so that writers never wait for each other. */
  private Sql eachSlot(KeyRange.Bound first) {
    Sql slot = table.slot().of(Sql.of("k." + Sql.quote(first.column())));
    return Sql.concat(
        "SELECT count(",
        bury(slot, "pg_backend_pid()"),
        ") FROM ",
        keys(List.of(first)),
        " WHERE NOT EXISTS (SELECT FROM pmesh.tombstones g WHERE (g.tbl, g.slot) = (",
        table.id()
            + ", "
            + slot.text()
            + ") AND "
            + Tombstones.FOR_SLOT
            + " AND pmesh.covers(g.label, ",
        LABEL,
        "))");
  }

  /** With no key of its own, each label gets a tombstone that nobody waits for. */
  private Sql everyKey() {
    return Sql.concat("SELECT ", bury(Sql.of("" + Tombstones.EVERY_SLOT), "NULL"));
  }

  private Sql bury(Sql slot, String key) {
    return Sql.concat(
        "pmesh.bury(" + table.id() + ", ", slot, ", " + key + ", ", LABEL, ", ", LABEL, ")");
  }

  /** The values of some leading key columns, as {@code k}, in the order in which to lock them. */
  private Sql keys(List<KeyRange.Bound> bounds) {
    List<Sql> lists = new ArrayList<>();
    for (KeyRange.Bound bound : bounds) {
      String column = Sql.quote(bound.column());
      lists.add(
          Sql.concat(
              "(SELECT DISTINCT v AS " + column + " FROM unnest(",
              array(bound, lists.size()),
              ") v WHERE v IS NOT NULL ORDER BY 1) v" + lists.size()));
    }
    return Sql.builder().add("(SELECT * FROM ").join(", ", lists).add(") k").build();
  }
}
