package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.ImmutableMap;
import dev.pmesh.policy.Members;
import dev.pmesh.policy.Policy;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The tables that a restore or load has brought rows into, and whose erasures were not repeated
 * since.
 */
public final class Sweeps {
  private static final String NOTE = "SELECT pmesh.note_sweeps(?::text[], ?)";

  /** It waits for no standby, as a failover has guards say it again. */
  private static final String RELY =
      "SELECT set_config('synchronous_commit', 'local', true) WHERE pmesh.rely_on(?, ?, ?)";

  /** Among three copies they do not, so the next primary must have it, and each ADD before it. */
  private static final String RELY_FOR_GOOD = "SELECT 1 WHERE pmesh.rely_on(?, ?, ?)";

  private static final String ADD =
      "SELECT set_config('synchronous_commit', 'local', true), pmesh.add_erased(?, ?)";
  private static final String WATCHED =
      "SELECT id FROM pmesh.tables WHERE id = ? AND member_column = ?";
  private static final String SUSPICIONS =
      "SELECT concat(id), concat(member) FROM pmesh.suspicions() WHERE tbl = ? LIMIT ?";

  private static final String WELCOME =
      "SELECT set_config('synchronous_commit', 'local', true), pmesh.welcome(?, ?::text[]::uuid[], ?, ?)"
          + " WHERE NOT current_setting('transaction_read_only')::boolean";

  private static final int KEYS_AT_ONCE = 10_000;

  private Sweeps() {}

  /**
   * Runs what repeats the erasures, and notes the tables that it has cleaned. A restore in the
   * meantime still counts.
   */
  public static <T> T run(
      Access access, Queries.Work<T> sweep, Function<T, Collection<Table>> cleaned)
      throws SQLException {
    Map<Integer, String> before = marks(access, "pmesh.tables");
    T result = sweep.run();
    access.run(
        NOTE,
        cleaned.apply(result).stream().map(table -> before.get(table.id())).toArray(String[]::new),
        true);
    return result;
  }

  private static Map<Integer, String> marks(Access access, String tables) throws SQLException {
    return ImmutableMap.copyOf(
        access.list(
            "SELECT id, id || ' ' || swept FROM " + tables,
            row -> Map.entry(row.getInt(1), row.getString(2))));
  }

  /**
   * Lets guards use some tables, each with its column under {@code subjects}.
   *
   * @param lasting whether the tables keep this permission through a failover
   * @throws SQLException if one may have an erased member's rows again
   */
  public static void admit(
      Access access, Map<Table, String> columns, Supplier<Policy> inForce, boolean lasting)
      throws SQLException {
    List<Table> watched = new ArrayList<>();
    for (Map.Entry<Table, String> each : columns.entrySet()) {
      if (watch(access, each.getKey(), each.getValue(), inForce.get(), lasting)) {
        watched.add(each.getKey());
      }
    }
    Map<Integer, String> owed = marks(access, "pmesh.unswept()");
    if (inForce.get().choices().hasErasures()) {
      for (Table table : columns.keySet()) {
        if (owed.containsKey(table.id()) && !welcomes(access, table, inForce)) {
          throw new SQLException(
              table.name()
                  + " was restored or loaded, and may have erased members' rows: have an admin run 'pmesh consent erase --again'",
              "55000");
        }
      }
    } else if (!owed.isEmpty()) {
      // A later erasure finds these rows by itself.
      access.run(NOTE, owed.values().toArray(String[]::new), false);
    }
    watched.forEach(Table::noteSwept);
  }

  /** Whether only rows of members who have granted since their erasure have come into a table. */
  private static boolean welcomes(Access access, Table table, Supplier<Policy> inForce)
      throws SQLException {
    List<Map.Entry<String, String>> found =
        access.list(
            SUSPICIONS,
            row -> Map.entry(row.getString(1), row.getString(2)),
            table.id(),
            KEYS_AT_ONCE);
    Policy policy = inForce.get();
    List<String> ids = found.stream().map(Map.Entry::getValue).toList();
    if (found.size() == KEYS_AT_ONCE
        || ids.stream().anyMatch(id -> id.isEmpty() || policy.choices().isErased(id))) {
      return false;
    }
    access.run(
        WELCOME,
        table.id(),
        found.stream().map(Map.Entry::getKey).toArray(String[]::new),
        ids.stream()
            .mapToLong(Members::key)
            .filter(key -> !policy.choices().isErased(key))
            .toArray(),
        policy.edition());
    return true;
  }

  /** Has the database look up each row that comes past the guard. False if it cannot begin now. */
  private static boolean watch(
      Access access, Table table, String column, Policy policy, boolean lasting)
      throws SQLException {
    boolean late = policy.choices().hasErasures();
    if (late) {
      if (!access.run(WATCHED, table.id(), column).isEmpty()) {
        return true;
      }
      long[] keys = policy.choices().erased().toArray();
      for (int from = 0; from < keys.length; from += KEYS_AT_ONCE) {
        int to = Math.min(keys.length, from + KEYS_AT_ONCE);
        access.run(ADD, Arrays.copyOfRange(keys, from, to), policy.edition());
      }
    }
    return !access.run(lasting ? RELY_FOR_GOOD : RELY, table.id(), column, late).isEmpty();
  }
}
