package dev.pmesh.sql.trace;

import dev.pmesh.sql.Rewrite;
import dev.pmesh.sql.Scan;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.syntax.Outline;
import dev.pmesh.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOrderBy;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlWith;
import org.jspecify.annotations.Nullable;

/**
 * Finds the scans of which each result row has one row at most, through views and subqueries in
 * FROM, and has those hand a {@linkplain Rewrite#screen screened} column up.
 */
final class Lineage {
  static final int IN_SAME_TEXT = -1;

  private final IdentityHashMap<Input, Inner> inner = new IdentityHashMap<>();

  private final Map<Omissions.Feed, Select> unused = new HashMap<>();
  private final Map<Omissions.Feed, Input> firstUses = new HashMap<>();

  private final ColumnLineage columns;
  private final Matches matches;

  Lineage(ColumnLineage columns, Matches matches) {
    this.columns = columns;
    this.matches = matches;
  }

  private record Inner(Select select, Outline outline, int name) {}

  /** A scan, and a token of the FROM clause that has its rows. */
  private record Reached(TableUse use, int token, boolean nested) {}

  /** A query without its WITH and ORDER BY. */
  static SqlNode body(SqlNode query) {
    SqlNode body = query instanceof SqlOrderBy ordered ? ordered.query : query;
    return body instanceof SqlWith with ? with.body : body;
  }

  /** Whether it is one SELECT with no groups. Its outline tells of aggregates. */
  static boolean isUngrouped(SqlNode query) {
    return body(query) instanceof SqlSelect select
        && select.getGroup() == null
        && select.getHaving() == null;
  }

  /**
   * Call once the query of an item in FROM has been bound.
   *
   * @param name the token that names a view
   */
  Input note(Input item, SqlNode query, Queries binder, int name) {
    columns.derive(item);
    matches.derive(item, query);
    if (isUngrouped(query)) {
      note(item, new Inner(Objects.requireNonNull(binder.lastSelect), binder.outline, name));
    }
    return item;
  }

  private void note(Input item, Inner query) {
    // Only a star that is left as it is reaches namesakes, and that would show the column.
    if (item.fields().stream().map(Field::name).distinct().count() == item.fields().size()) {
      inner.put(item, query);
    }
  }

  /** Call once a query of WITH has been bound. */
  void define(Omissions.Feed common, SqlNode query, Queries binder) {
    columns.define(common);
    matches.define(common, query);
    if (isUngrouped(query) && !firstUses.containsKey(common)) {
      unused.put(common, Objects.requireNonNull(binder.lastSelect));
    }
  }

  /** Call for each use of that. With two, the column's name would be ambiguous. */
  Input use(Omissions.Feed common, Input item, Outline outline, int name) {
    columns.use(common, item);
    matches.use(common, item);
    Input first = firstUses.putIfAbsent(common, item);
    Select query = unused.remove(common);
    if (first != null) {
      forget(first);
    } else if (query != null) {
      note(item, new Inner(query, outline, name));
    }
    return item;
  }

  /** Call for an item whose whole row is used. */
  void forget(Input item) {
    inner.remove(item);
  }

  boolean mayHandUp(Input item) {
    return inner.containsKey(item);
  }

  void settle(Select outermost) {
    for (Reached each : reachedBy(outermost, null)) {
      each.use.place = each.nested ? Scan.Place.NESTED : Scan.Place.OUTERMOST;
    }
  }

  /**
   * The same for an outermost SELECT with groups. Gives the scans that hand their column up.
   *
   * @param flat whether no subquery in its text regroups rows
   */
  Set<Integer> settleGrouped(Queries binder, Scan.Place place, boolean flat) {
    Set<Integer> nested = new HashSet<>();
    for (Reached each :
        reachedBy(Objects.requireNonNull(binder.lastSelect), flat ? binder.outline : null)) {
      each.use.place = place;
      if (each.nested) {
        nested.add(each.use.index);
      }
    }
    return nested;
  }

  private List<Reached> reachedBy(Select select, @Nullable Outline flat) {
    List<Reached> all = new ArrayList<>();
    for (Input item : select.inputs()) {
      TableUse use = item.use();
      Inner query = inner.get(item);
      if (use != null && !use.enclosed()) {
        all.add(new Reached(use, use.token, false));
      } else if (query != null && (query.outline == flat || !query.outline.regroupsRows())) {
        for (Reached each : reachedBy(query.select, flat)) {
          int from = from(query.outline.template().tokens(), each.token);
          if (from > 0) {
            query.outline.template().append(from - 1, (rewrite, out) -> handUp(each, rewrite, out));
            all.add(new Reached(each.use, query.name == IN_SAME_TEXT ? from : query.name, true));
          }
        }
      }
    }
    return all;
  }

  /** The FROM before a token, or -1 unless it follows a select list. */
  private static int from(Tokens tokens, int item) {
    for (int at = item - 1;
        at >= 0 && !tokens.is(at, "table");
        at = Math.min(at, tokens.partner(at)) - 1) {
      if (tokens.is(at, "from")
          && !tokens.is(at - 1, "distinct")
          && !tokens.is(at - 1, "as")
          && !tokens.is(at - 1, ".")) {
        return tokens.is(at - 1, "select") ? -1 : at;
      }
    }
    return -1;
  }

  private static void handUp(Reached scan, Rewrite rewrite, Sql.Builder out) {
    Rewrite.Screen screen = rewrite.screen(scan.use.scan());
    if (screen != null) {
      out.add(", ")
          .add(scan.nested ? "" : scan.use.alias + "." + Sql.quote(screen.column()) + " AS ");
      out.add(scan.use.scan().handedUp());
    }
  }
}
