package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Screen;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the members that each row of a {@link ScreenedForm} names. */
final class RowMembers {
  private final ResultSet rows;
  private final int first;
  private final int last;
  private @Nullable Screen screen;
  private long version = -1;

  RowMembers(ResultSet rows, int count) throws SQLException {
    this.rows = rows;
    ResultSetMetaData columns = rows.getMetaData();
    int at = columns.getColumnCount();
    while (!columns.getColumnLabel(at).startsWith("pmesh_member_")) {
      at--;
    }
    this.last = at;
    this.first = at - count + 1;
  }

  /** Null if one is not known. */
  @Nullable List<Long> ofRow() throws SQLException {
    List<Long> members = new ArrayList<>(last - first + 1);
    for (int column = first; column <= last; column++) {
      members.add(rows.getLong(column));
      if (rows.wasNull()) {
        return null;
      }
    }
    return members;
  }

  /** Whether those of the current row still consent. Call it once the result is cleared. */
  boolean consent(Readers readers) throws SQLException {
    Policy policy = readers.gate().policy();
    if (screen == null || policy.version() != version) {
      // An earlier version's screen hears of no later choices.
      screen =
          policy.consent().screen(readers.targets().stream().map(r -> r.under(policy)).toList());
      version = policy.version();
    }
    for (int column = first; column <= last; column++) {
      if (!screen.admits(rows.getLong(column))) {
        return false;
      }
    }
    return true;
  }
}
