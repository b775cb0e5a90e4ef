package dev.pmesh.jdbc.worlds;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/**
 * A statement, and how a client runs it.
 *
 * @param entries its parameters: once, or several times for a batch
 */
record Call(String sql, List<List<Argument>> entries, Set<Trait> traits, int fetchSize) {
  static final Call COMMIT = of("commit()");
  static final Call ROLLBACK = of("rollback()");

  enum Trait {
    /** It changes or locks rows. */
    WRITES,
    /** One row can decide what it does at another's key. */
    MOVES_ROWS,
    /** It fails if its key is taken. */
    MAY_COLLIDE,
    /** An expression may fail on some rows, and the plan decides whether it meets them. */
    FALLIBLE,
    ORDERED,
    /** Its outermost SELECT sums up, numbers or limits rows. */
    SUMS_UP,
    /** It is not prepared. */
    PLAIN_TEXT,
    GENERATED_KEYS,
    EXPLAINS,
    CREATES_TABLE
  }

  interface Interlude {
    void run() throws SQLException;
  }

  /** Is filled as a call goes, since rows may arrive before an error does. */
  record Transcript(List<String> lines, List<String> warnings, Interlude afterFirstRow) {}

  static Call of(String sql, Trait... traits) {
    return new Call(sql, List.of(List.of()), Set.of(traits), 0);
  }

  boolean is(Trait trait) {
    return traits.contains(trait);
  }

  boolean endsTransaction() {
    return equals(COMMIT) || equals(ROLLBACK);
  }

  Call rowByRow() {
    return new Call(sql, entries, traits, 1);
  }

  Call withSql(String other) {
    return new Call(other, entries, traits, fetchSize);
  }

  void run(Connection connection, Transcript out) throws SQLException {
    if (equals(COMMIT)) {
      connection.commit();
    } else if (equals(ROLLBACK)) {
      connection.rollback();
    } else if (is(Trait.PLAIN_TEXT)) {
      try (Statement statement = connection.createStatement()) {
        statement.setFetchSize(fetchSize);
        report(statement, statement.execute(sql), out);
      }
    } else {
      runPrepared(connection, out);
    }
    note(connection.getWarnings(), out);
    connection.clearWarnings();
  }

  private void runPrepared(Connection connection, Transcript out) throws SQLException {
    try (PreparedStatement statement =
        is(Trait.GENERATED_KEYS)
            ? connection.prepareStatement(sql, new String[] {"k", "w"})
            : connection.prepareStatement(sql)) {
      statement.setFetchSize(fetchSize);
      for (List<Argument> entry : entries) {
        for (int i = 0; i < entry.size(); i++) {
          entry.get(i).bind(statement, i + 1);
        }
        if (entries.size() > 1) {
          statement.addBatch();
        }
      }
      if (entries.size() > 1) {
        out.lines.add("changed " + Arrays.toString(statement.executeBatch()));
        note(statement.getWarnings(), out);
      } else {
        report(statement, statement.execute(), out);
      }
    }
  }

  private void report(Statement statement, boolean hasRows, Transcript out) throws SQLException {
    if (hasRows) {
      read(statement.getResultSet(), out);
    } else {
      out.lines.add("changed " + statement.getUpdateCount());
      if (is(Trait.GENERATED_KEYS)) {
        read(statement.getGeneratedKeys(), out);
      }
    }
    note(statement.getWarnings(), out);
  }

  private void read(ResultSet rows, Transcript out) throws SQLException {
    int width = rows.getMetaData().getColumnCount();
    StringJoiner header = new StringJoiner("|", "<", ">");
    for (int i = 1; i <= width; i++) {
      header.add(rows.getMetaData().getColumnLabel(i));
    }
    out.lines.add(header.toString());
    int first = out.lines.size();
    note(rows.getWarnings(), out);
    while (rows.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int i = 1; i <= width; i++) {
        row.add(rows.getString(i));
      }
      out.lines.add(row.toString());
      if (out.lines.size() == first + 1) {
        out.afterFirstRow.run();
      }
    }
    if (!is(Trait.ORDERED)) {
      out.lines.subList(first, out.lines.size()).sort(null);
    }
  }

  private static void note(SQLWarning first, Transcript out) {
    for (SQLWarning each = first; each != null; each = each.getNextWarning()) {
      out.warnings.add(each.getSQLState() + " " + each.getMessage());
    }
  }

  @Override
  public String toString() {
    return sql
        + (entries.get(0).isEmpty() ? "" : "  " + entries)
        + (fetchSize > 0 ? "  fetch size " + fetchSize : "")
        + (is(Trait.GENERATED_KEYS) ? "  generated keys k, w" : "");
  }
}
