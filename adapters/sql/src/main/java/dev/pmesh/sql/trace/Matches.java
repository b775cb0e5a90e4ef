package dev.pmesh.sql.trace;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.trace.Field.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@linkplain Scan#matches matches} of tables' columns, wherever subqueries hand their
 * values. A value stands as the columns that it is one of, or as none if it may be anything else.
 */
final class Matches {
  /** The arms of a set operation all match each other, which takes their number's square. */
  private static final int MOST_ARMS = 16;

  private final IdentityHashMap<Field, Set<Origin>> fields = new IdentityHashMap<>();
  private final IdentityHashMap<SqlNode, List<Set<Origin>>> queries = new IdentityHashMap<>();
  private final Map<Omissions.Feed, SqlNode> common = new HashMap<>();
  private final Set<Omissions.Feed> recursive = new HashSet<>();
  private final SetMultimap<TableUse, Scan.Tie> found = HashMultimap.create();

  Set<Origin> of(@Nullable Field field) {
    Origin own = field == null ? null : field.origin();
    return fields.getOrDefault(field, own == null ? Set.of() : Set.of(own));
  }

  /** The columns of a query that has been bound. The list may end before those that are none. */
  List<Set<Origin>> of(SqlNode query) {
    return queries.getOrDefault(query, List.of());
  }

  void give(SqlNode query, List<Set<Origin>> columns) {
    queries.put(query, columns);
  }

  void derive(Input item, SqlNode query) {
    Streams.forEachPair(item.fields().stream(), of(query).stream(), fields::put);
  }

  /** Call once a query of WITH has been bound. */
  void define(Omissions.Feed name, SqlNode query) {
    common.put(name, query);
    if (recursive.contains(name)) {
      of(query).forEach(this::withAnything);
    }
  }

  void use(Omissions.Feed name, Input item) {
    SqlNode query = common.get(name);
    if (query == null) {
      recursive.add(name);
    } else {
      derive(item, query);
    }
  }

  /** For the column that USING makes of two. */
  void merge(Field merged, Field left, Field right) {
    fields.put(merged, compare(List.of(of(left)), List.of(of(right))).get(0));
  }

  /** Notes that two rows are compared, and gives a row that may be either. */
  List<Set<Origin>> compare(List<Set<Origin>> left, List<Set<Origin>> right) {
    List<Set<Origin>> either = new ArrayList<>();
    for (int i = 0; i < Math.max(left.size(), right.size()); i++) {
      Set<Origin> some = i < left.size() ? left.get(i) : Set.of();
      Set<Origin> others = i < right.size() ? right.get(i) : Set.of();
      Set<Origin> both = Sets.union(some, others).immutableCopy();
      if (some.isEmpty() || others.isEmpty() || both.size() > MOST_ARMS) {
        withAnything(both);
        either.add(Set.of());
      } else {
        for (List<Origin> pair : Sets.cartesianProduct(some, others)) {
          note(pair.get(0), pair.get(1).use().index, pair.get(1).column().name());
          note(pair.get(1), pair.get(0).use().index, pair.get(0).column().name());
        }
        either.add(both);
      }
    }
    return either;
  }

  /** For a value that goes where it is not followed. */
  void withAnything(Set<Origin> value) {
    value.forEach(origin -> note(origin, Scan.Tie.ANYTHING, ""));
  }

  private void note(Origin own, int scan, String column) {
    found.put(own.use(), new Scan.Tie(own.column().name(), scan, column));
    for (String input : own.column().derivedFrom()) {
      found.put(own.use(), new Scan.Tie(input, Scan.Tie.ANYTHING, ""));
    }
  }

  Set<Scan.Tie> of(TableUse use) {
    return ImmutableSet.copyOf(found.get(use));
  }
}
