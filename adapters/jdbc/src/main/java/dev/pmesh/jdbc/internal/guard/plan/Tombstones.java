package dev.pmesh.jdbc.internal.guard.plan;

import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.jdbc.internal.store.Slot;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Sql;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL that leaves, takes in and finds a table's tombstones. They are filed by the first key
 * column, so that ranges find them, and then by a hash of the whole key.
 *
 * <p>A <em>pledge</em> holds the label that a rollback owes a key, until that is paid. It is filed
 * one below the key's tombstone, which the transaction may have locked, and is read with that.
 *
 * <p>An insert that chooses its keys leaves tombstones for the others.
 */
public record Tombstones(Table table) {
  /** The slot of those that stand for all free keys. {@code pmesh.of_free_keys} has it too. */
  public static final long EVERY_SLOT = -8101243005423321088L;

  /**
   * The slot for the part of their label that no secret has decided. A later row is born with it,
   * and so was never in sight. {@code pmesh.revive} has it too.
   */
  public static final long INBORN_SLOT = EVERY_SLOT - 1;

  /**
   * Finds those that stand for all free keys of their slot. A hash that falls here can only add a
   * label. {@code pmesh.of_free_keys} has it too.
   */
  public static final String FOR_SLOT = "key BETWEEN 0 AND 2147483647";

  /** Leaves a tombstone for the row under an alias, and gives that row's last label. */
  Sql bury(String alias, Sql writer) {
    return bury(alias, Sql.of(label(alias)), writer);
  }

  /** Columns for a delete to return after a row's label, for {@link #buryAll}. */
  Sql toBury(String alias) {
    List<Sql> key = key(alias);
    return Sql.concat(
        ", ", table.slot().of(key.get(0)), "::bigint AS slot, ", hash(key), "::bigint AS key");
  }

  /** A subquery that leaves tombstones for the rows of {@code w}, in arrays of a bearable size. */
  Sql buryAll(Sql writer) {
    return Sql.concat(
        "(SELECT min(last) FROM (SELECT pmesh.bury_all("
            + table.id()
            + ", array_agg(slot), array_agg(key), label, ",
        writer,
        ") AS last FROM w GROUP BY label, slot >> 20 & 31) buried)");
  }

  /**
   * As {@link #bury}, for a row that gets another key, and must take along what was read with it.
   */
  Sql move(String alias, Sql writer) {
    return bury(
        alias, Sql.concat("concat_ws(',', ", writer, ", nullif(", labelOf(alias), ", '-'))"));
  }

  /**
   * Raises or leaves the tombstone of a key under an alias, which no row has. It stands for a row
   * that was never seen without that label, so it closes no read of permitted rows.
   */
  public Sql raise(String alias, Sql writer) {
    return bury(alias, Sql.of("''"), writer);
  }

  /** Raises or leaves the pledge of a key under an alias. */
  Sql pledge(String alias, Sql label) {
    return Sql.concat(
        "pmesh.bury(" + table.id() + ", ", place(alias), " - 1, ", label, ", ", label, ")");
  }

  /** The condition that {@code g} is the pledge of the key under an alias. */
  String isPledgeOf(String alias) {
    return "(g.tbl, g.slot, g.key) = (" + table.id() + ", " + place(alias).text() + " - 1)";
  }

  Sql bury(String alias, Sql own, Sql writer) {
    return Sql.concat(
        "pmesh.bury(" + table.id() + ", ", place(alias), ", ", own, ", ", writer, ")");
  }

  /** The label of a row that has just got its key, once it has taken in that key's tombstone. */
  Sql revive(String alias) {
    return Sql.concat(
        "CASE WHEN pmesh.never_deleted(" + table.id() + ") THEN " + label(alias),
        " ELSE pmesh.revive(" + table.id() + ", ",
        place(alias),
        ", " + alias + ".ctid, " + label(alias) + ") END");
  }

  /**
   * The label of the tombstone and the pledge of the row under an alias, or the empty one. A row
   * has mostly taken the first in, but a rollback leaves its tombstones only after it has let a
   * waiting insert go ahead.
   */
  public Sql labelOf(String alias) {
    if (relation().primaryKey().isEmpty()) {
      return Sql.of("'-'");
    }
    return Sql.of(
        "CASE WHEN pmesh.never_deleted(%d) THEN '-' ELSE coalesce((SELECT string_agg(g.label, ',') FROM pmesh.tombstones g WHERE %s), '-') END"
            .formatted(table.id(), isOf(alias)));
  }

  /** What a read of the row under an alias carries besides its own label. */
  Sql beyond(String alias) {
    return beyond("beyond", key(alias), "true");
  }

  /** The same for a write, which may have waited for a row that is newer than its snapshot. */
  Sql beyondNow(String alias) {
    return beyond("beyond_now", key(alias), "true");
  }

  /** The same for a range of one key, with an expression for whether a row has that. */
  Sql beyond(KeyRange single, String hasRow) {
    return beyond("beyond", key(single), hasRow);
  }

  /** Whether that is empty. In a table that has had a delete, it costs half as much to find out. */
  Sql nothingBeyond(KeyRange single) {
    return Sql.concat(
        "pmesh.never_deleted(pmesh.shared_bit(%d)) AND NOT EXISTS (SELECT FROM pmesh.tombstones g WHERE "
            .formatted(table.id()),
        isOf(key(single)),
        ")");
  }

  private Sql beyond(String function, List<Sql> key, String hasRow) {
    return Sql.concat(
        "CASE WHEN pmesh.never_deleted(%d) THEN '-' ELSE pmesh.%s(%1$d, "
            .formatted(table.id(), function),
        place(key),
        ", " + hasRow + ") END");
  }

  private static List<Sql> key(KeyRange single) {
    return single.bounds().stream()
        .map(b -> ((KeyRange.OneOf) b.values()).values().get(0))
        .toList();
  }

  /** The condition that {@code g} is the tombstone or the pledge of the row under an alias. */
  public String isOf(String alias) {
    return isOf(key(alias)).text();
  }

  private Sql isOf(List<Sql> key) {
    return Sql.concat(
        "g.tbl = " + table.id() + " AND g.slot = ",
        table.slot().of(key.get(0)),
        Sql.concat(" AND g.key BETWEEN ", hash(key), " - 1 AND ", hash(key)));
  }

  private List<Sql> key(String alias) {
    return relation().primaryKey().stream().map(c -> Sql.of(alias + "." + Sql.quote(c))).toList();
  }

  /** The slot and the hash of the row under an alias, with a comma between. */
  private Sql place(String alias) {
    return place(key(alias));
  }

  private Sql place(List<Sql> key) {
    return key.isEmpty()
        ? Sql.of("0, NULL")
        : Sql.concat(table.slot().of(key.get(0)), ", ", hash(key));
  }

  /** A query for the slots and labels of those that stand for many keys. It ends in a condition. */
  public String shared() {
    String all = "SELECT slot, label FROM pmesh.tombstones WHERE tbl = " + table.id();
    return all
        + " AND slot = "
        + EVERY_SLOT
        + " UNION "
        + all
        + (slotIsWholeKey() ? " AND false" : " AND " + FOR_SLOT);
  }

  /** The tombstones in a range, or all, as {@code g}: a query from its FROM on. */
  public Sql in(@Nullable KeyRange range) {
    Sql all = Sql.of(" FROM pmesh.tombstones g WHERE tbl = " + table.id());
    return range == null
        ? all
        : Sql.concat(
            " FROM (SELECT had, label",
            narrowed(all, range),
            " UNION ALL SELECT had, label",
            all,
            " AND slot = " + EVERY_SLOT + ") g");
  }

  private Sql narrowed(Sql all, KeyRange range) {
    Sql slots = Sql.concat(all, slots(range.bounds().get(0).values()));
    if (!range.isSingleRow(relation())) {
      return slots;
    }
    if (slotIsWholeKey()) {
      return Sql.concat(slots, " AND key IN (0, -1)");
    }
    List<Sql> key = key(range);
    return Sql.concat(
        slots,
        " AND key IN (",
        hash(key),
        ", ",
        hash(key),
        " - 1) UNION ALL SELECT had, label",
        slots,
        " AND " + FOR_SLOT);
  }

  /** Whether no two keys share a slot. */
  private boolean slotIsWholeKey() {
    return relation().primaryKey().size() == 1 && table.slot() != Slot.SHARED;
  }

  private Sql slots(KeyRange.Values keys) {
    Slot slot = table.slot();
    KeyRange.Values slots = keys;
    if (keys instanceof KeyRange.OneOf listed) {
      slots = new KeyRange.OneOf(listed.values().stream().map(slot::of).toList());
    } else if (keys instanceof KeyRange.AnyOf any) {
      slots = new KeyRange.AnyOf(slot.ofEach(any.array()));
    } else if (slot != Slot.INTEGER) {
      return Sql.of("");
    }
    Sql inRange = new KeyRange(List.of(new KeyRange.Bound("slot", slots))).predicate("g");
    return Sql.concat(" AND ", inRange);
  }

  /** Never 0, which stands for the whole slot. Equal keys hash alike however they are written. */
  private Sql hash(List<Sql> key) {
    if (slotIsWholeKey()) {
      return Sql.of("0");
    }
    List<Sql> typed =
        IntStream.range(0, key.size())
            .mapToObj(i -> Sql.concat("(", key.get(i), ")::" + hashedType(i)))
            .toList();
    return Sql.builder()
        .add("(hash_record_extended(ROW(")
        .join(", ", typed)
        .add("), 0) | 1)")
        .build();
  }

  /**
   * A key column's type without its length, to which a cast would cut a value. Other types may have
   * no hash. No statement looks for one key of theirs, so their text will do.
   */
  public String hashedType(int position) {
    String name = relation().primaryKey().get(position);
    Column column = relation().columns().get(relation().columnNames().indexOf(name));
    KeyType type = KeyType.of(column);
    if (type == null) {
      return "text";
    }
    return switch (type) {
      case INTEGER -> "bigint";
      case CHAR -> "bpchar";
      case ENUM -> column.type();
      default -> column.type().replaceAll("\\(.*\\)", "");
    };
  }

  private Relation relation() {
    return table.relation();
  }

  private static String label(String alias) {
    return alias + "." + StoredLabel.COLUMN;
  }
}
