package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.guard.plan.Admitted;
import dev.pmesh.jdbc.internal.guard.plan.ScreenedForm.GroupColumn;
import dev.pmesh.policy.Screen;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hidden columns in which each group of a result names its members. As in a label, they are
 * eight at most, and data of more is an aggregate.
 */
public final class GroupMembers {
  /** {@code pmesh.few} stops at one more. */
  private static final int MOST = 8;

  private record Column(int index, GroupColumn kind) {}

  private final ResultSet rows;
  private final List<Column> columns = new ArrayList<>();
  private final Admitted admitted;

  /**
   * Finds them after the caller's own columns.
   *
   * @param admitted those whose rows the query has read
   */
  GroupMembers(ResultSet rows, int width, Admitted admitted) throws SQLException {
    this.rows = rows;
    this.admitted = admitted;
    ResultSetMetaData all = rows.getMetaData();
    for (GroupColumn kind : GroupColumn.values()) {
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
      } else if (columns.get(i).kind == GroupColumn.VALUE) {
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
        if (column.kind == GroupColumn.VALUE && !admitted.stillPass(now)) {
          throw RowMembers.withdrawn(rows);
        }
      } else if (!Arrays.stream(members).allMatch(now::admits)) {
        if (column.kind == GroupColumn.ROW && Arrays.stream(members).noneMatch(now::admits)) {
          return false;
        }
        throw RowMembers.withdrawn(rows);
      }
    }
    return true;
  }
}
