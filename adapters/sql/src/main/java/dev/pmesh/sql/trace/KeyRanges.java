package dev.pmesh.sql.trace;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.graph.Traverser;
import com.google.common.primitives.Longs;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.KeyRange.AnyOf;
import dev.pmesh.sql.KeyRange.Between;
import dev.pmesh.sql.KeyRange.Bound;
import dev.pmesh.sql.KeyRange.OneOf;
import dev.pmesh.sql.KeyRange.Parameter;
import dev.pmesh.sql.KeyRange.Values;
import dev.pmesh.sql.KeyType;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.syntax.TypeName;
import dev.pmesh.sql.trace.Field.Origin;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Works out key ranges from a statement's conditions.
 *
 * <p>A column is limited to some values if the statement would give the same result were its table
 * filtered to them first. Once that holds for one column, it holds for any column that a condition
 * requires to equal it.
 */
final class KeyRanges {
  record Edge(Sql value, boolean included, List<Parameter> parameters) {}

  private record Limit(Values values, List<Parameter> parameters) {}

  private final Map<Origin, Limit> limits = new LinkedHashMap<>();
  private final Map<Origin, Edge> lows = new LinkedHashMap<>();
  private final Map<Origin, Edge> highs = new HashMap<>();
  private final Multimap<Origin, Origin> follows = LinkedHashMultimap.create();
  private final Map<Column, Optional<KeyType>> types = new HashMap<>();

  /** Integers that USING has merged with one of another size, in whose type values may be read. */
  private final Set<Origin> merged = new HashSet<>();

  private final ListMultimap<TableUse, Scan.Tie> copies = ArrayListMultimap.create();
  private boolean targetRewritten;
  private boolean untied;

  /** From here on the written table's columns hold new values, of which its limits say nothing. */
  void targetRewritten() {
    targetRewritten = true;
  }

  /** Null if no value can limit this column. */
  @Nullable KeyValues reader(Outline outline, Column column) {
    return type(column).map(type -> new KeyValues(outline, column, type)).orElse(null);
  }

  void limit(Origin column, Values values, List<Parameter> parameters) {
    Limit limit = new Limit(values, parameters);
    narrow(column, merged.contains(column) ? widened(limit) : limit);
  }

  /** Keeps the narrower of the column's limits, and says whether that is the new one. */
  private boolean narrow(Origin column, Limit limit) {
    Limit known = limits.get(column);
    if (known != null && breadth(known.values) <= breadth(limit.values)) {
      return false;
    }
    limits.put(column, limit);
    return true;
  }

  void bound(Origin column, boolean fromBelow, Edge edge) {
    (fromBelow ? lows : highs).putIfAbsent(column, edge);
  }

  /** Notes that a row of {@code follower} matters only if it equals {@code leader} in some row. */
  void follow(Origin leader, Origin follower) {
    if (targetRewritten && leader.use().target) {
      return;
    }
    Optional<KeyType> type = type(leader.column());
    if (type.isPresent() && type.equals(type(follower.column()))) {
      follows.put(leader, follower);
    }
  }

  /** Whether the column that USING makes of two compares as the first does. */
  boolean mergeAlike(Column one, Column other) {
    Optional<KeyType> integer = Optional.of(KeyType.INTEGER);
    return (one.exact() && other.exact() && one.type().equals(other.type()))
        || (type(one).equals(integer) && type(other).equals(integer));
  }

  void mergedWithOtherSize(Origin column) {
    merged.add(column);
  }

  /** Carries the limits across equalities. Call once, when all conditions are in. */
  void settle() {
    lows.forEach(
        (column, low) -> {
          Edge high = highs.get(column);
          if (high != null) {
            limit(
                column,
                new Between(low.value, low.included, high.value, high.included),
                ImmutableList.copyOf(Iterables.concat(low.parameters, high.parameters)));
          }
        });
    Deque<Origin> changed = new ArrayDeque<>(limits.keySet());
    while (!changed.isEmpty()) {
      Origin leader = changed.remove();
      Limit limit = limits.get(leader);
      if (limit != null
          && (!(limit.values instanceof Between)
              || type(leader.column()).orElseThrow().hasOneOrder())) {
        follows.get(leader).stream()
            .filter(
                follower -> narrow(follower, carried(limit, leader.column(), follower.column())))
            .forEach(changed::add);
      }
    }
  }

  /** A value without a type would be read in the follower's, which may be too small for it. */
  private Limit carried(Limit limit, Column leader, Column follower) {
    if (type(leader).orElseThrow() != KeyType.INTEGER
        || follower.type().equals(leader.type())
        || TypeName.of(follower.type()).name().compareTo(TypeName.of(leader.type()).name()) >= 0) {
      return limit;
    }
    return widened(limit);
  }

  private static Limit widened(Limit limit) {
    Values wide;
    if (limit.values instanceof Between ends) {
      wide =
          new Between(wide(ends.low()), ends.lowIncluded(), wide(ends.high()), ends.highIncluded());
    } else if (limit.values instanceof AnyOf any) {
      wide = new AnyOf(Sql.concat("CAST(", any.array(), " AS int8[])"));
    } else {
      wide = new OneOf(((OneOf) limit.values).values().stream().map(KeyRanges::wide).toList());
    }
    return new Limit(wide, limit.parameters);
  }

  private static Sql wide(Sql value) {
    return Longs.tryParse(value.text()) != null ? value : Sql.concat("CAST(", value, " AS int8)");
  }

  @Nullable KeyRange of(TableUse use) {
    List<Bound> bounds = new ArrayList<>();
    List<Parameter> parameters = new ArrayList<>();
    for (Origin key : key(use)) {
      Limit limit = limits.get(key);
      if (limit == null) {
        break;
      }
      bounds.add(new Bound(key.column().name(), limit.values));
      parameters.addAll(limit.parameters);
    }
    return bounds.isEmpty() ? null : new KeyRange(bounds, parameters);
  }

  /** Notes which of a new row's columns a SELECT takes as they are. A window mixes rows. */
  void copy(Select select, List<String> columns, Tokens tokens) {
    if (IntStream.range(0, tokens.size()).noneMatch(at -> tokens.is(at, ")", "over"))) {
      for (int i = 0; i < columns.size(); i++) {
        Origin source = select.origin(i);
        if (source != null) {
          copy(source, columns.get(i));
        }
      }
    }
  }

  /** Notes a column that each written row has from a scan's row, as it is. */
  void copy(Origin source, String column) {
    copies.put(source.use(), new Scan.Tie(source.column().name(), Scan.Tie.WRITTEN, column));
  }

  /** For a statement in which a scan's row may go into more rows than its ties tell of. */
  void untie() {
    untied = true;
  }

  ListMultimap<TableUse, Scan.Tie> ties(ListMultimap<TableUse, Scan.Tie> lineage) {
    if (untied) {
      return ImmutableListMultimap.of();
    }
    ListMultimap<TableUse, Scan.Tie> ties = ArrayListMultimap.create(copies);
    ties.putAll(lineage);
    follows.forEach(
        (leader, own) ->
            ties.put(
                own.use(),
                new Scan.Tie(own.column().name(), leader.use().index, leader.column().name())));
    return ties;
  }

  /** The limit of each column that has one. */
  Map<String, KeyRange> limitsOf(TableUse use) {
    Map<String, KeyRange> own = new HashMap<>();
    for (Column column : limits.isEmpty() ? List.<Column>of() : use.table.columns()) {
      Limit limit = limits.get(new Origin(use, column));
      if (limit != null) {
        own.put(
            column.name(),
            new KeyRange(List.of(new Bound(column.name(), limit.values)), limit.parameters));
      }
    }
    return Map.copyOf(own);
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

  private Optional<KeyType> type(Column column) {
    return types.computeIfAbsent(column, unknown -> Optional.ofNullable(KeyType.of(column)));
  }

  private static int breadth(Values values) {
    if (values instanceof OneOf list) {
      return list.values().size() == 1 ? 0 : 1;
    }
    return values instanceof Between ? 3 : 2;
  }
}
