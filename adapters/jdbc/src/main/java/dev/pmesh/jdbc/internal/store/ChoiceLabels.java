package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.MapMaker;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.policy.Label;
import java.sql.SQLException;
import java.util.Map;

/**
 * For each table, a label that covers every update which chose among its rows. A reader of only the
 * permitted rows would see that choice in the rows that are left, so it carries this label. It is
 * filed among the tombstones, under the negated id of the table and beside its {@link LockLabels}.
 */
public final class ChoiceLabels {
  /** What the stored label is known to cover. A correction gives guards new tables. */
  private final Map<Table, Label> known = new MapMaker().weakKeys().makeMap();

  /** Raises it in a transaction of its own. The high-water label must already cover the label. */
  public void raise(Access access, Schema schema, Table table, Label label) throws SQLException {
    if (!known.getOrDefault(table, Label.PUBLIC).covers(label)) {
      access.run(
          "SELECT pmesh.bury(?, 1, 0, '-', ?) WHERE pmesh.at(?) IS NULL",
          -table.id(),
          StoredLabel.text(label),
          schema.stamp());
      known.merge(table, label, Label::join);
    }
  }

  /** Where it is stored: a query from its FROM on, with the columns of a tombstone. */
  public static String stored(Table table) {
    return " FROM pmesh.tombstones WHERE tbl = " + -table.id() + " AND slot = 1";
  }
}
