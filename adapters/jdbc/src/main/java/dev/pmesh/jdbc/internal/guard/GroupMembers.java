package dev.pmesh.jdbc.internal.guard;

import com.google.common.base.Ascii;
import dev.pmesh.policy.Screen;
import dev.pmesh.sql.Sql;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The hidden columns in which each group of a result names its members. As in a label, they are
 * eight at most, and data of more is an aggregate.
 */
final class GroupMembers {
  /** {@code pmesh.few} stops at one more. */
  private static final int MOST = 8;

  /** Whom a column names. */
  enum Kind {
    /** Those without whom the row would not be there. */
    ROW,
    /** Those who add to a total. */
    TOTAL,
    /** Those whose own value the row may have, however many they are. */
    VALUE;

    /** The column, from an expression for a row's member, and a condition on the row. */
    Sql column(String member, Sql condition) {
      return Sql.concat("pmesh.few(" + member + ") FILTER (WHERE ", condition, ") AS " + label());
    }

    private String label() {
      return "pmesh_few_" + Ascii.toLowerCase(name());
    }
  }

  private record Column(int index, Kind kind) {}

  private final ResultSet rows;
  private final List<Column> columns = new ArrayList<>();
  private final Predicate<Screen> admitsAll;

  /**
   * Finds them after the caller's own columns.
   *
   * @param admitsAll whether a screen admits all whom the query's did
   */
  GroupMembers(ResultSet rows, int width, Predicate<Screen> admitsAll) throws SQLException {
    this.rows = rows;
    this.admitsAll = admitsAll;
    ResultSetMetaData all = rows.getMetaData();
    for (Kind kind : Kind.values()) {
      for (int at = width + 1; at <= all.getColumnCount(); at++) {
        if (all.getColumnLabel(at).equals(kind.label())) {
          columns.add(new Column(at, kind));
        }
      }
    }
  }

  /** What the current row has in each. */
  List<Long[]> ofRow() throws SQLException {
    List<Long[]> row = new ArrayList<>(columns.size());
    for (Column column : columns) {
      row.add((Long[]) rows.getArray(column.index).getArray());
    }
    return row;
  }

  /** The members whose own data the current row may be, or null if it cannot name them. */
  @Nullable List<Long> singledOut() throws SQLException {
    List<Long[]> row = ofRow();
    List<Long> named = new ArrayList<>();
    for (int i = 0; i < row.size(); i++) {
      if (row.get(i).length <= MOST) {
        named.addAll(Arrays.asList(row.get(i)));
      } else if (columns.get(i).kind == Kind.VALUE) {
        return null;
      }
    }
    return named;
  }

  /**
   * Whether a row stays in the result.
   *
   * @throws SQLException if it can neither stay nor be left out
   */
  boolean consent(List<Long[]> row, Screen now) throws SQLException {
    for (int i = 0; i < row.size(); i++) {
      Column column = columns.get(i);
      Long[] members = row.get(i);
      if (members.length > MOST) {
        if (column.kind == Kind.VALUE && !admitsAll.test(now)) {
          throw RowMembers.withdrawn(rows);
        }
      } else if (!Arrays.stream(members).allMatch(now::admits)) {
        if (column.kind == Kind.ROW && Arrays.stream(members).noneMatch(now::admits)) {
          return false;
        }
        throw RowMembers.withdrawn(rows);
      }
    }
    return true;
  }
}
