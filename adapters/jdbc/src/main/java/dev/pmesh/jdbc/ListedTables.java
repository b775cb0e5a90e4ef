package dev.pmesh.jdbc;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.jdbc.internal.store.Access;
import dev.pmesh.jdbc.internal.store.Schema;
import dev.pmesh.jdbc.internal.store.Table;
import dev.pmesh.policy.Consent;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Qualifier;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * All that holds rows in a database, and that a policy lists under {@code subjects} with a column.
 *
 * @param problems one sentence for each whose members' rows cannot be found
 */
record ListedTables(Map<Table, Whose> tables, List<String> problems) {
  /** Under each name and database that it has had. An enrolled table speaks for its partitions. */
  private static final String STORES =
      """
      SELECT nspname, relname, database, known_as, pmesh.root(c.oid)::oid
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace LEFT JOIN pmesh.tables ON rel = c.oid,
        unnest(?::text || pmesh.databases_of(c.oid)) database, unnest(pmesh.name_of(c.oid) || coalesce(names,
          ARRAY(SELECT jsonb_array_elements_text(pmesh.passport(c.oid) -> 'names') WHERE NOT relispartition))) known_as
      WHERE relkind IN ('r', 'p', 'm', 'f') AND nspname !~ '^(pg_|information_schema$|pmesh$)' AND relname NOT IN %s
      ORDER BY relispartition, id, c.oid"""
          .formatted(Enrolment.MIGRATION_HISTORIES);

  private record Store(String schema, String name, long root) {}

  static ListedTables find(Access access, Schema schema, Policy policy) throws SQLException {
    Map<Store, String> columns = new LinkedHashMap<>();
    for (Map.Entry<Store, String> known :
        access.list(
            STORES,
            row ->
                Map.entry(
                    new Store(row.getString(1), row.getString(2), row.getLong(5)),
                    Qualifier.database(row.getString(3)).name(row.getString(4))),
            schema.database())) {
      String column = Whose.named(policy, known.getValue());
      if (!column.equals(Consent.NONE)) {
        columns.putIfAbsent(known.getKey(), column);
      }
    }
    for (var some : Multimaps.asMap(Multimaps.index(columns.keySet(), Store::schema)).entrySet()) {
      for (List<Store> few : Lists.partition(some.getValue(), ErasureGroups.TABLES_AT_ONCE)) {
        schema.prefetch(access, some.getKey(), Lists.transform(few, Store::name));
      }
    }
    ListedTables found = new ListedTables(new LinkedHashMap<>(), new ArrayList<>());
    Set<Long> searched = new HashSet<>();
    for (Map.Entry<Store, String> listed : columns.entrySet()) {
      Store store = listed.getKey();
      Table table =
          searched.contains(store.root)
              ? null
              : schema.find(access, store.schema, store.name).orElse(null);
      if (table != null) {
        found.add(table, listed.getValue(), policy);
        searched.add(table.oid());
      }
    }
    return found;
  }

  private void add(Table table, String column, Policy policy) {
    Whose whose = Whose.of(policy, table);
    if (table.id() != 0
        && table
            .subject(policy)
            .filter(Set.of(Consent.NONE, Consent.AGGREGATES)::contains)
            .isPresent()) {
      return;
    }
    if (table.id() == 0) {
      problems.add(
          "%s is under subjects, but %s".formatted(table.name(), table.relation().unreadable()));
    } else if (whose == null) {
      problems.add(
          "%s has no integer, uuid or text column %s, which the policy's subjects name"
              .formatted(table.name(), column));
    } else {
      tables.put(table, whose);
    }
  }
}
