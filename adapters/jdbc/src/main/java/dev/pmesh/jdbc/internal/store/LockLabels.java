package dev.pmesh.jdbc.internal.store;

import com.google.common.collect.Sets;
import dev.pmesh.jdbc.StoredLabel;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each table, a label that covers all who have locked its rows, or read them serializably. Only
 * a conflict carries it, so it is kept apart from the high-water label, which every scan carries.
 * It is filed among the tombstones, under the negated id of the table. No lock outlives its server,
 * so the control plane needs no copy.
 */
public final class LockLabels {
  /** The id that stands for all advisory locks, as for a table. */
  public static final int ADVISORY = 0;

  private static final String RAISE =
      "SELECT pmesh.bury(-id, 0, 0, '-', ?) FROM unnest(?::int[]) id WHERE pmesh.at(?) IS NULL";
  private static final String LINK =
      "SELECT pmesh.bury(-id, -input, 0, '-', '-') FROM unnest(?::int[], ?::int[]) links (id, input) WHERE pmesh.at(?) IS NULL";
  private static final String READ =
      """
  SELECT coalesce(high_water, label) FROM pmesh.tombstones LEFT JOIN pmesh.tables ON id = -slot
  WHERE tbl = ANY (?::int[]) AND slot <= 0""";

  /** The far end of each foreign key of some tables, in either direction. */
  private static final String TIED =
      """
      SELECT DISTINCT nspname::text, relname::text, far.high_water, ARRAY(
        SELECT attname::text FROM pg_attribute WHERE attrelid = far.rel
          AND (attrelid = conrelid AND attnum = ANY (conkey)
            OR attrelid = confrelid AND attnum = ANY (confkey)))
      FROM pmesh.tables near JOIN pg_trigger ON tgrelid = ANY (pmesh.parts(near.rel))
      JOIN pg_constraint k ON k.oid = tgconstraint AND contype = 'f'
      JOIN pmesh.tables far ON far.rel = pmesh.root(tgconstrrelid) JOIN pg_class c ON c.oid = far.rel
      JOIN pg_namespace n ON n.oid = relnamespace
      WHERE near.id = ANY (?::int[])
      """;

  private final Schema schema;

  /** By table id, what the stored label is known to cover. */
  private final Map<Integer, Label> known = new ConcurrentHashMap<>();

  /** Pairs of ids that are known to be {@linkplain #link linked}. */
  private final Set<List<Integer>> linked = ConcurrentHashMap.newKeySet();

  private record Tie(String schema, String name, String highWater, List<String> columns) {}

  public LockLabels(Schema schema) {
    this.schema = schema;
  }

  /** Those of some ids whose label is not known to cover another. */
  public List<Integer> below(List<Integer> ids, Label label) {
    return ids.stream().filter(id -> !known.getOrDefault(id, Label.PUBLIC).covers(label)).toList();
  }

  /**
   * Raises the label of some tables, in a transaction of its own. Call it before they are locked.
   */
  public void raise(Access access, Database database, List<Integer> tables, Label label)
      throws SQLException {
    database.highWater(schema).noteMeanings(access, label);
    // In the order of their ids, so that two guards cannot deadlock.
    int[] ids = tables.stream().mapToInt(id -> id).distinct().sorted().toArray();
    access.run(RAISE, StoredLabel.text(label), ids, schema.stamp());
    tables.forEach(id -> known.merge(id, label, Label::join));
  }

  /**
   * The pairs of a locked table and another input that have yet to be {@linkplain #link linked}.
   */
  public List<List<Integer>> unlinked(SortedSet<Integer> locked, SortedSet<Integer> inputs) {
    return Sets.cartesianProduct(locked, inputs).stream()
        .filter(pair -> !pair.get(0).equals(pair.get(1)) && !linked.contains(pair))
        .toList();
  }

  /**
   * Has each conflict on a table carry the high-water label of an input that chooses its locks. An
   * input's row can gain a label after {@link #raise} and before the lock.
   */
  public void link(Access access, List<List<Integer>> pairs) throws SQLException {
    access.run(
        LINK,
        pairs.stream().mapToInt(pair -> pair.get(0)).toArray(),
        pairs.stream().mapToInt(pair -> pair.get(1)).toArray(),
        schema.stamp());
    linked.addAll(pairs);
  }

  /**
   * The label of all who may have held a lock that mattered, beyond the tables' own writers.
   *
   * @param catalog a way to look tables up, outside the transaction
   * @param read the tables that a transaction has used
   * @param locked those in which it wrote or locked rows. The check of a foreign key locks the row
   *     at its far end, so the tables that are tied to these count too.
   */
  public StoredLabel read(
      Access access,
      Access catalog,
      Policy policy,
      Collection<Table> read,
      Collection<Table> locked,
      boolean advisory)
      throws SQLException {
    StoredLabel label = StoredLabel.EMPTY;
    List<Tie> ties = ties(access, locked);
    int[] filed = new int[read.size() + ties.size() + (advisory ? 1 : 0)];
    int next = 0;
    if (advisory) {
      filed[next++] = ADVISORY;
    }
    for (Table table : read) {
      filed[next++] = -table.id();
    }
    for (Tie tie : ties) {
      Table far =
          schema
              .find(catalog, tie.schema, tie.name)
              .orElseThrow(() -> new SQLException("a table is gone", Database.STALE));
      filed[next++] = -far.id();
      Label sources = far.source(policy).orElse(Label.PUBLIC).join(far.source(policy, tie.columns));
      label = label.join(StoredLabel.parse(tie.highWater));
      label = label.join(new StoredLabel(sources, false, false));
    }
    for (String stored : access.run(READ, (Object) filed)) {
      label = label.join(StoredLabel.parse(stored));
    }
    return label;
  }

  private static List<Tie> ties(Access access, Collection<Table> tables) throws SQLException {
    int[] ids =
        tables.stream().filter(t -> !t.neighbours().isEmpty()).mapToInt(Table::id).toArray();
    if (ids.length == 0) {
      return List.of();
    }
    return access.list(
        TIED,
        row ->
            new Tie(
                row.getString(1),
                row.getString(2),
                row.getString(3),
                List.of((String[]) row.getArray(4).getArray())),
        (Object) ids);
  }
}
