package dev.pmesh.sql.trace;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.pmesh.sql.Column;
import dev.pmesh.sql.KeyRange;
import dev.pmesh.sql.Relation;
import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Scan.Clause;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.UntraceableException;
import dev.pmesh.sql.syntax.Span;
import dev.pmesh.sql.syntax.Template;
import java.util.Collection;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A {@link Scan} in the making, and the SQL that reads it. */
final class TableUse {
  final Relation table;
  final String alias;
  final int index;
  final boolean target;
  final Omissions.Feed feed = new Omissions.Feed();
  private final Map<String, Set<Clause>> columns = new LinkedHashMap<>();
  Scan.Place place = Scan.Place.LOST;

  /** Where its name is. */
  int token;

  private boolean enclosed;
  private boolean positional;
  private boolean filteredInWhere;
  private @Nullable Scan scan;

  TableUse(int index, Relation table, String alias, boolean target) {
    this.index = index;
    this.table = table;
    this.alias = Sql.quote(alias);
    this.target = target;
  }

  void read(String column, Clause clause) {
    note(column, clause);
    for (Column own : table.columns()) {
      if (!own.derivedFrom().isEmpty() && own.name().equals(column)) {
        own.derivedFrom().forEach(input -> note(input, clause));
      }
    }
  }

  private void note(String column, Clause clause) {
    columns.computeIfAbsent(column, name -> EnumSet.noneOf(Clause.class)).add(clause);
  }

  /**
   * Has the table read through a subquery, for syntax that would otherwise reach its hidden
   * columns.
   *
   * @param allColumns whether the statement depends on the columns' positions
   */
  void enclose(boolean allColumns) {
    if (target) {
      throw UntraceableException.unsupported("a whole row of the table being written");
    }
    enclosed = true;
    positional |= allColumns;
  }

  /**
   * Puts the filter into the WHERE clause of a query of this table alone. The server would push a
   * lock into a subquery, and so take it on the rows that the query's own condition drops.
   *
   * @param condition empty, and at the place for one, if there is no such clause
   */
  void filterIn(Template template, Span condition) {
    filteredInWhere = true;
    template.append(
        condition.from() - 1,
        (rewrite, out) -> {
          Sql filter = filter(rewrite);
          if (filter != null) {
            KeyRange range = scan().range();
            out.add(condition.isEmpty() ? " WHERE " : " ");
            out.add(range == null ? Sql.of("") : Sql.concat(range.predicate(alias), " AND "));
            // As with OFFSET, the condition never runs on a row that the filter rejects.
            out.add("CASE WHEN (")
                .add(filter)
                .add(") THEN (" + (condition.isEmpty() ? "true" : ""));
          }
        });
    template.append(
        condition.to() - 1,
        (rewrite, out) -> out.add(filter(rewrite) == null ? "" : ") ELSE false END"));
  }

  boolean isFilteredInWhere() {
    return filteredInWhere;
  }

  Scan finish(
      @Nullable KeyRange range,
      boolean omissible,
      Map<String, KeyRange> limits,
      List<Scan.Tie> ties,
      Set<Scan.Tie> matches) {
    Map<String, Set<Clause>> uses =
        ImmutableMap.copyOf(Maps.transformValues(columns, Sets::immutableEnumSet));
    scan =
        new Scan(index, table, alias, uses, range, target, omissible, limits, ties, matches, place);
    return scan;
  }

  @Nullable Sql filter(Rewrite rewrite) {
    return rewrite.rowFilter(scan());
  }

  boolean enclosed() {
    return enclosed;
  }

  boolean isSubquery(Rewrite rewrite) {
    return enclosed || (!filteredInWhere && filter(rewrite) != null);
  }

  Scan scan() {
    return Objects.requireNonNull(scan);
  }

  /** Prints what follows the alias. A join keeps the table's key known, as no subquery would. */
  void printEnd(Rewrite rewrite, Sql.Builder out) {
    Rewrite.Screen screen = rewrite.screen(scan());
    if (screen != null && !isSubquery(rewrite)) {
      join(screen, out);
      out.add(")");
    }
  }

  private void join(Rewrite.Screen screen, Sql.Builder out) {
    out.add(" JOIN (SELECT) pmesh_screen_" + index + " ON ").add(screen.condition());
  }

  /** Prints the item of the FROM clause, without an alias. */
  void print(Rewrite rewrite, Sql.Builder out) {
    Sql filter = filter(rewrite);
    Rewrite.Screen screen = rewrite.screen(scan());
    if (!isSubquery(rewrite)) {
      out.add(screen == null ? "" : "(").add(table.sqlName());
      return;
    }
    // In the table's order, on which the order of a natural join's columns depends.
    Collection<String> shown =
        table.columnNames().stream()
            .filter(
                c ->
                    positional
                        || columns.containsKey(c)
                        || (screen != null && screen.column().equals(c)))
            .toList();
    out.add("(SELECT ").add(shown.stream().map(Sql::quote).collect(Collectors.joining(", ")));
    out.add(" FROM " + table.sqlName() + " AS " + alias);
    if (screen != null) {
      join(screen, out);
    }
    if (filter != null) {
      // OFFSET keeps the planner from running the statement's own expressions on rows that the
      // filter rejects, where an error would reveal them. The range keeps the index in use.
      out.add(" WHERE (").add(filter).add(")");
      KeyRange range = scan().range();
      if (range != null) {
        out.add(" AND ").add(range.predicate(alias));
      }
      out.add(" OFFSET 0");
    }
    out.add(")");
  }
}
