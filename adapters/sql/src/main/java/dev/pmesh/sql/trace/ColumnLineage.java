package dev.pmesh.sql.trace;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.syntax.Tokens;
import dev.pmesh.sql.trace.Field.Origin;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows tables' columns, unchanged, through subqueries, views, WITH queries and set operations
 * into the rows that a statement writes. An erasure finds a member's rows in a copy by them.
 */
final class ColumnLineage {
  /** The window functions that count other rows, and take no value from them. */
  private static final Set<String> COUNTING =
      Set.of("row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile", "count");

  private final IdentityHashMap<Field, Set<Origin>> derived = new IdentityHashMap<>();
  private final Map<Omissions.Feed, List<Set<Origin>>> unusedCommon = new HashMap<>();
  private final ListMultimap<TableUse, Scan.Tie> written = ArrayListMultimap.create();

  /** For each column of the query whose binding ended last, one origin for each of its arms. */
  private List<Set<Origin>> last = List.of();

  /** Whether one row may get values from several rows of one scan, that differ in any column. */
  private boolean mixes;

  /** Call for each text. */
  void read(Tokens tokens) {
    for (int at = 0; at < tokens.size() && !mixes; at++) {
      mixes =
          tokens.is(at, "rollup", "(")
              || tokens.is(at, "cube", "(")
              || tokens.is(at, "grouping", "sets")
              || (tokens.is(at, ")", "over") && !counts(tokens, tokens.partner(at) - 1));
    }
  }

  private static boolean counts(Tokens tokens, int name) {
    return COUNTING.stream().anyMatch(function -> tokens.is(name, function));
  }

  List<Set<Origin>> last() {
    return last;
  }

  /** Goes back to an earlier query, after the subqueries of its ORDER BY. */
  void resume(List<Set<Origin>> query) {
    last = query;
  }

  void select(Select select, int width) {
    last = IntStream.range(0, width).mapToObj(i -> of(select.field(i))).toList();
  }

  private Set<Origin> of(@Nullable Field field) {
    Origin own = field == null ? null : field.compared();
    return own != null ? Set.of(own) : derived.getOrDefault(field, Set.of());
  }

  void values(int width) {
    last = Collections.nCopies(width, Set.of());
  }

  /** Call after each further arm of a set operation, with the columns of those before it. */
  void combine(List<Set<Origin>> earlier) {
    last = Streams.zip(earlier.stream(), last.stream(), ColumnLineage::both).toList();
  }

  private static Set<Origin> both(Set<Origin> some, Set<Origin> others) {
    return some.isEmpty() || others.isEmpty()
        ? Set.of()
        : ImmutableSet.<Origin>builder().addAll(some).addAll(others).build();
  }

  /** Call once the query of an item in FROM has been bound. */
  void derive(Input item) {
    derive(item, last);
  }

  private void derive(Input item, List<Set<Origin>> columns) {
    Streams.forEachPair(item.fields().stream(), columns.stream(), derived::put);
  }

  /** Call once a query of WITH has been bound. */
  void define(Omissions.Feed common) {
    unusedCommon.put(common, last);
  }

  /** Call for each use of that. With two, its scans stand for two rows each. */
  void use(Omissions.Feed common, Input item) {
    List<Set<Origin>> columns = unusedCommon.remove(common);
    if (columns == null) {
      mixes = true;
    } else {
      derive(item, columns);
    }
  }

  /** Call once the query has been bound that gives new rows these columns. */
  void write(List<String> columns) {
    for (int i = 0; i < columns.size() && i < last.size(); i++) {
      for (Origin origin : last.get(i)) {
        written.put(
            origin.use(), new Scan.Tie(origin.column().name(), Scan.Tie.COPIED, columns.get(i)));
      }
    }
  }

  ListMultimap<TableUse, Scan.Tie> ties() {
    return Multimaps.transformValues(
        written, tie -> mixes ? new Scan.Tie(tie.column(), Scan.Tie.MIXED, tie.leader()) : tie);
  }
}
