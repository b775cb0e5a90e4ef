package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The tables whose changes logical replication can stream to readers that no guard sees. A slot
 * changes no stamp, so this asks again each second, but only a server that can decode its log.
 */
public final class ChangeCapture {
  /** How the names of the policy's sinks for those readers start. */
  public static final String SINKS = "replication:";

  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  /** In place of a table's id, and of a column's name. */
  private static final long ALL_TABLES = 0;

  private static final String ALL_COLUMNS = "";

  /**
   * Only {@code pgoutput} keeps to publications. From PostgreSQL 15 on they can list columns, and
   * have a row filter, which may tell of any.
   */
  private static final String CAPTURED =
      """
      SELECT 0::int8, '' FROM pg_publication WHERE puballtables
      UNION SELECT 0, '' FROM pg_replication_slots WHERE database = current_database() AND plugin <> 'pgoutput'
      UNION SELECT coalesce(pg_partition_root(t.relid), t.relid)::oid::int8, coalesce(attname, '')
      FROM (SELECT pubname FROM pg_publication WHERE NOT puballtables OFFSET 0) p
      CROSS JOIN pg_get_publication_tables(pubname) t LEFT JOIN pg_attribute ON attrelid = t.relid
        AND to_jsonb(t) -> 'attrs' @> to_jsonb(attnum) AND to_jsonb(t) ->> 'qual' IS NULL""";

  private record Seen(long nanos, SetMultimap<Long, String> columns) {}

  private final String database;
  private final boolean possible;
  private volatile @Nullable Seen seen;

  ChangeCapture(Installation found) {
    database = found.name();
    possible = found.decodable();
  }

  public String sinkOf(String table) {
    return SINKS + database + "." + table;
  }

  /** Whether {@link #refresh} would do nothing. */
  public boolean isCurrent() {
    Seen last = seen;
    return !possible || (last != null && System.nanoTime() - last.nanos < MAX_AGE.toNanos());
  }

  public void refresh(Access access) throws SQLException {
    if (!isCurrent()) {
      long start = System.nanoTime();
      SetMultimap<Long, String> columns = HashMultimap.create();
      access
          .list(CAPTURED, row -> Map.entry(row.getLong(1), row.getString(2)))
          .forEach(each -> columns.put(each.getKey(), each.getValue()));
      seen = new Seen(start, columns);
    }
  }

  /** Whether any table at all is captured, and so also one that is yet to be made. */
  public boolean takesAllTables() {
    Seen last = seen;
    return last != null && last.columns.containsKey(ALL_TABLES);
  }

  /** The columns of a table that are streamed, if it is captured. */
  public Optional<List<String>> columns(Table table) {
    Seen last = seen;
    if (last == null || !(takesAllTables() || last.columns.containsKey(table.oid()))) {
      return Optional.empty();
    }
    List<String> all = table.relation().columnNames();
    return Optional.of(
        takesAllTables() || last.columns.containsEntry(table.oid(), ALL_COLUMNS)
            ? all
            : all.stream().filter(it -> last.columns.containsEntry(table.oid(), it)).toList());
  }
}
