package dev.pmesh.jdbc.internal.guard.plan;

import static java.util.Objects.requireNonNull;

import dev.pmesh.policy.Members;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks the server which members a query can meet, so that only their choices need be sent, and only
 * their withdrawals end its result. See journal/consent-in-sql.md.
 *
 * @param roots by scan, those whose members are counted. Each other filtered scan is tied to one
 * @param limits for each of them, the columns whose limits hold
 */
public record Census(Map<Integer, Whose> roots, Map<Integer, List<String>> limits) {
  static final Census NONE = new Census(Map.of(), Map.of());

  static Census of(Plan plan, Map<Integer, Whose> filtered, Parameters values) {
    Map<Integer, List<String>> limits = new TreeMap<>();
    List<Scan> narrowFirst = new ArrayList<>();
    for (int index : filtered.keySet()) {
      Scan scan = plan.analysis().scans().get(index);
      List<String> columns =
          scan.limits().entrySet().stream()
              .filter(limit -> limit.getValue().parameters().stream().allMatch(values::fits))
              .map(Map.Entry::getKey)
              .sorted()
              .toList();
      limits.put(index, columns);
      narrowFirst.add(columns.isEmpty() ? narrowFirst.size() : 0, scan);
    }
    Map<Integer, Whose> roots = new TreeMap<>();
    Map<Integer, Whose> covered = new TreeMap<>();
    for (Scan next : narrowFirst) {
      if (!covered.containsKey(next.index())) {
        roots.put(next.index(), filtered.get(next.index()));
        covered.put(next.index(), filtered.get(next.index()));
        ConsentFilter.addTied(plan, filtered, covered);
      }
    }
    limits.keySet().retainAll(roots.keySet());
    return new Census(roots, limits);
  }

  public boolean isOfIntegers() {
    return roots.values().stream().allMatch(whose -> whose.type() == KeyType.INTEGER);
  }

  /** Gives an array for {@link #keys}, or null if there are more rows than parameter -1. */
  public Sql query(Plan plan, boolean exact) {
    List<Sql> each = new ArrayList<>();
    roots.forEach(
        (index, whose) -> {
          Scan scan = plan.analysis().scans().get(index);
          // The server takes longer to plan a key's expression than to read a hundred rows.
          String member = isOfIntegers() ? whose.id(scan) + "::int8" : whose.key(scan, exact);
          each.add(
              Sql.concat(
                  "SELECT %s FROM %s AS %s WHERE "
                      .formatted(member, scan.table().sqlName(), scan.alias()),
                  within(scan)));
        });
    return Sql.builder()
        .add(Sql.of("SELECT CASE WHEN cardinality(met) <= ?::int8 THEN met END, ", -1))
        .add(plan.footprint().check() + " FROM (SELECT ARRAY(")
        .join(" UNION ALL ", each)
        .add(Sql.of(" LIMIT ?::int8 + 1) AS met OFFSET 0) census", -1))
        .build();
  }

  /** The members' keys, in order. */
  public long[] keys(@Nullable Long[] met) {
    boolean ids = isOfIntegers();
    return Arrays.stream(met)
        .filter(Objects::nonNull)
        .mapToLong(each -> ids ? Members.key(each) : each)
        .sorted()
        .distinct()
        .toArray();
  }

  /** The condition on a root's rows that are counted. */
  Sql within(Scan root) {
    List<Sql> all = new ArrayList<>(List.of(Sql.of("true")));
    for (String column : limits.getOrDefault(root.index(), List.of())) {
      KeyRange limit = requireNonNull(root.limits().get(column));
      all.add(limit.predicate(root.alias()));
    }
    return Sql.builder().join(" AND ", all).build();
  }
}
