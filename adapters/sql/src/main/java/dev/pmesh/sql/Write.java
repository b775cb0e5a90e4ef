package dev.pmesh.sql;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an INSERT, UPDATE or DELETE changes.
 *
 * @param alias the quoted name by which the statement knows the table
 * @param columns those that are given values
 * @param changesKey whether a SET clause assigns a primary-key column
 * @param newKey the literal or parameter that SET gives each such column, or null if it computes
 *     one. An upsert on the key leaves out those that get their own {@code excluded} value.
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
    @Nullable Map<String, Sql> newKey,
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
