package dev.pmesh.jdbc;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Removes the tombstones that erasures have listed. A query which began before an erasure still
 * needs them for the labels of its rows, so this waits for a table's readers. It takes no lock,
 * which would stop a standby's replay. Readers there notice the removal, and run again.
 */
final class ErasedKeys {
  private static final String DUE =
      """
      SELECT c.oid::regclass, array_agg(slot ORDER BY slot, e.key), array_agg(e.key ORDER BY slot, e.key),
        bool_or(NOT pmesh.covers(floor || ',-,EAA', label))
      FROM pmesh.erasing e LEFT JOIN pmesh.tombstones USING (tbl, slot, key)
      JOIN pmesh.tables ON id = tbl JOIN pg_class c ON c.oid = rel GROUP BY 1""";

  private static final String USERS =
      """
      SELECT virtualtransaction FROM pg_locks JOIN pg_database d ON d.oid = database
      WHERE datname = current_database() AND relation = ?::regclass
        AND mode = ANY (?::text[])""";

  private static final String WRITERS =
      """
      SELECT relation || ' ' || virtualtransaction FROM pg_locks JOIN pg_database d ON d.oid = database
      WHERE datname = current_database() AND relation IN (SELECT unnest(?::int8[]::oid[]))
        AND mode = 'RowExclusiveLock'""";

  /** The catalog does not show a table that another transaction is making. */
  private static final String COPIERS =
      """
      WITH held AS (SELECT virtualtransaction, relation, mode FROM pg_locks JOIN pg_database d ON d.oid = database
        WHERE datname = current_database() AND locktype = 'relation')
      SELECT virtualtransaction FROM held WHERE relation IN (SELECT unnest(?::int8[]::oid[]))
      INTERSECT SELECT virtualtransaction FROM held
      WHERE mode = 'AccessExclusiveLock' AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation)
        OR mode = 'RowExclusiveLock' AND relation IN (SELECT rel::oid FROM pmesh.tables EXCEPT SELECT unnest(?::int8[]::oid[]))""";

  private static final String REMOVE =
      """
      WITH done AS (
        DELETE FROM pmesh.erasing WHERE tbl = (SELECT id FROM pmesh.tables WHERE rel = ?::regclass)
          AND (slot, key) IN (SELECT * FROM unnest(?::int8[], ?::int8[])) RETURNING *)
      DELETE FROM pmesh.tombstones WHERE (tbl, slot, key) IN (TABLE done)""";

  private static final String TELL_STANDBYS =
      "SELECT setval('pmesh.last_removal', pg_current_xact_id()::text::int8) WHERE ?";

  private static final String READING = "{AccessShareLock,RowShareLock,RowExclusiveLock}";
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);

  /** One table's. They are {@code labelled} if they say more than every read of it carries. */
  private record Due(String table, String slots, String keys, boolean labelled) {}

  private ErasedKeys() {}

  /** Gives the tables that stayed in use. The next erasure sees to those. */
  static List<String> remove(Connection operator) throws SQLException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    List<String> inUse = new ArrayList<>();
    for (Due due :
        Queries.list(
            operator,
            DUE,
            row ->
                new Due(row.getString(1), row.getString(2), row.getString(3), row.getBoolean(4)))) {
      if (due.labelled && !usersEnd(operator, due.table, READING, deadline)) {
        inUse.add(due.table);
      } else {
        Locks.briefly(
            operator,
            () -> {
              Queries.run(operator, TELL_STANDBYS, due.labelled);
              return Queries.run(operator, REMOVE, due.table, due.slots, due.keys);
            });
      }
    }
    return inUse;
  }

  /**
   * Waits for the transactions that may hold a row from before an erasure. Gives the tables in
   * which some go on.
   */
  static List<String> awaitWriters(Connection operator, Collection<Table> tables)
      throws SQLException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    Queries.Work<List<String>> writers = () -> Queries.run(operator, WRITERS, oids(tables));
    Set<String> going =
        stillGoing(writers, deadline).stream()
            .map(writer -> writer.substring(0, writer.indexOf(' ')))
            .collect(Collectors.toSet());
    return tables.stream()
        .filter(table -> going.contains("" + table.oid()))
        .map(Table::name)
        .toList();
  }

  /**
   * Waits for the transactions that may be copying rows from before an erasure out of some tables,
   * into a new table or one that is not listed. False if some go on.
   */
  static boolean awaitCopies(Connection operator, Collection<Table> from, Collection<Table> listed)
      throws SQLException {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    return allEnd(() -> Queries.run(operator, COPIERS, oids(from), oids(listed)), deadline);
  }

  private static long[] oids(Collection<Table> tables) {
    return tables.stream().mapToLong(Table::oid).toArray();
  }

  private static boolean usersEnd(Connection operator, String table, String modes, long deadline)
      throws SQLException {
    return allEnd(() -> Queries.run(operator, USERS, table, modes), deadline);
  }

  private static boolean allEnd(Queries.Work<List<String>> transactions, long deadline)
      throws SQLException {
    return stillGoing(transactions, deadline).isEmpty();
  }

  private static Set<String> stillGoing(Queries.Work<List<String>> transactions, long deadline)
      throws SQLException {
    Set<String> earlier = new HashSet<>(transactions.run());
    while (!earlier.isEmpty() && System.nanoTime() - deadline < 0) {
      Uninterruptibles.sleepUninterruptibly(LOOK_EVERY);
      earlier.retainAll(transactions.run());
    }
    return earlier;
  }
}
