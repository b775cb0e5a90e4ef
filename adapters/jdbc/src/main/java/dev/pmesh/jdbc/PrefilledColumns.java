package dev.pmesh.jdbc;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Installation;
import dev.pmesh.jdbc.internal.store.Queries;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import dev.pmesh.sql.Sql;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the columns that were filled, before enrolment, with the texts of a column that has more
 * categories. Their table's source then says too little, so they are refused until the policy lists
 * them. Nothing recorded where their values came from, so it compares the first rows of each table.
 * See journal/bugs/K24.md.
 */
final class PrefilledColumns {
  private static final Logger log = LoggerFactory.getLogger(PrefilledColumns.class);

  private static final int ROWS = 1000;

  /** Shorter ones are flags and codes, which any two columns may share. */
  private static final int SHORTEST = 3;

  private static final String TEXTS =
      """
      SELECT rel::text, pmesh.name_of(rel), attname, EXISTS (
        SELECT FROM pg_constraint WHERE conrelid = rel AND contype IN ('p', 'f') AND attnum = ANY (conkey))
      FROM pmesh.tables JOIN pg_attribute ON attrelid = rel JOIN pg_type t ON t.oid = atttypid
      WHERE high_water <> '-' AND attnum > 0 AND NOT attisdropped AND attname <> 'pmesh_label'
        AND typcategory IN ('S', 'E')
      ORDER BY id, attnum""";

  /** As for a column that a migration has added. */
  private static final String MARK =
      """
      UPDATE pmesh.tables SET columns = columns || jsonb_build_object(c, columns -> c || to_jsonb(c))
      FROM (SELECT ?::text) given (c) WHERE rel = ?::text::regclass; SELECT pmesh.new_epoch()""";

  /**
   * A column of text.
   *
   * @param declared whether it has a source of its own
   */
  private record Column(
      String relation, String table, String name, boolean key, boolean declared, Label label) {
    /** Keys recur in other tables, so their own table's categories do not follow them. */
    boolean isSensitive() {
      return !label.equals(Label.PUBLIC) && (declared || !key);
    }
  }

  private PrefilledColumns() {}

  /** Looks at some tables, which have just been enrolled with rows. */
  static void mark(Connection operator, Policy policy, Set<String> tables) throws SQLException {
    if (tables.isEmpty()) {
      return;
    }
    List<Column> all = columns(operator, policy);
    Set<Label> labels =
        all.stream().filter(Column::isSensitive).map(Column::label).collect(Collectors.toSet());
    List<Column> suspects =
        all.stream()
            .filter(it -> !it.declared && tables.contains(it.table))
            .filter(it -> !labels.stream().allMatch(it.label::covers))
            .toList();
    SetMultimap<Column, Long> samples = samples(operator, suspects, "strpos(label, '*') > 0");
    if (samples.isEmpty()) {
      return;
    }
    SetMultimap<Long, Column> holders = HashMultimap.create();
    samples(operator, all.stream().filter(Column::isSensitive).toList(), "true")
        .forEach((column, value) -> holders.put(value, column));
    for (Column suspect : suspects) {
      Column origin = origin(suspect, samples.get(suspect), holders);
      if (origin != null) {
        Locks.briefly(operator, () -> Queries.run(operator, MARK, suspect.name, suspect.relation));
        log.warn(
            "{}.{} has values of {}.{}, and is refused until the policy's sources list it, if only with []",
            suspect.table,
            suspect.name,
            origin.table,
            origin.name);
      }
    }
  }

  private static List<Column> columns(Connection operator, Policy policy) throws SQLException {
    Qualifier database = Qualifier.database(Installation.read(Access.on(operator)).name());
    return Queries.list(
        operator,
        TEXTS,
        row -> {
          String table = row.getString(2);
          var own = policy.source(database, table + "." + row.getString(3));
          Label label =
              own.orElse(Label.PUBLIC).join(policy.source(database, table).orElse(Label.PUBLIC));
          return new Column(
              row.getString(1),
              table,
              row.getString(3),
              row.getBoolean(4),
              own.isPresent(),
              label.withoutSubjects());
        });
  }

  /** A column with more categories, that has at least half of another's values. */
  private static @Nullable Column origin(
      Column suspect, Set<Long> values, SetMultimap<Long, Column> holders) {
    Multiset<Column> shared = HashMultiset.create();
    values.forEach(value -> shared.addAll(holders.get(value)));
    return shared.elementSet().stream()
        .filter(it -> !suspect.label.covers(it.label) && 2 * shared.count(it) >= values.size())
        .findFirst()
        .orElse(null);
  }

  /**
   * The hashes of the columns' values, whatever their case, in rows whose label meets a condition.
   */
  private static SetMultimap<Column, Long> samples(
      Connection operator, List<Column> columns, String condition) throws SQLException {
    Map<String, List<Column>> byTable =
        columns.stream()
            .collect(
                Collectors.groupingBy(Column::relation, LinkedHashMap::new, Collectors.toList()));
    SetMultimap<Column, Long> samples = HashMultimap.create();
    for (Map.Entry<String, List<Column>> table : byTable.entrySet()) {
      List<String> values =
          Lists.transform(table.getValue(), it -> "left(" + Sql.quote(it.name) + "::text, 100)");
      String query =
          """
          SELECT DISTINCT place, lower(btrim(value))
          FROM (SELECT ARRAY[%s], pmesh_label FROM %s LIMIT %d) r (texts, label), unnest(texts) WITH ORDINALITY v (value, place)
          WHERE length(btrim(value)) >= %d AND %s"""
              .formatted(
                  String.join(", ", Lists.transform(values, it -> it + " COLLATE \"C\"")),
                  table.getKey(),
                  ROWS,
                  SHORTEST,
                  condition);
      Locks.briefly(
              operator,
              () -> {
                String veil =
                    Queries.run(operator, "SELECT pmesh.unveil(?::text::regclass)", table.getKey())
                        .get(0);
                var found =
                    Queries.list(
                        operator, query, row -> Map.entry(row.getInt(1), hash(row.getString(2))));
                Queries.run(operator, "SELECT pmesh.quietly(?)", veil);
                return found;
              })
          .forEach(each -> samples.put(table.getValue().get(each.getKey() - 1), each.getValue()));
    }
    return samples;
  }

  private static long hash(String value) {
    return Hashing.farmHashFingerprint64().hashString(value, StandardCharsets.UTF_8).asLong();
  }
}
