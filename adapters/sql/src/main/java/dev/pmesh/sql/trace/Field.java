package dev.pmesh.sql.trace;

import dev.pmesh.sql.Column;
import dev.pmesh.sql.Scan.Clause;
import org.jspecify.annotations.Nullable;

/**
 * A column as a query sees it.
 *
 * @param sql a qualified reference to it
 * @param input the alias of its FROM item; null if that has none, or if USING merged the column
 * @param origin the table's column that it is, or null if it is computed
 * @param converted whether USING may have given it a type that compares otherwise than its origin's
 */
record Field(
    String name, String sql, @Nullable String input, @Nullable Origin origin, boolean converted) {
  record Origin(TableUse use, Column column) {}

  /** The table's column that a condition on this one limits. */
  @Nullable Origin compared() {
    return converted ? null : origin;
  }

  void read(Clause clause) {
    if (origin != null) {
      origin.use.read(origin.column.name(), clause);
    }
  }
}
