package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.guard.plan.Leftovers;
import dev.pmesh.jdbc.internal.guard.plan.Parameters;
import dev.pmesh.jdbc.internal.guard.plan.Tombstones;
import dev.pmesh.jdbc.internal.guard.plan.WriteSql;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Queries;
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
 *
 * @param candidates as in {@code Write}
 * @param given whether they are the rows of VALUES, cast as they are stored
 */
record FreeKeys(
    Runner runner,
    Table table,
    Parameters parameters,
    @Nullable KeyRange candidates,
    boolean given) {
  /** Tombstones that are committed ahead are filed from this number on, by their label's hash. */
  private static final int AHEAD = 1 << 30;

  private static final Sql AHEAD_KEY =
      Sql.of("%d + (hashtext(?::text) & %d)".formatted(AHEAD, AHEAD - 1), -1);

  private static final Sql NOTE_SHARED =
      Sql.of(
          "SELECT pmesh.note_delete(id) FROM pmesh.shared_bit(?) id WHERE pmesh.never_deleted(id)",
          -1);

  /**
   * Call before the insert. It commits the tombstones that stand for many keys, since a row takes
   * those in only when it gets its key, and nothing makes it wait for the insert.
   *
   * @param certain the part of the grounds that they would have whatever the secrets are
   */
  void expect(Access access, String stamp, Label grounds, Label certain) throws SQLException {
    if (eachKey("") != null) {
      return;
    }
    Sql ahead = shared(AHEAD_KEY);
    boolean inborn = !certain.equals(Label.PUBLIC) && underFirstValues(AHEAD_KEY) == null;
    access.call(
        idle ->
            Queries.inTransaction(
                idle,
                () -> {
                  Runner own = new Runner(idle, runner.database);
                  own.timeoutSeconds = access.timeoutSeconds();
                  try {
                    Queries.run(idle, Relabelling.ON_ITS_OWN);
                    Access.on(idle).within(own.timeoutSeconds).run("SELECT pmesh.at(?)", stamp);
                    share(own, ahead, grounds);
                    if (inborn) {
                      share(
                          own,
                          inSlots(Sql.of("" + Tombstones.INBORN_SLOT), Sql.of(""), AHEAD_KEY),
                          certain);
                    }
                    return true;
                  } finally {
                    own.release();
                  }
                }));
  }

  /**
   * Call after the insert, in its transaction.
   *
   * @param listing as from {@code WrittenKeys.listing}, for the alias {@code k}
   * @return its value for the keys that have a tombstone of their own
   */
  @Nullable String label(Label grounds, String listing) throws SQLException {
    Sql each = eachKey(listing);
    if (each == null) {
      // For a snapshot that lacks those committed ahead, under a number that nobody waits for.
      String any = "hashtext(gen_random_uuid()::text) & " + (AHEAD - 1);
      share(runner, shared(Sql.of(any)), grounds);
      return "";
    }
    return Runner.text(runner.run(each, parameters, StoredLabel.text(grounds)).getResultSet());
  }

  private void share(Runner on, Sql statement, Label grounds) throws SQLException {
    on.runOwn(NOTE_SHARED, table.id());
    on.run(statement, parameters, StoredLabel.text(grounds));
  }

  /** Null unless the keys can be listed. */
  private @Nullable Sql eachKey(String listing) {
    boolean paired = given && candidates != null && hasRows(candidates);
    List<KeyRange.Bound> listed =
        paired && candidates != null ? candidates.bounds() : listed(candidates);
    if (listed.size() != table.relation().primaryKey().size()) {
      return null;
    }
    Sql statement = eachKey(listed, paired ? rows(listed) : keys(listed), listing);
    return statement.parameters().size() <= Limits.PARAMETERS ? statement : null;
  }

  private Sql eachKey(List<KeyRange.Bound> bounds, Sql keys, String listing) {
    StringJoiner match = new StringJoiner(" AND ");
    bounds.forEach(bound -> match.add("r.%1$s = k.%1$s".formatted(Sql.quote(bound.column()))));
    return Sql.concat(
        "SELECT " + listing + ", count(",
        new Tombstones(table).raise("k", WriteSql.LABEL),
        ") FROM ",
        keys,
        " WHERE NOT EXISTS (SELECT FROM %s r WHERE %s)"
            .formatted(table.relation().sqlName(), match));
  }

  /** Files tombstones for many keys under a number, unless one that is there will do. */
  private Sql shared(Sql number) {
    Sql narrow = underFirstValues(number);
    return narrow != null
        ? narrow
        : inSlots(Sql.of("" + Tombstones.EVERY_SLOT), Sql.of(""), number);
  }

  /** The same, or null unless the values of the first key column can be listed. */
  private @Nullable Sql underFirstValues(Sql number) {
    List<KeyRange.Bound> listed = listed(candidates);
    if (!listed.isEmpty() && table.slot() != Slot.SHARED) {
      Sql slot = table.slot().of(Sql.of("k." + Sql.quote(listed.get(0).column())));
      Sql statement = inSlots(slot, Sql.concat(" FROM ", keys(listed.subList(0, 1))), number);
      if (statement.parameters().size() <= Limits.PARAMETERS) {
        return statement;
      }
    }
    return null;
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
  private List<KeyRange.Bound> listed(@Nullable KeyRange range) {
    if (range == null || !range.parameters().stream().allMatch(parameters::fits)) {
      return List.of();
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

  private Sql inSlots(Sql slot, Sql from, Sql number) {
    return Sql.concat(
        Sql.concat("SELECT count(pmesh.bury(" + table.id() + ", ", slot, ", ", number),
        Sql.concat(", ", WriteSql.LABEL, ", ", WriteSql.LABEL, "))"),
        from,
        unlessCovered(slot));
  }

  private Sql unlessCovered(Sql slot) {
    return Sql.concat(
        " WHERE NOT EXISTS (SELECT FROM pmesh.tombstones g WHERE (g.tbl, g.slot) = (%d, %s) AND %s AND pmesh.covers(g.label, "
            .formatted(table.id(), slot.text(), Tombstones.FOR_SLOT),
        WriteSql.LABEL,
        "))");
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
