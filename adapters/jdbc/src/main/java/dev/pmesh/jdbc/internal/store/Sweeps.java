package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.ImmutableMap;
import dev.pmesh.policy.Policy;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Map;
import java.util.function.Supplier;

/** The tables that a restore has brought rows into, and whose erasures were not repeated since. */
public final class Sweeps {
  private static final String NOTE = "SELECT pmesh.note_sweeps(?::text[], ?)";

  private Sweeps() {}

  /** Runs what repeats the erasures in some tables. A restore in the meantime still counts. */
  public static <T> T run(Access access, Collection<Table> tables, Queries.Work<T> sweep)
      throws SQLException {
    Map<Integer, String> before = marks(access, "pmesh.tables");
    T result = sweep.run();
    access.run(
        NOTE, tables.stream().map(table -> before.get(table.id())).toArray(String[]::new), true);
    return result;
  }

  private static Map<Integer, String> marks(Access access, String tables) throws SQLException {
    return ImmutableMap.copyOf(
        access.list(
            "SELECT id, id || ' ' || swept FROM " + tables,
            row -> Map.entry(row.getInt(1), row.getString(2))));
  }

  /**
   * Lets guards use some tables under {@code subjects}.
   *
   * @throws SQLException if one may have an erased member's rows again
   */
  public static void admit(Access access, Collection<Table> tables, Supplier<Policy> inForce)
      throws SQLException {
    Map<Integer, String> owed = marks(access, "pmesh.unswept()");
    if (inForce.get().choices().hasErasures()) {
      for (Table table : tables) {
        if (owed.containsKey(table.id())) {
          throw new SQLException(
              table.name()
                  + " was restored, and may have erased members' rows: have an admin run 'pmesh consent erase --again'",
              "55000");
        }
      }
    } else if (!owed.isEmpty()) {
      // A later erasure finds these rows by itself.
      access.run(NOTE, owed.values().toArray(String[]::new), false);
    }
    tables.forEach(Table::noteSwept);
  }
}
