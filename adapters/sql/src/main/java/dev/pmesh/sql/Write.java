package dev.pmesh.sql;

import java.util.List;

/**
 * What an INSERT, UPDATE or DELETE changes.
 *
 * @param alias the quoted name by which the statement knows the table
 * @param columns those that are given values
 * @param changesKey whether a SET clause assigns a primary-key column
 * @param conflictOnKey whether only the primary key can decide ON CONFLICT
 * @param conflictFilter whether DO UPDATE has a WHERE clause
 * @param returning whether the statement has a RETURNING list of its own
 * @param flat whether it has no query or other table, inserts one row at most, and has parameters
 *     only where {@link Rewrite#entries} would be in scope
 */
public record Write(
    Relation table,
    String alias,
    List<String> columns,
    boolean changesKey,
    OnConflict onConflict,
    boolean conflictOnKey,
    boolean conflictFilter,
    boolean returning,
    boolean flat) {

  public enum OnConflict {
    FAIL,
    DO_NOTHING,
    DO_UPDATE
  }
}
