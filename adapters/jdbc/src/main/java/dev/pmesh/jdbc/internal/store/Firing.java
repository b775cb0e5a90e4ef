package dev.pmesh.jdbc.internal.store;

import java.util.List;
import java.util.Set;

/**
 * One way in which a statement sets a trigger off, and where that may take rows' values.
 *
 * @param own whether the statement itself labels the rows that set it off
 * @param readsRows whether it looks at those rows
 * @param sets the columns that it gives them before they are stored
 */
public record Firing(
    Table table, boolean own, boolean readsRows, Set<String> sets, List<Touch> touches) {

  /** One place where it gives values to a table's rows, or else takes some from them. */
  public record Touch(Table table, boolean writes, Set<Tie> ties) {}

  /** Each row that is touched has in this column what the trigger's own row has in a field. */
  public record Tie(String column, String field) {}

  /** Whether it gives values to other rows than its own. */
  public boolean writes() {
    return touches.stream().anyMatch(Touch::writes);
  }
}
