package dev.pmesh.jdbc.internal.guard;

import dev.pmesh.jdbc.internal.guard.check.Readers;
import dev.pmesh.jdbc.internal.guard.plan.Admitted;
import dev.pmesh.jdbc.internal.guard.plan.ConsentFilter;
import dev.pmesh.jdbc.internal.guard.plan.Whose;
import dev.pmesh.policy.Label;
import dev.pmesh.policy.Policy;
import dev.pmesh.policy.Screen;
import dev.pmesh.policy.Subjects;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the members that each row of a {@code ScreenedForm} names. */
final class RowMembers {
  private final ResultSet rows;
  private final int first;
  private final int last;
  private final @Nullable GroupMembers groups;

  /** Those whom the rows may hold and do not name, if there are any. */
  private final @Nullable Admitted unnamed;

  private @Nullable Screen screen;
  private long version = -1;
  private Subjects admitted = Subjects.NOBODY;

  RowMembers(ResultSet rows, int count, @Nullable GroupMembers groups, @Nullable Admitted unnamed)
      throws SQLException {
    this.rows = rows;
    ResultSetMetaData columns = rows.getMetaData();
    int at = columns.getColumnCount();
    while (count > 0 && !columns.getColumnLabel(at).startsWith("pmesh_member_")) {
      at--;
    }
    this.groups = groups;
    this.last = at;
    this.first = at - count + 1;
    this.unnamed = unnamed;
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
  boolean consent(Readers readers, String origin) throws SQLException {
    Policy policy = readers.gate().policy();
    Screen now = screen(readers, policy);
    // First, so that a withdrawal in between ends the batch.
    Subjects ofRow = subjectsOfRow(policy, now);
    requireUnnamed(now);
    if (!named().consent(now)) {
      return false;
    }
    admitted = ofRow;
    readers.observe(policy, admitted().label(), origin);
    return true;
  }

  private Subjects subjectsOfRow(Policy policy, Screen now) throws SQLException {
    List<Long> named = groups == null ? ofRow() : groups.singledOut();
    return unnamed != null || named == null
        ? now.subjects().asBatch()
        : Whose.subjects(policy, named, Subjects.MIXED);
  }

  /** Whose own data is in the row that last passed {@link #consent}. */
  RelayedRows.Members admitted() {
    return new RelayedRows.Members(Label.PUBLIC.about(admitted), groups == null && unnamed == null);
  }

  /** Says whether those of one row consent. */
  interface Named {
    boolean consent(Screen now) throws SQLException;
  }

  /** Those of the current row, for {@link #withdrawnAmong}. */
  Named named() throws SQLException {
    GroupMembers grouped = groups;
    if (grouped != null) {
      List<Long[]> row = grouped.ofRow();
      return now -> grouped.consent(row, now);
    }
    long[] members = new long[last - first + 1];
    for (int i = 0; i < members.length; i++) {
      members[i] = rows.getLong(first + i);
    }
    return now -> {
      for (long member : members) {
        if (!now.admits(member)) {
          return false;
        }
      }
      return true;
    };
  }

  /** The positions of the earlier rows that have lost a member's consent. */
  BitSet withdrawnAmong(List<Named> held, Readers readers) throws SQLException {
    Screen now = screen(readers, readers.gate().policy());
    requireUnnamed(now);
    BitSet gone = new BitSet();
    for (int row = 0; row < held.size(); row++) {
      gone.set(row, !held.get(row).consent(now));
    }
    return gone;
  }

  private Screen screen(Readers readers, Policy policy) {
    if (screen == null || policy.version() != version) {
      // An earlier version's screen hears of no later choices.
      screen = ConsentFilter.enforced(policy, readers.targets());
      version = policy.version();
    }
    return screen;
  }

  private void requireUnnamed(Screen now) throws SQLException {
    if (unnamed != null && !unnamed.stillPass(now)) {
      throw withdrawn(rows);
    }
  }
}
