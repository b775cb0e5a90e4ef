package dev.pmesh.jdbc.internal.guard;

import com.google.common.base.CharMatcher;
import dev.pmesh.sql.Sql;
import dev.pmesh.sql.Write;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Generated keys are a RETURNING list, and are checked as one. */
final class GeneratedKeys {
  private static final CharMatcher END = CharMatcher.whitespace().or(CharMatcher.is(';'));

  private GeneratedKeys() {}

  /**
   * The statement that returns the wanted columns: by default the primary key, since a whole row
   * would have the label of all its columns. Null if there is nothing to return.
   */
  static @Nullable String returning(Session session, String sql, Object wanted)
      throws SQLException {
    if (wanted instanceof int[]) {
      throw Facade.unsupported("asking for generated keys by position");
    }
    if (wanted.equals(Statement.NO_GENERATED_KEYS)
        || (wanted instanceof String[] none && none.length == 0)) {
      return null;
    }
    Write write;
    try {
      write = session.planned(sql, (plans, plan) -> plan).analysis().write();
    } catch (SQLException e) {
      if (session.untraced().takes(sql, e)) {
        return Untraced.returning(sql, wanted);
      }
      throw e;
    }
    if (write == null) {
      return null;
    }
    if (write.returning()) {
      return sql;
    }
    List<String> columns =
        wanted instanceof String[] named ? List.of(named) : write.table().primaryKey();
    boolean asWritten = wanted instanceof String[] && !session.runner().quotesKeys();
    return returning(sql, write.alias() + ".", columns, asWritten);
  }

  /** With no columns, it gives all. */
  static String returning(String sql, String table, List<String> columns, boolean asWritten) {
    StringJoiner list = new StringJoiner(", ").setEmptyValue("*");
    columns.forEach(
        name -> list.add(table + (asWritten || name.equals("*") ? name : Sql.quote(name))));
    return END.trimTrailingFrom(sql) + "\nRETURNING " + list;
  }
}
