package dev.pmesh.jdbc;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.jdbc.internal.store.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Divides an erasure's tables among transactions, since one cannot lock thousands. A table comes no
 * earlier than those that refer to it, and together with all that deleting from it may write.
 */
final class ErasureGroups {
  /** With their indexes, well within PostgreSQL's default of 6,400 locks. */
  static final int TABLES_AT_ONCE = 250;

  private static final String FOREIGN_KEYS =
      "SELECT DISTINCT pmesh.root(confrelid)::oid, pmesh.root(conrelid)::oid FROM pg_constraint WHERE contype = 'f'";

  /** Gives the tables that a delete from one may write, through triggers and cascades. */
  interface Writes {
    Collection<Table> of(Table emptied) throws SQLException;
  }

  private ErasureGroups() {}

  /** In the order in which to erase. A table may be in several. */
  static List<Set<Table>> of(Connection operator, Set<Table> tables, Writes writes)
      throws SQLException {
    if (tables.size() <= TABLES_AT_ONCE) {
      return List.of(tables);
    }
    Map<Long, Table> byOid = Maps.uniqueIndex(tables, Table::oid);
    SetMultimap<Long, Long> referring = LinkedHashMultimap.create();
    Queries.list(operator, FOREIGN_KEYS, row -> Map.entry(row.getLong(1), row.getLong(2)))
        .forEach(key -> referring.put(key.getKey(), key.getValue()));
    SetMultimap<Long, Long> written = LinkedHashMultimap.create();
    for (Table table : tables) {
      if (table.setsOff()) {
        writes.of(table).forEach(other -> written.put(table.oid(), other.oid()));
      }
    }
    Set<Long> done = new HashSet<>();
    Traverser<Long> needed =
        Traverser.forGraph(
            oid ->
                Stream.concat(
                        written.get(oid).stream(),
                        referring.get(oid).stream().filter(child -> !done.contains(child)))
                    .toList());
    List<Set<Table>> groups = new ArrayList<>();
    Set<Table> group = new LinkedHashSet<>();
    for (long next : Traverser.<Long>forGraph(referring::get).depthFirstPostOrder(byOid.keySet())) {
      if (done.contains(next)) {
        continue;
      }
      List<Long> together = new ArrayList<>();
      needed.breadthFirst(next).forEach(together::add);
      done.addAll(together);
      together.stream().flatMap(oid -> Stream.ofNullable(byOid.get(oid))).forEach(group::add);
      if (group.size() >= TABLES_AT_ONCE) {
        groups.add(group);
        group = new LinkedHashSet<>();
      }
    }
    if (!group.isEmpty()) {
      groups.add(group);
    }
    return groups;
  }
}
