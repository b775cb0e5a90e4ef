package dev.pmesh.sql.trace;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.graph.Traverser;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.KeyRange.Between;
import dev.pmesh.sql.KeyRange.Bound;
import dev.pmesh.sql.KeyRange.OneOf;
import dev.pmesh.sql.KeyRange.Values;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Vocabulary;
import dev.pmesh.sql.trace.Field.Origin;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out key ranges from a statement's conditions.
 *
 * <p>A column is limited to some values if the statement would give the same result were its table
 * filtered to them first. Once that holds for one column, it holds for any column that a condition
 * requires to equal it.
 */
final class KeyRanges {
  private static final Set<String> INTEGERS = Vocabulary.words("int2 int4 int8");
  // Text is missing: two columns may have different collations, and so different orders.
  private static final Set<String> ONE_ORDER =
      Vocabulary.words("int2 int4 int8 numeric date timestamp timestamptz uuid");

  private record Edge(Sql value, boolean included) {}

  private final Map<Origin, Values> limits = new LinkedHashMap<>();
  private final Map<Origin, Edge> lows = new LinkedHashMap<>();
  private final Map<Origin, Edge> highs = new HashMap<>();
  private final Multimap<Origin, Origin> follows = LinkedHashMultimap.create();
  private final Map<String, String> typeNames = new HashMap<>();

  private boolean targetRewritten;

  /** From here on the written table's columns hold new values, of which its limits say nothing. */
  void targetRewritten() {
    targetRewritten = true;
  }

  /** Keeps the narrower of the column's limits, and says whether that is the new one. */
  boolean limit(Origin column, Values values) {
    Values known = limits.get(column);
    if (known != null && breadth(known) <= breadth(values)) {
      return false;
    }
    limits.put(column, values);
    return true;
  }

  void bound(Origin column, boolean fromBelow, Sql value, boolean included) {
    (fromBelow ? lows : highs).putIfAbsent(column, new Edge(value, included));
  }

  /** Notes that a row of {@code follower} matters only if it equals {@code leader} in some row. */
  void follow(Origin leader, Origin follower) {
    if (targetRewritten && leader.use().target) {
      return;
    }
    if (compareAlike(leader.column(), follower.column())) {
      follows.put(leader, follower);
    }
  }

  /** Whether a condition on one column picks the same values from the other. */
  boolean compareAlike(Column one, Column other) {
    boolean integers = INTEGERS.contains(type(one)) && INTEGERS.contains(type(other));
    // A join on an inexact column would match more spellings than the other's own range does.
    return one.exact() && other.exact() && (integers || type(one).equals(type(other)));
  }

  /** Carries the limits across equalities. Call once, when all conditions are in. */
  void settle() {
    lows.forEach(
        (column, low) -> {
          Edge high = highs.get(column);
          if (high != null) {
            limit(column, new Between(low.value, low.included, high.value, high.included));
          }
        });
    Deque<Origin> changed = new ArrayDeque<>(limits.keySet());
    while (!changed.isEmpty()) {
      Origin leader = changed.remove();
      Values values = limits.get(leader);
      if (values != null
          && (!(values instanceof Between) || ONE_ORDER.contains(type(leader.column())))) {
        follows.get(leader).stream()
            .filter(follower -> limit(follower, values))
            .forEach(changed::add);
      }
    }
  }

  @Nullable KeyRange of(TableUse use) {
    List<Bound> bounds = new ArrayList<>();
    for (Origin key : key(use)) {
      Values values = limits.get(key);
      if (values == null) {
        break;
      }
      bounds.add(new Bound(key.column().name(), values));
    }
    return bounds.isEmpty() ? null : new KeyRange(bounds);
  }

  /** Whether equalities tie the whole key of every table to that of the first. */
  boolean joinedOnKeys(List<TableUse> uses) {
    List<List<Origin>> keys = uses.stream().map(KeyRanges::key).toList();
    int width = keys.isEmpty() ? 0 : keys.get(0).size();
    boolean joined = width > 0 && keys.stream().allMatch(key -> key.size() == width);
    for (int i = 0; joined && i < width; i++) {
      int part = i;
      Set<Origin> equal =
          ImmutableSet.copyOf(
              Traverser.<Origin>forGraph(follows::get).breadthFirst(keys.get(0).get(i)));
      joined = keys.stream().allMatch(key -> equal.contains(key.get(part)));
    }
    return joined;
  }

  /** The key's columns, or none if one of them is hidden. */
  private static List<Origin> key(TableUse use) {
    List<String> names = use.table.columnNames();
    return !names.containsAll(use.table.primaryKey())
        ? List.of()
        : use.table.primaryKey().stream()
            .map(key -> new Origin(use, use.table.columns().get(names.indexOf(key))))
            .toList();
  }

  private String type(Column column) {
    return typeNames.computeIfAbsent(
        column.type(), type -> Trace.typeName(column) + (type.endsWith("]") ? "[]" : ""));
  }

  private static int breadth(Values values) {
    if (values instanceof OneOf list) {
      return list.values().size() == 1 ? 0 : 1;
    }
    return values instanceof Between ? 3 : 2;
  }
}
