package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Screen;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the members that each row of a {@link ScreenedForm} names. */
final class RowMembers {
  private final ResultSet rows;
  private final int first;
  private final int last;

  /** For rows that name nobody, the screen's exceptions when the query ran. */
  private final long @Nullable [] exceptions;

  private final boolean byDefault;
  private final int firstPortion;
  private long @Nullable [] compared;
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
    this.exceptions = null;
    this.byDefault = false;
    this.firstPortion = 0;
  }

  /** For rows that may each be of any member whom a screen admitted. */
  RowMembers(ResultSet rows, long[] exceptions, boolean byDefault) throws SQLException {
    this.rows = rows;
    this.first = 1;
    this.last = 0;
    this.exceptions = exceptions;
    this.byDefault = byDefault;
    this.compared = exceptions;
    this.firstPortion = rows.getFetchSize();
  }

  /** Closes a result that cannot go on without a member's rows. */
  static SQLException withdrawn(ResultSet rows) throws SQLException {
    rows.close();
    return new SQLException("a member has withdrawn consent: run the query again", "40001");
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
    // A result of one portion came whole, and would else fail by chance while others withdraw.
    if (exceptions != null && rows.getRow() > firstPortion && !admitsAll(screen, exceptions)) {
      throw withdrawn(rows);
    }
    for (int column = first; column <= last; column++) {
      if (!screen.admits(rows.getLong(column))) {
        return false;
      }
    }
    return true;
  }

  private boolean admitsAll(Screen newest, long[] then) {
    long[] now = newest.exceptions();
    if (now != compared
        && (newest.admitsByDefault() != byDefault
            || !(byDefault ? includes(then, now) : includes(now, then)))) {
      return false;
    }
    compared = now;
    return true;
  }

  private static boolean includes(long[] sorted, long[] some) {
    return Arrays.stream(some).allMatch(member -> Arrays.binarySearch(sorted, member) >= 0);
  }
}
